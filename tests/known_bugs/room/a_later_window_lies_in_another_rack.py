"""K32. The sliding window of a later turn lies in another rack than the rest of its prompt.

As under SGLang, the window is saved first, follows no block, and names only a key that is never stored.
--control: the turn's other blocks are saved first.
"""

from rig import *

from kvkeep import Client, Status


def scene():
    with Cluster("--election-timeout", "1s", "--lease", "60s") as cluster:
        nodes = [cluster.node("32MiB", "--rack", f"rack-{n}") for n in range(3)]
        cluster.settle()
        prompts, block = range(30), os.urandom(20_000)
        keys = lambda prompt, pool, count: [f"{prompt}.{pool}.{n}" for n in range(count)]
        with Client(cluster.addresses, timeout=20) as client:

            def save(prompt, turn, pool, count):
                common = f"common-{prompt}-{turn}"
                statuses = client.save_prefix(keys(prompt, pool, count), [block] * 3, beside=[common])
                need(set(statuses) == {Status.SAVED}, "not saved")

            [save(prompt, 1, "full", 3) for prompt in prompts]
            second_turn = [("full", 6), ("window", 3)] if CONTROL else [("window", 3), ("full", 6)]
            [save(prompt, 2, *part) for prompt in random.sample(prompts, len(prompts)) for part in second_turn]
            nodes[0].kill()
            until(lambda: cluster.disk_of(nodes[0])["silent"], 20, "the node was not missed")
            left = [sum(client.match_prefix(keys(prompt, *part)) for part in second_turn) for prompt in prompts]
        split = sum(0 < it < 9 for it in left)
        return split > 0, f"with one rack of three away, {left.count(9)} of 30 prompts are whole, and {split} are cut"


main(scene)

"""A prompt's ranks lie in different racks if a failover comes between their saves.

As under SGLang, the ranks name a common key that is never stored. --control: no failover.
"""

from rig import *

from kvkeep import Client, Status


def scene():
    with Cluster("--election-timeout", "1s", "--lease", "60s") as cluster:
        nodes = [cluster.node("32MiB", "--rack", f"rack-{n}") for n in range(3)]
        cluster.settle()
        prompts, block = range(30), os.urandom(20_000)
        keys = lambda prompt, rank: [f"{prompt}.{rank}.{n}" for n in range(3)]
        with Client(cluster.addresses, timeout=20) as client:

            def save(prompt, rank):
                statuses = client.save_prefix(keys(prompt, rank), [block] * 3, beside=[f"common-{prompt}"])
                need(set(statuses) == {Status.SAVED}, "not saved")

            [save(prompt, 0) for prompt in prompts]
            if not CONTROL:
                primary = cluster.primary()
                primary.kill(), primary.start(), cluster.settle()
            [save(prompt, 1) for prompt in random.sample(prompts, len(prompts))]
            nodes[0].kill()
            until(lambda: cluster.disk_of(nodes[0])["silent"], 20, "the node was not missed")
            left = [sum(client.match_prefix(keys(prompt, rank)) for rank in (0, 1)) for prompt in prompts]
        split = sum(0 < it < 6 for it in left)
        return split > 0, f"with one rack of three away, {left.count(6)} of 30 prompts are whole, and {split} are cut"


main(scene)

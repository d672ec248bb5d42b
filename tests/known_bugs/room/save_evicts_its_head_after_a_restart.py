"""B1979. After a rolling restart of masters that have a snapshot, prefixes are no longer evicted from their tails.
So the eviction that a lone save causes cuts the very prompt that it has just added to.

One client, with no other traffic, adds a turn to conversations that it still holds in memory, so it loads nothing.
--control: the masters restart too, but have no snapshot yet.
"""

from rig import *

from kvkeep import Client, Status

SIZE = 1 << 20


def scene():
    with Cluster("--election-timeout", "1s", *["--snapshot-after", "16KiB"] * (not CONTROL)) as cluster:
        for _ in range(3):
            cluster.node("128MiB")
        cluster.settle(), cluster.cli("quota", "default", "256MiB")
        body = os.urandom(SIZE)
        with Client(cluster.addresses, timeout=15) as client:
            prompts = [[f"prompt-{n}-{at}" for at in range(6)] for n in range(41)]
            for keys in prompts:
                for at in range(6):
                    need(client.save_prefix(keys[: at + 1], [body]) == [Status.SAVED], "a prompt was not saved")
            for at in range(300):
                client.put(f"filler-{at}", b"x"), client.remove(f"filler-{at}")
            time.sleep(2)
            for master in cluster.masters:
                master.kill(), master.start(), time.sleep(1), cluster.settle()
            saves, broken = 0, []
            for keys in prompts:
                if client.match_prefix(keys) == 6:
                    whole = keys + [f"{keys[0]}-next-{at}" for at in range(3)]
                    if set(client.save_prefix(whole, [body] * 3)) == {Status.SAVED}:
                        time.sleep(0.4)
                        saves, there = saves + 1, client.exists(whole)
                        broken += ["".join(".#"[it] for it in there)] * (not all(there))
            orphans = sum(sum(client.exists(keys)) - client.match_prefix(keys) for keys in prompts)
            need(saves >= 5, "too few saves")
    return (
        bool(broken),
        f"{len(broken)} of {saves} SAVED saves had lost blocks that they built on 0.4 s later. Across all prompts, {orphans} stored blocks lie behind a gap. {broken}",
    )


main(scene)

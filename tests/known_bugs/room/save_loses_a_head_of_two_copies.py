"""B1980. A save under way loses the head that it builds on, if that head has two copies and the later blocks one. It is SAVED and never loads.

A tenant is at its quota. A worker's save takes 3 s, since the nodes are slow, while a lender of the same tenant saves other prompts.
--control: the head has one copy too.
"""

import threading

from rig import *

from kvkeep import Client, Status

SIZE = 131072


def scene():
    with Cluster("--election-timeout", "2s") as cluster:
        for _ in range(3):
            cluster.node("64MiB", "--bandwidth", "1MB")
        cluster.settle(), cluster.cli("quota", "default", "32MiB")
        body, names, saw = os.urandom(SIZE), iter(range(1 << 30)), []
        load = lambda keys: lender.load_prefix(keys, [bytearray(SIZE) for _ in keys])

        def prompt(has_safe_head=False):
            keys = [f"block-{next(names)}" for _ in range(12)]
            for at in range(12):
                lender.save_prefix(keys[: at + 1], [body], copies=2 if has_safe_head and at < 2 else 1)
            load(keys)
            return keys

        with (
            Client(cluster.addresses, timeout=20) as client,
            Client(cluster.addresses, timeout=20, disk=f"{cluster.dir}/lent", disk_size="100MiB") as lender,
        ):
            [prompt() for _ in range(40)]
            start = now()
            while len(saw) < 6 and now() < start + 80:
                keys, statuses = prompt(not CONTROL), []
                whole = [*keys, f"turn-{next(names)}"]
                need(load(keys) == 12, "the prompt did not load")
                save = threading.Thread(
                    target=lambda: statuses.extend(client.save_prefix(whole, [os.urandom(3_000_000)], copies=2))
                )
                save.start(), time.sleep(0.5)
                before = during = lender.match_prefix(keys)
                while save.is_alive():
                    prompt()
                    count = lender.match_prefix(keys)
                    during = count if save.is_alive() else during
                if before == 12 and statuses == [Status.SAVED]:
                    saw.append(during)
            need(len(saw) >= 4, "too few saves")
    return (
        min(saw) < 12,
        f"of the 12 blocks that each SAVED save built on, all were there 0.5 s into it, and just before its end: {saw}",
    )


main(scene)

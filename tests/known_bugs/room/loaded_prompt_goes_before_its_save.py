"""B2021. In a busy, full cache a prompt can be evicted between its load and its next turn's save. That is `SAVED`, and does not load.

--control: the conversations stop before the cache is full.
"""

import threading

from rig import *

from kvkeep import Client, Status

BLOCK = os.urandom(30_000)


def scene():
    with Cluster("--election-timeout", "3s") as cluster:
        for _ in range(3):
            cluster.node("16MiB")
        cluster.settle()
        end, cut = now() + 30, []

        def talk():
            with Client(cluster.addresses, timeout=20) as client:
                talks = [[] for _ in range(40)]
                while now() < end and not any(cut) and not (CONTROL and len(cut) > 400):
                    keys = random.choice(talks)
                    loaded = client.load_prefix(keys, [bytearray(len(BLOCK)) for _ in keys], timeout=5) if keys else 0
                    keys[loaded:] = [os.urandom(8).hex() for _ in range(2)]
                    time.sleep(0.02)
                    if set(client.save_prefix(keys, [BLOCK] * 2)) == {Status.SAVED}:
                        cut.append(client.match_prefix(keys) < loaded)

        talkers = [threading.Thread(target=talk) for _ in range(8)]
        [it.start() for it in talkers], [it.join() for it in talkers]
    need(cut, "no turn was saved")
    return any(cut), f"of {len(cut)} turns that were saved, {sum(cut)} had lost blocks that they had just loaded"


main(scene)

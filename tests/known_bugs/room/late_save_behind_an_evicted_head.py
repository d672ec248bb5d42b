"""B470. A save that goes on from a block which was evicted over a minute ago is SAVED, and its prompt does not load.

--control: the save comes at once, and is DECLINED.
"""

import time

from rig import *

from kvkeep import Client, Status


def scene():
    with Cluster("--election-timeout", "3s") as cluster:
        cluster.node("8MiB"), cluster.settle()
        keys, block = ["head", "tail"], os.urandom(100_000)
        with Client(cluster.addresses, timeout=20) as client:
            need(client.save_prefix(keys[:1], [block]) == [Status.SAVED], "the head was not saved")
            for number in range(5000):
                client.put(f"filler-{number}", block), client.get(f"filler-{number}")
                if not client.match_prefix(keys):
                    break
            need(not client.match_prefix(keys), "the head was not evicted")
            time.sleep(0 if CONTROL else 70)
            [status] = client.save_prefix(keys, [block])
            need(status in (Status.SAVED, Status.DECLINED), f"the save was {status.name}")
            return status == Status.SAVED, f"the save was {status.name}, and {client.match_prefix(keys)} blocks load"


main(scene)

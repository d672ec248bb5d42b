"""A put evicts on a disk that is half empty.

The disk is filled with objects of 8 KB, and every other one is removed. Puts of 2 MB follow, one at a time.
--control: those that are removed were saved last, so the free room is in one piece.
"""

import time

from rig import *

from kvkeep import Client, Status

KEPT, BRIEF, DISK = 8000, 8000, "64MiB"
on_disk = lambda size: -(-size // 4096) * 4096


def scene():
    with Cluster() as cluster:
        cluster.node(size=DISK)
        capacity = cluster.settle()["namespaces"][0]["capacity"]
        pairs = capacity // (on_disk(KEPT) + on_disk(BRIEF))
        kept, brief = [f"kept-{n}" for n in range(pairs)], [f"brief-{n}" for n in range(pairs)]
        order = kept + brief if CONTROL else [key for pair in zip(kept, brief) for key in pair]
        blocks = {"kept": body("kept", KEPT), "brief": body("brief", BRIEF)}
        with Client(cluster.addresses, timeout=60) as client:
            need(
                set(client.put_many(order, [blocks[key.split("-")[0]] for key in order])) == {Status.SAVED},
                "a put failed",
            )
            time.sleep(1)
            client.remove_many(brief)
            time.sleep(1)
            before, lost, n = sum(client.exists(kept)), 0, 0
            # The first few take the room that eviction had kept free.
            while not lost and (free := 1 - cluster.status()["used"] / capacity) > 0.06:
                status, n = client.put(f"new-{n}", body("new", 2 * MB)), n + 1
                time.sleep(0.3)
                lost = before - sum(client.exists(kept))
        return (
            lost > 0,
            f"with {free:.0%} of the disk free, a put of 2 MB ({status.name}) evicted {lost} objects, {lost * on_disk(KEPT) / 2 / MB:.1f} times its size",
        )


main(scene)

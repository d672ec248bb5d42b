"""A prompt is larger than the room that its save can really use. It should keep its head, and have its tail DECLINED or stored elsewhere.

Scenes: `uneven` (two copies, on nodes of 16 and 64 MiB), `lender` (two copies, a lent disk of 128 MiB and two nodes of 16), `own_pins` (pins hold a fifth of
the writer's own disk, beside empty nodes) and `quota_pins` (pins hold a fifth of the quota). --control has one copy, and no pins.
"""

from rig import *

import kvkeep

BLOCK = body("b", 250_000)


def scene(control, name, nodes, blocks, copies=1, lent=None, pins=0, quota=None):
    with Cluster(masters=1, nodes=0) as c:
        for size in nodes:
            c.add_node(size)
        c.settle()
        if quota:
            c.cli("quota", "default", quota).check_returncode()
        with kvkeep.Client(
            c.addrs, timeout=30, **(dict(disk=f"{c.dir}/lent", disk_size=lent) if lent else {})
        ) as client:
            fill(client, ["first"], 1)
            if not control:
                fill(client, [f"pin/{i}" for i in range(pins)], len(BLOCK), pin=True)
            keys = [f"prompt/{i}" for i in range(blocks)]
            saved = client.save_prefix(keys, [BLOCK] * blocks, copies=1 if control else copies).count(
                kvkeep.Status.SAVED
            )
            head, stored = client.match_prefix(keys), sum(client.exists(keys))
            print(f"{name}: {saved} of {blocks} SAVED, {stored} stored, of which {head} lead")
            return [name] * (head < 0.75 * stored)


def run(control):
    bad = (
        scene(control, "uneven", ["16MiB", "64MiB"], 120, copies=2)
        + scene(control, "lender", ["16MiB"] * 2, 240, copies=2, lent="128MiB")
        + scene(control, "own_pins", ["64MiB"] * 2, 120, lent="16MiB", pins=12)
        + scene(control, "quota_pins", ["64MiB"] * 3, 300, pins=30, quota="40MB")
    )
    return bool(bad), f"prompts that cut themselves: {bad}"


main(run)

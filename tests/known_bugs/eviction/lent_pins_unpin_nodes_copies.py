"""A lender pins a prompt with two copies, which takes a third of its disk. Another worker pins conversations that follow it, on the nodes.

Pins hold under a tenth of the nodes. After floods, the prompt is whole, and so should the conversations be. --control does not flood the lent disk.
"""

from rig import *

import kvkeep

BLOCK = body("b", 100_000)


def run(control):
    with (
        Cluster(masters=1, nodes=3, size="64MiB") as c,
        kvkeep.Client(c.addrs) as other,
        kvkeep.Client(c.addrs, disk=f"{c.dir}/lent", disk_size="16MiB") as lender,
    ):
        prompt = [f"prompt/{i}" for i in range(50)]
        talks = [[f"talk{t}/{i}" for i in range(10)] for t in range(4)]
        statuses = lender.save_prefix(prompt, [BLOCK] * 50, copies=2, pin=True)
        for talk in talks:
            statuses += other.save_prefix(prompt + talk, [BLOCK] * 10, copies=2, pin=True)
        assert set(statuses) == {kvkeep.Status.SAVED}
        if not control:
            fill(lender, [f"own/{i}" for i in range(200)], 200_000)
        fill(other, [f"flood/{i}" for i in range(2500)], 200_000)
        head, left = other.match_prefix(prompt), sum(other.exists(sum(talks, [])))
        return (
            head + left < 90,
            f"{head} of the prompt's 50 blocks and {left} of the conversations' 40 are left, all pinned",
        )


main(run)

"""A lender saves with two copies until the record limit is reached and its disk has evicted. The nodes' disks stay nearly empty. Then a node is drained.

--control saves from a worker that lends no disk.
"""

from rig import *

import kvkeep


def run(control):
    with Cluster(masters=1, nodes=3, size="128MiB", master_args=["--max-records", "1000"]) as c:
        with kvkeep.Client(c.addrs, **({} if control else dict(disk=f"{c.dir}/lent", disk_size="16MiB"))) as client:
            fill(client, [f"k{i}" for i in range(1500)], 50_000, copies=2)
            time.sleep(1)
            node = c.nodes[0]
            try:
                c.cli("drain", c.disks(node)[0]["id"], limit=30).check_returncode()
            except subprocess.TimeoutExpired:
                return (
                    True,
                    f"after 30 s the disk holds {c.disks(node)[0]['objects']} objects: {[it['message'] for it in c.status()['problems']]}",
                )
            return False, "the drain ended"


main(run)

"""An older copy of a disk runs for a moment in the original's place. What was saved since stays lost when the original is put back.

--control: the node is not started on the copy.
"""

from rig import *

import kvkeep


def run(control):
    with Cluster(nodes=1) as c, kvkeep.Client(c.addrs) as client:
        node, keys = c.nodes[0], [f"key {i}" for i in range(200)]
        disk, copy, original = (f"{node.data}/{name}.disk" for name in ("0", "copy", "original"))

        def serve():
            node.start().await_ready()
            time.sleep(2)
            c.settle()

        node.stop()
        shutil.copy(disk, copy)
        serve()
        fill(client, keys, 5000)
        node.stop()
        os.rename(disk, original)
        os.rename(copy, disk)
        if not control:
            serve()
            node.stop()
        os.rename(original, disk)
        serve()
        gets = audit(client, keys, 5000)
        return "MISS" in gets, f"with the original back, 200 saved objects give {gets}"


main(run)

"""Another cluster's disk is refused and left untouched. A sparse one first has all its space allocated.

--control: the file has no holes.
"""

from rig import *


def scene():
    with Cluster() as theirs, Cluster() as ours:
        node, copy = theirs.node(size="32MiB"), f"{ours.dir}/copy"
        theirs.settle(), node.kill(signal.SIGTERM)
        run("cp", "--sparse=never" if CONTROL else "--sparse=always", node.disks[0], copy), run("sync", copy)
        before, node = os.stat(copy), ours.node(disks=[copy], size=None)
        node.child.wait(20)
        need(node.said("belongs to cluster"), "it was not refused")
        after = os.stat(copy)
        return (
            after.st_mtime != before.st_mtime,
            f"{before.st_blocks * 512} bytes allocated before, and {after.st_blocks * 512} after",
        )


main(scene)

"""B481: starting a damaged backup costs the intact original its objects, for good.

A node with 200 objects is stopped, and its file is copied. The copy is cut short and keeps its size, as when `dd` to a
device or `rsync --inplace` is interrupted, so the later bodies are zeros. The node is started on it, and the keys are
read. The operator then puts the original back, as docs/disks.md says. Its objects should all hit again.

With `--index` the copy's index is zeroed instead, and no key is read meanwhile.
`--control` saves one more object after the copy, so the same damaged file takes a new id.
"""

import os
import sys
import time

from rig import Cluster, audit, copy, fill, main, names

import kvkeep

KEYS, SIZE, DISK = names("key", 200), 60_000, 16 << 20


def run(control):
    with Cluster(size=str(DISK), nodes=1) as c, kvkeep.Client(c.addrs) as client:
        node = c.nodes[0]
        path = f"{node.data}/0.disk"
        fill(client, KEYS, SIZE)
        time.sleep(3)
        node.stop()
        copy(path, f"{path}.backup")
        with open(f"{path}.backup", "r+b") as file:
            first, last = (8192, 8192 + 200 * 128) if "--index" in sys.argv else (1 << 20, DISK)
            file.seek(first)
            file.write(bytes(last - first))
        if control:
            node.start()
            c.settle()
            fill(client, ["later"], SIZE)
            node.stop()

        os.rename(path, f"{path}.original")
        os.rename(f"{path}.backup", path)
        node.start()
        c.settle()
        meanwhile = "unread" if "--index" in sys.argv else audit(client, KEYS, SIZE)
        node.stop()
        os.rename(f"{path}.original", path)
        node.start()
        c.settle()
        got = audit(client, KEYS, SIZE)
        return got != {"HIT": len(KEYS)}, f"on the backup {meanwhile}, and on the intact original {got}"


main(run)

"""B1543. `check --disk` passes a file of a cleanly stopped node with either superblock overwritten.

--control damages an index block instead.
"""

from rig import *

import kvkeep


def run(control):
    with Cluster(1, 1, size="8MiB") as c:
        fill(kvkeep.Client(c.addrs), [f"k{i}" for i in range(100)], 5000)
        c.nodes[0].stop()
        fd, codes = os.open(path := f"{c.nodes[0].data}/0.disk", os.O_RDWR), []
        for at in (8192, 12288) if control else (0, 4096):
            good = os.pread(fd, 4096, at)
            os.pwrite(fd, body("noise", 4096), at)
            codes.append(subprocess.run(["kvkeep", "check", "--disk", path]).returncode)
            os.pwrite(fd, good, at)
        return 0 in codes, f"check --disk exited with {codes}"


main(run)

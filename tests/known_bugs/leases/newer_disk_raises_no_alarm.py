"""B1788: The masters and two of three witnesses go back together, but one other node keeps its newer disk, and returns after `recover`.

`--control` starts that node before `recover`.
"""

import shutil
import sys
import time

from rig import *


def run(control):
    with Cluster(nodes=3, size="16MiB", master_args=["--lease", "3s"]) as c:
        w, K = c.worker(), names("k", 30)
        for k in K:
            expect(patiently(lambda: w.put([k], "removed")), "SAVED")
        time.sleep(1)
        sh(*c.argv("backup", b := f"{c.dir}/backup"))
        *back, late = c.nodes
        saved = [open(f"{n.data}/0.disk", "rb").read() for n in back]
        expect(w.remove(K), "REMOVED")
        time.sleep(1)
        c.stop_masters()
        [n.stop() for n in c.nodes]
        for n, data in zip(back, saved):
            open(f"{n.data}/0.disk", "r+b").write(data)
            n.start()
        if control:
            late.start()
        for m in c.masters:
            shutil.rmtree(m.data)
            sh("kvkeep", "restore", b, "--dir", m.data)
            m.start()
        time.sleep(3)
        r = c.cli("recover", "--accept-loss")
        assert not r.returncode, r.stderr
        time.sleep(5)
        if not control:
            late.start()
        time.sleep(5)
        got = w.get(K)
        return "HIT removed" in got, f"{got} {c.problems()}"


main(run)

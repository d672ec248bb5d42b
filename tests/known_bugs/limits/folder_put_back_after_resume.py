"""B2010: a folder from before the first node is resumed beside a new node and takes puts. Then the newer one is put back.

`--control` leaves out the `resume`.
"""

import os
import shutil

from rig import Cluster, copy, expect, main, names, patiently

KEYS = names("key")


def run(control):
    with Cluster(masters=1, nodes=0) as c:
        (master,), older, newer = c.masters, f"{c.dir}/older", f"{c.dir}/newer"
        master.stop()
        copy(master.data, older)
        master.start()
        first, client = c.add_node("16MiB"), c.worker()
        c.settle()
        expect(patiently(lambda: client.put(KEYS, "first")), "SAVED")
        first.stop()
        master.stop()
        os.rename(master.data, newer)
        os.rename(older, master.data)
        master.start()
        second = c.add_node("16MiB")
        c.settle()
        if not control:
            assert (resume := c.cli("resume", "--drop-hidden")).returncode == 0, resume.stderr
        saved = patiently(lambda: client.put(KEYS, "second"), 12)
        second.stop()
        master.stop()
        shutil.rmtree(master.data)
        os.rename(newer, master.data)
        master.start()
        first.start()
        c.settle()
        got = patiently(lambda: client.get(KEYS))
        return "SAVED" in saved and "HIT first" in got, f"'second' was {saved}, and then gets give {got}"


main(run)

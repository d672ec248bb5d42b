"""A backup from 0.3.0 knows only lender a. That release went on without it (store_old_backup.py). A value that is gone is then served:

by default      0.3.0 has removed it, and the backup is restored with a.
--later         f423c88 has run too. This release removes it, and the backup is restored with a.
--newer-folder  It is put after the upgrade, the backup replaces it, and the newer folder is put back with b.

In the control every disk mounts at the end."""

from lender import Lender
from rig import *


def main():
    with Cluster(masters=1, nodes=1, size="4MiB", start=False) as c:
        (master,), (node,) = c.masters, c.nodes
        subprocess.run(["tar", "-xzf", f"{HERE}/old_backup.tar.gz", "-C", c.dir], check=True)

        def ask(folder, disks, *calls):
            """Runs the master on this folder beside these disks, and has the first lender make the calls."""
            master.argv[4:] = ["--advertise", "stored.invalid:7100", "--lease", "2s", "--dir", f"{c.dir}/{folder}"]
            master.start(), "node" in disks and node.start()
            lenders = [Lender(c, name) for name in disks if name != "node"]
            time.sleep(5)
            answers = [lenders[0](call) for call in calls]
            master.kill(), node.kill(), [it.stop() for it in lenders]
            return answers

        def get(key):
            return f"get_into('{key}', bytearray(1))"

        if "--newer-folder" in sys.argv:
            need(ask("newer", ["b"], "put('new', b'1')") == ["SAVED"], "the first put")
            need(ask("backup", ["a"], "put('new', b'22')") == ["SAVED"], "the second put")
            (got,) = ask("newer", ["b"] + ["a"] * CONTROL, get("new"))
        elif "--later" in sys.argv:
            need(ask("later", ["c", "node"], "remove('kept')") == ["REMOVED"], "the remove")
            (got,) = ask("backup", ["a"] + ["c", "node"] * CONTROL, get("kept"))
        else:
            need(ask("newer", ["b"], get("removed")) == ["MISS"], "the value is gone")
            (got,) = ask("backup", ["a"] + ["b"] * CONTROL, get("removed"))
        return got == "HIT", f"the value that is gone gives {got}"


run(main)

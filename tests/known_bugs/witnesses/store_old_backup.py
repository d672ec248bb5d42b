"""store_old_backup.py OLD LATER: writes old_backup.tar.gz. The folders hold the `kvkeep` and `python` of 0.3.0 (c63b927) and of f423c88.

backup  0.3.0's master, with lender a, which holds the keys `removed` and `kept`.
newer   It has gone on with lender b alone, and removed the first.
later   It has then got a node, and run f423c88 with that node and lender c.
"""

import tarfile

from lender import Lender
from rig import *

old, later = sys.argv[1:]
with Cluster(masters=1, nodes=1, size="4MiB", start=False) as c:
    (master,), (node,) = c.masters, c.nodes
    master.argv[4:6] = ["--advertise", "stored.invalid:7100", "--lease", "2s"]

    def start(release, *processes):
        for it in processes:
            it.argv[0] = f"{release}/kvkeep"
            it.start()
        time.sleep(1)

    def store(name):
        master.freeze(), shutil.copytree(master.data, f"{c.dir}/{name}"), master.thaw()

    start(old, master)
    a = Lender(c, "a", f"{old}/python")
    need([a(f"put('{key}', b'1')") for key in ["removed", "kept"]] == ["SAVED"] * 2, "the puts")
    store("backup"), a.stop()
    b = Lender(c, "b", f"{old}/python")
    time.sleep(4), need(b("remove('removed')") == "REMOVED", "the remove")
    store("newer"), b.stop(), shutil.copy(f"{c.dir}/b.lent", f"{c.dir}/c.lent")
    start(old, node), master.kill(), node.kill(), start(later, master, node)
    lender = Lender(c, "c", f"{later}/python")
    time.sleep(4), need(lender("put('later', b'1')") == "SAVED", "the later put")
    store("later"), lender.stop(), node.kill()

    def as_root(member):
        member.uid, member.gid, member.uname, member.gname = 0, 0, "", ""
        return member

    with tarfile.open(f"{HERE}/old_backup.tar.gz", "w:gz") as archive:
        for name in ["backup", "newer", "later", "a.lent", "b.lent", "c.lent", "node-0.disk"]:
            archive.add(f"{c.dir}/{name}", name, filter=as_root)

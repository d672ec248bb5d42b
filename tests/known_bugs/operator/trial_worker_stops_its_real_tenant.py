"""B1997: a worker that lends a disk is pointed at a backup's trial, to see its objects, and later back at the real cluster.

Its whole tenant then misses and can't put on the real cluster, until it is purged. In the control it lends nothing to the trial.
"""

import shutil
import time

from rig import *

KEYS, SIZE = names("k", 60), 5000


def run(control):
    with Cluster() as c:
        worker, real, lent = c.client(), c.addrs, dict(disk=f"{c.dir}/lent.disk", disk_size="16MiB")
        fill(worker, KEYS, SIZE, keep=3600)
        old_ids = [d["id"] for d in c.status()["namespaces"]]
        lender = c.client(**lent)
        c.wait(lambda s: any(d["owner"] and d["state"] == "open" for d in s["namespaces"]))
        copies = [shutil.copy(f"{n.data}/0.disk", f"{c.dir}/{n.name}.copy") for n in c.nodes]
        c.say("backup", f"{c.dir}/backup")
        lender.close()

        # The trial, as in docs/backup.md.
        c.addrs = [free_address()]
        assert c.local("restore", f"{c.dir}/backup", "--dir", f"{c.dir}/master-3").returncode == 0
        c.add_master(c.addrs[0], "--masters", c.addrs[0])
        for copy in copies:
            a = free_address()
            args = ["node", "--disk", copy, "--listen", a, "--host", a, "--masters", c.addrs[0], *c.security]
            c.nodes.append(Proc(c, a, a, copy, args).start())
        time.sleep(1)
        assert c.say("recover", "--accept-loss").returncode == 0
        time.sleep(3)
        [c.cli("forget", disk, "--masters-are-current") for disk in old_ids]
        with c.client(**({} if control else lent)) as visitor:
            time.sleep(2)
            print("on the trial:", audit(visitor, KEYS, SIZE))
        [p.stop() for p in c.masters[3:] + c.nodes[3:]]

        c.addrs = real
        c.client(**lent)
        time.sleep(4)
        got, put = audit(worker, KEYS, SIZE, 4), worker.put("new", b"x").name
        print([p["message"] for p in c.status()["problems"]])
        return got != {"HIT": 60}, f"on the real cluster, kept objects give {got}, and a put is {put}"


main(run)

"""B1913: a backup from before `init --succeeds` is restored, and the nodes start after the masters.

`recover --nodes-lost` exits 0, and no node can join. The control takes the backup after the new cluster was made.
"""

import os
import shutil
import time

from rig import *


def run(control):
    with Cluster() as c:
        client = c.client()
        fill(client, ["a"], 100)
        c.say("backup", f"{c.dir}/backup")
        old = c.status()["cluster"]
        [m.kill() for m in c.masters]
        [(shutil.rmtree(m.data), m.start()) for m in c.masters]
        assert c.say("init", "--succeeds", old).returncode == 0
        [(n.stop(), os.remove(f"{n.data}/0.disk"), n.start()) for n in c.nodes]
        c.settle()
        fill(client, ["b"], 100)
        if control:
            c.say("backup", f"{c.dir}/backup")
        [it.kill() for it in c.masters + c.nodes]
        for m in c.masters:
            shutil.rmtree(m.data)
            assert c.local("restore", f"{c.dir}/backup", "--dir", m.data).returncode == 0
            m.start()
        [n.start() for n in c.nodes]
        r = c.say("recover", "--accept-loss", "--nodes-lost")
        time.sleep(3)
        put, ready = client.put("c", b"x").name, [n.ready() for n in c.nodes]
        return (
            r.returncode == 0 and put != "SAVED",
            f"recover exited {r.returncode}, a put is {put}, nodes ready: {ready}",
        )


main(run)

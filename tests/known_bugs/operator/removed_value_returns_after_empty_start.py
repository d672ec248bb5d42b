"""The masters start on empty folders and make a new cluster of the same name. The operator then does as docs/recovery.md says.

The layout is that of docs/systemd.md: three masters, two nodes, and a witness on a master's machine. The volume of that
machine's state folders is absent for a while, so the witness starts empty too. With --restore the folders are gone for
good, and a backup is restored. With --control the witness keeps its disk.
"""

import os
import shutil
import signal
import sys
import time

os.environ.setdefault("KVKEEP_LOG", "off")
from rig import *

SIZE = 20_000


def run(control):
    restores = "--restore" in sys.argv
    with Cluster(nodes=2, tenants=("acme", "leaver")) as c:
        witness = c.add_node("1MiB", "--witness")
        c.settle()
        acme, leaver = c.client(), c.client("leaver")
        fill(acme, ["removed", "replaced"], SIZE)
        fill(leaver, names("private", 20), SIZE)
        if restores:
            time.sleep(4)
            assert c.say("backup", f"{c.dir}/masters.backup").returncode == 0
        lost = c.masters + ([] if control else [witness])
        for p in lost:
            p.sig(signal.SIGSTOP)
        for p in lost:
            p.kill()
        for p in lost:
            os.rename(p.data, p.data + ".away")
            os.mkdir(p.data)
            p.start()
        c.wait(
            lambda s: (
                s["objects"] == 0 and (control or any(w["state"] == "open" and w["seated"] for w in s["witnesses"]))
            )
        )
        time.sleep(3)

        removal = acme.remove("removed").name
        purge = c.say("purge", "leaver", "--timeout=4s").returncode
        # A worker starts meanwhile, and lends a new disk.
        put = (
            "not tried"
            if control
            else c.client(disk=f"{c.dir}/lent.disk", disk_size="8MiB").put("replaced", b"the new value").name
        )
        print(f"remove: {removal}, put of a new value: {put}, read back: {acme.get('replaced')}")

        for p in lost:
            p.stop()
        for p in lost:
            shutil.rmtree(p.data)
            if not restores:
                os.rename(p.data + ".away", p.data)
            elif p is witness:
                os.mkdir(p.data)
            else:
                assert c.local("restore", f"{c.dir}/masters.backup", "--dir", p.data).returncode == 0
            p.start()
        if restores:
            assert c.say("recover", "--accept-loss", "--timeout=30s").returncode == 0
        c.settle()
        c.wait(lambda s: not s["withholding"])
        time.sleep(2)
        assert c.status()["objects"], "the disks had seen more than the backup, so the cache was emptied"
        back = [
            removal in ("MISS", "REMOVED") and acme.get("removed") == body("removed", SIZE),
            put == "SAVED" and acme.get("replaced") == body("replaced", SIZE),
            purge == 0 and audit(leaver, names("private", 20), SIZE).get("HIT", 0),
        ]
        return any(back), (
            f"remove said {removal} and its value is served: {back[0]}; put said {put} and the earlier value is served: {back[1]}; "
            f"purge exited {purge} and the tenant's hits are: {back[2]}; problems: {c.problems()}"
        )


main(run)

"""A removed value returns after the documented restore, though no witness was put back: one has a damaged sector.

One master and one node. The masters are backed up, one block of a prompt is removed, and everything stops at once. The first
sector of the node's newer superblock is damaged. Then come the steps of docs/backup.md.

With `--three` there are three masters and three nodes. One node is down during the remove, and another during the restore.
With `--no-operator` nothing is restored and no command is run: the master's log loses its last writes, as on a drive
that drops them in a power cut.
`--control` damages the older superblock instead.
"""

import glob
import os
import shutil
import struct
import sys
import time

from rig import Cluster, main, patiently, sh

import kvkeep

KEYS, THREE, UNAIDED = ["a", "b", "c"], "--three" in sys.argv, "--no-operator" in sys.argv


def damage(path, is_newer):
    with open(path, "r+b") as file:
        sequences = [struct.unpack_from("<Q", file.read(4096), 16)[0] for _ in range(2)]
        file.seek(4096 * sequences.index((max if is_newer else min)(sequences)))
        file.write(bytes(512))


def run(control):
    count = 3 if THREE else 1
    with Cluster(masters=count, nodes=count, size="16MiB") as c:
        with kvkeep.Client(c.addrs) as client:
            time.sleep(1)
            assert {s.name for s in client.save_prefix(KEYS, [b"old"] * 3, copies=count)} == {"SAVED"}
            time.sleep(5)
            for node in c.nodes[2:]:
                node.stop()
            assert c.cli("backup", backup := f"{c.dir}/masters.backup").returncode == 0
            log = max(glob.glob(f"{c.masters[0].data}/log-*"))
            length = os.path.getsize(log)
            assert client.remove("b").name == "REMOVED"
        c.stop_masters()
        for node in c.nodes:
            node.stop()
        damage(f"{c.nodes[0].data}/0.disk", is_newer=not control)
        for node in c.nodes[::2]:
            node.start()
        for master in c.masters:
            if UNAIDED:
                os.truncate(log, length)
            else:
                shutil.rmtree(master.data)
                sh("kvkeep", "restore", backup, "--dir", master.data)
            master.start()
        time.sleep(2)
        if not UNAIDED:
            assert (recover := c.cli("recover", "--accept-loss", "--timeout", "20s")).returncode == 0, recover.stderr
        client = c.worker()
        got = patiently(lambda: client.get(["b"]))
        return "HIT old" in got, f"the key was REMOVED, and its get now gives {got}, problems {c.problems()}"


main(run)

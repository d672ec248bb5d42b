"""Of three nodes, one drive's writes have hung for many leases, and then another node dies. Removes and puts of keys that have had a value
fail on the healthy node, and `status` does not say `witnesses_missing`. In the control the first node is dead, not hung, and both work.
Needs root, for a mount and a loop device in a namespace of its own."""

from rig import *

own_network()
from kvkeep import Client, last_cause


def main():
    sh = lambda line: subprocess.run(line, shell=True, check=True, stdout=subprocess.DEVNULL)
    with Cluster(size="32MiB", master_args=["--lease", "2s"], start=False) as c, Client(c.addrs, timeout=2) as client:
        node, drive = c.nodes[0], f"{c.dir}/drive"
        sh(
            f"mkdir {drive} && truncate -s 64m {drive}.image && mkfs.ext4 -q {drive}.image && mount -o loop {drive}.image {drive}"
        )
        try:
            node.argv[node.argv.index(node.data)] = f"{drive}/disk"
            [it.start() for it in c.all], c.settle()
            keys = save(client, "k", 3, copies=3)
            node.kill() if CONTROL else sh(f"fsfreeze -f {drive}")
            need(client.remove(keys[0]).name == "REMOVED", "a remove passes one hung drive")
            time.sleep(10), c.nodes[1].kill(), time.sleep(4)
            saw = [client.remove(keys[1]).name, client.put(keys[1], b"again").name]
            return saw != ["REMOVED", "SAVED"], f"remove and put again: {saw} ({last_cause()}); problems {c.problems()}"
        finally:
            subprocess.run(["fsfreeze", "-u", drive], stderr=subprocess.DEVNULL), node.kill(), sh(f"umount {drive}")


run(main)

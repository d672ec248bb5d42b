"""A node returns with an older copy of its disk. Objects that the copy holds whole, and that were only moved since, miss.
In the control the one put since the copy is small, so nothing moves."""

from rig import *

from kvkeep import Client


def main():
    with Cluster(masters=1, nodes=1, size="32MiB") as c, Client(c.addrs) as client:
        (node,), kept = c.nodes, fragment(client, "k", c.status()["namespaces"][0]["capacity"] * 9 // 10 // 8192)
        node.kill(signal.SIGTERM), shutil.copy(node.data, f"{c.dir}/backup"), node.start(), c.settle()
        save(client, "later", 1, 8000 if CONTROL else 8 * MIB, timeout=30)
        totals = c.status()["totals"]
        need(read(client, kept, 8000) == {"HIT": len(kept)}, "hits before the restore")
        node.kill(signal.SIGTERM), shutil.copy(f"{c.dir}/backup", node.data), node.start(), c.settle()
        got = read(client, kept, 8000)
        return got != {
            "HIT": len(kept)
        }, f"moved {totals['copied']}, evicted {totals['evicted']}; the objects in the backup give {got}"


run(main)

"""After a node returns with an older disk, a key that misses is REMOVED. (A note, and no wrong value.)"""

from rig import *

from kvkeep import Client


def main():
    with Cluster(masters=1, nodes=1, size="8MiB") as c, Client(c.addrs) as client:
        (node,) = c.nodes
        node.kill(), shutil.copy(node.data, f"{c.dir}/backup"), node.start(), c.settle()
        keys = save(client, "k", 5)
        node.kill(), CONTROL or shutil.copy(f"{c.dir}/backup", node.data), node.start(), c.settle()
        got, removed = read(client, keys), tally(client.remove_many(keys))
        return "MISS" in got and "REMOVED" in removed, f"gets {got}, then removes {removed}"


run(main)

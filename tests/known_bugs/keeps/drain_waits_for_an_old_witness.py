"""B2161. A witness's machine becomes a data node, with a new file. `drain ADDRESS` of it fails while any other node is away.

--control: the other node stays.
"""

from rig import *

from kvkeep import Client


def scene():
    with Cluster("--lease", "3s", "--election-timeout", "2s") as cluster:
        nodes, node = [cluster.node("32MiB") for _ in range(4)], cluster.node("32MiB", "--witness")
        cluster.settle(), until(lambda: cluster.status()["witnesses"], 10, "no witness")
        node.kill(), node.argv.remove("--witness")
        node.argv[node.argv.index("--disk") + 1] += ".data"
        node.start(), cluster.settle()
        with Client(cluster.addresses, timeout=20) as c:
            [c.put(f"k{n}", b"x" * 50_000) for n in range(100)]
        CONTROL or nodes[0].kill()
        time.sleep(7)
        said = cluster.cli("drain", node.address)
        return (
            said.returncode != 0,
            f"{cluster.disk_of(node)['objects']} objects are left, and drain says: {said.stdout}{said.stderr}",
        )


main(scene)

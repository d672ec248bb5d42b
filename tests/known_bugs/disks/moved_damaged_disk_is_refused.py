"""A disk with one flipped bit in its newest index entry is moved to another path, and refused whole as an older copy.

--control: the node is idle for 3 s before it stops. --intact: no bit is flipped.
"""

from rig import *

from kvkeep import Client


def scene():
    with Cluster() as cluster:
        node = cluster.node(size="32MiB")
        cluster.settle()
        with Client(cluster.addresses) as client:
            keys = save(client, "key", 100, 200_000)
            time.sleep(3 * CONTROL)
            node.kill(signal.SIGTERM)
            old, new = node.disks[0], f"{cluster.dir}/moved.disk"
            image = bytearray(open(old, "rb").read())
            newest = max(range(8192, 8192 + 128 * 100, 128), key=lambda at: struct.unpack_from("<Q", image, at))
            image[newest + 60] ^= "--intact" not in sys.argv
            open(new, "wb").write(image), os.remove(old)
            node.argv[node.argv.index(old)] = new
            node.start()
            time.sleep(3)
            saw = count(client, keys, 200_000, timeout=0.5)
            return saw.get("HIT", 0) < 99, f"{saw} {node.said('error:')}"


main(scene)

"""One node's word stops the cluster: its disk's mark is raised, with a right checksum, and the masters take history for lost.

--control rewrites the superblocks with the mark that they had.
"""

import ctypes
import struct

from rig import *

import kvkeep

#: Where a superblock has its mark's epoch and its checksum.
EPOCH, CHECKSUM = 74, 504


def run(control):
    xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    xxh3.argtypes, xxh3.restype = [ctypes.c_char_p, ctypes.c_size_t], ctypes.c_uint64
    with Cluster(nodes=3) as c, kvkeep.Client(c.addrs) as client:
        node, keys = c.nodes[0], [f"key {i}" for i in range(50)]
        fill(client, keys, 100)
        node.stop()
        node.start().await_ready()
        node.stop()
        with open(f"{node.data}/0.disk", "r+b") as disk:
            for offset in 0, 4096:
                disk.seek(offset)
                block = bytearray(disk.read(CHECKSUM))
                (epoch,) = struct.unpack_from("<I", block, EPOCH)
                assert epoch == c.status()["epoch"], "the superblock has another layout"
                struct.pack_into("<I", block, EPOCH, epoch if control else epoch + 1000)
                disk.seek(offset)
                disk.write(block + struct.pack("<Q", xxh3(bytes(block), CHECKSUM)))
        node.start()
        time.sleep(4)
        problems = [it["kind"] for it in c.wait(lambda s: True)["problems"]]
        return "history_lost" in problems, f"the problems are {problems}, and a put is {client.put('new', b'x').name}"


main(run)

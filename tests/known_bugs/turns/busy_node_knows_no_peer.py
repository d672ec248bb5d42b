"""B2151: a worker loads a block that has two copies, and only one node hears of it. The other, when busy, refers no reader.

The worker loads while one node is paused, and the node that served it is then killed. --control kills the paused one instead.
"""

import os
import signal
import sys
import threading
import time

from rig import Cluster, no_scene

import kvkeep

BLOCK = os.urandom(400_000)
with Cluster(nodes=2, node_flags=["--bandwidth", "8MB"]) as c, kvkeep.Client(c.addrs) as writer:
    told, other = c.nodes
    if writer.put("block", BLOCK, copies=2) is not kvkeep.Status.SAVED or len(writer.locate("block").namespaces) != 2:
        no_scene("no two copies")
    worker = kvkeep.Client(c.addrs, local_cache=f"{c.dir}/near", local_cache_size="16MiB")
    other.sig(signal.SIGSTOP)
    if worker.get("block") != BLOCK:
        no_scene("the worker did not load")
    other.sig(signal.SIGCONT)
    time.sleep(1)
    (other if "--control" in sys.argv else told).kill()
    origins, end = [], time.time() + 6

    def read():
        with kvkeep.Client(c.addrs) as reader:
            while time.time() < end:
                if prefix := reader.locate_prefix(["block"]):
                    origins.extend(reader.read_prefix(prefix, 0, [bytearray(len(BLOCK))]))

    readers = [threading.Thread(target=read) for _ in range(8)]
    [it.start() for it in readers]
    [it.join() for it in readers]
    worker.close()
if len(origins) < 50:
    no_scene("too few reads")
print(origins.count(kvkeep.Origin.PEER), "of", len(origins), "reads came from the peer")
sys.exit(int(kvkeep.Origin.PEER not in origins))

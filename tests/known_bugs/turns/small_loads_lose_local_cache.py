"""Small paced loads from a healthy local cache, beside the same client's large loads from it. The node's link is slow."""

import collections
import os
import sys
import threading
import time

from rig import Cluster, no_scene

import kvkeep

with (
    Cluster() as c,
    kvkeep.Client(c.addrs, timeout=30, local_cache=f"{c.dir}/cache", local_cache_size="256MiB") as client,
):
    large, small = [f"l{n}" for n in range(128)], [f"s{n}" for n in range(8)]
    for keys in large, small:
        client.save_prefix(keys, [os.urandom(1 << 20) for _ in keys])
        if client.prefetch(keys) < len(keys):
            no_scene("not cached")
    node = c.nodes[0]
    node.kill()
    node.argv += ["--bandwidth", "30MB"]
    node.start()
    time.sleep(2)
    stop = False

    def load():
        buffers = [bytearray(b"x" * (1 << 20)) for _ in large]
        while not stop:
            time.sleep(0.2 - time.time() % 0.2)
            client.load_prefix(large, buffers)

    threads = [threading.Thread(target=load) for _ in range(0 if "--control" in sys.argv else 4)]
    [t.start() for t in threads]
    time.sleep(1)
    queue, buffers, counts, origins = (
        client.queue(),
        [bytearray(b"x" * (1 << 20)) for _ in small],
        collections.Counter(),
        collections.Counter(),
    )
    for _ in range(200):
        queue.submit_load_prefix(small, buffers, recompute_rate=1e9)
        [done] = queue.poll(10)
        counts[done.count] += 1
        origins.update(it.name for it in done.origins[: done.count])
        time.sleep(0.02)
    stop = True
    [t.join() for t in threads]
print(dict(counts), dict(origins))
sys.exit(int(counts[8] < 190))

"""B1803: the adapters' loads (`locate_prefix`, then `read_prefix`) are lost when their lookup takes over 0.5 s, however late they are due.

One master. It is paused for 0.8 s, and at once 32 MiB that are due in 3.4 s are loaded, both that way and with `load_prefix`.

  --control  no freeze
"""

import json
import os
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster

import kvkeep

keys, seen = [f"k{n}" for n in range(32)], []
with (
    Cluster(masters=1) as cluster,
    kvkeep.Client(cluster.addrs, recompute_rate=10e6) as client,
    ThreadPoolExecutor(2) as pool,
):
    client.save_prefix(keys, [os.urandom(1 << 20) for _ in keys])

    def load(in_parts):
        buffers, began = [bytearray(1 << 20) for _ in keys], time.time()
        if in_parts:
            prefix = client.locate_prefix(keys)
            count = len(client.read_prefix(prefix, 0, buffers[: len(prefix)])) if len(prefix) else 0
        else:
            count = client.load_prefix(keys, buffers)
        return count, round(time.time() - began, 2)

    for _ in range(6):
        time.sleep(1)
        [primary] = [
            it["address"]
            for it in json.loads(cluster.cli("status", "--json").stdout)["masters"]
            if it["role"].lower() == "primary"
        ]
        primary = cluster.masters[cluster.addrs.index(primary)]
        load(True)
        if "--control" not in sys.argv:
            primary.sig(signal.SIGSTOP)
        (wake := threading.Timer(0.8, primary.sig, [signal.SIGCONT])).start()
        seen.append(list(pool.map(load, [True, False])))
        wake.join()
print(f"(blocks, seconds) in parts: {[it[0] for it in seen]}\nwith load_prefix: {[it[1] for it in seen]}")
sys.exit(int(sum(a[0] < b[0] for a, b in seen) > 1))

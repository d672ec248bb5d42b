"""B1932. Six of seven nodes are slow. 24 threads each read from the first two, and one thread from each of the other four.

Those four take the spare turns, and gets from the healthy node fail. --control: only three of the four are read from."""

import collections
import os
import sys
import threading
import time

from rig import Cluster, no_scene

import kvkeep

SIZE = 1 << 20
with Cluster(nodes=7, size="128MiB") as c, kvkeep.Client(c.addrs, timeout=20) as client:
    on = collections.defaultdict(list)
    for n in range(400):
        client.put(f"k{n}", os.urandom(SIZE))
        on[client.locate(f"k{n}").addresses[0]].append(f"k{n}")
    a, b, *others, healthy = (on[it.address] for it in c.nodes)
    if min(map(len, [a, b, *others, healthy])) < 20:
        no_scene("uneven placement")
    for it in c.nodes[:6]:
        it.kill()
        it.argv += ["--bandwidth", "5MB"]
        it.start()
    time.sleep(3)
    stop = False

    def load(keys):
        while not stop:
            client.get_many_into(keys, [bytearray(SIZE) for _ in keys])

    striped = [[a[n % len(a)], b[n % len(b)]] for n in range(24)]
    lone = [keys[:20] for keys in others[: 3 if "--control" in sys.argv else 4]]
    threads = [threading.Thread(target=load, args=[keys]) for keys in striped + lone]
    [t.start() or time.sleep(0.005) for t in threads]
    time.sleep(1)
    seen = collections.Counter()
    for key in healthy[:20]:
        seen[client.get_into(key, bytearray(SIZE), timeout=0.5).status.name] += 1
        time.sleep(0.1)
    stop = True
    [t.join() for t in threads]
print(dict(seen))
sys.exit(int(seen["HIT"] < 15))

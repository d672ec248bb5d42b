"""B1808: calls that each wait for two slow nodes hold all of a client's turns, and fail its gets from a healthy node.

Two of three nodes have --bandwidth 10MB. 24 threads each get 1 MiB from both. --control: each gets 2 MiB from one of the two.
"""

import collections
import os
import sys
import threading
import time

from rig import Cluster

import kvkeep

SIZE = 1 << 20
with Cluster(nodes=3) as c, kvkeep.Client(c.addrs, timeout=20) as client:
    on = collections.defaultdict(list)
    for n in range(300):
        client.put(f"k{n}", os.urandom(SIZE))
        on[client.locate(f"k{n}").addresses[0]].append(f"k{n}")
    a, b, healthy = (on[it.address] for it in c.nodes)
    for it in c.nodes[:2]:
        it.kill()
        it.argv += ["--bandwidth", "10MB"]
        it.start()
    time.sleep(3)
    stop = False

    def load(n):
        x, y = ([a, b][n % 2],) * 2 if "--control" in sys.argv else (a, b)
        while not stop:
            n += 16
            client.get_many_into([x[n % len(x)], y[(n + 40) % len(y)]], [bytearray(SIZE), bytearray(SIZE)])

    threads = [threading.Thread(target=load, args=(n,)) for n in range(24)]
    [t.start() for t in threads]
    time.sleep(1)
    seen = collections.Counter()
    for key in healthy[:20]:
        seen[client.get_into(key, bytearray(SIZE), timeout=0.5).status.name] += 1
        time.sleep(0.1)
    stop = True
    [t.join() for t in threads]
print(dict(seen))
sys.exit(int(seen["HIT"] < 15))

"""One node in trouble fails a client's loads from the healthy nodes too.

docs/python.md: "A frozen node delays only the keys that it holds." docs/under-load.md: "A slow drive delays only the transfers on it".
There are three nodes. One client reads keys of the first in the background, and meanwhile loads 256 KiB that lie on another.

  (default)  The first node is frozen with SIGSTOP. The loads have `recompute_rate` of 100 MB/s, and one of 64 MiB is under way there
  --drive    Its drive is slowed to 2 reads a second (a loop device and the blkio cgroup, so it needs root). There is no `recompute_rate`.
             16 gets of 256 KiB are under way there, and the other loads have a timeout of 0.3 s
  --control  The same fault and reads, but the background reads are another client's
"""

import collections
import os
import signal
import sys
import threading
import time

from rig import Cluster, Proc, SlowDrive, free_addresses, no_scene

import kvkeep

control, by_drive = "--control" in sys.argv, "--drive" in sys.argv
SIZE = 256 << 10
with Cluster(nodes=2) as cluster, SlowDrive(needed=by_drive) as drive:
    [address] = free_addresses(1)
    sick = Proc(
        [
            "kvkeep",
            "node",
            "--disk",
            f"{drive.folder}/disk",
            "--disk-size",
            "256MiB",
            "--host",
            "sick",
            "--listen",
            address,
            "--masters",
            cluster.addrs[0],
        ],
        f"{cluster.dir}/sick.log",
    )
    cluster.all.append(sick)
    drive.adopt(sick.child)
    time.sleep(2)
    client, on = kvkeep.Client(cluster.addrs), collections.defaultdict(list)
    for n in range(1500):
        if len(on[True]) < 256 and client.put(f"key-{n}", os.urandom(SIZE)) is kvkeep.Status.SAVED:
            on[client.locate(f"key-{n}").addresses == [address]].append(f"key-{n}")
    if len(on[True]) < 256:
        no_scene("too few keys went to the third node")
    other = kvkeep.Client(cluster.addrs) if control else client
    healthy, buffer, seen = iter(on[False] * 10), bytearray(SIZE), []

    def load_a_healthy_key(**terms):
        began = time.monotonic()
        result = client.get_into(next(healthy), buffer, **terms)
        seen.append((result.status.name, time.monotonic() - began))

    if by_drive:
        stop, keys = threading.Event(), iter(on[True] * 1000)

        def background():
            while not stop.is_set():
                other.get_into(next(keys), bytearray(SIZE))
                time.sleep(0.01)

        drive.throttle(reads_per_second=2)
        threads = [threading.Thread(target=background) for _ in range(16)]
        [thread.start() for thread in threads]
        end = time.monotonic() + 20
        while time.monotonic() < end:
            time.sleep(0.1)
            load_a_healthy_key(timeout=0.3)
        stop.set()
        [thread.join() for thread in threads]
    else:
        queue, buffers = other.queue(), [bytearray(SIZE) for _ in on[True]]
        for _ in range(5):
            other.get_into(on[True][0], buffer)
            sick.sig(signal.SIGSTOP)
            queue.submit_load_prefix(on[True], buffers, recompute_rate=100e6)
            time.sleep(0.08)
            for _ in range(5):
                load_a_healthy_key(recompute_rate=100e6)
                time.sleep(0.02)
            queue.poll(10)
            sick.sig(signal.SIGCONT)
            time.sleep(3)
    client.close(), other.close()
statuses = collections.Counter(status for status, _ in seen)
print(
    f"loads from the healthy nodes: {dict(statuses)}, median {sorted(took for _, took in seen)[len(seen) // 2] * 1000:.0f} ms"
)
sys.exit(1 if statuses["HIT"] < len(seen) * 3 / 4 else 0)

"""A load with `recompute_rate` waits for a peer in trouble until the load is over, and never goes back to the node.

docs/peers.md: "Nothing that it does makes a miss", and for a slow or frozen peer "The read goes to the node, and the peer is
passed over". One worker saves 200 objects of 256 KiB, so its local cache holds them. Another client keeps the node a little
busy, so that it refers readers. Then the drive under the worker's folder slows to one read a second (a loop device, throttled
with the blkio cgroup, so it needs root). A reader with `recompute_rate` of 100 MB/s, and the default timeout, loads one object after another.

  --frozen   stops the worker with SIGSTOP instead, which needs no root. Each of 8 new readers makes 4 loads
  --control  the same fault, with a reader that has no `recompute_rate`
  --no-peer  the same fault and reader, with a worker that serves no peers
"""

import os
import signal
import subprocess
import sys
import time

from rig import Cluster, SlowDrive, no_scene

import kvkeep

SIZE, KEYS = 256 << 10, [f"key-{n}" for n in range(200)]
role = sys.argv[1] if len(sys.argv) > 1 else ""
if role == "holder":
    client = kvkeep.Client(
        sys.argv[2],
        timeout=30,
        local_cache=sys.argv[3],
        local_cache_size="128MiB",
        serve_peers="--no-peer" not in sys.argv,
    )
    saved = [client.put(key, os.urandom(SIZE)) for key in KEYS]
    print(set(saved) == {kvkeep.Status.SAVED} and all(client.exists_locally(KEYS)), flush=True)
    time.sleep(600)
if role == "neighbour":
    client, buffer = kvkeep.Client(sys.argv[2]), bytearray(1 << 20)
    client.put("other", os.urandom(len(buffer)))
    while True:
        client.get_into("other", buffer)

control, frozen = "--control" in sys.argv, "--frozen" in sys.argv
with Cluster(node_flags=["--bandwidth", "100MB"]) as cluster, SlowDrive(needed=not frozen) as drive:
    holder = drive.adopt(
        cluster.spawn(
            [sys.executable, __file__, "holder", cluster.addrs[0], f"{drive.folder}/cache", *sys.argv[1:]],
            stdout=subprocess.PIPE,
        )
    )
    if holder.stdout.readline().strip() != b"True":
        no_scene("the worker did not save its objects")
    cluster.spawn([sys.executable, __file__, "neighbour", cluster.addrs[0]])
    keys, buffer = iter(KEYS), bytearray(SIZE)

    def loads(count):
        with kvkeep.Client(cluster.addrs, recompute_rate=None if control else 100e6) as reader:
            reader.get_into("other", bytearray(1 << 20), recompute_rate=0)
            queue, seen = reader.queue(), []
            for _ in range(count):
                queue.submit_load_prefix([next(keys)], [buffer])
                [done] = queue.poll(10)
                seen.append(done.origins[0].name if done.count else "LOST")
                time.sleep(0.05)
            return seen

    time.sleep(1)
    before = loads(20)
    if before.count("PEER") < 10 and "--no-peer" not in sys.argv or before.count("LOST") > 1:
        no_scene(f"a healthy peer gave {before}")
    if frozen:
        holder.send_signal(signal.SIGSTOP)
        after = [origin for _ in range(8) for origin in loads(4)]
    else:
        drive.throttle(reads_per_second=1)
        after = loads(100)
count = lambda seen: {origin: seen.count(origin) for origin in sorted(set(seen))}
print(f"with a healthy peer: {count(before)}. With the peer in trouble: {count(after)}, the last ten {after[-10:]}")
sys.exit(1 if after.count("LOST") > len(after) // 4 else 0)

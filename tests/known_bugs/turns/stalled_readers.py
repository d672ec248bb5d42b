"""B1805: 480 readers of 16 MiB objects are frozen, and another client gets 1 MiB. --control has only 20, and --slow lets them run in bursts.

B1804, with --drive (needs root): they read from a slow second drive of the node instead. --control has only 100, too few to fill the budget.
"""

import collections
import os
import random
import signal
import subprocess
import sys
import threading
import time

from rig import Cluster, SlowDrive

import kvkeep

SIZE = 16 << 20
if sys.argv[1:2] == ["crowd"]:
    clients = [kvkeep.Client(sys.argv[2], timeout=float(sys.argv[3])) for _ in range(20)]
    queues, buffer, keys = [c.queue() for c in clients], bytearray(SIZE), sys.argv[4:]
    for c in clients:
        c.get_into(keys[0], buffer)
    print(flush=True)
    input()
    for q in queues:
        q.submit_load_prefix([random.choice(keys)], [buffer])
    time.sleep(0.005)
    print(flush=True)
    seen, end = collections.Counter(), time.time() + 9
    while time.time() < end:
        time.sleep(0.05)
        for q in queues:
            for done in q.poll(0):
                seen[done.count] += 1
                os.environ["AGAIN"] and q.submit_load_prefix([random.choice(keys)], [buffer])
    print(seen[1], seen[0], flush=True)
    os._exit(0)
by_drive = "--drive" in sys.argv
os.environ["AGAIN"] = "1" * by_drive
with SlowDrive(needed=by_drive) as drive, Cluster(node_flags=["--ram-cache", "0"]) as c, kvkeep.Client(c.addrs) as me:
    node = c.nodes[0]
    me.put("mine", os.urandom(1 << 20))
    home = me.locate("mine").namespaces
    if by_drive:
        node.kill()
        node.argv += ["--disk", f"{drive.folder}/d"]
        node.start()
        drive.adopt(node.child)
        time.sleep(3)
    keys = [f"k{n}" for n in range(10)]
    for k in keys:
        me.put(k, os.urandom(SIZE))
    if by_drive:
        keys = [k for k in keys if me.locate(k).namespaces != home]
    crowd = [
        c.spawn(
            [sys.executable, __file__, "crowd", c.addrs[0], os.environ.get("TIMEOUT", "30"), *keys],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        for _ in range(
            int(os.environ.get("READERS", (100 if by_drive else 20) if "--control" in sys.argv else 480)) // 20
        )
    ]
    [p.stdout.readline() for p in crowd]
    for _ in range(0 if "--new" in sys.argv else 20):
        me.get("mine")
    rss = lambda: int(open(f"/proc/{node.child.pid}/statm").read().split()[1]) >> 8
    if by_drive:
        drive.throttle(int(os.environ.get("IOPS", 5)))

    def go(p, n):
        time.sleep(n * 0.1)
        print(file=p.stdin, flush=True)
        p.stdout.readline()
        end = time.time() + 8
        while time.time() < end and not by_drive:
            p.send_signal(signal.SIGSTOP)
            time.sleep(0.3 if "--slow" in sys.argv else 8)
            p.send_signal(signal.SIGCONT)
            time.sleep(0.01)

    [threading.Thread(target=go, args=(p, n)).start() for n, p in enumerate(crowd)]
    seen, took, mem, buffer, end = (
        collections.Counter(),
        [],
        [],
        bytearray(1 << 20),
        time.time() + (11 if by_drive else 8),
    )
    while time.time() < end:
        t = time.time()
        r = me.get_into("mine", buffer, timeout=2)
        seen[r.status.name, r.cause] += 1
        took.append(time.time() - t)
        mem.append(rss())
        time.sleep(0.1)
    if by_drive:
        drive.throttle(0)
    print(
        dict(seen),
        [round(t, 1) for t in took if t > 0.3],
        f"slowest {max(took):.2f} median {sorted(took)[len(took) // 2]:.3f}",
        "MiB",
        mem[:: max(1, len(mem) // 10)],
        "crowd hit, lost",
        [sum(x) for x in zip(*[map(int, p.stdout.readline().split()) for p in crowd])],
    )
sys.exit(int(any(s != "HIT" for s, _ in seen) or by_drive and max(took) > 0.5))

"""A child that is forked while another thread makes a lender keeps its port, so the lender can't start again.

docs/python.md: "The child keeps no disk lock and no connection". A thread makes a client with `disk` and `listen`. As soon as the port
is bound, the main thread forks a child that only sleeps. The client is closed and made again. With --control the fork comes after the constructor.
"""

import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, free_addresses, no_scene

import kvkeep

with Cluster(size="16MiB") as cluster:
    [address] = free_addresses(1)
    lend = lambda: kvkeep.Client(cluster.addrs, disk=f"{cluster.dir}/lent", disk_size="512MiB", listen=address)
    making = ThreadPoolExecutor().submit(lend)
    while not making.done() and ("--control" in sys.argv or not os.path.exists(f"{cluster.dir}/lent")):
        time.sleep(0.0002)
    was_in_time = not making.done()
    if not (child := os.fork()):
        time.sleep(60)
        os._exit(0)
    making.result().close()
    try:
        outcome = lend().close() or "works"
    except kvkeep.Error as error:
        outcome = repr(error)
    os.kill(child, signal.SIGKILL)
    os.waitpid(child, 0)
if outcome == "works" and not was_in_time and "--control" not in sys.argv:
    no_scene("the constructor ended before the fork")
print(f"making the lender again: {outcome}")
sys.exit(0 if outcome == "works" else 1)

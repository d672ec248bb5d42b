"""Thousands of tenants each pin one object, and leave. The idle primary then uses several times as much CPU as before.

In the control, one tenant pins as many objects, from as many clients.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig import CONTROL, Cluster, main, need, tally

import kvkeep

TENANTS, IDLE_S = 8000, 5


def idle_share(process):
    """Of one core."""

    def used():
        fields = Path(f"/proc/{process.child.pid}/stat").read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    time.sleep(2)
    before = used()
    time.sleep(IDLE_S)
    return (used() - before) / IDLE_S


def scene():
    def pin(number):
        with kvkeep.Client(cluster.addresses, "one" if CONTROL else f"tenant-{number}", 30, streams=1) as client:
            return client.put(str(number), b"x", pin=True)

    with Cluster() as cluster, ThreadPoolExecutor(32) as threads:
        cluster.node()
        cluster.settle()
        before = idle_share(primary := cluster.primary())
        saw = tally(threads.map(pin, range(TENANTS)))
        need(saw == {"SAVED": TENANTS}, f"puts gave {saw}")
        need(cluster.primary() is primary, "the primary changed")
        after = idle_share(primary)
    return after > 3 * before + 0.02, f"the idle primary used {before:.1%} of a core, and then {after:.1%}"


main(scene)

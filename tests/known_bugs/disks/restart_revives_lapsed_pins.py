"""Pins on a fifth of the disks lapse, and larger objects are pinned in a sixth. After a restart of the masters, a flood evicts those.

The masters' clocks run fast until the first pins have lapsed. It needs libfaketime. --control: no restart.
"""

import os
import platform
from pathlib import Path

from rig import *

from kvkeep import Client

LIBRARY = f"/usr/lib/{platform.machine()}-linux-gnu/faketime/libfaketimeMT.so.1"
SMALL, LARGE = 100_000, 400_000


def pin(client, name, number, size):
    keys = [f"{name}-{n}" for n in range(number)]
    saw = tally(client.put(key, body(key, size), pin=True, timeout=30) for key in keys)
    need(saw == {"SAVED": number}, f"puts gave {saw}")
    return keys


def scene():
    need(Path(LIBRARY).exists(), "install libfaketime")
    with Cluster() as cluster, Client(cluster.addresses) as client:
        clock = Path(cluster.dir, "clock")
        clock.write_text("+0")
        for master in cluster.masters:
            master.kill()
            faked = [f"LD_PRELOAD={LIBRARY}", f"FAKETIME_TIMESTAMP_FILE={clock}", "FAKETIME_NO_CACHE=1"]
            master.argv = ["env", *faked, *master.argv]
            master.start()
        [cluster.node(size="16MiB") for _ in range(3)]
        cluster.settle()
        pin(client, "lapsed", 96, SMALL)
        for minutes in (2, 40):
            Path(cluster.dir, "next").write_text(f"+{minutes * 60}")
            os.rename(Path(cluster.dir, "next"), clock)
            time.sleep(3), cluster.settle(), save(client, f"after-{minutes}", 1, 1)
        live = pin(client, "live", 20, LARGE)
        if not CONTROL:
            [master.kill() for master in cluster.masters], [master.start() for master in cluster.masters]
            time.sleep(3), cluster.settle()
        save(client, "flood", 3000, SMALL)
        saw = count(client, live, LARGE, 10)
        return saw != {"HIT": 20}, f"the objects that were pinned just before the flood: {saw}"


main(scene)

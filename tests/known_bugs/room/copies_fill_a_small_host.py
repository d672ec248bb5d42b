"""B2014. Each put with three copies needs the smallest of three hosts, so a tenant evicts its own objects far below its quota.

--control: the hosts are equal, and as large together.
"""

from rig import *

from kvkeep import Client


def scene():
    with Cluster("--election-timeout", "3s") as cluster:
        [cluster.node(f"{it}MiB") for it in ((27, 27, 27) if CONTROL else (32, 32, 17))], cluster.settle()
        need(cluster.cli("quota", "default", "72MiB").returncode == 0, "no quota")
        keys, block = [f"k{n}" for n in range(200)], os.urandom(100_000)
        with Client(cluster.addresses, timeout=10) as client:
            need(tally(client.put(it, block, copies=3) for it in keys) == {"SAVED": 200}, "not saved")
            held = sum(client.exists(keys))
    return held < 200, f"{held} of 200 objects stay, which would take 59 MiB of a quota of 72"


main(scene)

"""A keep of a prompt that is over the limit is DECLINED, and yet its head fills the limit, so no other prompt can be kept.

--control: the long prompt is only saved.
"""

from rig import *

from kvkeep import Client, Status


def scene():
    with Cluster("--election-timeout", "3s") as cluster:
        cluster.node("32MiB"), cluster.settle()
        need(cluster.cli("quota", "default", "8MiB").returncode == 0, "no quota")
        keys, block = [f"long-{n}" for n in range(40)], os.urandom(100_000)
        with Client(cluster.addresses, timeout=20) as client:
            for end in range(1, len(keys) + 1):
                need(client.save_prefix(keys[:end], [block]) == [Status.SAVED], "not saved")
            need(CONTROL or client.save_prefix(keys, [block], keep=3600) == [Status.DECLINED], "not declined")
            status = client.put("short", os.urandom(500_000), keep=3600)
        return status == Status.DECLINED, f"the next keep was {status.name}, with {cluster.tenant()['kept']} bytes kept"


main(scene)

"""As early_lender_blocks_its_tenant.py, with only puts of new keys: after 262,144 evictions the tenant can save nothing.
In the control the nodes start first."""

from rig import *

from kvkeep import Client


def main():
    with Cluster(masters=1, nodes=3, size="32MiB", start=False) as c, Client(c.addrs, tenant="acme") as client:
        c.masters[0].start()
        CONTROL and ([it.start() for it in c.nodes], c.settle())
        with Client(c.addrs, tenant="acme", disk=f"{c.dir}/lent", disk_size="16MiB"):
            time.sleep(2)
        [it.child or it.start() for it in c.nodes], c.settle()
        for first in range(0, 320_000, 2000):
            got = tally(client.put_many([f"k{first + n}" for n in range(2000)], [b"x"] * 2000))
            if "SAVED" not in got:
                break
        return "SAVED" not in got, f"after {first} new keys, puts give {got}; problems {c.problems()}"


run(main)

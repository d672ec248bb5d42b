"""One round of moves runs at a time in the whole cluster. While a slow node has it, another tenant's large put to its own healthy, half-empty
lent disk times out. In the control no put starts a round on the slow node."""

from rig import *

from kvkeep import Client


def main():
    with Cluster(masters=1, nodes=1, size="64MiB") as c, Client(c.addrs, tenant="a") as a:
        (node,) = c.nodes
        fragment(a, "a", c.status()["namespaces"][0]["capacity"] * 94 // 100 // 32768, 32000)
        with Client(c.addrs, tenant="b", disk=f"{c.dir}/lent", disk_size="32MiB") as b:
            fragment(b, "b", 3700)
            node.kill(), node.start("--bandwidth", "1MB"), c.settle()
            CONTROL or a.put("large", body("a", 24 * MIB), timeout=0.3)
            began = now()
            got = b.put("large", body("b", 4 * MIB)).name
            return got != "SAVED" or now() - began > 3, f"b's put is {got} after {now() - began:.1f} s"


run(main)

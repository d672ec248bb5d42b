"""B1990. One tenant's lenders hold every place. Another tenant's lender restarts, and can't get one back.

limits.md: "A lender takes one from its own tenant, or from a tenant that has more".
--control: the large tenant's workers lend nothing.
"""

from rig import *

from kvkeep import Client


def scene():
    with Cluster("--max-connections", "9", "--election-timeout", "2s") as cluster:
        cluster.node("32MiB")
        cluster.settle()
        lending = lambda name: dict(disk=f"{cluster.dir}/{name}", disk_size=16 << 20)
        with Client(cluster.addresses, tenant="small", **lending("small")) as small:
            need(small.put("k", b"v").name == "SAVED", "no put")
        time.sleep(1)
        big = [
            Client(cluster.addresses, tenant="big", **({} if CONTROL else lending(n)))
            for n in range(8 if CONTROL else 4)
        ]
        need(all(it.put(os.urandom(8), b"v").name == "SAVED" for it in big), "no crowd")
        with Client(cluster.addresses, tenant="small", **lending("small")) as small:
            answers = [small.get_into("k", bytearray(1)).status.name for _ in range(4)]
        [it.close() for it in big]
    return (
        "HIT" not in answers,
        f"beside a tenant with 8 places, the restarted lender's gets of its own object were {answers}",
    )


main(scene)

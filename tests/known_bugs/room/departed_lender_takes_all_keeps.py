"""B1946. Once its lender has left, a tenant whose quota counted on the lent disk takes all of the nodes' room for keeps.

Both tenants have quotas, which fitted, and each is over half of the nodes.
--control: the lender stays. --forget: its disk is also forgotten.
"""

from rig import *

from kvkeep import Client, Status


def scene():
    with Cluster("--lease", "2s", "--election-timeout", "2s") as cluster:
        [cluster.node("32MiB") for _ in range(3)], cluster.settle()
        block = os.urandom(100_000)
        for name, size in ("a", "90MiB"), ("b", "90MiB"):
            need(cluster.cli("quota", name, size).returncode == 0, "no quota")
        client = lambda name, **more: Client(cluster.addresses, tenant=name, timeout=10, **more)
        with client("a") as a, client("b") as b, client("a", disk=f"{cluster.dir}/lent", disk_size="128MiB") as lender:
            need(lender.put("first", block) == Status.SAVED, "not lent")
            if not CONTROL:
                lender.close()
                lent = until(
                    lambda: next((it for it in cluster.status()["namespaces"] if it["departed"]), None),
                    20,
                    "not departed",
                )
                need("--forget" not in sys.argv or cluster.cli("forget", lent["id"]).returncode == 0, "not forgotten")
            time.sleep(1)
            of_a = tally(a.put(f"k{n}", block, keep=600) for n in range(300))
            of_b = tally(b.put(f"k{n}", block, keep=600) for n in range(30))
            tenant = cluster.tenant("b")
    return (
        "DECLINED" in of_b,
        f"a's keeps gave {of_a}, and then b's {of_b}, with {tenant['kept']} of its {tenant['keep_limit']} bytes kept",
    )


main(scene)

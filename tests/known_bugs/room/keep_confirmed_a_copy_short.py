"""B1945. A two-copy keep is still confirmed with one live copy in a full cache, if it comes within the lease of a lender that has left.

--control: it comes after the lease. --budget: it comes after the lease, but the nodes have spent their write budgets for the moment.
"""

from rig import *

from kvkeep import Client, Status

BUDGET = "--budget" in sys.argv


def scene():
    with Cluster("--election-timeout", "2s", *["--lease", "2s"] * BUDGET) as cluster:
        nodes = [cluster.node("32MiB", *["--write-budget", "100"] * (BUDGET and not CONTROL)) for _ in range(4)]
        cluster.settle()
        keys, blocks = [f"prompt-{at}" for at in range(64)], [os.urandom(65536) for _ in range(64)]
        with Client(cluster.addresses, timeout=15) as client:
            load = lambda: client.load_prefix(keys, [bytearray(65536) for _ in keys], timeout=3)
            with Client(cluster.addresses, timeout=15, disk=f"{cluster.dir}/lent", disk_size="32MiB") as lender:
                need(
                    set(lender.save_prefix(keys, blocks, copies=2, pin=True)) == {Status.SAVED},
                    "the prompt was not saved",
                )
                for at in range(800):
                    client.put(f"other-{at}", os.urandom(200_000))
            time.sleep(2)
            if CONTROL or BUDGET:
                until(
                    lambda: any(it["departed"] for it in cluster.status()["namespaces"]),
                    20,
                    "the lender did not depart",
                )
            state = [(it["state"], it["silent"]) for it in cluster.status()["namespaces"] if it["owner"]]
            start = now()
            statuses, took = tally(client.save_prefix(keys, blocks, copies=2, keep=600)), now() - start
            time.sleep(0 if BUDGET else 25)
            problems, counts = [it["kind"] for it in cluster.status()["problems"]], []
            for node in nodes:
                node.kill(), counts.append(load()), node.start(), cluster.settle()
    return (
        min(counts) < statuses.get("EXISTS", 0),
        f"with the lent disk {state}, the keep gave {statuses} in {took:.2f} s. Then, with each node down in turn, {counts} blocks load. {problems}",
    )


main(scene)

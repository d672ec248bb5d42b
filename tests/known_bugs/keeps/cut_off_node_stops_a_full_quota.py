"""B2100. Clients can't reach one node of four, which still heartbeats. A tenant at its quota, whose puts are each over a 32nd of it, then gets
UNAVAILABLE, though three nodes are healthy and nearly empty.

Such puts go one at a time. Each client tries the cut-off node's disks in turn, and its try holds the tenant's only place for 0.9 s.
Run it in a network namespace of its own. --control: no cut. --roomy: the cut, but a quota that is never reached. --small: puts of 100 KB.
"""

import threading

from rig import *

import kvkeep
from kvkeep import Client, Status

CLIENTS, DISKS, SECONDS = int(os.environ.get("CLIENTS", 24)), int(os.environ.get("DISKS", 3)), 20


def scene():
    need(
        [name for _, name in socket.if_nameindex() if name.startswith(("eth", "en"))] == [],
        "needs its own network namespace",
    )
    with Cluster("--election-timeout", "3s") as cluster:
        disks = lambda n: [word for at in range(1, DISKS) for word in ("--disk", f"{cluster.dir}/n{n}.{at}")]
        nodes = [cluster.node("48MiB", *disks(n)) for n in range(4)]
        cluster.settle()
        cluster.cli("quota", "default", "1GiB" if "--roomy" in sys.argv else "12MiB")
        block = os.urandom(100_000 if "--small" in sys.argv else 700_000)
        clients, calls = [Client(cluster.addresses, timeout=5) for _ in range(CLIENTS)], []
        need(all(clients[n % CLIENTS].put(f"first{n}", block) is Status.SAVED for n in range(130)), "not saved")
        port = nodes[0].address.split(":")[1]
        rules = f"table inet cut {{\n chain c {{\n type filter hook output priority 0;\n tcp dport {port} drop\n tcp sport {port} drop\n }}\n}}\n"
        CONTROL or subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        end = now() + SECONDS

        def work(client):
            while time.sleep(random.random() * 2) or now() < end:
                began = now()
                calls.append((client.put(os.urandom(8), block), now() - began, kvkeep.last_cause()))

        threads = [threading.Thread(target=work, args=(it,)) for it in clients]
        [it.start() for it in threads], [it.join() for it in threads], [it.close() for it in clients]
        CONTROL or subprocess.run("nft delete table inet cut".split())
    times, causes = sorted(it[1] for it in calls), {it[2] for it in calls if it[0] is Status.UNAVAILABLE}
    return (
        bool(causes),
        f"{tally(it[0] for it in calls)}, median {times[len(times) // 2]:.2f} s, slowest {times[-1]:.2f} s. {causes or ''}",
    )


main(scene)

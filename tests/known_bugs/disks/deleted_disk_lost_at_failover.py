"""A deleted disk is served until its node stops, and can be drained. After a handover it is neither.

--control: no handover.
"""

from rig import *

from kvkeep import Client


def scene():
    with Cluster() as cluster:
        node = cluster.node(size="32MiB")
        disk = cluster.settle()["namespaces"][0]["id"]
        with Client(cluster.addresses) as client:
            keys = save(client, "key", 20, 10_000)
            cluster.node(size="32MiB")
            cluster.settle()
            os.remove(node.disks[0])
            time.sleep(5)
            if not CONTROL:
                need(cluster.cli("handover").returncode == 0, "no handover")
            time.sleep(12)
            before = count(client, keys, 10_000, timeout=0.3)
            drain = subprocess.run(
                ["timeout", "15", "kvkeep", "drain", disk, "--masters", ",".join(cluster.addresses)],
                capture_output=True,
                text=True,
            )
            node.kill()
            after = count(client, keys, 10_000, timeout=0.3)
            return after != {
                "HIT": 20
            }, f"{before}; drain exits {drain.returncode} {drain.stderr[-200:]!r}; with its node stopped: {after}"


main(scene)

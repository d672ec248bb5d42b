"""A lender is at its quota, with two copies of each object, and a node is drained. Puts make the lent disk evict copies of objects that are on
their way to another node. Each new copy then counts, though it was charged nothing and replaces nothing. The control drains nothing."""

import threading

from rig import *

import kvkeep

QUOTA, SIZE = 48 * MB, 2 * MB


def scene():
    with Cluster() as c:
        nodes = [c.node("--bandwidth", "100MB", size="128MiB")]
        c.settle()
        need(c.cli("quota", "default", str(QUOTA)).returncode == 0, "the quota")
        with kvkeep.Client(c.addresses, disk=f"{c.dir}/lent", disk_size="24MiB", timeout=10) as client:
            c.settle(2), time.sleep(2)
            put = lambda key, **how: need(client.put(key, body(key, SIZE), **how).name == "SAVED", "a put")
            [put(f"twice-{n}", copies=2) for n in range(10)]
            c.node("--bandwidth", "4MB", size="128MiB"), c.settle(3)
            used, done = [], []

            def watch():
                while not done:
                    used.extend(it["used"] for it in c.status().get("tenants", []))

            watcher = threading.Thread(target=watch, daemon=True)
            watcher.start()
            CONTROL or c.cli("drain", c.disks_of(nodes[0])[0]["id"], "--no-wait")
            time.sleep(0.3)
            [put(f"once-{n}") for n in range(10)]
            keys = [f"{name}-{n}" for name in ("twice", "once") for n in range(10)]
            time.sleep(0.3)
            before = sum(client.exists(keys))
            time.sleep(10)
            done.append(True), watcher.join()
            over, after = sum(it > QUOTA for it in used), sum(client.exists(keys))
            saw = f"status showed up to {max(used)} bytes of {QUOTA}, and too many in {over} of {len(used)} looks"
            return over > 0, f"{saw}; {before} objects after the last put, and {after} in the end"


main(scene)

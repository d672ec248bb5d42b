"""After a purge, a client of the tenant starts on its local cache, finds the key gone and closes. The bytes are still there.

With --control it waits half a second before it closes.
"""

import os
import time

import rig

TRIES = 40


def run(control):
    left = {"opens and closes": 0, "gets a miss and closes": 0}
    with rig.Cluster() as cluster:
        folder = f"{cluster.dir}/local"
        start = lambda: cluster.client(local_cache=folder, local_cache_size="8MiB")
        for how in left:
            for _ in range(TRIES):
                secret = os.urandom(16)
                is_there = lambda: secret in open(f"{folder}/data-v1", "rb").read()
                with start() as worker:
                    time.sleep(0.3)
                    worker.put("chat", os.urandom(9000) + secret + os.urandom(9000))
                    worker.get("chat")
                rig.need(is_there(), "the local cache kept nothing")
                rig.need(cluster.cli("purge", "acme").returncode == 0, "the purge failed")
                with start() as later:
                    if "miss" in how:
                        rig.need(later.get("chat") is None, "the key is still cached")
                    time.sleep(0.5 if control else 0)
                left[how] += is_there()
    saw = ", and ".join(f"{count} of {TRIES} times if it {how}" for how, count in left.items())
    return any(left.values()), f"The purged bytes were still in the local cache after a later client {saw}."


rig.main(run)

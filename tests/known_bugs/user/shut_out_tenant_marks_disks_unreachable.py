"""Shutting a tenant out as docs/security.md says makes `status` report every disk as unreachable, and the page say "Down".

Another tenant saves and loads throughout. With --control the first tenant's file stays in the folder, and is rotated too.
"""

import collections
import os
import subprocess
import threading
import time

import rig


def run(control):
    import kvkeep

    with rig.Cluster(nodes=3, tenants=["acme", "leaving"]) as cluster:
        staying, leaving, answers, done = (
            cluster.client(),
            cluster.client("leaving"),
            collections.Counter(),
            threading.Event(),
        )

        def work(client):
            while not done.wait(0.02):
                try:
                    key = os.urandom(8)
                    answers[client is staying, client.put(key, bytes(50_000), ttl=5).name, bool(client.get(key))] += 1
                except kvkeep.CredentialError:
                    answers[client is staying, "refused"] += 1

        threads = [threading.Thread(target=work, args=(client,)) for client in (staying, leaving)]
        [thread.start() for thread in threads]
        try:
            time.sleep(1)
            if not control:
                os.remove(f"{cluster.credentials}/tenant-leaving.pem")
            for step in ("trust", "switch", "retire"):
                time.sleep(5)
                subprocess.run(
                    ["kvkeep", "credentials", "--dir", cluster.credentials, "rotate", step],
                    check=True,
                    capture_output=True,
                )
            began, seen = rig.now(), []
            while rig.now() < began + 120:
                count = sum(problem["kind"] == "disk_unreachable" for problem in cluster.status()["problems"])
                seen += [(round(rig.now() - began), count)] * bool(count)
                if rig.now() > began + 30 and not count:
                    break
                time.sleep(1)
        finally:
            done.set()
            [thread.join() for thread in threads]
        others = {key[1:]: count for key, count in answers.items() if key[0]}
        when = (
            f"from {seen[0][0]} s to {seen[-1][0]} s after `retire`, up to {max(count for _, count in seen)} of 3 disks"
            if seen
            else "never"
        )
        return bool(seen), f"disk_unreachable: {when}. The other tenant's (put, hit): {others}."


rig.main(run)

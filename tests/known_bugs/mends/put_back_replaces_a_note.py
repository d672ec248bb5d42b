"""A worker puts its note back over one whose nodes are only away. A prompt that was kept for an hour is then lost.

The tenant is purged, a new worker keeps a prompt, and an older worker gets its next request as two nodes pause.
--control: that request comes just after the pause.
"""

import signal
import time

import _rig
from _workers import Worker
from harness import wait_for


def scene(folder):
    old, keeper, late = Worker(1), Worker(3), Worker(3)
    with _rig.cluster(folder, nodes=5, disk_size="64MiB") as (cluster, options):
        options |= {"lookup_timeout": 2}
        old("open", options)
        refresh = time.monotonic() + 30.5
        assert cluster.ask("purge", "default").returncode == 0
        wait_for(lambda: not cluster.extents(), "the purge")
        keeper("open", options)
        nodes = list(map(cluster.node_of, cluster.extents()))
        assert keeper("save", 1, keep=3600) == keeper("load", 1) == 384
        time.sleep(max(0, refresh - time.monotonic()))
        [cluster.signal(node, signal.SIGSTOP) for node in nodes]
        wait_for(lambda: sum(disk["silent"] for disk in cluster.status()["namespaces"]) == len(nodes), "silence")
        if not _rig.CONTROL:
            old("load", 2)
        [cluster.signal(node, signal.SIGCONT) for node in nodes]
        cluster.wait_for_nodes()
        old("load", 2), old("close")
        time.sleep(3)
        late("open", options)
        loaded = [late("load", 1), keeper("load", 1)]
        return (
            0 in loaded,
            f"with every node up and {cluster.kept_bytes()} bytes kept, workers load {loaded} of 384 tokens",
        )


_rig.main(scene)

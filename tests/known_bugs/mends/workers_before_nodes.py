"""Twins whose last bits differ start before the first node, so neither has a note. Then the cluster is healthy.

The second to save does so under its own digest, and leaves that key space within the same call. With the option `keep`,
`save` returns 384 for a prompt that nobody can load. --call: `save(keep=)` returns 0. --control: the node starts first.
"""

import subprocess
import sys

import _rig
from _workers import Worker
from harness import free_port

KEEP = {"keep": 600}
OF_SERVER, OF_CALL = ({}, KEEP) if "--call" in sys.argv else (KEEP, {})


def scene(folder):
    workers = a, b = Worker(1), Worker(3)
    with _rig.cluster(folder, nodes=0) as (cluster, options):
        options |= {"lookup_timeout": 1} | OF_SERVER
        [worker("open", options) for worker in workers if not _rig.CONTROL]
        command = ["kvkeep", "node", "--masters", cluster.masters, "--listen", f"127.0.0.1:{free_port()}"]
        node = subprocess.Popen([*command, "--disk", folder / "disk", "--disk-size", "128MiB", "--log", "error"])
        try:
            cluster.wait_for_nodes()
            [worker("open", options) for worker in workers if _rig.CONTROL]
            assert a("save", 1, **OF_CALL) == 384
            seen = b("save", 2, **OF_CALL), b("load", 2), a("load", 2)
            return seen != (384,) * 3, "save returns %d; that worker then loads %d tokens and its twin %d" % seen
        finally:
            node.kill()
            node.wait()


_rig.main(scene)

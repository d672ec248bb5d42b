"""A running worker forgets the note under which it has kept a prompt, since only the first note is put back.

Lenders only, and no fault. `first` restarts. Meanwhile `a` and `b` start, and `b` keeps a prompt on its own disk.
Then `a` leaves. --control: `first` does not come back, so that fewer disks are up.
"""

import time

import _rig
from _workers import Worker


def scene(folder):
    first, a, b = Worker(1), Worker(3), Worker(3)
    with _rig.cluster(folder, nodes=0) as (cluster, options):
        of = lambda name: options | {"lookup_timeout": 2, "disk": str(folder / name), "disk_size": "64MiB"}
        show = lambda: print([(d["state"], d["objects"]) for d in cluster.status()["namespaces"]], cluster.kept_bytes())
        first("open", of("first")), first("close")
        time.sleep(3)
        a("open", of("a")), b("open", of("b"))
        assert b("save", 1, keep=3600) == b("load", 1) == 384
        if not _rig.CONTROL:
            first("open", of("first"))
        time.sleep(3)
        # A keep reads the notes again, as any call does after 30 s.
        assert b("save", 2, keep=3600) == b("load", 1) == 384
        show()
        a("close")
        time.sleep(3)
        assert b("load", 1) == 384, "the blocks were on a's disk"
        time.sleep(31)
        show()
        loaded = b("load", 1), b("load", 2)
        return loaded[0] != 384, "the worker that kept two prompts for an hour loads %d and %d tokens" % loaded


_rig.main(scene)

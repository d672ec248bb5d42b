"""`kvkeep get KEY FILE` appends to an ordinary file that is named through /proc, and says HIT.

docs/commands.md: get "renames the finished file into place". /proc/PID/root/... and /proc/PID/cwd/... are the usual ways to name a
file in a container or beside another process. With --control the same file is named by its own path.
"""

import os
import sys

from rig import Cluster

with Cluster(size="16MiB") as cluster:
    cluster.cli("put", "key", "-", input=b"the object")
    file = f"{cluster.dir}/file"
    with open(file, "wb") as old:
        old.write(b"old contents, ")
    done = cluster.cli("get", "key", file if "--control" in sys.argv else f"/proc/{os.getpid()}/root{file}")
    held = open(file, "rb").read()
print(f"get exited {done.returncode} with {done.stdout}, and the file holds {held}")
sys.exit(2 if done.returncode else 0 if held == b"the object" else 1)

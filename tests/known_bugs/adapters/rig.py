"""Shared by the scripts here. Run each from the repository's root: scripts/test-engines --run SCRIPT [--control]

Exit codes: 1 the bug shows, 0 it does not, 2 the scene could not be set.
"""

import os
import sys
import tempfile
import traceback
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.abspath("tests/engines"))
os.environ |= {"OMP_NUM_THREADS": "1", "KMP_BLOCKTIME": "0", "HF_HUB_OFFLINE": "1", "PYTHONDONTWRITEBYTECODE": "1"}
CONTROL = "--control" in sys.argv
GREEDY = {"max_new_tokens": 6, "do_sample": False, "eos_token_id": None}


def use(environment):
    """Goes on in another of the environments that scripts/test-engines installs."""
    if (prefix := Path(sys.prefix)).name != environment:
        python = str(prefix.parent / environment / "bin/python")
        os.execv(python, [python, *sys.argv])


def run(scene, nodes=1):
    """`scene(folder, cluster, options)` returns whether the bug showed, and what it saw."""
    try:
        from harness import PATIENT, Cluster

        with tempfile.TemporaryDirectory() as folder, Cluster(folder, nodes=nodes, disk_size="128MiB") as cluster:
            showed, saw = scene(Path(folder), cluster, {"masters": cluster.masters, **PATIENT})
    except Exception as error:
        traceback.print_exc()
        print(f"could not set the scene: {error!r:.200}")
        sys.exit(2)
    print(("BUG: " if showed else "ok: ") + saw)
    sys.exit(int(showed))

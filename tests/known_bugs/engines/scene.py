"""Shared by the scripts here. Run each from the repository's root: scripts/test-engines --run SCRIPT [--control]"""

import os
import sys
import tempfile
import time
import traceback
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.dont_write_bytecode = True
sys.path.insert(0, str(HERE.parents[1] / "engines"))
os.environ |= {"OMP_NUM_THREADS": "1", "KMP_BLOCKTIME": "0", "HF_HUB_OFFLINE": "1", "PYTHONDONTWRITEBYTECODE": "1"}
os.environ["PYTHONPATH"] = os.pathsep.join([str(HERE), os.environ.get("PYTHONPATH", "")])
CONTROL = "--control" in sys.argv
FLAGS = ("--skip-tokenizer-init", "--dtype", "float32")


def run(scene):
    """`scene(folder, options)` returns whether the bug showed, and what it saw."""
    try:
        from harness import PATIENT, Cluster

        with tempfile.TemporaryDirectory() as folder, Cluster(folder, disk_size="128MiB") as cluster:
            showed, saw = scene(Path(folder), {"masters": cluster.masters, **PATIENT})
    except Exception as error:
        traceback.print_exc()
        print(f"could not set the scene: {error!r:.200}")
        sys.exit(2)
    print(("BUG: " if showed else "ok: ") + saw)
    sys.exit(int(showed))


def verdict(server, prompt, **fields):
    """Asks vLLM for the prompt, and again under a new salt, which makes the same server compute all of it."""
    answer, loaded = server.ask(prompt, **fields)
    expected, none = server.ask(prompt, **fields, cache_salt=f"computed {time.time()}")
    assert none == 0
    got, expected = answer["token_ids"], expected["token_ids"]
    return bool(
        loaded
    ) and got != expected, f"server B loaded {loaded:.0f} tokens and gave {got}; computing gives {expected}"

"""Shared by the scripts here. Run each from the repository's root: scripts/test-engines --run SCRIPT [--control]"""

import os
import sys
import tempfile
import traceback
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path("tests/engines").resolve()))
os.environ |= {"OMP_NUM_THREADS": "1", "KMP_BLOCKTIME": "0", "HF_HUB_OFFLINE": "1", "PYTHONDONTWRITEBYTECODE": "1"}
CONTROL = "--control" in sys.argv
GREEDY = {"max_new_tokens": 12, "min_new_tokens": 12, "do_sample": False}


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


def verdict(model, options, ids):
    """Whether a model of transformers' answers otherwise with the cache than without."""
    from kvkeep.transformers import PrefixCache

    with PrefixCache(model, **options) as cache:
        past = cache.load(ids)
        loaded = past.get_seq_length()
        got = model.generate(ids, past_key_values=past, **GREEDY)[0, -12:].tolist()
    expected = model.generate(ids, **GREEDY)[0, -12:].tolist()
    assert loaded or not CONTROL, "the control missed"
    return got != expected, f"it loaded {loaded} tokens and gave {got}; computing gives {expected}"

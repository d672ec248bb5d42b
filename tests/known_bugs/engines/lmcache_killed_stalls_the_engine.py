"""An `lmcache_driven` LMCache server is killed during the prefill of a model with a sliding window. vLLM should go on without it.

In the control it is not killed.
"""

import json
import os
import sys
import threading
import time
from pathlib import Path

from scene import CONTROL, run

if (prefix := Path(sys.prefix)).name != "lmcache":
    os.execv(python := prefix.parent / "lmcache/bin/python", [python, *sys.argv])

PATIENCE_S = 60


def scene(folder, options):
    import lmcache_harness as lh
    import vllm_models as models
    from harness import Vllm, tokens, wait_for

    servers, launch = [], lh.launch
    lh.launch = lambda *args: servers.append(launch(*args)) or servers[-1]
    model = models.gemma3(folder / "model", window=300)

    def stores():
        return (folder / "lmcache.log").read_text().count("Stored")

    with lh.serving(folder, options) as (port, _):
        connector = lh.connector_to(port)
        connector["kv_connector_extra_config"]["lmcache.mp.mp_transfer_mode"] = "lmcache_driven"
        flags = ["--skip-tokenizer-init", "--dtype", "float32", "--block-size", "32", "--max-model-len", "2000"]
        flags += ["--max-num-seqs", "8", "--max-num-batched-tokens", "256"]
        flags += ["--kv-transfer-config", json.dumps(connector)]
        with Vllm(folder / "vllm.log", {}, *flags, model=model, threads=1) as engine:
            engine.complete(tokens(9, 300), max_tokens=1)
            wait_for(stores, "a first store", 30)
            time.sleep(1)
            before, answered = stores(), threading.Event()

            def ask():
                engine.complete(tokens(0, 1900), max_tokens=1)
                answered.set()

            threading.excepthook = lambda _: None
            threading.Thread(target=ask, daemon=True).start()
            while stores() == before and not answered.is_set():
                time.sleep(0.002)
            assert not answered.is_set(), "the prompt ended before its first store"
            if not CONTROL:
                servers[0].kill()
            is_stalled = not answered.wait(PATIENCE_S)
    return is_stalled, f"the prompt was {'not ' * is_stalled}answered within {PATIENCE_S} s"


run(scene)

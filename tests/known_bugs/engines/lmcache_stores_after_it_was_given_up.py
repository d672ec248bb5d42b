"""An `lmcache_driven` LMCache server stalls during a prefill, until vLLM gives it up for dead and serves other prompts.

It then runs on, and each start of the first prompt is loaded, and compared with computing it.
In the control, it runs on before the other prompts.
"""

import json
import os
import signal
import sys
import threading
import time
from pathlib import Path

from scene import CONTROL, run

if (prefix := Path(sys.prefix)).name != "lmcache":
    os.execv(python := prefix.parent / "lmcache/bin/python", [python, *sys.argv])


def scene(folder, options):
    import lmcache_harness as lh
    import vllm_models as models
    from harness import Vllm, tokens, wait_for

    servers, launch = [], lh.launch
    lh.launch = lambda *args: servers.append(launch(*args)) or servers[-1]
    model = models.llama(folder / "model")
    with lh.serving(folder, options) as (port, _):
        connector = lh.connector_to(port)
        connector["kv_connector_extra_config"]["lmcache.mp.mp_transfer_mode"] = "lmcache_driven"
        flags = "--skip-tokenizer-init --dtype float32 --block-size 32 --max-model-len 2000 --max-num-seqs 8".split()
        flags += "--max-num-batched-tokens 256 --num-gpu-blocks-override 130".split()
        flags += "--kv-transfer-config", json.dumps(connector)
        said = lambda name, words: (folder / f"{name}.log").read_text().count(words)

        def stall(before):
            while said("lmcache", "Stored") == before:
                time.sleep(0.002)
            servers[0].send_signal(signal.SIGSTOP)

        with Vllm(folder / "vllm.log", {}, *flags, model=model, threads=1) as engine:
            engine.complete(tokens(9, 300), max_tokens=1)
            time.sleep(1)
            threading.Thread(target=stall, args=[said("lmcache", "Stored")], daemon=True).start()
            try:
                began = time.monotonic()
                engine.complete(prompt := tokens(0, 1900), max_tokens=1)
                print(f"the prompt took {time.monotonic() - began:.1f} s")
                wait_for(lambda: said("vllm", "degraded mode"), "vLLM to give LMCache up", 60)
                if CONTROL:
                    servers[0].send_signal(signal.SIGCONT)
                    time.sleep(3)
                for seed in 1, 2, 3:
                    engine.complete(tokens(seed, 1900), max_tokens=1)
                print(f"others were served by {time.monotonic() - began:.1f} s")
            finally:
                servers[0].send_signal(signal.SIGCONT)
            time.sleep(13)
            wrong, hits = [], 0
            for length in range(256 + 3, 1900, 256):
                engine.settle()
                engine.post("/reset_prefix_cache")
                answer, loaded = engine.ask(prompt[:length], max_tokens=4)
                expected = engine.complete(prompt[:length], max_tokens=4, cache_salt=f"computed{length}")
                hits += loaded > 0
                if answer["token_ids"] != expected["token_ids"]:
                    wrong.append((loaded, answer["token_ids"], expected["token_ids"]))
    assert hits, "nothing was loaded"
    return bool(wrong), f"{len(wrong)} of {hits} hits gave other tokens {wrong[:2]}"


run(scene)

"""LMCache's server stops while it writes a load into vLLM's blocks. A weight update waits until it runs on.

In the control it stops just before the load.
"""

import os
import sys
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from scene import CONTROL, run

if Path(sys.prefix).name != "lmcache":
    os.execv(python := Path(sys.prefix).with_name("lmcache") / "bin/python", [python, *sys.argv])


def scene(folder, options):
    from test_lmcache_stalls import LENGTH, Scene, models, tokens

    with (
        ThreadPoolExecutor(1) as thread,
        Scene(folder, options, models.llama(folder / "model"), "lmcache_driven", ()) as servers,
    ):
        servers.start_server()
        servers.start_engine()
        with servers.stalled("before" if CONTROL else "during", servers.cached(tokens(0, LENGTH))) as answer:
            answer.result(120)
            update = thread.submit(servers.vllm.post, "/collective_rpc", method="reload_weights")
            is_waiting = bool(wait([update], 40).not_done)
        update.result()
    return is_waiting, f"after 40 s the update {'still waits' if is_waiting else 'has been answered'}"


run(scene)

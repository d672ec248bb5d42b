"""LMCache's server stops while it writes a load into vLLM's blocks. The request waits for as long as it stays stopped.

In the control it stops just before, and vLLM computes the prompt.
"""

import os
import sys
from concurrent.futures import wait
from pathlib import Path

from scene import CONTROL, run

if Path(sys.prefix).name != "lmcache":
    os.execv(python := Path(sys.prefix).with_name("lmcache") / "bin/python", [python, *sys.argv])


def scene(folder, options):
    from test_lmcache_stalls import LENGTH, Scene, models, tokens

    with Scene(folder, options, models.llama(folder / "model"), "lmcache_driven", ()) as servers:
        servers.start_server()
        servers.start_engine()
        with servers.stalled("before" if CONTROL else "during", servers.cached(tokens(0, LENGTH))) as answer:
            # vLLM gives the server up after 9 s.
            is_waiting = bool(wait([answer], 40).not_done)
    return is_waiting, f"after 40 s the request {'still waits' if is_waiting else 'has been answered'}"


run(scene)

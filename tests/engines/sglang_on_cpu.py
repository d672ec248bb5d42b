"""SGLang's server, started as `sglang.launch_server` would, on a machine without a GPU.

Each process that the server spawns imports this file again. Its patches lie in a folder called `site-packages`, so that
they count as an installed package's and the server needs no `model_id`.
"""

import importlib
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).with_name("site-packages")))
importlib.import_module("sglang_cpu_kernels")

if __name__ == "__main__":
    from sglang.launch_server import run_server
    from sglang.srt.entrypoints import http_server
    from sglang.srt.server_args import prepare_server_args

    # Without a warm-up, this calls the server's own port, and logs a traceback if that is not open yet.
    http_server._freeze_gc_after_server_warmup = lambda server_args: None
    run_server(prepare_server_args(sys.argv[1:]))

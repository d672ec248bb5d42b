"""LMCache's server over kvkeep, as a real process."""

import contextlib
import json
import os
import re
import socket
import sys
import urllib.request
from pathlib import Path

from harness import end, free_port, launch, wait_for

from kvkeep.adapter.errors import INTERNAL_ERROR

LMCACHE = Path(sys.executable).with_name("lmcache")
QUIET = os.environ | {"LMCACHE_TRACK_USAGE": "false", "DO_NOT_TRACK": "1"}


def adapter(options, module="kvkeep.lmcache"):
    plugin = {"type": "native_plugin", "module_path": module, "class_name": "Connector"}
    return ["--l2-adapter", json.dumps(plugin | {"adapter_params": options | {"model_id": "m@1"}})]


@contextlib.contextmanager
def serving(folder, options, store_policy="skip_l1", flags=(), module="kvkeep.lmcache", port=None):
    """The server's port, and the address of its metrics. By default it keeps nothing in its own memory."""
    port, http = port or free_port(), free_port()
    command = [LMCACHE, "server", "--host", "127.0.0.1", "--port", str(port), "--l1-size-gb", "1"]
    command += ["--http-host", "127.0.0.1", "--http-port", str(http)]
    command += ["--eviction-policy", "LRU", "--supported-transfer-mode", "auto"]
    command += ["--l2-store-policy", store_policy, *adapter(options, module), *flags]

    def listening():
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    paths = os.pathsep.join([str(Path(__file__).parent), os.environ.get("PYTHONPATH", "")])
    process = launch(command, path := folder / "lmcache.log", QUIET | {"PYTHONPATH": paths})
    try:
        wait_for(listening, "LMCache", 300)
        yield port, f"http://127.0.0.1:{http}/metrics"
    finally:
        end(process)
    assert "kvkeep: reached the masters" in path.read_text()
    assert INTERNAL_ERROR not in path.read_text()


def count(metrics, name):
    with urllib.request.urlopen(metrics) as reply:
        return sum(map(float, re.findall(rf"^lmcache_kvkeep_{name}_total\S* (\S+)", reply.read().decode(), re.M)))


def connector_to(port, module="kvkeep.lmcache.vllm", name="LMCacheConnector", **options):
    """vLLM's `--kv-transfer-config`, with kvkeep's `options`."""
    names = {"kv_connector": name, "kv_connector_module_path": module, "kv_role": "kv_both"}
    extra = {"lmcache.mp.host": "tcp://127.0.0.1", "lmcache.mp.port": port}
    return names | {"kv_connector_extra_config": extra | {f"kvkeep.{name}": value for name, value in options.items()}}

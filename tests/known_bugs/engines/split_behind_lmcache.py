"""Two vLLM servers of one model differ in a setting, and share no block. Behind LMCache, `status` shows no split.

--control: they use kvkeep's own connector.
"""

import contextlib
import json
import os
import sys
import tempfile
from pathlib import Path

if sys.prefix == sys.base_prefix:
    python = Path(sys.prefix).with_name("lmcache") / "bin/python"
    os.execv(python, [python, *sys.argv])

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "engines"))
os.environ |= {"KMP_BLOCKTIME": "0", "HF_HUB_OFFLINE": "1"}

import vllm_models as models
from harness import PATIENT, Cluster, Vllm, connector, together, tokens, wait_for
from lmcache_harness import connector_to, serving

with contextlib.ExitStack() as stack:
    folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    cluster = stack.enter_context(Cluster(folder, disk_size="128MiB"))
    options, model, servers = {"masters": cluster.masters, **PATIENT}, models.llama(folder / "model"), []
    for dtype in "float32", "bfloat16":
        (own := folder / dtype).mkdir()
        is_direct = "--control" in sys.argv
        transfer = connector(options) if is_direct else connector_to(stack.enter_context(serving(own, options))[0])
        flags = "--skip-tokenizer-init", "--dtype", dtype, "--kv-transfer-config", json.dumps(transfer)
        servers.append(Vllm(own / "vllm.log", None, *flags, model=model, threads=1))
        stack.callback(servers[-1].stop)
    for server in stack.enter_context(together(*servers)):
        before = len(cluster.objects())
        assert server.ask(tokens(0, 300))[1] == 0
        cluster.wait_for_objects(before + 1)

    def key_spaces():
        spaces = [space for tenant in cluster.status()["tenants"] for space in tenant["key_spaces"]]
        return sum(space["workers"] for space in spaces) >= 2 and spaces

    listed = len(wait_for(key_spaces, "both servers to be listed"))

print(f"the servers share nothing, and status lists {listed} key spaces")
sys.exit(int(listed == 1))

"""vLLM's KV cache only just fits `--max-model-len`, and a kernel clears its null block. Saves then stop.

The write is that of FlashInfer's prefill for gated delta-net layers, made here by hand.
--control: the KV cache has one more block.
"""

import os
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "engines"))
os.environ |= {"KMP_BLOCKTIME": "0", "HF_HUB_OFFLINE": "1"}

from harness import PATIENT, Cluster, tokens
from test_vllm_requests import CHUNK, Engine, models

with tempfile.TemporaryDirectory() as folder, Cluster(folder, disk_size="128MiB") as cluster:
    # vLLM keeps one block, and the longest request fills 35.
    blocks = 36 + ("--control" in sys.argv)
    options = {"masters": cluster.masters, **PATIENT}
    engine = Engine(models.llama(Path(folder, "model")), options, num_gpu_blocks_override=blocks)
    head = tokens(0, CHUNK + 8)
    engine.add(head)
    engine.step_until(lambda: not engine.scheduler.has_requests())
    engine.add([5], max_tokens=8)
    engine.step_until(lambda: engine.scheduler.running)
    for layer in engine.scheduler.vllm_config.compilation_config.static_forward_context.values():
        layer.kv_cache[0] = 0
    engine.ask(longer := head + tokens(1, 2 * CHUNK))
    _, loaded = engine.ask(longer)
    engine.close()

print(f"a later prompt of 3 chunks was asked twice, and loaded {loaded:.0f}")
sys.exit({3: 0, 1: 1}.get(loaded, 2))

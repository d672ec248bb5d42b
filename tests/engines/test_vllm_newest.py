"""What only vLLM 0.36 has: loads that start while the batch is full, and memory that LMCache can't share."""

import subprocess
import sys
import time
from pathlib import Path

import pytest
from harness import PATIENT, tokens
from test_vllm_requests import CHUNK, SEEDS, Engine, models, prompt_of, slow_link


@pytest.fixture(scope="module")
def engine(cluster):
    """Its batch has room for two requests, and its KV cache for few more."""
    sizes = {"max_num_seqs": 2, "max_num_inflight_kv_loads": 8, "num_gpu_blocks_override": 80}
    model = models.gemma3(cluster.folder / "model", window=64)
    engine = Engine(model, {"masters": cluster.masters, **PATIENT}, max_num_batched_tokens=300, **sizes)
    yield engine
    engine.close()


def test_a_load_uses_the_time_for_which_the_batch_is_full(engine):
    """It would take two seconds, and recomputing a tenth of one."""
    score, _ = engine.ask(prompt := prompt_of(8))
    with slow_link(engine, seconds_a_mb=0.85, seconds_a_chunk=0.01):
        assert engine.ask(prompt) == (score.expected, 0)
        others = [engine.add([5], max_tokens=1000) for _ in range(2)]
        engine.step_until(lambda: sum(request.num_output_tokens > 1 for request in engine.scheduler.running) == 2)
        time.sleep(5)
        queued = engine.add(prompt)
        engine.step_until(lambda: engine.scheduler.finished_recving_kv_req_ids or engine.ended.keys() & others)
        assert not engine.ended.keys() & others
        engine.llm.llm_engine.abort_request(others)
        assert engine.finish(queued) == (score.expected, 8)


def test_early_loads_leave_room_for_their_requests_to_run(engine):
    """vLLM would load two of these at once, into 56 blocks. Neither could then get the 27 that it needs to go on."""
    heads = [tokens(next(SEEDS), 6 * CHUNK) for _ in range(4)]
    prompts = [head + tokens(0, 280) for head in heads]
    scores = [engine.ask(prompt, max_offload_tokens=6 * CHUNK)[0].expected for prompt in prompts]
    growing = [engine.add(tokens(next(SEEDS), 100), max_tokens=40) for _ in range(2)]
    names = [engine.add(prompt) for prompt in prompts]
    assert [engine.finish(name) for name in names] == [(score, 6) for score in scores]
    assert engine.ended.keys() >= set(growing)


def test_the_lmcache_connector_stands_aside_under_a_vllm_that_lmcache_cannot_import():
    """With the name that vLLM has dropped put back, it asks for memory that LMCache can share."""
    program = """
from unittest import mock
import vllm
import vllm.v1.kv_cache_interface as interface
from vllm.config.kv_transfer import KVCacheAccess, KVTransferConfig
from vllm.distributed.kv_transfer.kv_connector.factory import KVConnectorFactory

def access(**options):
    names = {"kv_connector": "LMCacheConnector", "kv_connector_module_path": "kvkeep.lmcache.vllm"}
    config = KVTransferConfig(**names, kv_role="kv_both", kv_connector_extra_config=options)
    return KVConnectorFactory.kv_cache_access(config)

tried = {"kvkeep.try_release": vllm.__version__}
assert access() == access(**tried) == KVCacheAccess.IN_PROCESS
from kvkeep.lmcache.vllm import LMCacheConnector
LMCacheConnector.real.cache_clear()
interface.KVCacheSpecKind = interface.get_kv_cache_spec_kind = mock.MagicMock()
assert access(**tried) == KVCacheAccess.LEGACY_IPC
"""
    (lmcache,) = Path(sys.base_prefix).parent.glob("lmcache/lib/*/site-packages")
    command = [sys.executable, "-c", f"import sys; sys.path.append({str(lmcache)!r})\n{program}"]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode == 0, result.stderr
    assert "RUNNING WITHOUT THE CACHE, as these releases don't fit together" in result.stderr

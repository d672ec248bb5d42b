"""vLLM's real configuration objects, with no server: the facts in a key, the refusals, and when transfers start."""

import copy
import time
from types import SimpleNamespace

import pytest
import torch
from harness import tiny_model, wait_for
from vllm.config import KVTransferConfig
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorRole
from vllm.engine.arg_utils import EngineArgs
from vllm.v1.kv_cache_interface import FullAttentionSpec, KVCacheConfig, KVCacheGroupSpec, SlidingWindowSpec

from kvkeep.adapter.identity import Unsupported
from kvkeep.vllm import KvkeepConnector, identity
from kvkeep.vllm.messages import Plan, Transfer

BLOCKS = 16


@pytest.fixture(scope="module")
def engine_config(tmp_path_factory):
    folder = tmp_path_factory.mktemp("model")
    tiny_model().save_pretrained(folder)
    time.sleep(0.1)
    return EngineArgs(str(folder), skip_tokenizer_init=True, enforce_eager=True).create_engine_config()


@pytest.fixture
def config(engine_config, monkeypatch):
    for group in ("get_tp_group", "get_pp_group"):
        monkeypatch.setattr(identity, group, lambda: SimpleNamespace(rank_in_group=0, world_size=2))
    config = copy.deepcopy(engine_config)
    use_backend(config, "CPU_ATTN")
    return config


def use_backend(config, name):
    backend = SimpleNamespace(get_name=lambda: name)
    config.compilation_config.static_forward_context["layer"] = SimpleNamespace(get_attn_backend=lambda: backend)


def cache(kind=FullAttentionSpec, layout="LBHNC", groups=1, **changes):
    spec = kind(**{"block_size": 32, "num_kv_heads": 2, "head_size": 64, "dtype": torch.float16} | changes)
    return KVCacheConfig(BLOCKS, [], [KVCacheGroupSpec(["layer"], spec)] * groups, kv_cache_layout=layout)


def test_each_fact_of_the_model_makes_another_key(config):
    keys = [identity.model_keyspace(config, None), identity.model_keyspace(config, "a name")]
    assert identity.model_keyspace(copy.deepcopy(config), None) == keys[0]
    for part, name, value in [
        (config.model_config, "quantization", "fp8"),
        (config.cache_config, "cache_dtype", "fp8_e4m3"),
        (config.cache_config, "cache_dtype", "fp8_e5m2"),
        (config.model_config, "max_model_len", 1000),
        (config.model_config.hf_config, "rms_norm_eps", 0.1),
    ]:
        setattr(part, name, value)
        keys.append(identity.model_keyspace(config, None))
    assert len(set(keys)) == len(keys)


def test_each_fact_of_a_worker_makes_another_key(config, monkeypatch):
    def key(**changes):
        return identity.worker_keyspace(config, cache(**changes), {"layer": torch.empty(BLOCKS, 2, 32, 128)})

    keys = [key(), key(layout="LBNHC"), key(block_size=64), key(dtype=torch.bfloat16)]
    assert key() == keys[0]
    for group in ("get_tp_group", "get_pp_group"):
        monkeypatch.setattr(identity, group, lambda: SimpleNamespace(rank_in_group=1, world_size=2))
        keys.append(key())
    use_backend(config, "FLASH_ATTN")
    keys.append(key())
    assert len(set(keys)) == len(keys)


def connect(config, options, kv_cache):
    config.kv_transfer_config = KVTransferConfig("KvkeepConnector", kv_role="kv_both")
    config.kv_transfer_config.kv_connector_extra_config = options
    return KvkeepConnector(config, KVConnectorRole.WORKER, kv_cache)


def test_refuses_what_it_cannot_cache(config, dead_options):
    for kv_cache, reason in [
        (cache(groups=2), "hybrid"),
        (cache(SlidingWindowSpec, sliding_window=64), "full attention"),
        (cache(non_causal=True), "causal"),
    ]:
        with pytest.raises(Unsupported, match=reason):
            connect(config, dead_options, kv_cache)
    # In the reverse of the order in which they are checked, since each change stays.
    for part, name, value, reason in [
        (config.cache_config, "prefix_caching_hash_algo", "xxhash", "collide"),
        (config, "speculative_config", SimpleNamespace(method="eagle"), "draft model"),
        (config.parallel_config, "decode_context_parallel_size", 2, "context parallelism"),
    ]:
        setattr(part, name, value)
        with pytest.raises(Unsupported, match=reason):
            connect(config, dead_options, cache())


def test_a_load_starts_before_the_forward_pass_and_a_save_after_it(config, options):
    """On a GPU, a transfer follows all the work that was queued when it started."""
    pool = torch.zeros(BLOCKS, 2, 32, 128, dtype=torch.float16)
    connector = connect(config, options, cache())
    connector.register_kv_caches({"layer": pool})

    connector.bind_connector_metadata(plan := Plan(saves={0: Transfer([b"chunk"], [[0, 1, 2, 3]])}))
    connector.start_load_kv(None)
    assert plan.saves
    pool[:4].normal_()
    connector.get_finished(set())
    wait_for(connector.build_connector_worker_meta, "the save")

    connector.bind_connector_metadata(Plan(loads={"request": Transfer([b"chunk"], [[8, 9, 10, 11]])}))
    assert wait_for(lambda: connector.get_finished(set())[1], "the load") == {"request"}
    assert not connector.get_block_ids_with_load_errors()
    assert torch.equal(pool[8:12], pool[:4])
    connector.shutdown()

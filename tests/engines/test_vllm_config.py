"""vLLM's real configuration objects, with no server: the facts in a key, the refusals, and when transfers start."""

import copy
import itertools
import time
from types import SimpleNamespace

import pytest
import torch
from harness import connector, tiny_model, wait_for
from vllm.config import KVTransferConfig
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorRole
from vllm.engine.arg_utils import EngineArgs
from vllm.v1.core.single_type_kv_cache_manager import CrossAttentionManager
from vllm.v1.kv_cache_interface import FullAttentionSpec, KVCacheConfig, KVCacheGroupSpec

from kvkeep.adapter.counters import counters
from kvkeep.adapter.identity import Keyspace, Unsupported
from kvkeep.adapter.store import Settings, Store
from kvkeep.vllm import KvkeepConnector, identity
from kvkeep.vllm.groups import describe_groups
from kvkeep.vllm.lookup import Lookup, Lookups
from kvkeep.vllm.messages import Load, Plan, Save, Transfer
from kvkeep.vllm.weights import identify_weights

BLOCKS = 16


@pytest.fixture(scope="module")
def engine_config(tmp_path_factory):
    folder = tmp_path_factory.mktemp("model")
    tiny_model().save_pretrained(folder)
    time.sleep(0.1)
    return EngineArgs(str(folder), skip_tokenizer_init=True, enforce_eager=True).create_engine_config()


@pytest.fixture
def config(engine_config):
    config = copy.deepcopy(engine_config)
    use_backend(config, "CPU_ATTN")
    return config


def use_backend(config, name):
    backend = SimpleNamespace(get_name=lambda: name)
    config.compilation_config.static_forward_context["layer"] = SimpleNamespace(get_attn_backend=lambda: backend)


def cache(layout="LBHNC", replicas=1, **changes):
    spec = FullAttentionSpec(**{"block_size": 32, "num_kv_heads": 2, "head_size": 64, "dtype": torch.float16} | changes)
    groups = [KVCacheGroupSpec(["layer"], spec)]
    return KVCacheConfig(BLOCKS, [], groups, kv_cache_layout=layout, kv_tp_replicas=replicas)


def model_key(config, model_id=None, executor=None):
    return identity.model_keyspace(config, identify_weights(config, model_id, executor))


def test_each_fact_of_the_model_makes_another_key(config):
    keys = [model_key(config), model_key(config, "a name")]
    config.model_config.max_model_len = 2000
    assert model_key(config) == keys[0]
    for part, name, value in [
        (config.model_config, "quantization", "fp8"),
        (config.cache_config, "cache_dtype", "fp8_e4m3"),
        (config.cache_config, "cache_dtype", "fp8_e5m2"),
        (config.model_config.hf_config, "rms_norm_eps", 0.1),
        (config.model_config.hf_config, "rope_parameters", {"rope_type": "longrope"}),
        (config.model_config, "max_model_len", 1000),
    ]:
        setattr(part, name, value)
        keys.append(model_key(config))
    assert len(set(keys)) == len(keys)


@pytest.mark.parametrize("model_id", [None, "a name"])
def test_files_that_were_touched_give_way_to_the_tensors(config, tmp_path, model_id):
    def key(files, memory):
        tiny_model(files).save_pretrained(tmp_path)
        config.model_config.model = str(tmp_path)
        worker = SimpleNamespace(get_model=lambda: tiny_model(memory), get_draft_model=lambda: None)
        return model_key(config, model_id, SimpleNamespace(collective_rpc=lambda call: [call(worker)]))

    assert key(files=0, memory=0) == key(files=1, memory=0) != key(files=1, memory=1)


def test_a_draft_model_counts_by_its_weights(config, tmp_path):
    def key(seed):
        tiny_model(seed).save_pretrained(tmp_path / "draft")
        time.sleep(0.1)
        draft = {"method": "draft_model", "model": str(tmp_path / "draft"), "num_speculative_tokens": 2}
        arguments = EngineArgs(config.model_config.model, skip_tokenizer_init=True, speculative_config=draft)
        return model_key(arguments.create_engine_config())

    assert key(1) == key(1) != key(2) != model_key(config)


def test_each_fact_of_a_worker_makes_another_key(config):
    def key(rank=0, **changes):
        return identity.shard_keyspace(config, cache(**changes), {"layer": torch.empty(BLOCKS, 2, 32, 128)}, rank)

    keys = [key(), key(layout="LBNHC"), key(block_size=64), key(dtype=torch.bfloat16), key(rank=1)]
    assert key() == keys[0] == key(rank=1, replicas=2)
    config.parallel_config.tensor_parallel_size = 2
    keys.append(key())
    use_backend(config, "FLASH_ATTN")
    keys.append(key())
    assert len(set(keys)) == len(keys)


def connect(config, options, kv_cache):
    config.kv_transfer_config = KVTransferConfig(**connector(options))
    return KvkeepConnector(config, KVConnectorRole.WORKER, kv_cache)


def test_refuses_what_it_cannot_cache(config, dead_options):
    with pytest.raises(Unsupported, match="causal"):
        connect(config, dead_options, cache(non_causal=True))
    with pytest.raises(Unsupported, match="CrossAttentionManager"):
        describe_groups(cache(), [object.__new__(CrossAttentionManager)])
    # In the reverse of the order in which they are checked, since each change stays.
    for part, name, value, reason in [
        (config.scheduler_config, "scheduler_cls", "PrefixLMScheduler", "plain prefix"),
        (config.attention_config, "use_non_causal", True, "use_non_causal"),
        (config.cache_config, "prefix_caching_hash_algo", "xxhash", "collide"),
        (config.parallel_config, "decode_context_parallel_size", 2, "context parallelism"),
    ]:
        setattr(part, name, value)
        with pytest.raises(Unsupported, match=reason):
            connect(config, dead_options, cache())


def test_a_load_starts_before_the_forward_pass_and_a_save_after_it(config, options):
    """On a GPU, a transfer follows all the work that was queued when it started."""
    pool = torch.zeros(BLOCKS, 2, 32, 128, dtype=torch.float16)
    worker = connect(config, options, cache())
    worker.register_kv_caches({"layer": pool})

    worker.bind_connector_metadata(Plan(saves={0: Save(Keyspace(), [Transfer(0, [b"chunk"], [[0, 1, 2, 3]])])}))
    worker.start_load_kv(None)
    # With a draft model, this comes before its layers have been written.
    worker.get_transfer_results(set())
    time.sleep(0.5)
    pool[:4].normal_()
    worker.wait_for_save()
    wait_for(lambda: worker.get_transfer_results(set()) and worker.build_connector_worker_meta(), "the save")

    load = Load(Keyspace(), [Transfer(0, [b"chunk"], [[8, 9, 10, 11]])], timeout=20, keeps_prefix=True)
    worker.bind_connector_metadata(Plan(loads={"request": load}))
    assert wait_for(lambda: worker.get_transfer_results(set()).finished_recving, "the load") == {"request"}
    assert not worker.get_block_ids_with_load_errors()
    assert torch.equal(pool[8:12], pool[:4])
    worker.shutdown()


def test_a_save_is_counted_by_the_step_that_reports_it(config, options):
    """No step may follow that one, so a later count would not reach `/metrics` until the next request."""
    worker = connect(config, options, cache())
    worker.register_kv_caches({"layer": torch.zeros(BLOCKS, 2, 32, 128, dtype=torch.float16)})
    worker.bind_connector_metadata(Plan(saves={0: Save(Keyspace(), [Transfer(0, [b"chunk"], [[0, 1, 2, 3]])])}))
    counters.take()

    def end_step():
        """vLLM's calls in their order. The save runs just after the first step has taken the counters."""
        worker.get_transfer_results(set())
        stats = worker.get_kv_connector_stats()
        worker.wait_for_save()
        worker.unregister_kv_caches()
        report = worker.build_connector_worker_meta()
        return stats and stats.data["saved_objects"], report and report.saves

    assert [end_step(), end_step()] == [(None, None), (1, [0])]
    worker.shutdown()


@pytest.mark.parametrize("answers_before", [1, 2, 3])
def test_a_lookup_finds_a_prefill_servers_saves_whenever_they_end(options, monkeypatch, answers_before):
    store = Store(Settings.parse(options))
    lookups = Lookups(store, [SimpleNamespace(number=0, is_full=True)])
    lookup = Lookup(Keyspace(), [[Keyspace()]], [b"chunk"], most=1)
    marker = lookup.marker_keys()[-1]
    assert store.mark(marker, ttl=600)
    answers = itertools.count(1)

    def counting(ask):
        def counted(*args):
            answer = ask(*args)
            if next(answers) == answers_before:
                assert store.save(lookup.keys(0, range(1))[0], [b"state"], time.monotonic() + store.timeout) == 1
                store.remove(marker)
            return answer

        return counted

    for name in "exists", "match_since":
        monkeypatch.setattr(store, name, counting(getattr(store, name)))
    lookups.start(lookup, awaits_peers=True, is_prefill=False)
    assert lookup.found.result(120).chunks == 1
    lookups.close()
    store.close()

"""State that depends on more than a request's names, and hits that vLLM would get wrong. Each test has one engine."""

import contextlib
import importlib.util
import os
import sys
import time
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest
import torch
from harness import PARTS, byte_tokenizer, connector, tokens, vllm_environment, wait_for
from inputs_review import assert_reviewed, vllm_inputs

os.environ |= vllm_environment(threads=1)
if not importlib.util.find_spec("triton"):
    # As in test_vllm_memory.py, for the model runner that returns routed experts.
    sys.path += map(str, Path(sys.base_prefix).parent.glob("sglang-1.0.2/lib/*/site-packages"))
    with mock.patch.dict(importlib.import_module("triton.backends").backends, cpu=mock.Mock()):
        importlib.import_module("vllm.triton_utils")

import vllm
from test_vllm_requests import CHUNK, SEEDS, Engine, models, prompt_of
from vllm import PoolingParams, SamplingParams
from vllm.distributed.kv_transfer import get_kv_transfer_group
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorBase_V1, SupportsHMA
from vllm.lora.request import LoRARequest

from kvkeep.adapter.facts import unnamed_code
from kvkeep.vllm.nans import Numbers
from kvkeep.vllm.scheduler import Scheduler
from kvkeep.vllm.uncached import Uncached

IS_OLDEST = vllm.__version__.startswith("0.32.")
GREEDY = {"temperature": 0, "ignore_eos": True, "logprobs": 0}
FOR_HYBRIDS = {"dtype": "bfloat16", "block_size": None, "worker_extension_cls": "vllm_kernels.Extension"}


class HandOver(KVConnectorBase_V1, SupportsHMA):
    """Another maker's connector. It loads nothing, and cuts a prefill's last token off as NIXL does for Mamba."""

    vars().update({name: value for name, value in vars(Uncached).items() if not name.startswith("_")})

    def on_new_request(self, request):
        if (request.kv_transfer_params or {}).get("do_remote_decode"):
            del request.prompt_token_ids[-1], request._all_token_ids[-1]
            request.num_prompt_tokens -= 1


def started(model, options, **more):
    return contextlib.closing(Engine(model, options, **more))


def before_hand_over(options):
    other = {"kv_connector": "HandOver", "kv_connector_module_path": __name__, "kv_role": "kv_both"}
    children = {"connectors": [connector(options), other]}
    return {"kv_connector": "MultiConnector", "kv_role": "kv_both", "kv_connector_extra_config": children}


def submit(engine, prompt, params=None, name="", **more):
    name += str(next(SEEDS))
    engine.llm.llm_engine.add_request(name, prompt, params or SamplingParams(max_tokens=2, **GREEDY), **more)
    return name


def test_all_that_vllm_reads_from_a_request_is_reviewed():
    assert_reviewed("vllm", vllm_inputs(Path(vllm.__file__).parent))


def test_a_hit_leaves_a_token_of_a_prompt_that_another_connector_has_cut(tmp_path, named):
    with started(models.llama(tmp_path / "model"), named, kv_transfer_config=before_hand_over(named)) as engine:
        engine.ask(prompt := prompt_of(3))
        loaded = [engine.ask(prompt[: 3 * CHUNK + more], max_tokens=1, do_remote_decode=True)[1] for more in (1, 2)]
        assert loaded == [2, 3]


def test_a_connector_of_ones_own_needs_a_name(tmp_path, options):
    """The test above has one, and hits. Here ours is within a second `MultiConnector`."""
    children = (transfer := before_hand_over(options))["kv_connector_extra_config"]["connectors"]
    children[0] = transfer | {"kv_connector_extra_config": {"connectors": children[:1]}}
    with (
        mock.patch("kvkeep.adapter.facts.warn_of_no_caching") as warn,
        started(models.llama(tmp_path / "model"), options, kv_transfer_config=transfer),
    ):
        warn.assert_any_call(unnamed_code(__name__))


@pytest.mark.parametrize("is_handed_over", [False, True])
def test_another_connectors_load_of_less_than_a_block_is_not_saved(tmp_path, named, cluster, is_handed_over):
    """With this unit, vLLM's own hits also end within a block."""
    more = {"kv_transfer_config": before_hand_over(named), "prefix_match_unit": 32, **FOR_HYBRIDS}
    with started(models.qwen3_next(tmp_path / "model"), named, **more, max_num_seqs=4) as engine:
        before, block = cluster.objects(), engine.scheduler.block_size
        with mock.patch.object(HandOver, "get_num_new_matched_tokens", return_value=(32 * is_handed_over, False)):
            engine.ask(tokens(0, block + 8))
    assert bool(cluster.objects() - before) != is_handed_over


def test_an_adapter_for_the_embeddings_leaves_the_base_models_keys_alone(tmp_path, options):
    lora = LoRARequest("tuned", 1, str(models.embedding_adapter(tmp_path / "adapter")))
    with started(models.llama(tmp_path / "m"), options, dtype="bfloat16", enable_lora=True) as engine:
        engine.ask(prompt := prompt_of(2), salt="computed")
        assert [engine.ask(prompt)[1] for _ in range(2)] == [0, 2]
        assert engine.llm.llm_engine.add_lora(lora)
        assert engine.ask(prompt)[1] == 2
        tuned = {"prompt_token_ids": prompt}
        assert [engine.finish(submit(engine, tuned, lora_request=lora))[1] for _ in range(2)] == [0, 2]


def test_a_recurrent_state_is_that_of_its_blocks_end_after_the_servers_handshake(tmp_path, options):
    more = {"max_num_batched_tokens": 2 * CHUNK, "max_num_seqs": 4, **FOR_HYBRIDS}
    with started(models.qwen3_next(tmp_path / "m", kv_heads=2), options, **more) as engine:
        assert engine.scheduler.block_size == 3 * CHUNK
        branch = (prompt := prompt_of(4))[: 3 * CHUNK] + tokens(0, 3)
        score, _ = engine.ask(branch, salt="computed")
        # The server does so after its handshake.
        engine.scheduler.vllm_config.__post_init__()
        engine.ask(prompt)
        assert engine.ask(branch) == (score.expected, 3)


@pytest.mark.parametrize("model", [models.llama, models.qwen3_next])
def test_state_that_a_nan_has_spread_through_is_not_saved(tmp_path, options, model):
    more = {"max_num_batched_tokens": 256, "max_num_seqs": 4, **FOR_HYBRIDS}
    with started(model(tmp_path / "model"), options, **more) as engine:
        score, _ = engine.ask(prompt := prompt_of(4), salt="computed")
        name = engine.add(prompt, logprobs=None)
        engine.step_until(lambda: engine.scheduler.running, steps=1)
        get_kv_transfer_group()._worker.finish()
        layers = engine.scheduler.vllm_config.compilation_config.static_forward_context.values()
        caches = [it.data for layer in layers if isinstance(it := getattr(layer, "kv_cache", 0), torch.Tensor)]
        # Every type takes these bytes for a NaN. The last block has the canary.
        used = [cache.unflatten(0, (engine.scheduler.kv_cache_config.num_blocks, -1))[1:-1] for cache in caches]
        [cache.view(torch.uint8).fill_(255) for cache in used]
        engine.step_until(lambda: name in engine.ended and not engine.scheduler.has_requests())
        [cache.zero_() for cache in used]
        assert engine.llm.reset_prefix_cache()
        assert engine.ask(prompt)[0] == score.expected
        assert engine.ask(prompt) == (score.expected, 4)


@pytest.mark.parametrize("kind", ["fp8", "fp8_e5m2"])
def test_a_nan_that_later_layers_have_clipped_to_8_bits_is_not_saved(tmp_path, options, kind):
    more = {"dtype": "bfloat16", "block_size": 128, "kv_cache_dtype": kind, "kv_cache_dtype_skip_layers": ["0"]}
    with started(models.llama(tmp_path / "m"), options, **more, max_num_batched_tokens=100, max_num_seqs=4) as engine:
        score, _ = engine.ask(prompt := prompt_of(4), salt="computed")
        layer = next(iter(engine.scheduler.vllm_config.compilation_config.static_forward_context.values()))
        # The last block has the canary.
        (used := layer.kv_cache.data[1:-1]).fill_(torch.nan)
        name = engine.add(prompt, logprobs=None)
        engine.step_until(lambda: name in engine.ended and not engine.scheduler.has_requests())
        used.zero_()
        assert engine.llm.reset_prefix_cache()
        # Newer releases clear the blocks of such a cache as they give them out.
        assert engine.ask(prompt) == (score.expected, 0 if IS_OLDEST else 4)
        assert engine.ask(prompt)[1] == 4


@pytest.mark.parametrize("stale", [torch.nan, -torch.inf])
def test_a_quantised_model_saves_nothing_on_top_of_a_block_that_held_a_nan(tmp_path, options, monkeypatch, stale):
    # Whether the int8 kernels hide the NaN depends on the processor, so the marks alone must stop the save.
    monkeypatch.setattr(Numbers, "are_sound", lambda *args: True)
    more = {"dtype": "bfloat16", "block_size": 128, "max_num_batched_tokens": 100, "max_num_seqs": 4}
    with started(models.static_int8(tmp_path / "m"), options, **more) as engine:
        score, _ = engine.ask(prompt := prompt_of(4), salt="computed")
        layers = list(engine.scheduler.vllm_config.compilation_config.static_forward_context.values())
        layers[0].kv_cache.data[1:-1].fill_(stale)
        name = engine.add(prompt, logprobs=None)
        engine.step_until(lambda: name in engine.ended and not engine.scheduler.has_requests())
        for layer in layers:
            layer.kv_cache.data[1:-1].zero_()
        assert engine.llm.reset_prefix_cache()
        assert engine.ask(prompt) == (score.expected, 0)
        assert engine.ask(prompt)[1] == 4


def test_no_chunk_is_saved_after_one_whose_nan_was_clipped(tmp_path, options):
    more = {"dtype": "bfloat16", "block_size": 128, "kv_cache_dtype": "fp8", "kv_cache_dtype_skip_layers": ["0"]}
    with started(models.llama(tmp_path / "m"), options, **more, max_num_batched_tokens=50, max_num_seqs=4) as engine:
        score, _ = engine.ask(prompt := prompt_of(4), salt="computed")
        name = engine.add(prompt, logprobs=None)
        engine.step_until(lambda: engine.scheduler.running, steps=1)
        [[block, *_]] = engine.scheduler.kv_cache_manager.get_block_ids(engine.scheduler.running[0].request_id)
        layer = next(iter(engine.scheduler.vllm_config.compilation_config.static_forward_context.values()))
        layer.kv_cache.data[block].flatten()[-1] = torch.nan
        engine.step_until(lambda: name in engine.ended and not engine.scheduler.has_requests())
        assert engine.llm.reset_prefix_cache()
        engine.ask(prompt[: CHUNK + 8])
        assert engine.ask(prompt) == (score.expected, 1)
        assert engine.ask(prompt) == (score.expected, 4)


def ask_beside_a_nan(engine, prompt, **params):
    """Its first step leaves one in the unfilled part of its last block. vLLM's own cache is not reset."""
    layer = next(iter(engine.scheduler.vllm_config.compilation_config.static_forward_context.values()))
    name = engine.add(prompt, max_tokens=1, logprobs=None, **params)
    save = get_kv_transfer_group().wait_for_save

    def leave_a_nan():
        for request in engine.scheduler.running:
            [[*_, block]] = engine.scheduler.kv_cache_manager.get_block_ids(request.request_id)
            layer.kv_cache.data[block].flatten()[-1] = torch.nan
        save()

    with mock.patch.object(get_kv_transfer_group(), "wait_for_save", leave_a_nan):
        engine.step_until(lambda: engine.scheduler.running or name in engine.ended, steps=1)
    assert layer.kv_cache.isnan().any()
    layer.kv_cache.data[1:-1].nan_to_num_()
    engine.step_until(lambda: not engine.scheduler.has_requests())


def keep_marked_blocks(engine, monkeypatch):
    """As for a request that hits them before the scheduler has heard of the mark."""
    monkeypatch.setattr(engine.scheduler.kv_cache_manager.block_pool, "evict_blocks", lambda blocks: None)


def test_the_mark_of_a_nan_outlasts_a_window_and_a_load(tmp_path, options, monkeypatch):
    more = {"dtype": "bfloat16", "block_size": 128, "max_num_batched_tokens": 100, "max_num_seqs": 4}
    with started(models.static_int8(tmp_path / "m", models.mistral, window=3 * CHUNK), options, **more) as engine:
        keep_marked_blocks(engine, monkeypatch)
        ask_beside_a_nan(engine, prompt := prompt_of(8))
        assert engine.llm.reset_prefix_cache()
        assert [engine.ask(prompt)[1] for _ in range(2)] == [0, 8]

        engine.ask((prompt := prompt_of(8))[: 3 * CHUNK + 8])
        ask_beside_a_nan(engine, prompt[: 2 * CHUNK + 8], max_load_tokens=0)
        # The first loads a sound chunk on top of two marked ones.
        assert [engine.ask(prompt)[1] for _ in range(3)] == [3, 3, 8]


@pytest.mark.parametrize(("model", "reused"), [(models.llama, 2), (models.static_int8, 0)])
def test_a_nan_beside_a_system_prompt_stops_no_later_save(tmp_path, options, model, reused):
    """A quantised model could have hidden its spread, so it computes the system prompt again."""
    more = {"dtype": "bfloat16", "kv_cache_dtype": "bfloat16", "block_size": 128, "max_num_seqs": 4}
    with started(model(tmp_path / "m"), options, **more) as engine:
        ask_beside_a_nan(engine, first := prompt_of(2))
        later = first[: 2 * CHUNK] + prompt_of(3)
        assert [engine.ask(later)[1] for _ in range(2)] == [reused, 5]


def test_a_quantised_hybrid_saves_on_top_of_blocks_that_it_loaded(tmp_path, options, monkeypatch):
    """vLLM does not clear those first, and an old recurrent state in them looks like NaNs."""
    more = {"mamba_ssm_cache_dtype": "float32", "num_gpu_blocks_override": 40, "max_num_seqs": 4, **FOR_HYBRIDS}
    monkeypatch.setattr("kvkeep.vllm.scheduler.may_hide_nans", lambda config: True)
    with started(models.qwen3_next(tmp_path / "m"), options, **more) as engine:
        for _ in range(3):
            talk = tokens(next(SEEDS), 1090)
            _, first, second = (engine.ask(talk[:length])[1] for length in (600, 1090, 1090))
            assert 0 < first < second


def test_a_hybrid_whose_steps_may_end_within_a_recurrent_block_is_not_cached(tmp_path, options, cluster, caplog):
    """vLLM's block size is its smallest group's. On a GPU, that may be of windows that skip a quantised cache."""

    def bind_beside_smaller_blocks(scheduler, manager):
        scheduler._config.cache_config.block_size //= 2
        bind(scheduler, manager)

    bind, before = Scheduler.bind, cluster.objects()
    with (
        mock.patch.object(Scheduler, "bind", bind_beside_smaller_blocks),
        started(models.qwen3_next(tmp_path / "m"), options, max_num_seqs=4, **FOR_HYBRIDS) as engine,
    ):
        prompt = tokens(next(SEEDS), 1090)
        assert [engine.ask(prompt)[1] for _ in range(2)] == [0, 0]
    assert cluster.objects() <= before
    assert "WITHOUT THE CACHE, as some layers have smaller blocks than the recurrent ones" in caplog.text


def test_a_quantised_model_saves_no_chunk_of_a_step_that_ended_in_a_nan(tmp_path, options, monkeypatch):
    def ask(head, tail):
        prompt = {"prompt_embeds": torch.cat([head, torch.full((20, 256), tail)]).bfloat16()}
        engine.llm.llm_engine.add_request(name := str(next(SEEDS)), prompt, SamplingParams(max_tokens=2, temperature=0))
        engine.step_until(lambda: name in engine.ended and not engine.scheduler.has_requests())
        return engine.ended[name].num_cached_tokens // CHUNK

    more = {"dtype": "bfloat16", "block_size": 128, "max_num_batched_tokens": 150, "max_num_seqs": 4}
    with started(models.static_int8(tmp_path / "m"), options, **more, enable_prompt_embeds=True) as engine:
        keep_marked_blocks(engine, monkeypatch)
        for tail, loaded in (0.2, 2), (torch.nan, 1):
            ask(head := torch.randn(256, 256) / 10, tail)
            # This one hits vLLM's own cache, and must not save what it found there.
            assert ask(head, 0.3) == 2
            assert engine.llm.reset_prefix_cache()
            assert ask(head, 0.1) == loaded


@pytest.mark.parametrize("kind", ["fp8", "fp8_e5m2"])
def test_a_nan_is_seen_in_a_kv_cache_of_8_bits(kind):
    values = torch.randn(4, 256).to(torch.float8_e5m2 if "e5m2" in kind else torch.float8_e4m3fn).view(torch.uint8)
    values[2, 100] = 255

    def sound_blocks(kind):
        layers = {"layer": SimpleNamespace(kv_cache_dtype=kind, block_size=4)}
        config = SimpleNamespace(compilation_config=SimpleNamespace(static_forward_context=layers))
        cache = SimpleNamespace(num_blocks=4, kv_cache_groups=[SimpleNamespace(kv_cache_specs=layers)])
        return [block for block in (1, 2, 3) if Numbers(config, cache, {"layer": values}).are_sound(0, [block])]

    assert sound_blocks(kind) == [1, 3]
    # There that byte may belong to a scale.
    assert sound_blocks("fp8_ds_mla") == [1, 2, 3]


@pytest.mark.parametrize("is_handed_over", [False, True])
def test_nothing_is_saved_on_a_head_that_another_connector_may_have_written_over(tmp_path, named, is_handed_over):
    with started(models.llama(tmp_path / "model"), named, kv_transfer_config=before_hand_over(named)) as engine:
        head = prompt_of(1)
        for loaded in 0, 32 * is_handed_over, 0:
            with mock.patch.object(HandOver, "get_num_new_matched_tokens", return_value=(loaded, False)):
                engine.add(prompt := head + prompt_of(1))
                engine.step_until(lambda: not engine.scheduler.has_requests())
        assert engine.llm.reset_prefix_cache()
        assert engine.ask(prompt)[1] == (1 if is_handed_over else 2)


def test_the_base_models_state_is_saved_only_if_no_adapter_has_leaked_into_it(tmp_path, options):
    lora = LoRARequest("private", 1, str(models.adapter(tmp_path / "adapter", seed=1)))
    with started(models.llama(tmp_path / "model"), options, enable_lora=True, max_lora_rank=8) as engine:
        score, _ = engine.ask(prompt := prompt_of(3), salt="computed")
        submit(engine, {"prompt_token_ids": [5]}, SamplingParams(max_tokens=20, **GREEDY), lora_request=lora)
        engine.add(prompt[: 2 * CHUNK + 8], max_load_tokens=0)
        engine.step_until(lambda: len(engine.scheduler.running) == 2, steps=1)
        engine.step_until(lambda: not engine.scheduler.has_requests())
        # This one runs alone, on what the last has left in vLLM's own cache.
        engine.ask(prompt)
        assert engine.ask(prompt) == (score.expected, 0 if IS_OLDEST else 3)
        assert engine.ask(prompt) == (score.expected, 3)


def test_routed_experts_are_those_of_the_prompt_whatever_is_stored(tmp_path, options, monkeypatch):
    monkeypatch.setenv("VLLM_USE_V2_MODEL_RUNNER", "1")
    more = {"enable_return_routed_experts": True, "dtype": "bfloat16", "max_num_seqs": 4}
    with started(models.qwen3_moe(tmp_path / "model"), options, **more) as engine:
        prompt = {"prompt_token_ids": prompt_of(2)}
        engine.finish(first := submit(engine, prompt))
        engine.finish(second := submit(engine, prompt))
        # It needs no loaded token's experts, but the next request would find its blocks in vLLM's own cache.
        late = submit(engine, prompt, SamplingParams(max_tokens=2, routed_experts_prompt_start=2 * CHUNK, **GREEDY))
        engine.step_until(lambda: not engine.scheduler.has_requests())
        assert engine.ended[late].num_cached_tokens == (0 if IS_OLDEST else 2 * CHUNK)
        engine.finish(third := submit(engine, prompt))
        expected, *others = (engine.ended[it].outputs[0].routed_experts[: 2 * CHUNK] for it in (first, second, third))
        assert [np.array_equal(rows, expected) for rows in others] == [True, True]


def test_a_request_whose_endpoint_drops_its_limits_is_not_saved(tmp_path, options, cluster):
    with started(model := models.llama(tmp_path / "model"), options) as engine:
        prompt = {"prompt_token_ids": prompt_of(2)}
        endpoints = "generative-scoring-", "decision-", "transcribe-", "translate-", "cmpl-decision-", "decision-"
        assert [engine.finish(submit(engine, prompt, name=name))[1] for name in endpoints] == [0, 0, 0, 0, 0, 2]
    before = cluster.objects()
    byte_tokenizer().save_pretrained(model)
    with started(model, options, runner="pooling", convert="embed", skip_tokenizer_init=False) as engine:

        def embed():
            name = submit(engine, prompt, PoolingParams(task="embed"))
            engine.step_until(lambda: name in engine.ended and not engine.scheduler.has_requests())
            assert engine.llm.reset_prefix_cache()
            return engine.ended[name].num_cached_tokens

        assert [embed(), embed(), cluster.objects() - before] == [0, 0, set()]
        # Nothing but that rule keeps this engine from caching.
        with mock.patch("kvkeep.vllm.limits._may_have_lost_limits", return_value=False):
            assert [embed(), embed()] == [0, 2 * CHUNK]


def test_a_servers_keep_covers_the_answer_and_later_turns_though_it_equals_the_ttl(tmp_path, options, cluster):
    def are_all_kept(chunks):
        sizes = [it["length"] for it in cluster.runs() if it["object"] not in before and it["length"] > 10**5]
        return sum(sizes) > chunks * 300_000 and cluster.kept_bytes(options["tenant"]) >= sum(sizes)

    before = {extent["object"] for extent in cluster.extents()}
    with started(models.llama(tmp_path / "model"), options | {"keep": 600, "ttl": 600}) as engine:
        name = engine.add(prompt := tokens(0, 2 * CHUNK - 8), max_tokens=30, **{"kvkeep.keep": 600})
        engine.step_until(lambda: any(it.num_tokens > 2 * CHUNK + 1 for it in engine.scheduler.running), steps=1)
        wait_for(lambda: are_all_kept(2), "a running request's chunks to be kept", 30)
        time.sleep(3)
        engine.finish(name)
        assert engine.ended[name].kv_transfer_params["kvkeep.kept_tokens"] == CHUNK
        assert engine.ask([*prompt, *engine.ended[name].outputs[0].token_ids, *prompt_of(2)])[1] == 2
        wait_for(lambda: are_all_kept(4), "the second turn to be kept", 30)


def test_a_servers_keep_covers_a_loaded_head_before_the_answer_ends(tmp_path, options, cluster):
    before = {extent["object"] for extent in cluster.extents()}
    with started(
        models.llama(tmp_path / "model"), options | {"keep": 600}, max_num_batched_tokens=CHUNK, max_num_seqs=4
    ) as engine:
        # As if its keeps had ended. Each chunk is saved by itself, or one keep would cover their whole run.
        with mock.patch("kvkeep.adapter.store.Store._ask_to_keep") as ask:
            engine.ask(head := prompt_of(3))
            wait_for(lambda: ask.call_count == 3 * PARTS + 1, "the worker's keeps and the scheduler's", 30)
        head_bytes = sum(extent["length"] for extent in cluster.runs() if extent["object"] not in before)
        engine.add(head + prompt_of(1), max_tokens=30)
        engine.step_until(lambda: any(it.num_output_tokens > 1 for it in engine.scheduler.running), steps=1)
        wait_for(lambda: cluster.kept_bytes(options["tenant"]) > head_bytes, "all four chunks to be kept", 30)


def test_a_server_whose_keys_hold_a_secret_promises_no_keep(tmp_path, options, cluster):
    """A program that holds the engine caches nothing without a `model_id`. The test above has one."""
    with started(models.llama(tmp_path / "model"), options | {"model_id": None}) as engine:
        engine.finish(name := engine.add(prompt_of(2), **{"kvkeep.keep": 600}))
        assert engine.ended[name].kv_transfer_params["kvkeep.kept_tokens"] == cluster.kept_bytes(options["tenant"]) == 0

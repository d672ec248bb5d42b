"""The facts of a server that decide its state, and the set-ups that the connector refuses."""

from __future__ import annotations

import copy
import importlib
import platform
from collections.abc import Iterator
from dataclasses import replace
from typing import Any

import torch
import vllm
import vllm.envs
from vllm.model_executor.models.config import MODELS_CONFIG_MAP
from vllm.v1.executor.abstract import Executor

from ..adapter.causal import scales_with_length, why_not_causal
from ..adapter.facts import BuiltModelFacts, Facts
from ..adapter.harmless import Harmless, parse_harmless
from ..adapter.heads import Split
from ..adapter.identity import Keyspace, Unsupported
from ..adapter.intercept import find_caller
from ..adapter.settings import Settings
from .cpu_lora import leaks_adapters
from .defaults import spell_cache_type_as_auto, with_plain_loader
from .engine import context_shards, has_draft, layer_specs, may_hide_nans, tp_replicas
from .harmless import HARMLESS

#: vLLM's variables, and those that single models read.
_VARIABLES = ("VLLM_", "ZAYA_", "INKLING_", "MONO_")
#: A worker writes these as it builds the model, and reports them. Only a scheduler in its process would see them.
_HARMLESS_TO_SCHEDULER = Harmless(*HARMLESS.patterns, "PreTrainedConfig._*_implementation_internal")
#: The number of ranks, and how they add up their results, which vLLM chooses by that number.
_FOLLOW_FROM_TP = (
    *("parallel_config.tensor_parallel_size", "parallel_config.world_size", ".draft_tensor_parallel_size"),
    *(f"pass_config.{name}" for name in ("fuse_allreduce_rms", "enable_sp", "sp_min_token_num", "fuse_gemm_comms")),
    # A lone worker runs in the scheduler's process, and writes this there. It sizes only a draft's output layer.
    "draft_model_config.hf_config.draft_vocab_size",
)


def require_supported(config: Any, cache: Any, settings: Settings) -> None:
    parallel = config.parallel_config
    if parallel.decode_context_parallel_size * parallel.prefill_context_parallel_size > 1:
        settings.require_experimental("under context parallelism")
    require_sound_scheduler(config)
    if cache.has_mamba_layers and not config.cache_config.enable_prefix_caching:
        raise Unsupported("vLLM keeps the states of Mamba layers only with --enable-prefix-caching")
    for group in cache.kv_cache_groups:
        for name, spec in layer_specs(group).items():
            if getattr(spec, "prefix_replay_tokens", 0) or getattr(group, "prefix_replay_tokens", 0):
                raise Unsupported(f"{name} rebuilds its window after a hit. Set --no-swa-bounded-replay")
    if len(cache.prefix_cacheable_group_ids) < len(cache.kv_cache_groups):
        settings.require_experimental("a model with ring buffers")
    require_causal(config, cache)


def require_sound_scheduler(config: Any) -> None:
    parallel = config.parallel_config
    if parallel.distributed_executor_backend == "external_launcher" and parallel.world_size > 1:
        raise Unsupported("external_launcher runs a scheduler in each rank, and they would disagree about hits")
    algorithm = config.cache_config.prefix_caching_hash_algo
    if not algorithm.startswith("sha256"):
        raise Unsupported(f"{algorithm} block hashes can collide; use sha256, vLLM's default")


def require_causal(config: Any, cache: Any) -> None:
    """The state of a prefix must not depend on the tokens after it."""
    if config.attention_config.use_non_causal:
        raise Unsupported("with use_non_causal, attention is not causal, so state depends on later tokens")
    for group in cache.kv_cache_groups:
        for name, spec in layer_specs(group).items():
            if getattr(spec, "non_causal", False):
                raise Unsupported(f"{name} is not causal, so its state depends on later tokens")
    if not _has_reusable_prefixes(config):
        raise Unsupported(f"vLLM can't reuse a plain prefix of {config.model_config.architecture}")


def why_not_cached(config: Any) -> str | None:
    """What may make a prefix's state depend on the prompt's length, although vLLM's own cache reuses it."""
    model = config.model_config
    # vLLM's own layers work these out once, for the longest sequence. Those of transformers do so for each batch.
    fixed: tuple[str, ...] = ("dynamic", "longrope", "su")
    if model.using_transformers_backend():
        from vllm.model_executor.models.transformers import utils

        fixed = ("longrope",) if hasattr(utils, "maybe_disable_dynamic_rope_update") else ()
    return why_not_causal(model.hf_config, model.max_model_len, fixed)


def why_nans_go_unseen(config: Any, has_marks: bool) -> str | None:
    """Only `Marks` keep state that a hidden NaN has spoilt from being saved. Each worker on a CPU has its own."""
    if not may_hide_nans(config):
        return None
    cause = "quantised layers or a quantised KV cache, which can hide a NaN"
    if config.device_config.device_type != "cpu":
        return None if _option(config, "experimental") is True else f'{cause} on a GPU. See the option "experimental"'
    if config.parallel_config.pipeline_parallel_size * config.parallel_config.tensor_parallel_size > 1:
        return f"{cause} from the other pipeline stages or tensor-parallel ranks. Use one worker"
    return None if has_marks else f"{cause} from this connector. Use KvkeepConnector"


def _has_reusable_prefixes(config: Any) -> bool:
    model = config.model_config
    if model.is_diffusion or "PrefixLM" in str(config.scheduler_config.scheduler_cls):
        return False
    if config.cache_config.enable_prefix_caching:
        return True
    # The operator may have turned vLLM's own cache off, or the model may forbid it. Ask the model's rules again.
    trial = copy.copy(config)
    for part in ("model_config", "cache_config", "scheduler_config"):
        setattr(trial, part, copy.deepcopy(getattr(config, part)))
    trial.cache_config.enable_prefix_caching = True
    if rules := MODELS_CONFIG_MAP.get(model.architecture):
        rules.verify_and_update_config(trial)
    return bool(model.is_prefix_caching_supported and trial.cache_config.enable_prefix_caching)


def declared_harmless(config: Any) -> list[str]:
    return parse_harmless(_option(config, "harmless"))


def _option(config: Any, name: str) -> object:
    """`config` is the connector's own. LMCache's has a prefix for kvkeep's options."""
    options = getattr(config.kv_transfer_config, "kv_connector_extra_config", {})
    return options.get(name, options.get(f"kvkeep.{name}"))


def model_keyspace(config: Any, weights: object, model_id: str | None = None, any_tp: bool = False) -> Keyspace:
    """What all the workers have in common. With `any_tp`, only their shards may tell of the tensor parallelism."""
    facts = Facts(_HARMLESS_TO_SCHEDULER.adding(declared_harmless(config)), engine=["vllm"], named=bool(model_id))
    fields = vars(config) if has_draft(config) else vars(config) | {"speculative_config": None}
    engine = find_caller("EngineCore")
    load_config = with_plain_loader(config, engine and engine.model_executor)
    facts.add_fields("config", type(config), fields | {"load_config": load_config})
    facts.add("lookahead", config.num_prefill_lookahead_tokens)
    facts.values["weights"] = repr(weights)
    # With media allowed, a model is given every prompt as embeddings, and some compute other state from those.
    facts.add("takes media", config.model_config.supports_multimodal_inputs)
    if config.scheduler_config.scheduler_cls:
        facts.check_origin(config.scheduler_config.get_scheduler_cls())
    if isinstance(executor := config.parallel_config.distributed_executor_backend, type) or "." in str(executor):
        facts.check_origin(Executor.get_class(config))
    if engine:
        # Each connector is given the KV cache, and is called within each layer.
        for module in _connector_modules(vars(engine.vllm_config.kv_transfer_config)):
            facts.check_origin(importlib.import_module(module))
    _add_process(facts, config)
    if any_tp:
        facts.values = {path: text for path, text in facts.values.items() if not path.endswith(_FOLLOW_FROM_TP)}
    keyspace = Keyspace().narrow(engine=("vllm", vllm.__version__), settings=facts.digest_or_secret("server"))
    if config.model_config.enable_prompt_embeds or getattr(
        config.model_config.multimodal_config, "enable_mm_embeds", 0
    ):
        keyspace = keyspace.narrow(revision=3)
    return keyspace.narrow(revision=1) if config.model_config.uses_mrope or leaks_adapters(config) else keyspace


def _connector_modules(transfer: dict[str, Any]) -> Iterator[str]:
    if module := transfer.get("kv_connector_module_path"):
        yield module
    for child in (transfer.get("kv_connector_extra_config") or {}).get("connectors", ()):
        yield from _connector_modules(child)


def describe_models(
    config: Any, models: dict[str, torch.nn.Module], model_id: str | None, harmless: Harmless = HARMLESS
) -> BuiltModelFacts:
    """What one worker has built. Under Ray, it also has an environment and plug-ins of its own."""
    facts = BuiltModelFacts(harmless, engine=["vllm"], named=bool(model_id))
    # Its methods can change anything in a worker, and leave no trace.
    if extension := config.parallel_config.worker_extension_cls:
        facts.note_users_code(f"the worker extension {extension}")
    for name, model in models.items():
        facts.add_model(name, model)
    _add_process(facts, config)
    return facts


def _add_process(facts: Facts, config: Any) -> None:
    facts.add_environment(_VARIABLES, declared=vllm.envs.environment_variables)
    facts.add_plugins("vllm.general_plugins", "vllm.platform_plugins", allowed=vllm.envs.VLLM_PLUGINS)
    spell_cache_type_as_auto(facts, config)
    models = [config.model_config, *([config.speculative_config.draft_model_config] if has_draft(config) else [])]
    facts.add("longest sequence", [model.max_model_len for model in models if scales_with_length(model.hf_config)])


def hashes_parts_of_blocks(config: Any, cache: Any) -> bool:
    groups = cache.kv_cache_groups
    sizes = {it.block_size * context_shards(config, group) for group in groups for it in layer_specs(group).values()}
    return len(sizes | {config.cache_config.prefix_match_unit or min(sizes)}) > 1


def shard_keyspaces(
    config: Any, cache: Any, tensors: dict[str, torch.Tensor], rank: int, splits: list[Split] | None = None
) -> list[Keyspace]:
    """Which share of each KV cache group this worker holds, and in what order its kernels keep the bytes.

    With `splits` it describes any one part of this pipeline stage, and is the same at any tensor parallelism.
    """
    layers = config.compilation_config.static_forward_context
    device = next(iter(tensors.values())).device
    parallel = config.parallel_config
    # A model may change its configuration as it is built, as Llama 4 does for long contexts.
    # Whether its class needs a `model_id` is for `model_keyspace` to say.
    built = Facts(HARMLESS.adding(declared_harmless(config)), engine=["vllm"], named=True)
    built.add("config.model_config.hf_config", config.model_config.hf_config)
    groups = [layer_specs(group) for group in cache.kv_cache_groups]
    shapes = {name: tuple(tensor.shape[1:]) for name, tensor in tensors.items()}
    for specs, split in zip(groups, splits or (), strict=False):
        for name, spec in specs.items():
            specs[name] = replace(spec, num_kv_heads=spec.num_kv_heads // len(split.parts))
            shapes[name] = (shapes[name][0] // len(split.parts), *shapes[name][1:])
    whole = Keyspace().narrow(
        parts=("by head" if splits else parallel.tensor_parallel_size, parallel.pipeline_parallel_size),
        model=built.digest_or_secret("built-config"),
        groups=groups,
        layout=cache.kv_cache_layout,
        layers=[
            (name, tensor.dtype, shapes[name], layers[name].get_attn_backend().get_name())
            for name, tensor in tensors.items()
        ],
        processor=(
            (platform.machine(), [getattr(layers[name], "isa", None) for name in tensors])
            if device.type == "cpu"
            else (torch.version.hip, torch.cuda.get_device_capability(device))
        ),
    )
    if parallel.decode_context_parallel_size > 1:
        # Beside NIXL, each worker chooses which tokens it holds, and vLLM 0.32's scheduler is not told.
        whole = whole.narrow(interleave=parallel.cp_kv_cache_interleave_size)
    if hashes_parts_of_blocks(config, cache):
        whole = whole.narrow(revision=2)
    if cache.has_mamba_layers and device.type == "cpu":
        whole = whole.narrow(revision=4)
    return [whole.narrow(place=place.digest) for place in shard_places(config, cache, rank, splits)]


def shard_places(config: Any, cache: Any, rank: int, splits: list[Split] | None = None) -> list[Keyspace]:
    """Only what tells this worker's objects from the others'. The server's key space covers `shard_keyspaces`."""
    if splits:
        return [
            Keyspace().narrow(stage=rank // config.parallel_config.tensor_parallel_size, parts=it.count)
            for it in splits
        ]
    return [Keyspace().narrow(part=rank // tp_replicas(config, group)) for group in cache.kv_cache_groups]

"""The facts of a server that decide its state, and the set-ups that the connector refuses."""

from __future__ import annotations

import copy
import platform
from typing import Any

import torch
import vllm
from vllm.model_executor.models.config import MODELS_CONFIG_MAP

from ..adapter.identity import Keyspace, Unsupported, config_facts
from ..adapter.weights import served_weights
from .engine import layer_specs

#: The methods of speculative decoding that keep no KV cache of their own, and so change no key.
_STATELESS_DRAFTERS = ("ngram", "ngram_gpu", "suffix")


def require_supported(config: Any, cache: Any) -> None:
    parallel = config.parallel_config
    if parallel.decode_context_parallel_size * parallel.prefill_context_parallel_size > 1:
        raise Unsupported("context parallelism is not supported")
    if parallel.distributed_executor_backend == "external_launcher" and parallel.world_size > 1:
        raise Unsupported("external_launcher runs a scheduler in each rank, and they would disagree about hits")
    algorithm = config.cache_config.prefix_caching_hash_algo
    if not algorithm.startswith("sha256"):
        raise Unsupported(f"{algorithm} block hashes can collide; use sha256, vLLM's default")
    if cache.has_mamba_layers and not config.cache_config.enable_prefix_caching:
        raise Unsupported("vLLM keeps the states of Mamba layers only with --enable-prefix-caching")
    for group in cache.kv_cache_groups:
        for name, spec in layer_specs(group).items():
            if getattr(spec, "non_causal", False):
                raise Unsupported(f"{name} is not causal, so its state depends on later tokens")
            if getattr(spec, "prefix_replay_tokens", 0) or getattr(group, "prefix_replay_tokens", 0):
                raise Unsupported(f"{name} rebuilds its window after a hit, which is not supported")
    if not _has_reusable_prefixes(config):
        raise Unsupported(f"vLLM can't reuse a plain prefix of {config.model_config.architecture}")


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


def checkpoint(
    config: Any, model: Any, model_id: str | None, started: float | None = None
) -> tuple[str | None, str | None]:
    """Identifies the files of `model`, which the workers began to read at Unix time `started`."""
    return served_weights(
        model.model_weights or model.model,
        revision=model.revision,
        download_dir=config.load_config.download_dir,
        load_format=config.load_config.load_format,
        # vLLM names an instance by the nanosecond at which it was configured.
        started=started or int(config.instance_id) / 1e9,
        model_id=model_id,
    )


def model_keyspace(config: Any, weights: object, model_id: str | None) -> Keyspace:
    """What all the workers have in common. `weights` is the model's `checkpoint`."""
    model, cache = config.model_config, config.cache_config
    return Keyspace().narrow(
        engine=("vllm", vllm.__version__),
        weights=weights,
        model=_model_facts(model),
        draft=_draft_facts(config, model_id),
        kv_dtype=(cache.cache_dtype, cache.kv_cache_dtype_skip_layers),
        lora_dtype=config.lora_config and config.lora_config.lora_dtype,
    )


def _draft_facts(config: Any, model_id: str | None) -> object:
    """A draft model's layers share the KV cache."""
    speculation = config.speculative_config
    if speculation is None or speculation.method in _STATELESS_DRAFTERS:
        return None
    draft = speculation.draft_model_config
    # MTP layers are part of the model's own checkpoint.
    weights = None if draft.model == config.model_config.model else checkpoint(config, draft, model_id)
    return speculation.method, weights, _model_facts(draft), config.num_prefill_lookahead_tokens


def _model_facts(model: Any) -> object:
    facts = config_facts(model.hf_config.to_dict())
    facts.pop("max_model_len", None)
    # Only these position encodings scale with the longest sequence.
    scales = any(f"'{kind}'" in repr(facts) for kind in ("longrope", "su", "dynamic"))
    return {
        "code": (model.model_impl, model.code_revision),
        "config": facts,
        "dtype": model.dtype,
        "quantization": (model.quantization, model.quantization_config),
        "context": (model.max_model_len if scales else None, model.disable_sliding_window),
    }


def shard_keyspace(config: Any, cache: Any, tensors: dict[str, torch.Tensor], rank: int) -> Keyspace:
    """Which part of the state this worker holds, and in what order its kernels keep the bytes."""
    layers = config.compilation_config.static_forward_context
    device = next(iter(tensors.values())).device
    parallel = config.parallel_config
    return Keyspace().narrow(
        # Under MLA, or with fewer KV heads than ranks, neighbouring ranks hold the same bytes.
        part=(rank // cache.kv_tp_replicas, parallel.tensor_parallel_size, parallel.pipeline_parallel_size),
        # A model may change its configuration as it is built, as Llama 4 does for long contexts.
        model=_model_facts(config.model_config),
        groups=[layer_specs(group) for group in cache.kv_cache_groups],
        layout=cache.kv_cache_layout,
        layers=[
            (name, tensor.dtype, tensor.shape[1:], layers[name].get_attn_backend().get_name())
            for name, tensor in tensors.items()
        ],
        processor=(
            (platform.machine(), [getattr(layers[name], "isa", None) for name in tensors])
            if device.type == "cpu"
            else (torch.version.hip, torch.cuda.get_device_capability(device))
        ),
    )

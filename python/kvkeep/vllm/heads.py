"""Which of vLLM's KV caches can be stored by head, and so shared across tensor parallelism."""

from __future__ import annotations

from collections.abc import Iterable
from typing import Any

import torch
from vllm.model_executor.layers.linear import QKVParallelLinear

from ..adapter.heads import Split
from ..adapter.settings import Settings
from .defaults import READ_SAFETENSORS
from .engine import layer_specs, may_hide_nans

#: Their kernels keep all of a head's bytes at that head's index. Others regroup a block across its heads.
_BACKENDS = ("CPU_ATTN", "FLASH_ATTN", "FLASHINFER", "TRITON_ATTN")
#: Each rank takes its share of one checkpoint.
_LOAD_FORMATS = ("auto", "mistral", "pt", "npcache", *READ_SAFETENSORS)


def why_not_split(config: Any, cache: Any, settings: Settings) -> str | None:
    """What the configuration alone rules out. The scheduler and the workers come to the same answer."""
    parallel = config.parallel_config
    causes = (
        (not settings.share_across_tp, '"share_across_tp" is off'),
        (cache.has_mamba_layers, "the states of recurrent layers can't be split by head"),
        (may_hide_nans(config), "a quantised layer or KV cache may choose its scales for each rank"),
        (parallel.decode_context_parallel_size * parallel.prefill_context_parallel_size > 1, "ranks split the context"),
        (config.load_config.load_format not in _LOAD_FORMATS, "its load format may give each rank weights of its own"),
    )
    return next((cause for holds, cause in causes if holds), None)


def find_splits(
    config: Any, cache: Any, tensors: dict[str, torch.Tensor], models: Iterable[torch.nn.Module], rank: int
) -> list[Split] | str:
    """This worker's, for each KV cache group, or why there are none."""
    ranks, layers = config.parallel_config.tensor_parallel_size, config.compilation_config.static_forward_context
    owners = {id(child): module for model in models for module in model.modules() for child in module.children()}
    splits = []
    for group in cache.kv_cache_groups:
        heads = set()
        for name, spec in layer_specs(group).items():
            count = _count_heads(spec, layers[name], owners.get(id(layers[name])), tensors[name], ranks)
            if count is None:
                return f"it is not known which heads of {name} each rank holds"
            heads.add(count)
        if len(heads) > 1:
            return "layers that share their blocks have different numbers of heads"
        splits.append(Split.of(max(heads, default=1), ranks, rank % ranks))
    return splits


def _count_heads(spec: Any, layer: Any, owner: torch.nn.Module | None, tensor: torch.Tensor, ranks: int) -> int | None:
    """Over all ranks. The layer that computes the keys and values is what hands the heads out."""
    if getattr(spec, "max_tp_shards", None) == 1:
        # Every rank holds all of it, as under MLA.
        return 1
    projections = [module for module in (owner.modules() if owner else ()) if isinstance(module, QKVParallelLinear)]
    if list(map(type, projections)) != [QKVParallelLinear] or layer.get_attn_backend().get_name() not in _BACKENDS:
        return None
    (projection,) = projections
    is_as_projected = projection.num_kv_heads == getattr(spec, "num_kv_heads", None) == tensor.shape[1]
    return int(projection.total_num_kv_heads) if is_as_projected and projection.tp_size == ranks else None

"""Lets SGLang servers of different tensor parallelism share pages.

The backend knows weights by the tensors in memory, of which each rank has a share. So here each share is cut into
pieces that are the same at any parallelism, and the ranks' digests of those are merged. A tensor that is shared out in
a way that is not known here counts whole. Its ranks then differ, and the server shares only at equal parallelism.
"""

from __future__ import annotations

import math
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

import torch
from sglang.srt.layers import linear
from sglang.srt.layers.radix_attention import RadixAttention
from sglang.srt.layers.vocab_parallel_embedding import VocabParallelEmbedding
from sglang.srt.runtime_context import get_context

from ..adapter.settings import Settings

#: The most pieces of a tensor that all ranks together hold. Numbers of ranks that divide this get the same ones.
_PIECES = 48
#: Other tensors that are shared out: the dimension, and how many tensors are joined along it.
_BY_NAME = {"w13_weight": (1, 2), "w2_weight": (2, 1), "w_kc": (0, 1), "w_vc": (0, 1), "sinks": (0, 1)}


@dataclass(frozen=True)
class Rank:
    number: int
    ranks: int
    #: The model's KV heads, or 1 if every rank holds all of the state.
    heads: int


def find_rank(runners: list[Any], config: Any, settings: Settings) -> Rank | str:
    """Or why the server's pages can't be stored by head. `config` is the backend's."""
    arguments, model = get_context().resolved_server_args_dict(), runners[0].model_config
    is_spread = config.pp_size * config.attn_cp_size * config.dcp_size > 1 or arguments["enable_dp_attention"]
    heads = 1 if config.is_rank_replicated else model.get_total_num_kv_heads()
    causes = (
        (not settings.share_across_tp, '"share_across_tp" is off'),
        (
            not config.is_rank_replicated and arguments["hicache_mem_layout"] != "page_head",
            "only --hicache-mem-layout page_head keeps each head's bytes together",
        ),
        (len(runners) > 1, "it has a draft model"),
        (is_spread, "its ranks also split the layers, the context or the requests"),
        (model.quantization or runners[0].kv_cache_dtype.itemsize == 1, "quantised ranks may have scales of their own"),
    )
    if cause := next((cause for holds, cause in causes if holds), None):
        return cause
    for path, owner in () if config.is_rank_replicated else runners[0].model.named_modules():
        if any(isinstance(child, RadixAttention) for child in owner.children()):
            projections = [it for it in owner.modules() if isinstance(it, linear.QKVParallelLinear)]
            found = [(type(it), it.total_num_kv_heads, it.num_kv_heads) for it in projections]
            if found != [(linear.QKVParallelLinear, heads, max(1, heads // config.tp_size))]:
                return f"it is not known which heads of {path} each rank holds"
    return Rank(config.tp_rank, config.tp_size, heads)


def pieces_of(model: torch.nn.Module, tensors: dict[str, torch.Tensor], rank: Rank) -> dict[str, torch.Tensor]:
    """All the bytes of `tensors`, under names that mean the same on every rank."""
    modules = dict(model.named_modules(remove_duplicate=False))
    pieces: dict[str, torch.Tensor] = {}
    for name, tensor in tensors.items():
        path, _, attribute = name.rpartition(".")
        # A wrapper for LoRA holds its layer's weight and bias too.
        module = getattr(modules.get(path), "base_layer", modules.get(path))
        cut = dict(_cut(module, attribute.removesuffix("[0]"), tensor, rank))
        is_covered = sum(piece.numel() for piece in cut.values()) == tensor.numel() and cut
        pieces |= {f"{name} {place}": piece for place, piece in cut.items()} if is_covered else {name: tensor}
    return pieces


def merge(by_rank: list[dict[str, str]]) -> dict[str, str] | None:
    """None if two ranks hold different things under one name, or if a rank lacks a tensor that another has."""
    merged = {name: digest for digests in by_rank for name, digest in digests.items()}
    kinds = [{name.partition(" ")[0] for name in digests} for digests in by_rank]
    is_consistent = all(digests.items() <= merged.items() for digests in by_rank) and kinds.count(kinds[0]) == len(
        kinds
    )
    return merged if is_consistent else None


def _cut(module: Any, attribute: str, tensor: torch.Tensor, rank: Rank) -> Iterator[tuple[str, torch.Tensor]]:
    dimension, sizes = _sections(module, attribute, tensor, rank.ranks)
    if not sizes or sum(sizes) != tensor.shape[dimension]:
        return
    for number, section in enumerate(tensor.split(sizes, dimension)):
        is_kv = isinstance(module, linear.QKVParallelLinear) and number > 0
        replicas = module.num_kv_head_replicas if is_kv else 1
        holders = rank.ranks // replicas
        each = math.lcm(math.gcd(sizes[number] * holders, _PIECES), holders) // holders
        for at, piece in enumerate(section.tensor_split(each, dimension), rank.number // replicas * each):
            yield f"{dimension} {number} {at}/{each * holders}", piece


def _sections(module: Any, attribute: str, tensor: torch.Tensor, ranks: int) -> tuple[int, list[int]]:
    """The dimension along which ranks share the tensor out, and the sizes of the tensors that are joined along it."""
    if isinstance(module, linear.ColumnParallelLinear) and attribute in ("weight", "bias"):
        is_shared_out = module.output_size_per_partition * ranks == module.output_size
        return 0, list(module.output_partition_sizes) if is_shared_out else []
    if isinstance(module, linear.RowParallelLinear) and attribute == "weight" and tensor.dim() == 2:
        return 1, [
            module.input_size_per_partition
        ] if module.input_size_per_partition * ranks == module.input_size else []
    if isinstance(module, VocabParallelEmbedding) and attribute in ("weight", "bias"):
        size = module.num_embeddings_per_partition
        return 0, [size] if size * ranks == module.num_embeddings_padded else []
    dimension, joined = _BY_NAME.get(attribute, (0, 0))
    return dimension, [tensor.shape[dimension] // joined] * joined if joined and dimension < tensor.dim() else []

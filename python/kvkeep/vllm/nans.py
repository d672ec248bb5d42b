"""vLLM's attention reads all of a block, and gives the unfilled part a weight of zero. That does not cancel a NaN.

So one that an earlier request left there spreads through the next one's state, which must then not be saved.
The CPU's kernels for 8 bits store a NaN as the greatest number, so there it shows as a token that has no other values.
"""

from __future__ import annotations

from collections.abc import Iterable
from typing import Any

import torch
from vllm import platforms

from ..adapter.errors import never_raises, warn_once
from ..adapter.tensors import peak
from .engine import layer_specs

_NULL_BLOCK = 0
#: The most that is gathered at a time, unless one block is larger.
_PIECE_BYTES = 16 << 20


class Numbers:
    def __init__(self, config: Any, cache: Any, tensors: dict[str, torch.Tensor]) -> None:
        def typed(name: str) -> torch.Tensor:
            """A recurrent layer's page is raw bytes. Of its states, only the last is always filled."""
            states = getattr(layer := config.compilation_config.static_forward_context[name], "kv_cache", None)
            return states[-1] if isinstance(states, (list, tuple)) else _as_floats(tensors[name], layer)

        #: Each layer's blocks, and how many tokens one holds.
        self._groups = [
            [
                (values.unflatten(0, (cache.num_blocks, -1)), spec.block_size)
                for name, spec in layer_specs(group).items()
                if (values := typed(name)).is_floating_point()
            ]
            for group in cache.kv_cache_groups
        ]

    @never_raises(False)
    def are_sound(self, group: int, blocks: Iterable[int]) -> bool:
        index = torch.tensor([block for block in blocks if block != _NULL_BLOCK], dtype=torch.int64, device="cpu")
        if not (layers := self._groups[group]) or not len(index):
            return True
        # A NaN reaches every later layer, while early ones may have outliers of their own.
        last, tokens = layers[-1]
        index = index.to(last.device)
        peaks = [peak(it[part]) for it, _ in layers for part in index.split(_PIECE_BYTES // it[0].nbytes + 1)]
        is_hidden = last.is_cpu and last.element_size() == 1 and any(_is_clipped(last[it], tokens) for it in index)
        if has_nan := is_hidden or bool(torch.stack(peaks).isnan().any()):
            warn_once("state that holds a NaN is not saved")
        return not has_nan

    @never_raises(False)
    def is_clean(self, group: int, block: int) -> bool:
        """Whether what is left in a block on the CPU can't spread. There a layer of 8 bits holds only numbers."""
        layers = (values for values, _ in self._groups[group] if values.element_size() > 1)
        return all(values[block].isfinite().all() for values in layers)


def _as_floats(cache: torch.Tensor, layer: Any) -> torch.Tensor:
    """Or as bytes, if its values may be packed with their scales."""
    if cache.element_size() > 1:
        return cache
    e4m3 = platforms.current_platform.fp8_dtype()
    plain = {"fp8": e4m3, "fp8_e4m3": e4m3, "fp8_e5m2": torch.float8_e5m2}
    return cache.view(plain.get(getattr(layer, "kv_cache_dtype", ""), torch.uint8))


def _is_clipped(block: torch.Tensor, tokens: int) -> bool:
    """Whether as many values as one of its `tokens` has are at their type's limit. Their order is the kernel's own."""
    return bool((block.half().abs() == torch.finfo(block.dtype).max).sum() * tokens >= block.numel())

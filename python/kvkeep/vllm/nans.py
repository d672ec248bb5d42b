"""vLLM's attention reads all of a block, and gives the unfilled part a weight of zero. That does not cancel a NaN.

So one that an earlier request left there spreads through the next one's state, which must then not be saved.
The CPU's kernels for 8 bits store a NaN as the greatest number, so there it shows as a token that has no other values.
"""

from __future__ import annotations

import math
from collections.abc import Iterable
from typing import Any

import torch
from vllm import platforms

from .._native import holds_nan
from ..adapter.errors import never_raises, warn_once
from ..adapter.joined import Joined, join_alike
from ..adapter.tensors import peak
from .engine import layer_specs

_NULL_BLOCK = 0
#: The most that is gathered at a time, unless one layer's block is larger.
_PIECE_BYTES = 16 << 20
#: The bits of infinity. Those of a NaN are greater, but for the sign.
_INFINITY = {torch.bfloat16: 0x7F80, torch.float16: 0x7C00, torch.float32: 0x7F80_0000}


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
        #: One call then reads a block of all the layers.
        self._joined = [join_alike((values for values, _ in layers), cache.num_blocks) for layers in self._groups]

    @never_raises(False)
    def are_sound(self, group: int, blocks: Iterable[int]) -> bool:
        numbers = [block for block in blocks if block != _NULL_BLOCK]
        if not (layers := self._groups[group]) or not numbers:
            return True
        if not 0 <= min(numbers) <= max(numbers) < len(layers[0][0]):
            raise IndexError("a block's number is outside the KV cache")
        # A NaN reaches every later layer, while early ones may have outliers of their own.
        last, tokens = layers[-1]
        is_hidden = last.is_cpu and last.element_size() == 1 and any(_is_clipped(last[it], tokens) for it in numbers)
        if has_nan := is_hidden or any(_has_nan(joined, numbers) for joined in self._joined[group]):
            warn_once("state that holds a NaN is not saved")
        return not has_nan

    @never_raises(False)
    def is_clean(self, group: int, block: int) -> bool:
        """Whether what is left in a block on the CPU can't spread. There a layer of 8 bits holds only numbers."""
        layers = (values for values, _ in self._groups[group] if values.element_size() > 1)
        return all(values[block].isfinite().all() for values in layers)


def _has_nan(layers: Joined, blocks: list[int]) -> bool:
    if layers.is_cpu and (infinity := _INFINITY.get(layers.dtype)):
        # In place, this takes little longer than reading them, and a quarter of the time of a gather.
        return holds_nan(*layers.runs(blocks), layers.dtype.itemsize, infinity)
    rows, index = layers.select(torch.tensor(blocks, dtype=torch.int64, device="cpu"))
    # Indexing lacks kernels for 8-bit floats.
    rows = rows.view(torch.uint8) if layers.dtype.itemsize == 1 else rows
    parts = index.to(rows.device).split(_PIECE_BYTES // layers.row_bytes + 1)
    return any(math.isnan(peak(rows.index_select(0, part).view(layers.dtype))) for part in parts)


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

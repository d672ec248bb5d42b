"""Shows whether the KV cache's memory has been released or cleared, by whatever code and at whatever moment.

A mark is left at the end of the last block, which is taken out of vLLM's pool. If the pool can't spare one, the mark
goes in the first block, which no request gets either. But some kernels clear that one, and would pass for a loss.
"""

from __future__ import annotations

from collections.abc import Iterable
from typing import Any

import torch

from ..adapter.errors import never_raises
from .groups import MANAGERS

#: Too many for computed values all to be zero, even in 8 bits.
_MARK_BYTES = 16


def set_block_aside(config: Any, manager: Any) -> int:
    """The scheduler's side. Returns the index of the mark's block, which all of a server's connectors share."""
    pool = manager.block_pool
    concurrency = config.cache_config.kv_cache_max_concurrency
    # The longest request must still fit beside both blocks.
    has_spare = concurrency and round(len(pool.blocks) / concurrency) + 2 <= pool.num_gpu_blocks
    # Other kinds of KV cache may not take their blocks from this pool.
    is_known = all(type(group).__name__ in MANAGERS for group in manager.coordinator.single_type_managers)
    if has_spare and is_known and pool.num_gpu_blocks == len(pool.blocks):
        pool.free_block_queue.remove(pool.blocks[-1])
        # So it does not count as in use, which would make every reset fail.
        pool.num_gpu_blocks -= 1
    return -1 if pool.num_gpu_blocks < len(pool.blocks) else 0


class Canary:
    def __init__(self, tensors: Iterable[torch.Tensor]) -> None:
        self._tensors = list(tensors)
        self._addresses: list[int] | None = None

    @never_raises(None)
    def plant(self, block: int) -> None:
        """Call it before any save, and once vLLM has warmed up. Bytes of 1 are a tiny number in any type."""
        self._addresses = [tensor.data_ptr() for tensor in self._tensors]
        with torch.inference_mode():
            rows = [tensor[(block, *[-1] * (tensor.dim() - 2))].view(torch.uint8) for tensor in self._tensors]
            size = min(_MARK_BYTES, *map(len, rows))
            self._marks = [row[-size:].fill_(1) for row in rows]

    @never_raises(True)
    def has_died(self) -> bool:
        """Any thread may ask. Once it has, that holds until it is planted again."""
        if self._addresses is None:
            return False
        # A storage that was resized has other memory, or none.
        is_moved = self._addresses != [tensor.data_ptr() for tensor in self._tensors]
        return is_moved or not torch.stack(self._marks).any(dim=1).all()

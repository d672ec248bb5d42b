"""Shows whether the KV cache's memory has been released or cleared, by whatever code and at whatever moment.

A mark is left at the end of a block that no request has. `SpareBlock` says which.
"""

from __future__ import annotations

from collections.abc import Iterable

import torch

from ..adapter.errors import never_raises

#: Too many for computed values all to be zero, even in 8 bits.
_MARK_BYTES = 16


class Canary:
    def __init__(self, tensors: Iterable[torch.Tensor]) -> None:
        self._tensors = list(tensors)
        self._addresses: list[int] | None = None

    @never_raises(None)
    def plant(self, block: int) -> None:
        """Call it before any save, and once vLLM has warmed up. Bytes of 1 are a tiny number in any type."""
        self._addresses = [tensor.data_ptr() for tensor in self._tensors]
        with torch.inference_mode():
            rows = [tensor.data[(block, *[-1] * (tensor.dim() - 2))].view(torch.uint8) for tensor in self._tensors]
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

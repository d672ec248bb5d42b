"""Shows whether the KV cache's memory has been released or cleared, by whatever code and at whatever moment.

vLLM gives its first block to no request. It stands for dropped blocks and takes the writes of padding, so nothing
depends on its contents. A mark is left at its end. Padding may put other values there, but not zeros.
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
    def plant(self) -> None:
        """Call it before any save, and once vLLM has warmed up. Bytes of 1 are a tiny number in any type."""
        self._addresses = [tensor.data_ptr() for tensor in self._tensors]
        with torch.inference_mode():
            for mark in self._marks():
                mark.fill_(1)

    @never_raises(True)
    def has_died(self) -> bool:
        """Any thread may ask. Once it has, that holds until it is planted again."""
        if self._addresses is None:
            return False
        # A storage that was resized has other memory, or none.
        is_moved = self._addresses != [tensor.data_ptr() for tensor in self._tensors]
        return is_moved or not torch.stack([mark.any() for mark in self._marks()]).all()

    def _marks(self) -> list[torch.Tensor]:
        rows = (tensor[(0, *[-1] * (tensor.dim() - 2))] for tensor in self._tensors)
        return [row.view(torch.uint8)[-_MARK_BYTES:] for row in rows]

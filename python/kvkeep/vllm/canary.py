"""Shows whether the KV cache's memory has been released or cleared, by whatever code and at whatever moment.

A mark is left at the end of a block that no request has. `SpareBlock` says which.
"""

from __future__ import annotations

import ctypes
from collections.abc import Iterable

import torch

from ..adapter.errors import never_raises
from ..adapter.joined import Joined, addresses_of

#: Too many for computed values all to be zero, even in 8 bits.
_MARK_BYTES = 16


class Canary:
    def __init__(self, tensors: Iterable[torch.Tensor]) -> None:
        self._tensors = list(tensors)
        self._addresses: list[int] | None = None
        self._marks: _Marks | None = None

    @never_raises(None)
    def plant(self, block: int) -> None:
        """Call it before any save, and once vLLM has warmed up. Bytes of 1 are a tiny number in any type."""
        if (addresses := addresses_of(self._tensors)) != self._addresses:
            # No thread may read the old marks, whose memory has been released.
            self._marks, self._addresses = None, addresses
        with torch.inference_mode():
            rows = [tensor.data[(block, *[-1] * (tensor.dim() - 2))].view(torch.uint8) for tensor in self._tensors]
            size = min(_MARK_BYTES, *map(len, rows))
            self._marks = _Marks([row[-size:].fill_(1) for row in rows])

    @never_raises(True)
    def has_died(self) -> bool:
        """Any thread may ask. Once it has, that holds until it is planted again."""
        if self._addresses is None:
            return False
        return self.has_moved() or (marks := self._marks) is None or marks.is_any_cleared()

    def has_moved(self) -> bool:
        """The part of `has_died` that reads nothing. A storage that was resized has other memory, or none."""
        return self._addresses is not None and self._addresses != addresses_of(self._tensors)


class _Marks:
    """One in each layer. A GPU's are read by one gather, and a CPU's with no call to torch."""

    def __init__(self, marks: list[torch.Tensor]) -> None:
        self._marks, size = marks, len(marks[0])
        self._on_host = [(ctypes.c_char * size).from_address(mark.data_ptr()) for mark in marks if mark.is_cpu]
        self._rows, index = Joined([mark[None] for mark in marks], 1).select(torch.tensor([0], device="cpu"))
        self._index, self._cleared = index.to(self._rows.device), bytes(size)

    def is_any_cleared(self) -> bool:
        if self._on_host:
            return self._cleared in map(bytes, self._on_host)
        return 0 in self._rows.index_select(0, self._index).amax(dim=1).tolist()

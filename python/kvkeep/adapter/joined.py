"""Layers that lie anywhere on a device, as one tensor. One kernel then moves a page, where 80 layers would take 80."""

from __future__ import annotations

import math
from collections.abc import Sequence

import torch


class Joined:
    """`rows` spans all addresses from the first layer to the last, and a row starts wherever a page of a layer could.

    Most of its rows overlap, or are not the layers' memory at all. Only those that `index` gives may be touched, and
    only while the layers are alive. They must be alike in type, shape and strides.
    """

    def __init__(self, layers: Sequence[torch.Tensor], pages: int) -> None:
        first, width = layers[0], layers[0].element_size()
        base = min(layer.data_ptr() for layer in layers)
        # All of these count elements.
        offsets = [(layer.data_ptr() - base) // width for layer in layers]
        page_stride, *row_strides = first.stride()
        step = math.gcd(page_stride, *offsets)
        last_row = max(offsets) + (pages - 1) * page_stride
        row_span = 1 + sum((size - 1) * stride for size, stride in zip(first.shape[1:], row_strides, strict=True))

        # torch has no public way to view memory that several storages own. Its own CUDA graphs use this one.
        memory = torch._C._construct_storage_from_data_pointer(base, first.device, (last_row + row_span) * width)
        shape = (last_row // step + 1, *first.shape[1:])
        self.rows = first.new_empty(0).set_(memory, 0, shape, (step, *row_strides))
        self._rows_per_page = page_stride // step
        self._first_rows = torch.tensor([offset // step for offset in offsets], device="cpu")

    def index(self, pages: torch.Tensor) -> torch.Tensor:
        """Each page's row in each layer, page by page."""
        return (pages[:, None] * self._rows_per_page + self._first_rows).flatten()

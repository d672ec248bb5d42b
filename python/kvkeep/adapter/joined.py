"""Layers that lie anywhere on a device, as one tensor. One kernel then moves a page, where 80 layers would take 80."""

from __future__ import annotations

import itertools
import math
from collections import defaultdict
from collections.abc import Iterable, Sequence

import torch


class Joined:
    """The layers must be alike in type, shape and strides. Their first dimension is the page number."""

    def __init__(self, layers: Sequence[torch.Tensor], pages: int) -> None:
        self.dtype, self.is_cpu, self.row_bytes = layers[0].dtype, layers[0].is_cpu, layers[0][0].nbytes
        self._layers, self._pages = layers, pages
        self._view = _View(layers, pages)
        page = layers[0][0]
        self._page_stride = layers[0].stride(0) * page.element_size()
        self._offsets, self._run_bytes = runs_of(page.permute(sorted(range(page.dim()), key=page.stride, reverse=True)))

    def select(self, pages: torch.Tensor) -> tuple[torch.Tensor, torch.Tensor]:
        """A tensor of rows, and on the CPU the index of each page's row in each layer, page by page.

        Most of those rows overlap, or are not the layers' memory at all. Only those in the index may be touched.
        """
        view = self._current_view()
        return view.rows, view.first_rows.add(pages[:, None], alpha=view.rows_per_page).view(-1)

    def runs(self, pages: Iterable[int]) -> tuple[list[int], list[int], int]:
        """Where these pages' bytes lie now, in no order: the layers' addresses, the offsets from each, and a length."""
        offsets = [page * self._page_stride + offset for page in pages for offset in self._offsets]
        return addresses_of(self._layers), offsets, self._run_bytes

    def _current_view(self) -> _View:
        """A program that frees a storage and then resizes it again gives it other memory."""
        if (view := self._view).addresses != addresses_of(self._layers):
            view = self._view = _View(self._layers, self._pages)
        return view


class _View:
    """`rows` spans all addresses from the first layer to the last, and a row starts wherever a layer's page could."""

    def __init__(self, layers: Sequence[torch.Tensor], pages: int) -> None:
        first, width = layers[0], layers[0].element_size()
        self.addresses = addresses_of(layers)
        base = min(self.addresses)
        # All of these count elements.
        offsets = [(address - base) // width for address in self.addresses]
        page_stride, *row_strides = first.stride()
        step = math.gcd(page_stride, *offsets)
        last_row = max(offsets) + (pages - 1) * page_stride
        row_span = 1 + sum((size - 1) * stride for size, stride in zip(first.shape[1:], row_strides, strict=True))

        # torch has no public way to view memory that several storages own. Its own CUDA graphs use this one.
        memory = torch._C._construct_storage_from_data_pointer(base, first.device, (last_row + row_span) * width)
        shape = (last_row // step + 1, *first.shape[1:])
        self.rows = first.new_empty(0).set_(memory, 0, shape, (step, *row_strides))
        self.rows_per_page = page_stride // step
        self.first_rows = torch.tensor([offset // step for offset in offsets], device="cpu")


def addresses_of(tensors: Iterable[torch.Tensor]) -> list[int]:
    return list(map(torch.Tensor.data_ptr, tensors))


def runs_of(tensor: torch.Tensor) -> tuple[list[int], int]:
    """The offsets of its contiguous runs, in row-major order, and their length. Both count bytes."""
    width = tensor.element_size()
    outer = list(zip(tensor.shape, tensor.stride(), strict=True))
    length = 1
    while outer and (outer[-1][0] == 1 or outer[-1][1] == length):
        length *= outer.pop()[0]
    offsets = itertools.product(*([i * stride for i in range(size)] for size, stride in outer))
    return [sum(offset) * width for offset in offsets], length * width


def join_alike(layers: Iterable[torch.Tensor], pages: int) -> list[Joined]:
    """One for each kind of layer."""
    kinds = defaultdict(list)
    for layer in layers:
        kinds[layer.device, layer.dtype, layer.shape[1:], layer.stride()].append(layer)
    return [Joined(alike, pages) for alike in kinds.values()]

"""Layers that lie anywhere on a device, as one tensor. One kernel then moves a page, where 80 layers would take 80."""

from __future__ import annotations

import functools
import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence

import numpy as np
import torch


class Joined:
    """The layers must be alike in type, shape and strides. Their first dimension is the page number."""

    def __init__(self, layers: Sequence[torch.Tensor], pages: int) -> None:
        self.dtype, self.is_cpu, self.row_bytes = layers[0].dtype, layers[0].is_cpu, layers[0][0].nbytes
        self._layers, self._pages = layers, pages
        self._view = _View(layers, pages)

    def select(self, pages: torch.Tensor) -> tuple[torch.Tensor, torch.Tensor]:
        """A tensor of rows, and on the CPU the index of each page's row in each layer, page by page.

        Most of those rows overlap, or are not the layers' memory at all. Only those in the index may be touched.
        """
        view = self._current_view()
        return view.rows, view.first_rows.add(pages[:, None], alpha=view.rows_per_page).view(-1)

    def words(self, pages: Iterable[int]) -> Iterator[np.ndarray]:
        """For layers on the CPU: each page of them all, as signed integers. Evenly spaced layers are not copied."""
        view = self._current_view()
        return (view.words[page * view.rows_per_page :][view.layers] for page in pages)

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
        first_rows = [offset // step for offset in offsets]
        self.first_rows = torch.tensor(first_rows, device="cpu")
        end, gap = max(first_rows) + 1, max(1, max(first_rows) // max(1, len(first_rows) - 1))
        #: Picks page 0 of every layer from the rows.
        self.layers = slice(0, end, gap) if first_rows == list(range(0, end, gap)) else first_rows

    @functools.cached_property
    def words(self) -> np.ndarray:
        return np.asarray(self.rows.view(getattr(torch, f"int{8 * self.rows.element_size()}")))


def addresses_of(tensors: Iterable[torch.Tensor]) -> list[int]:
    return list(map(torch.Tensor.data_ptr, tensors))


def join_alike(layers: Iterable[torch.Tensor], pages: int) -> list[Joined]:
    """One for each kind of layer."""
    kinds = defaultdict(list)
    for layer in layers:
        kinds[layer.device, layer.dtype, layer.shape[1:], layer.stride()].append(layer)
    return [Joined(alike, pages) for alike in kinds.values()]

"""An engine's KV cache as numbered pages, and their transfer to and from the cluster.

An object is a run of pages. A page is its slice of each tensor in turn, in row-major order, so its
bytes do not depend on strides or on the device. No memory is touched after a call returns.
"""

from __future__ import annotations

import functools
import itertools
from collections.abc import Callable, Iterator, Sequence

import torch

from .. import Span
from .counters import counters
from .errors import never_raises
from .identity import Unsupported
from .joined import Joined, runs_of
from .store import PLAIN_SAVE, SaveOptions, Store

#: In place of the first page numbers of a load: this part is thrown away.
DISCARD = -1
#: The most that one save from the CPU copies at a time.
_COPY_BYTES = 64 << 20


class Pages:
    """Tensors on one device, whose first dimension is the page number.

    If other code may empty them at any moment, `is_intact` tells that it has not. A save asks once it has its own copy.
    Before that it asks `is_readable`, which may be quicker: whether they still have their memory.
    """

    def __init__(
        self,
        tensors: Sequence[torch.Tensor],
        is_intact: Callable[[], bool] | None = None,
        is_readable: Callable[[], bool] | None = None,
    ) -> None:
        devices = {tensor.device for tensor in tensors}
        if len(devices) != 1 or tensors[0].device.type not in ("cpu", "cuda"):
            names = ", ".join(sorted(map(str, devices)))
            raise Unsupported(f"the KV cache must be on the CPU or on one GPU, not on {names}")
        self.device = tensors[0].device
        self.is_intact = is_intact
        self.is_readable = is_readable or is_intact or (lambda: True)
        self.count = min(len(tensor) for tensor in tensors)
        self.tensors = _widest_views(tensors)
        self.page_bytes = sum(tensor[0].nbytes for tensor in self.tensors)

    @functools.cached_property
    def joined(self) -> Joined | None:
        """None if there is only one tensor, or if they differ in type, shape or strides."""
        is_alike = len({(tensor.dtype, tensor.shape[1:], tensor.stride()) for tensor in self.tensors}) == 1
        return Joined(self.tensors, self.count) if is_alike and len(self.tensors) > 1 else None

    def written(self) -> torch.cuda.Event | None:
        """Marks the GPU work that the calling thread has queued, which a transfer must follow."""
        if self.device.type == "cpu":
            return None
        # Waiting on a plain event spins, and the network needs those cores.
        return torch.cuda.current_stream(self.device).record_event(torch.cuda.Event(blocking=True))

    def selections(
        self, numbers: list[int], staged: torch.Tensor
    ) -> Iterator[tuple[torch.Tensor, torch.Tensor, torch.Tensor]]:
        """What each kernel needs to move these pages to or from the bytes of `staged`: a tensor, an index, and rows."""
        index = torch.tensor(numbers, dtype=torch.int64, device="cpu")
        staged = staged.view(self.tensors[0].dtype)
        if self.joined:
            tensor, index = self.joined.select(index)
            yield tensor, index.to(self.device, non_blocking=True), staged.view(-1, *tensor.shape[1:])
            return
        index = index.to(self.device, non_blocking=True)
        parts = staged.view(len(numbers), -1).split([tensor[0].numel() for tensor in self.tensors], dim=1)
        for tensor, part in zip(self.tensors, parts, strict=True):
            yield tensor, index, part.unflatten(1, tensor.shape[1:])

    def may_save(self, objects: int) -> bool:
        if not (is_intact := self.is_intact is None or self.is_intact()):
            counters.add(dropped_saves=objects)
        return is_intact

    def object_bytes(self, objects: Sequence[Sequence[int]]) -> int:
        """The objects of one transfer are all of one size."""
        (pages,) = {len(run) for run in objects} or {1}
        return pages * self.page_bytes

    def check(self, objects: Sequence[Sequence[int]]) -> None:
        """A page out of range would be a wild write, or a fatal assertion on a GPU."""
        numbers = itertools.dropwhile(lambda page: page == DISCARD, itertools.chain(*objects))
        if not all(0 <= page < self.count for page in numbers):
            raise IndexError(f"a page number is outside this cache's {self.count} pages")


def _widest_views(tensors: Sequence[torch.Tensor]) -> list[torch.Tensor]:
    """The same bytes as integers: indexing lacks kernels for 8-bit floats, and wide is faster.

    All get one type, since in staging an odd size would put the others out of line. torch counts no write through them.
    """
    raws = [tensor.data.view(torch.uint8) for tensor in tensors]
    sizes = (size for raw in raws for size in (raw.shape[-1], raw.storage_offset(), *raw.stride()[:-1]))
    return [raw.view(torch.int64) for raw in raws] if all(size % 8 == 0 for size in sizes) else raws


def stack_layers(layers: list[torch.Tensor], blocks: int) -> list[torch.Tensor]:
    """Views layers of (blocks, heads, tokens, …) in memory order, and as one tensor if they are evenly spaced.

    One tensor takes one GPU kernel to fill, where 80 layers would take 80.
    """
    views = []
    # Layers that share their cache are listed once each.
    for layer in {layer.data_ptr(): layer for layer in layers}.values():
        if layer.dim() != 4 or len(layer) % blocks:
            raise Unsupported(f"can't find {blocks} blocks in a KV tensor of {tuple(layer.shape)}")
        view = layer.unflatten(0, (blocks, -1))
        views.append(view if view.stride(2) >= view.stride(3) else view.transpose(2, 3))
    first = views[0]
    gap = views[1].storage_offset() - first.storage_offset() if len(views) > 1 else 0
    if gap <= 0 or any(
        (view.untyped_storage().data_ptr(), view.dtype, view.shape, view.stride())
        != (first.untyped_storage().data_ptr(), first.dtype, first.shape, first.stride())
        or view.storage_offset() != first.storage_offset() + i * gap
        for i, view in enumerate(views)
    ):
        return views
    return [first.as_strided((len(views), *first.shape), (gap, *first.stride())).transpose(0, 1)]


class HostMover:
    """The client reads and writes CPU tensors where they lie, but for saves that must be checked.

    Both calls block, never raise, and return how many leading objects succeeded. `objects` lists the pages of each
    object, and a save's are the last of its `chain`. `after` comes from `Pages.written`, and `cluster` from a `Route`.
    """

    def __init__(self, store: Store) -> None:
        self._store = store

    @never_raises(0)
    def load(
        self,
        keys: Sequence[bytes],
        pages: Pages,
        objects: Sequence[Sequence[int]],
        after: torch.cuda.Event | None,
        deadline: float,
        cluster: int = 0,
    ) -> int:
        return self._store.of(cluster).load(keys, _buffers(pages, objects), deadline)

    @never_raises(0)
    def save(
        self,
        chain: Sequence[bytes],
        pages: Pages,
        objects: Sequence[Sequence[int]],
        after: torch.cuda.Event | None,
        deadline: float,
        options: SaveOptions = PLAIN_SAVE,
        cluster: int = 0,
    ) -> int:
        store = self._store.of(cluster)
        if pages.is_intact is None:
            return store.save(chain, _buffers(pages, objects), deadline, options)
        pages.check(objects)
        earlier, size = len(chain) - len(objects), pages.object_bytes(objects)
        batch, saved = max(1, _COPY_BYTES // size), 0
        while runs := objects[saved : saved + batch]:
            copies = [_copy(pages, list(run)) for run in runs] if pages.is_readable() else []
            if not pages.may_save(len(objects) - saved) or not copies:
                break
            end = saved + len(runs)
            if (saved := saved + store.save(chain[: earlier + end], copies, deadline, options)) < end:
                counters.add(dropped_saves=len(objects) - end)
                break
        return saved

    def close(self) -> None:
        pass


def _copy(pages: Pages, numbers: list[int]) -> torch.Tensor:
    copy = torch.empty(len(numbers) * pages.page_bytes, dtype=torch.uint8, device="cpu")
    for tensor, index, rows in pages.selections(numbers, copy):
        torch.index_select(tensor, 0, index, out=rows)
    return copy


def _buffers(pages: Pages, objects: Sequence[Sequence[int]]) -> list[list[Span | bytearray]]:
    pages.check(objects)
    runs = [run for tensor in pages.tensors for run in _runs(tensor)]

    def pieces(page: int) -> Sequence[Span | bytearray]:
        if page == DISCARD:
            return [bytearray(pages.page_bytes)]
        return [Span(address + page * stride, length) for address, stride, length in runs]

    return [[piece for page in run for piece in pieces(page)] for run in objects]


def _runs(tensor: torch.Tensor) -> list[tuple[int, int, int]]:
    """The contiguous runs of page 0, as (address, bytes between pages, length)."""
    offsets, length = runs_of(tensor[0])
    return [(tensor.data_ptr() + offset, tensor.stride(0) * tensor.element_size(), length) for offset in offsets]

"""GPU tensors travel through pinned host memory, in lanes.

A lane is a thread with its own pinned buffer, GPU buffer and stream. It takes one batch over the
network and then over PCIe, so one lane's copy overlaps the others' transfers, and none runs on the
engine's stream. Only objects that arrived whole reach the GPU, and a lane's stream is idle by the
time it reports.
"""

from __future__ import annotations

import queue
import threading
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from contextlib import contextmanager

import torch

from .. import Span
from .errors import never_raises
from .pages import DISCARD, HostMover, Mover, Pages
from .store import Store

_LOAD_LANES = 8
#: Saves have lanes of their own, so that a load never queues behind them.
_SAVE_LANES = 2
_BATCH_BYTES = 32 << 20


def mover_for(store: Store, device: torch.device, object_bytes: int) -> Mover:
    return HostMover(store) if device.type == "cpu" else StagedMover(store, device, object_bytes)


class _Lane:
    def __init__(self, device: torch.device, size: int) -> None:
        self.host = torch.empty(size, dtype=torch.uint8, device="cpu", pin_memory=True)
        self._gpu = torch.empty_like(self.host, device=device)
        self._stream = torch.cuda.Stream(device, priority=-1)
        # Waiting on a plain event spins, and the network needs those cores.
        self._idle = torch.cuda.Event(blocking=True)
        # The allocator may have handed out memory that queued kernels still use.
        self._stream.wait_stream(torch.cuda.current_stream(device))

    def buffers(self, count: int, object_bytes: int) -> list[Span]:
        return [Span(self.host.data_ptr() + i * object_bytes, object_bytes) for i in range(count)]

    def to_gpu(self, pages: Pages, objects: Sequence[Sequence[int]], after: torch.cuda.Event | None) -> None:
        numbers = [page for run in objects for page in run]
        skipped = numbers.count(DISCARD)
        with self._on_stream():
            index = self._index(numbers[skipped:])
            span = slice(skipped * pages.page_bytes, len(numbers) * pages.page_bytes)
            self._gpu[span].copy_(self.host[span], non_blocking=True)
            if after is not None:
                self._stream.wait_event(after)
            for tensor, staged in self._slices(pages, len(numbers)):
                tensor.index_copy_(0, index, staged[skipped:])

    def from_gpu(self, pages: Pages, objects: Sequence[Sequence[int]], after: torch.cuda.Event | None) -> None:
        with self._on_stream():
            index = self._index([page for run in objects for page in run])
            if after is not None:
                self._stream.wait_event(after)
            for tensor, staged in self._slices(pages, len(index)):
                torch.index_select(tensor, 0, index, out=staged)
            span = slice(len(index) * pages.page_bytes)
            self.host[span].copy_(self._gpu[span], non_blocking=True)

    def _index(self, numbers: list[int]) -> torch.Tensor:
        return torch.tensor(numbers, dtype=torch.int64).to(self._gpu.device, non_blocking=True)

    def _slices(self, pages: Pages, count: int) -> Iterator[tuple[torch.Tensor, torch.Tensor]]:
        """Each of the engine's tensors, with its part of the first `count` staged pages."""
        staged = self._gpu[: count * pages.page_bytes].view(count, -1).view(pages.tensors[0].dtype)
        parts = staged.split([tensor.numel() // len(tensor) for tensor in pages.tensors], dim=1)
        for tensor, part in zip(pages.tensors, parts, strict=True):
            yield tensor, part.unflatten(1, tensor.shape[1:])

    @contextmanager
    def _on_stream(self) -> Iterator[None]:
        with torch.inference_mode(), torch.cuda.stream(self._stream):
            try:
                yield
            finally:
                self._idle.record(self._stream)
                self._idle.synchronize()


class _Lanes:
    def __init__(self, count: int, device: torch.device, object_bytes: int) -> None:
        self._count = count
        self._lane_bytes = max(1, _BATCH_BYTES // object_bytes) * object_bytes
        self._threads = ThreadPoolExecutor(count, "kvkeep-lane")
        self._free: queue.SimpleQueue[_Lane] = queue.SimpleQueue()
        for _ in range(count):
            self._free.put(_Lane(device, self._lane_bytes))

    def run(self, total: int, object_bytes: int, move: Callable[[_Lane, int, int], int]) -> int:
        """Calls `move(lane, start, end)` for each batch. Returns the unbroken prefix moved."""
        if (batch := self._lane_bytes // object_bytes) == 0:
            raise ValueError(f"an object of {object_bytes} bytes is larger than this mover was made for")
        prefix, running = total, 0
        changed = threading.Condition()

        def run_batch(start: int, end: int) -> None:
            nonlocal prefix, running
            with changed:
                if start >= prefix:
                    return
                running += 1
            lane = self._free.get()
            moved = never_raises(0)(move)(lane, start, end)
            self._free.put(lane)
            with changed:
                if start + moved < end:
                    prefix = min(prefix, start + moved)
                running -= 1
                changed.notify()

        pending: set[Future[None]] = set()
        try:
            for start in range(0, total, batch):
                # Only one batch waits for a lane, so calls take turns, and a short one passes a long one.
                if len(pending) > self._count:
                    pending = wait(pending, return_when=FIRST_COMPLETED).not_done
                if start >= prefix:
                    break
                pending.add(self._threads.submit(run_batch, start, min(start + batch, total)))
            wait(pending)
        except BaseException:
            # Even after Ctrl-C, no lane may touch the pages once the caller has them back.
            with changed:
                prefix = 0
                changed.wait_for(lambda: not running)
            raise
        return prefix

    def close(self) -> None:
        self._threads.shutdown()


class StagedMover:
    """A `Mover` for one GPU, and objects of up to `object_bytes`. It takes all of its buffers at the start."""

    def __init__(self, store: Store, device: torch.device, object_bytes: int) -> None:
        self._store = store
        self._loads = _Lanes(_LOAD_LANES, device, object_bytes)
        self._saves = _Lanes(_SAVE_LANES, device, object_bytes)

    @never_raises(0)
    def load(
        self,
        keys: Sequence[bytes],
        pages: Pages,
        objects: Sequence[Sequence[int]],
        after: torch.cuda.Event | None,
        deadline: float,
    ) -> int:
        def move(lane: _Lane, start: int, end: int) -> int:
            loaded = self._store.load(keys[start:end], lane.buffers(end - start, size), deadline)
            if loaded:
                lane.to_gpu(pages, objects[start : start + loaded], after)
            return loaded

        pages.check(objects)
        size = pages.object_bytes(objects)
        return self._loads.run(len(objects), size, move)

    @never_raises(0)
    def save(
        self,
        chain: Sequence[bytes],
        pages: Pages,
        objects: Sequence[Sequence[int]],
        after: torch.cuda.Event | None,
        deadline: float,
    ) -> int:
        earlier = len(chain) - len(objects)

        def move(lane: _Lane, start: int, end: int) -> int:
            lane.from_gpu(pages, objects[start:end], after)
            return self._store.save(chain[: earlier + end], lane.buffers(end - start, size), deadline)

        pages.check(objects)
        size = pages.object_bytes(objects)
        return self._saves.run(len(objects), size, move)

    def close(self) -> None:
        self._loads.close()
        self._saves.close()

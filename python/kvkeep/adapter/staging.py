"""GPU tensors travel through pinned host memory, in lanes.

A lane is a thread with its own pinned buffer. It takes one batch over the network and then over PCIe, so one lane's
copy overlaps the others' transfers, and none runs on the engine's stream. Only objects that arrived whole reach the
GPU, and a lane's work there is done by the time it reports.

Host memory is plentiful, and an engine leaves the GPU little. So the lanes share a few small GPU buffers.
"""

from __future__ import annotations

import queue
import threading
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, wait
from contextlib import contextmanager
from typing import TypeAlias

import torch

from .. import Span
from .errors import never_raises
from .pages import DISCARD, HostMover, Pages
from .store import PLAIN_SAVE, SaveOptions, Store
from .threads import Threads

_LOAD_LANES = 8
_LOAD_BATCH_BYTES = 32 << 20
#: One can be copied into while the other is scattered.
_LOAD_GPU_BUFFERS = 2
#: Saves have lanes of their own, so that a load never queues behind them.
_SAVE_LANES = 2
#: A batch is one reservation at the masters. That needs its compressed sizes, and so its bytes in host memory.
_SAVE_BATCH_BYTES = 256 << 20
#: 0.3 ms of PCIe 5, beside which the calls from Python are cheap.
_GPU_BUFFER_BYTES = 16 << 20

Mover: TypeAlias = "HostMover | StagedMover"


def mover_for(store: Store, device: torch.device, object_bytes: int, parts: int = 1) -> Mover:
    return HostMover(store) if device.type == "cpu" else StagedMover(store, device, object_bytes, parts)


def _whole_objects(size: int, object_bytes: int) -> int:
    """`size` rounded down to whole objects, and at least one."""
    return max(1, size // object_bytes) * object_bytes


class _GpuBuffer:
    """With a stream of its own. The stream's order keeps one use from overwriting another, so lanes only queue work."""

    def __init__(self, device: torch.device, size: int) -> None:
        self._bytes = torch.empty(size, dtype=torch.uint8, device=device)
        self._stream = torch.cuda.Stream(device, priority=-1)
        self._lock = threading.Lock()
        # The allocator may have handed out memory that queued kernels still use.
        self._stream.wait_stream(torch.cuda.current_stream(device))

    def scatter(self, host: torch.Tensor, pages: Pages, numbers: list[int]) -> None:
        """Copies the pages that `host` begins with to these places."""
        with self._on_stream():
            for part, staged, places in self._parts(host, pages, numbers):
                staged.copy_(part, non_blocking=True)
                for tensor, index, rows in pages.selections(places, staged):
                    tensor.index_copy_(0, index, rows)

    def gather(self, host: torch.Tensor, pages: Pages, numbers: list[int]) -> None:
        with self._on_stream():
            for part, staged, places in self._parts(host, pages, numbers):
                for tensor, index, rows in pages.selections(places, staged):
                    torch.index_select(tensor, 0, index, out=rows)
                part.copy_(staged, non_blocking=True)

    def _parts(
        self, host: torch.Tensor, pages: Pages, numbers: list[int]
    ) -> Iterator[tuple[torch.Tensor, torch.Tensor, list[int]]]:
        """As many pages at a time as this holds: their host memory, their GPU memory and their numbers."""
        most = len(self._bytes) // pages.page_bytes
        for first in range(0, len(numbers), most):
            places = numbers[first : first + most]
            start, size = first * pages.page_bytes, len(places) * pages.page_bytes
            yield host[start : start + size], self._bytes[:size], places

    @contextmanager
    def _on_stream(self) -> Iterator[None]:
        """What was queued has run when this ends, also by an exception."""
        done = torch.cuda.Event(blocking=True)
        try:
            with self._lock, torch.inference_mode(), torch.cuda.stream(self._stream):
                try:
                    yield
                finally:
                    done.record(self._stream)
        finally:
            done.synchronize()


class _Lane:
    """It waits for the engine on its own thread. On a shared stream, that would hold up loads of earlier steps."""

    def __init__(self, gpu: _GpuBuffer, size: int) -> None:
        self._host = torch.empty(size, dtype=torch.uint8, device="cpu", pin_memory=True)
        self._gpu = gpu

    def buffers(self, count: int, object_bytes: int) -> list[Span]:
        return [Span(self._host.data_ptr() + i * object_bytes, object_bytes) for i in range(count)]

    def to_gpu(self, pages: Pages, objects: Sequence[Sequence[int]], after: torch.cuda.Event | None) -> None:
        numbers = [page for run in objects for page in run]
        skipped = numbers.count(DISCARD)
        if after is not None:
            after.synchronize()
        self._gpu.scatter(self._host[skipped * pages.page_bytes :], pages, numbers[skipped:])

    def from_gpu(self, pages: Pages, objects: Sequence[Sequence[int]], after: torch.cuda.Event | None) -> None:
        if after is not None:
            after.synchronize()
        self._gpu.gather(self._host, pages, [page for run in objects for page in run])


class _Lanes:
    def __init__(self, device: torch.device, count: int, lane_bytes: int, gpu_buffers: Sequence[_GpuBuffer]) -> None:
        self._count = count
        self._lane_bytes = lane_bytes
        # A new thread is on GPU 0. Leaving a stream would select that one, and take 0.5 GiB there for a context.
        self._threads = Threads(count, "kvkeep-lane", torch.cuda.set_device, (device,))
        self._free: queue.SimpleQueue[_Lane] = queue.SimpleQueue()
        for number in range(count):
            self._free.put(_Lane(gpu_buffers[number % len(gpu_buffers)], lane_bytes))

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
    """As `HostMover`, for one GPU, and objects of up to `object_bytes`. It takes all of its buffers at the start.

    A chunk of several `parts` takes as many saves, each of which holds a lane. So there are then more, smaller lanes.
    """

    def __init__(self, store: Store, device: torch.device, object_bytes: int, parts: int = 1) -> None:
        self._store = store
        size = _whole_objects(_GPU_BUFFER_BYTES, object_bytes)
        for_loads = [_GpuBuffer(device, size) for _ in range(_LOAD_GPU_BUFFERS)]
        self._loads = _Lanes(device, _LOAD_LANES, _whole_objects(_LOAD_BATCH_BYTES, object_bytes), for_loads)
        for_saves = [_GpuBuffer(device, size)]
        batch_bytes = _whole_objects(_SAVE_BATCH_BYTES // parts, object_bytes)
        self._saves = _Lanes(device, _SAVE_LANES * parts, batch_bytes, for_saves)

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
        pages.check(objects)
        store, size = self._store.of(cluster), pages.object_bytes(objects)

        def move(lane: _Lane, start: int, end: int) -> int:
            loaded = store.read(load, start, lane.buffers(end - start, size)) if load else 0
            if loaded:
                lane.to_gpu(pages, objects[start : start + loaded], after)
            return loaded

        with store.open_load(keys, deadline, len(keys) * size) as load:
            return self._loads.run(len(load), size, move) if load else 0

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
        store, earlier = self._store.of(cluster), len(chain) - len(objects)

        def move(lane: _Lane, start: int, end: int) -> int:
            lane.from_gpu(pages, objects[start:end], after)
            if not pages.may_save(end - start):
                return 0
            return store.save(chain[: earlier + end], lane.buffers(end - start, size), deadline, options)

        pages.check(objects)
        size = pages.object_bytes(objects)
        return self._saves.run(len(objects), size, move)

    def close(self) -> None:
        self._loads.close()
        self._saves.close()

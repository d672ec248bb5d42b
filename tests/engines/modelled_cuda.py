"""CUDA's streams and events, modelled over CPU tensors, so that a missing wait fails on a machine with no GPU.

A stream is a thread. Writes made under it are queued there and return at once, and reads wait for that stream alone.
Outside any stream, everything runs at once. It says nothing of CUDA's kernels, allocator or pinned memory.

The CPU stands for the engine's GPU. Every other thread begins on `FIRST_GPU`, as under CUDA.
"""

import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import torch
from torch.overrides import TorchFunctionMode

QUEUED = {"copy_", "index_copy_", "index_select", "add_", "zero_"}
WAITING = {"clone", "equal", "to"}
CYCLES_A_SECOND = 2e9
FIRST_GPU = "cuda:0"


def install(monkeypatch):
    """Returns the devices on which CUDA would have made a context so far."""
    streams, current, contexts = [], threading.local(), set()

    class Event:
        def __init__(self, blocking=False):
            self.work = None

        def record(self, stream):
            self.work = stream.last

        def synchronize(self):
            if self.work:
                self.work.result()

    class Stream:
        def __init__(self, device=None, priority=0):
            self.last, self._thread = None, ThreadPoolExecutor(1)
            streams.append(self)

        def queue(self, work):
            self.last = self._thread.submit(torch.inference_mode()(work))

        def record_event(self):
            (event := Event()).record(self)
            return event

        def wait_event(self, event):
            if work := event.work:
                self.queue(lambda: work.result())

        def wait_stream(self, other):
            self.wait_event(other.record_event())

        def query(self):
            return not self.last or self.last.done()

        def synchronize(self):
            self.record_event().synchronize()

    class OnStream(TorchFunctionMode):
        def __torch_function__(self, function, types, args=(), kwargs=None):
            stream, kwargs = current_stream(), kwargs or {}
            if function.__name__ in QUEUED:
                stream.queue(lambda: function(*args, **kwargs))
                return kwargs.get("out", args[0])
            if function.__name__ in WAITING and not kwargs.get("non_blocking"):
                stream.synchronize()
            with torch._C.DisableTorchFunction():
                return function(*args, **kwargs)

    def current_stream(device=None):
        return getattr(current, "stream", streams[0])

    def set_device(device):
        current.device = str(device)
        contexts.add(current.device)

    @contextlib.contextmanager
    def stream(stream):
        previous, current.stream = current_stream(), stream
        try:
            with OnStream():
                yield
        finally:
            # torch selects the earlier stream's device again.
            set_device(getattr(current, "device", FIRST_GPU))
            current.stream = previous

    def synchronize():
        for stream in streams:
            stream.synchronize()

    def _sleep(cycles):
        current_stream().queue(lambda: time.sleep(cycles / CYCLES_A_SECOND))

    Stream()
    set_device("cpu")
    for part in (Event, Stream, current_stream, set_device, stream, synchronize, _sleep):
        monkeypatch.setattr(torch.cuda, part.__name__, part)
    empty = torch.empty
    monkeypatch.setattr(torch, "empty", lambda *shape, pin_memory=False, **rest: empty(*shape, **rest))
    monkeypatch.setattr("kvkeep.adapter.pages.Pages.written", lambda pages: current_stream().record_event())
    return contexts

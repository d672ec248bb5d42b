"""Ends a transfer before LMCache frees the memory that it uses.

LMCache locks a chunk for each transfer, but a forced clear or delete ignores locks, and locks expire. The memory then
goes to another chunk, whose bytes would be saved under the first one's key. Whatever the reason for freeing a chunk,
its allocator invalidates it first, so that is where transfers are cancelled.
"""

from __future__ import annotations

import threading
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from typing import Any

from ..adapter.intercept import intercept


class BorrowedChunks:
    def __init__(self, cancel: Callable[[int], None], is_hosted: bool) -> None:
        self._cancel = cancel
        # The garbage collector can free a chunk on a thread that has the lock.
        self._lock = threading.RLock()
        self._chunks_of_call: dict[int, set[Any]] = {}
        #: LMCache shows a plug-in only the chunks' bytes. This has the chunks that the thread is submitting.
        self._submitting = threading.local()
        self._wrappers = ExitStack()
        if is_hosted:
            from lmcache.v1.distributed.l2_adapters.native_connector_l2_adapter import NativeConnectorL2Adapter
            from lmcache.v1.memory_management import TensorMemoryObj

            self._wrappers.callback(intercept(TensorMemoryObj, "invalidate", self._invalidate))
            for method in "submit_store_task", "submit_load_task":
                self._wrappers.callback(intercept(NativeConnectorL2Adapter, method, self._note_chunks))

    def start(self, submit: Callable[[], int]) -> int | None:
        """The id of the call that `submit` starts, or None if one of its chunks has been freed already."""
        chunks = getattr(self._submitting, "chunks", ())
        with self._lock:
            if not all(chunk.is_valid() for chunk in chunks):
                return None
            call = submit()
            self._chunks_of_call[call] = set(chunks)
            return call

    def end(self, call: int) -> None:
        with self._lock:
            self._chunks_of_call.pop(call, None)

    def close(self) -> None:
        self._wrappers.close()

    def _note_chunks(self, submit: Callable[..., Any], adapter: Any, keys: Any, objects: Sequence[Any]) -> Any:
        self._submitting.chunks = objects
        try:
            return submit(adapter, keys, objects)
        finally:
            self._submitting.chunks = ()

    def _invalidate(self, invalidate: Callable[[Any], None], chunk: Any) -> None:
        with self._lock:
            for call, chunks in list(self._chunks_of_call.items()):
                if chunk in chunks:
                    self._cancel(call)
            invalidate(chunk)

"""Runs a caller's iterators before the native module sees them.

At exit, Python before 3.14 ends a daemon thread wherever it next asks for the GIL. In a generator that the native
module was running, that would abort the process.
"""

from __future__ import annotations

import time
from collections.abc import Iterable

from kvkeep._native import copy_of
from kvkeep._types import Buffer, Key, Request


def gathered_keys(keys: Iterable[Key]) -> Iterable[Key]:
    """Each may come in the same memory. One key in place of a list is left for the native module to refuse."""
    if isinstance(keys, (list, tuple, str, bytes)):
        return keys
    return [bytes(key) if isinstance(key, (bytearray, memoryview)) else key for key in keys]


def gathered(buffers: Iterable[Buffer]) -> Iterable[Buffer]:
    """Each one's pieces may come in the same list."""
    if isinstance(buffers, (list, tuple)):
        return buffers
    return [tuple(buffer) if isinstance(buffer, list) else buffer for buffer in buffers]


def time_left(timeout: float | None, default: float, began: float) -> float:
    """A mistaken timeout is left for the native module to refuse."""
    timeout = default if timeout is None else timeout
    return (
        max(0.0, timeout - (time.monotonic() - began)) if isinstance(timeout, (int, float)) and timeout > 0 else timeout
    )


def ready(request: Request, default_timeout: float) -> Request:
    began, buffers = time.monotonic(), request.buffers
    if all(isinstance(items, (list, tuple)) for items in (request.keys, buffers, request.beside)):
        return request
    if request.kind in ("put", "save_prefix") and not isinstance(buffers, (list, tuple)):
        # It may yield each block in the same buffer.
        buffers = map(copy_of, buffers)
    request = request._replace(
        keys=gathered_keys(request.keys), buffers=gathered(buffers), beside=gathered_keys(request.beside)
    )
    return request._replace(timeout=time_left(request.timeout, default_timeout, began))

"""Runs a caller's iterators before the native module sees them.

At exit, Python before 3.14 ends a daemon thread wherever it next asks for the GIL. In a generator that the native
module was running, that would abort the process.
"""

from __future__ import annotations

from collections.abc import Iterable
from typing import TypeVar

from kvkeep._native import Kind, copy_of
from kvkeep._types import Request

T = TypeVar("T")


def gathered(items: Iterable[T]) -> Iterable[T]:
    """One key in place of a list is left for the native module to refuse."""
    return items if isinstance(items, (list, tuple, str, bytes)) else list(items)


def ready(request: Request) -> Request:
    buffers = request.buffers
    if request.kind in (Kind.PUT, Kind.SAVE_PREFIX) and not isinstance(buffers, (list, tuple)):
        # It may yield each block in the same buffer.
        buffers = map(copy_of, buffers)
    return request._replace(keys=gathered(request.keys), buffers=gathered(buffers), beside=gathered(request.beside))

"""Python has no hook on a write to a tensor or a dict. But if no other thread ran during a pass, none made one."""

from __future__ import annotations

import sys
import threading
import time
from collections.abc import Callable
from typing import Any

from .wrappers import guard_class

#: Replaced whenever a thread is started, as one may begin and end within a pass.
_last_start = object()


class Solitude:
    def __init__(self) -> None:
        guard_class(threading.Thread, "start", _start)
        self._first = _look()

    def has_lasted(self) -> bool:
        """Whether the calling thread is the only one that has run since this was made."""
        return self._first is not None and self._first == _look()


def _look() -> object:
    """The CPU time of each other thread. None if one's can't be read."""
    last_start, threads = _last_start, {thread.ident: thread.native_id for thread in threading.enumerate()}
    others = (threads.get(ident) for ident in sys._current_frames() if ident != threading.get_ident())
    try:
        # Linux's number for a thread's clock. `pthread_getcpuclockid` may crash on a thread that has just ended.
        return last_start, {number: time.clock_gettime_ns(~number << 3 | 6) for number in others}  # type: ignore[operator]
    except (OSError, TypeError):
        return None


def _start(thread: threading.Thread, start: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
    global _last_start
    _last_start = object()
    return start(*args, **kwargs)

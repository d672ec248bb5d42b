"""Python has no hook on a write to a tensor or a dict. But if none of the user's code ran during a pass, it made none.

Such code runs in another thread, or in a function that traces or profiles this one.
"""

from __future__ import annotations

import re
import sys
import threading
import time
from collections.abc import Callable
from typing import Any

from ..adapter.code import package_of
from .wrappers import guard_class

#: In full, since a program may well begin its own threads' names with "kvkeep".
_OWN_NAME = re.compile(r"kvkeep-((lookup|keep|digest|lane)_\d+|retries|probe)")
#: Replaced whenever a thread is started, as one may begin and end within a pass.
_last_start = object()


class Solitude:
    def __init__(self) -> None:
        guard_class(threading.Thread, "start", _start)
        self._first = _look()

    def has_lasted(self) -> bool:
        """Whether the calling thread has run alone since this was made."""
        return self._first is not None and self._first == _look()


def _look() -> object:
    """The CPU time of each other thread. None if one's can't be read, or if this one is being traced."""
    if sys.gettrace() or sys.getprofile():
        return None
    last_start, threads = _last_start, {thread.ident: thread for thread in threading.enumerate()}
    others = (threads.get(ident) for ident in sys._current_frames() if ident != threading.get_ident())
    numbers = [thread and thread.native_id for thread in others if not (thread and _is_stock(thread))]
    try:
        # Linux's number for a thread's clock. `pthread_getcpuclockid` may crash on a thread that has just ended.
        return last_start, {number: time.clock_gettime_ns(~number << 3 | 6) for number in numbers}  # type: ignore[operator]
    except (OSError, TypeError):
        return None


def _is_stock(thread: threading.Thread) -> bool:
    """kvkeep's own, and the one that the progress bar of `from_pretrained` leaves behind."""
    return bool(_OWN_NAME.fullmatch(thread.name)) or package_of(type(thread)) == "tqdm"


def _start(thread: threading.Thread, start: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
    global _last_start
    if not _is_stock(thread):
        _last_start = object()
    return start(*args, **kwargs)

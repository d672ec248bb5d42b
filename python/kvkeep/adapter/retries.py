"""Work that failed for a cause which may pass, such as a node's restart."""

from __future__ import annotations

import threading
import time
from collections.abc import Callable
from dataclasses import dataclass

_TICK_S = 0.25
#: Each wait is as long as all before it, up to this.
_LONGEST_WAIT_S = 10.0
_MOST_WAITING = 4096


@dataclass(eq=False)
class _Work:
    attempt: Callable[[], bool]
    began: float
    due: float


class Retries:
    """Its thread runs only while work is waiting."""

    def __init__(self, closed: threading.Event) -> None:
        self._closed = closed
        self._waiting: list[_Work] = []
        self._lock = threading.Lock()

    def add(self, attempt: Callable[[], bool]) -> bool:
        """Calls `attempt` until it returns True. False if too many are waiting."""
        with self._lock:
            if len(self._waiting) >= _MOST_WAITING:
                return False
            if not self._waiting:
                threading.Thread(target=self._run, name="kvkeep-retries", daemon=True).start()
            self._waiting.append(_Work(attempt, now := time.monotonic(), now))
            return True

    def _run(self) -> None:
        while not self._closed.wait(_TICK_S):
            ended = {work for work in self._waiting[:] if work.due <= time.monotonic() and _try(work)}
            with self._lock:
                self._waiting = [work for work in self._waiting if work not in ended]
                if not self._waiting:
                    return


def _try(work: _Work) -> bool:
    work.due = (now := time.monotonic()) + min(now - work.began, _LONGEST_WAIT_S)
    return work.attempt()

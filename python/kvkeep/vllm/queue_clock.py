"""Foresees how long a request must wait for room in the batch. A load that ends by then has cost it nothing."""

from __future__ import annotations

import time
from collections import deque

from ..adapter.intercept import find_caller


class QueueClock:
    """Make it while vLLM's scheduler makes its connector."""

    def __init__(self) -> None:
        self._scheduler = find_caller("SchedulerInterface")
        #: When the latest requests joined the batch, for as long as it has been full.
        self._starts: deque[float] = deque(maxlen=16)

    def step(self, started: int) -> None:
        if not self._is_full():
            self._starts.clear()
        elif started or not self._starts:
            self._starts.extend([time.monotonic()] * max(started, 1))

    def wait(self, ahead: int) -> float:
        """The seconds until a request could start, if `ahead` others start before it."""
        if not (self._starts and self._is_full()):
            return 0
        return (ahead + 1) * (time.monotonic() - self._starts[0]) / len(self._starts)

    def _is_full(self) -> bool:
        scheduler = self._scheduler
        if len(scheduler.running) >= scheduler.max_num_active_reqs:
            return True
        prefills = [left for it in scheduler.running if (left := it.num_prompt_tokens - it.num_computed_tokens) > 0]
        return bool(sum(prefills) >= scheduler.max_num_scheduled_tokens)

"""Measures what recomputing costs: the time from a prompt's first step to its first token."""

from __future__ import annotations

import time
from collections.abc import Callable, Mapping
from typing import Any

from ..adapter.intercept import find_caller
from .groups import CHUNK_TOKENS


class PrefillClock:
    """Times one request at a time, and counts the tokens of every request that shares its steps.

    Make it while vLLM's scheduler makes its connector. `computed` is given the tokens and seconds of each measurement.
    """

    def __init__(self, computed: Callable[[int, float], None]) -> None:
        self._computed = computed
        self._scheduler = find_caller("SchedulerInterface")
        self._request: Any = None
        self._began = 0.0
        self._tokens = 0

    def step(self, scheduled: Mapping[str, int]) -> None:
        if self._request is not None and (self._request.num_output_tokens or self._request.num_preemptions):
            self.stop(self._request)
        if self._request is None and max(scheduled.values(), default=0) >= CHUNK_TOKENS:
            # In a shorter prefill, the fixed cost of a step would pass for the cost of its tokens.
            prefills = (self._scheduler.requests[name] for name, tokens in scheduled.items() if tokens >= CHUNK_TOKENS)
            self._request = next((request for request in prefills if not request.num_preemptions), None)
            self._began, self._tokens = time.monotonic(), 0
        if self._request is not None and self._request.num_computed_tokens < self._request.num_prompt_tokens:
            self._tokens += sum(scheduled.values())

    def stop(self, request: Any) -> None:
        if request is self._request:
            if request.num_output_tokens:
                self._computed(self._tokens, time.monotonic() - self._began)
            self._request = None

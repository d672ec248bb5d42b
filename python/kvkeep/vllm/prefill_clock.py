"""Measures what recomputing costs: the time from a prompt's first step to its first token."""

from __future__ import annotations

import time
from collections.abc import Mapping
from typing import Any

from ..adapter.costs import Costs
from .groups import CHUNK_TOKENS
from .tracked import Tracked


class PrefillClock:
    """Times one request at a time, and counts the tokens of every request that shares its steps."""

    def __init__(self, costs: Costs) -> None:
        self._costs = costs
        self._request: Any = None
        self._began = 0.0
        self._tokens = 0

    def step(self, tracked: Mapping[str, Tracked], scheduled: Mapping[str, int]) -> None:
        if self._request is not None and (self._request.num_output_tokens or self._request.num_preemptions):
            self.stop(self._request)
        if self._request is None:
            # In a shorter prefill, the fixed cost of a step would pass for the cost of its tokens.
            prefills = (tracked[name].request for name, n in scheduled.items() if n >= CHUNK_TOKENS and name in tracked)
            self._request = next((request for request in prefills if not request.num_preemptions), None)
            self._began, self._tokens = time.monotonic(), 0
        if self._request is not None and self._request.num_computed_tokens < self._request.num_prompt_tokens:
            self._tokens += sum(scheduled.values())

    def stop(self, request: Any) -> None:
        if request is self._request:
            if request.num_output_tokens:
                self._costs.computed(self._tokens, time.monotonic() - self._began)
            self._request = None

"""vLLM keeps room for the rest of each prompt that has had a load, and starts another load only in what is left.

It goes on doing so for a request that has lost its load and its blocks. That request's next load would then need its
room twice, and could block the queue for ever.
"""

from __future__ import annotations

from collections.abc import Iterable
from typing import Any

from vllm.v1.request import RequestStatus


def release_stale_reservations(scheduler: Any, requests: Iterable[Any] | None = None) -> None:
    """Of `requests`, or by default of all. Later releases keep those of parked requests apart."""
    prefills: set[Any] = getattr(scheduler, "_inflight_prefills", set())
    parked = getattr(scheduler, "_parked_reservations", {})
    for request in requests or [*prefills, *parked]:
        if not request.num_computed_tokens and request.status != RequestStatus.RUNNING:
            prefills.discard(request)
            if request in parked:
                scheduler._unreserve_parked(request)

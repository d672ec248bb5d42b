"""vLLM keeps room for the rest of each prompt that has had a load, and starts another load only in what is left.

It goes on doing so for a request that has lost its load and its blocks. That request's next load would then need its
room twice, and could block the queue for ever. So could a load that fits in no KV cache beside the room for a draft.
"""

from __future__ import annotations

from collections.abc import Callable, Iterable
from typing import Any

from vllm.v1.request import RequestStatus

from ..adapter.intercept import Watch


def release_stale_reservations(scheduler: Any, requests: Iterable[Any] | None = None) -> None:
    """Of `requests`, or by default of all. Later releases keep those of parked requests apart."""
    prefills: set[Any] = getattr(scheduler, "_inflight_prefills", set())
    parked = getattr(scheduler, "_parked_reservations", {})
    for request in requests or [*prefills, *parked]:
        if not request.num_computed_tokens and request.status != RequestStatus.RUNNING:
            prefills.discard(request)
            if request in parked:
                scheduler._unreserve_parked(request)


def watch_for_hopeless_loads(manager: Any, on_hopeless: Callable[[Any], None], watch: Watch) -> None:
    """Reports a request for whose load vLLM finds no room, although every block is free."""

    def allocate(original: Callable[..., Any], request: Any, *args: Any, **kwargs: Any) -> Any:
        blocks, pool = original(request, *args, **kwargs), manager.block_pool
        if blocks is None and kwargs.get("num_external_computed_tokens") and not pool.get_usage():
            on_hopeless(request)
        return blocks

    watch(manager, "allocate_slots", allocate)

"""Lets vLLM reset its prefix cache while requests are parked for loads.

vLLM can't preempt such a request, so a pause, a sleep or a forced reset would fail. Here it gives its blocks back, and
starts again from nothing, as after a load that failed.
"""

from __future__ import annotations

from collections.abc import Iterable

from vllm.v1.request import RequestStatus

from .tracker import Tracker


def release_parked(tracker: Tracker, held_for_transfers: Iterable[str]) -> None:
    """`held_for_transfers` may name requests that have ended, whose blocks vLLM keeps only for this connector."""
    scheduler = tracker.engines_scheduler
    # With a request running the reset must fail anyway, and waiting would hold that request up.
    if scheduler.running or tracker.barrier is None:
        return
    parked = [t for t in tracker.requests.values() if t.loaded_tokens and scheduler._holds_kv_blocks(t.request)]
    ended = [
        request for name in held_for_transfers if (request := scheduler.requests.get(name)) and request.is_finished()
    ]
    if parked or ended:
        tracker.barrier.wait()
    for request in ended:
        scheduler.kv_cache_manager.free(request)
    for tracked in parked:
        request = tracked.request
        tracker.forget(tracked)
        scheduler.kv_cache_manager.free(request)
        request.num_computed_tokens = 0
        scheduler.failed_recving_kv_req_ids.add(request.request_id)
        if request.status != RequestStatus.WAITING_FOR_REMOTE_KVS:
            # Its load has been reported, and it was waiting for its turn to run.
            request.status = RequestStatus.WAITING_FOR_REMOTE_KVS
            scheduler.finished_recving_kv_req_ids.add(request.request_id)

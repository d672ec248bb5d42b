"""Lets vLLM reset its prefix cache while requests are parked for loads, or blocks are kept from loads.

vLLM can't preempt such a request, so a pause, a sleep or a forced reset would fail. Here it gives its blocks back, and
starts again from nothing, as after a load that failed.
"""

from __future__ import annotations

import contextlib
from collections import deque
from collections.abc import Iterable, Iterator
from typing import Any

from vllm.v1.request import RequestStatus

from .tracker import Tracker


@contextlib.contextmanager
def freed_meanwhile(pool: Any, blocks: list[Any]) -> Iterator[None]:
    """Blocks that are set aside would make a reset fail. It allocates nothing, so they can be free for its length."""
    pool.free_blocks(blocks)
    try:
        yield
    finally:
        pool.touch(blocks)


@contextlib.contextmanager
def deferred_blocks_freed(scheduler: Any) -> Iterator[None]:
    """With a connector, vLLM keeps blocks that a step under way may still write, lest a load be given them."""
    pool, deferred = scheduler.kv_cache_manager.block_pool, scheduler.deferred_frees
    # A connector beside this one must not free them again.
    scheduler.deferred_frees = deque()
    blocks = [
        block
        for _, batch in deferred
        for block in batch
        if not block.is_null and block.block_id < len(pool.blocks) and pool.blocks[block.block_id] is block
    ]
    try:
        with freed_meanwhile(pool, blocks):
            yield
    finally:
        scheduler.deferred_frees = deferred + scheduler.deferred_frees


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
    for request in *ended, *(tracked.request for tracked in parked):
        tracker.released_blocks.update(*scheduler.kv_cache_manager.get_block_ids(request.request_id))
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

"""Keeps blocks that were never computed out of vLLM's prefix cache.

vLLM gives a step's blocks their hashes as it schedules them. If a more urgent request then preempts their request
within that step, nothing fills them, and the hashes stay. The request would resume from them, and save them.
"""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

from ..adapter.intercept import Watch


def evict_uncomputed_at_preemption(scheduler: Any, manager: Any, watch: Watch) -> None:
    def preempt(original: Callable[..., None], request: Any, *args: Any, **kwargs: Any) -> None:
        groups, tables = manager.coordinator.single_type_managers, manager.get_block_ids(request.request_id)
        # The count leaves out the step that is being scheduled.
        for group, table in zip(groups, tables, strict=True):
            manager.block_pool.evict_blocks(set(table[request.num_computed_tokens // group.block_size :]))
        original(request, *args, **kwargs)

    watch(scheduler, "_preempt_request", preempt)

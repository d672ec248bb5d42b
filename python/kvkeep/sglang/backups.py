"""SGLang refuses to flush its cache while a save or a lookup is under way, even after it has swapped the weights."""

from __future__ import annotations

import time
from typing import Any

from sglang.srt.mem_cache.base_prefix_cache import CacheRequestOutcome

from ..adapter.errors import never_raises
from .older import has_transfers, is_paused

#: The longest that a load or a save may take. SGLang ends the scheduler if a flush waits 60 s for one.
LONGEST_CALL_S = 30.0
_STEP_S = 0.01


@never_raises(None)
def abandon_lookups(scheduler: Any) -> None:
    """The queued requests go on without what they have looked up or loaded."""
    for request in scheduler.waiting_queue:
        scheduler.tree_cache.finish(request.cache_request_handle, CacheRequestOutcome.ABORT)


@never_raises(None)
def finish_backups(scheduler: Any) -> None:
    """While the backend drops every save, lets SGLang work off its queue. That waits for the one save under way.

    Each step is collective, so all that decides their number is equal on all ranks. Pipeline stages take theirs apart.
    """
    tree = scheduler.tree_cache
    if not scheduler.enable_hierarchical_cache:
        return
    if not scheduler.running_batch.is_empty() or (scheduler.waiting_queue and not is_paused(scheduler)):
        return
    # A paused scheduler would never collect them.
    abandon_lookups(scheduler)
    for _ in range(round(2 * LONGEST_CALL_S / _STEP_S)):
        if tree.pp_size > 1 or not has_transfers(tree):
            return
        tree.check_hicache_events()
        time.sleep(_STEP_S)

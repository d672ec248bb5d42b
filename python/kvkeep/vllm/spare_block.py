"""Takes the last block out of vLLM's pool, for the `Canary`. The null block won't do, as some kernels clear it.

A pool may only just fit the longest request. So a request that has every other block can borrow this one, and the mark
is in the null block meanwhile. It may be lost there, so the borrower runs alone, and no later request hits its blocks.
"""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

from ..adapter.intercept import Watch
from .groups import MANAGERS, RING_MANAGER

_NULL, _LAST = 0, -1


class SpareBlock:
    """The first of a server's connectors keeps it for all. `place` is `Inspector.place_canary` in every worker."""

    def __init__(self, scheduler: Any, manager: Any, place: Callable[[int, bool], object], watch: Watch) -> None:
        self._manager, self._pool, self._place = manager, manager.block_pool, place
        self.borrower: object = None
        # Other kinds of KV cache may not take their blocks from this pool.
        kinds = {type(group).__name__ for group in manager.coordinator.single_type_managers}
        if kinds <= {*MANAGERS, RING_MANAGER} and self._pool.num_gpu_blocks == len(self._pool.blocks):
            self._take()
            watch(manager, "allocate_slots", self._allocate)
            watch(scheduler, "schedule", self._schedule)
        place(_LAST if self._pool.num_gpu_blocks < len(self._pool.blocks) else _NULL, False)

    def _take(self) -> None:
        self._pool.free_block_queue.remove(self._pool.blocks[_LAST])
        # So it does not count as in use, which would make every reset fail.
        self._pool.num_gpu_blocks -= 1

    def _allocate(self, allocate: Callable[..., Any], request: Any, *args: Any, **kwargs: Any) -> Any:
        if self.borrower is not None:
            return allocate(request, *args, **kwargs) if request is self.borrower else None
        if (blocks := allocate(request, *args, **kwargs)) is not None or not self._is_alone(request):
            return blocks
        self._pool.free_block_queue.append(self._pool.blocks[_LAST])
        self._pool.num_gpu_blocks += 1
        if (blocks := allocate(request, *args, **kwargs)) is None:
            self._take()
        else:
            self.borrower = request
            self._place(_NULL, True)
        return blocks

    def _is_alone(self, request: Any) -> bool:
        own = {_NULL}.union(*self._manager.get_block_ids(request.request_id))
        return bool(len(own) + self._pool.get_num_free_blocks() == self._pool.num_gpu_blocks)

    def _schedule(self, schedule: Callable[..., Any], *args: Any, **kwargs: Any) -> Any:
        # After a reset nothing is saved until an inspection, which plants the mark.
        if self.borrower is not None and not self._pool.get_usage() and self._manager.reset_prefix_cache():
            self.borrower = None
            self._take()
            self._place(_LAST, False)
        return schedule(*args, **kwargs)

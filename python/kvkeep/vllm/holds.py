"""A save holds a reference to its blocks until every worker is done with them.

So neither the end of the request nor a preemption can hand them to another request in mid-read.
"""

from __future__ import annotations

import itertools
from collections import Counter
from concurrent.futures import Future
from dataclasses import dataclass, field
from typing import Any

from .messages import Save

#: The share of the KV cache that saves may hold. Past it, they are put off or dropped.
_MAX_HELD_SHARE = 0.5


@dataclass
class _Hold:
    blocks: list[Any]
    workers: int
    ended: Future[None] = field(default_factory=Future)


class Holds:
    def __init__(self, pool: Any, workers: int) -> None:
        self.spare_blocks = int(pool.num_gpu_blocks * _MAX_HELD_SHARE)
        self._pool = pool
        self._workers = workers
        self._holds: dict[int, _Hold] = {}
        self._numbers = itertools.count()

    def __bool__(self) -> bool:
        return bool(self._holds)

    def take(self, save: Save) -> tuple[int, Future[None]]:
        """The save's number, and its end."""
        blocks = [self._pool.blocks[number] for part in save.transfers for run in part.blocks for number in run]
        self._pool.touch(blocks)
        self.spare_blocks -= len(blocks)
        number = next(self._numbers)
        hold = self._holds[number] = _Hold(blocks, self._workers)
        return number, hold.ended

    def release(self, number: int) -> None:
        """One worker is done."""
        hold = self._holds[number]
        hold.workers -= 1
        if not hold.workers:
            del self._holds[number]
            self._free(hold)
            hold.ended.set_result(None)

    def count_held_alone(self) -> int:
        """The blocks that only saves keep from being free."""
        references = Counter(block.block_id for hold in self._holds.values() for block in hold.blocks)
        return sum(self._pool.blocks[number].ref_cnt == count for number, count in references.items())

    def release_all(self) -> None:
        """Call it only once no worker reads any of them. The workers' reports still follow."""
        for hold in self._holds.values():
            self._free(hold)

    def _free(self, hold: _Hold) -> None:
        blocks, hold.blocks = hold.blocks, []
        self._pool.free_blocks(reversed(blocks))
        self.spare_blocks += len(blocks)

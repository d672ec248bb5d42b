"""Blocks that LMCache's server began to load, and may write to whenever it runs again.

Their request fails its load and starts again in other blocks. These stay out of use until the server has left them.
"""

from __future__ import annotations

from collections import Counter, defaultdict
from contextlib import AbstractContextManager
from typing import Any

from ..vllm.parking import freed_meanwhile
from .messages import Strandings


class Stranded:
    def __init__(self, manager: Any) -> None:
        self._manager = manager
        self._blocks: defaultdict[str, list[Any]] = defaultdict(list)
        self._copies: Counter[str] = Counter()

    def update(self, news: Strandings) -> None:
        """Call it before vLLM acts on the end of their loads."""
        for request_id in news.begun:
            groups = self._manager.get_blocks(request_id).blocks
            blocks = [block for group in groups for block in group if not block.is_null]
            self._manager.block_pool.touch(blocks)
            self._blocks[request_id] += blocks
        self._copies = self._copies + Counter(news.begun) - Counter(news.ended)
        for request_id in self._blocks.keys() - self._copies.keys():
            self._manager.block_pool.free_blocks(reversed(self._blocks.pop(request_id)))

    def freed_for_a_reset(self) -> AbstractContextManager[None]:
        return freed_meanwhile(self._manager.block_pool, [block for part in self._blocks.values() for block in part])

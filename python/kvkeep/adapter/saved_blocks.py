"""Follows which blocks this server has lately saved in the cluster or found there, for routers.

Asking the masters about each again, from every server, would take more lookups than serving does. So a block is checked
once, as it is announced, and is withdrawn when it has not been used for a while.
"""

from __future__ import annotations

import itertools
import time
from collections.abc import Iterable

from .errors import never_raises
from .residency import Block, Residency
from .store import Store

_LONGEST_S = 600.0
#: Each takes about 500 bytes here, and an entry in each router's index.
_MOST_BLOCKS = 1 << 16


class SavedBlocks(Residency):
    def __init__(self, store: Store) -> None:
        super().__init__(store)
        self._life_s = min(_LONGEST_S, store.settings.ttl or _LONGEST_S)
        #: By `time.monotonic`, in the order of `_announced`.
        self._ends: dict[bytes, float] = {}

    @never_raises(None)
    def _announce(self, blocks: Iterable[Block]) -> list[object]:
        """One that a request could not find or save again is withdrawn."""
        blocks, events, gone = list(blocks), [], []
        for block, is_held in zip(blocks, self._are_held(blocks), strict=True):
            if (key := block.keys[0]) in self._announced and not is_held:
                gone.append(key)
            elif is_held:
                events += [] if self._announced.pop(key, None) else [block.stored]
                self._announced[key], self._ends[key] = block._replace(stored=None), time.monotonic() + self._life_s
        events += self._withdraw(gone)
        excess = max(0, len(self._announced) - _MOST_BLOCKS)
        return events + self._withdraw(list(itertools.islice(self._announced, excess)))

    @never_raises(None)
    def _sweep(self) -> list[object]:
        now = time.monotonic()
        return self._withdraw(list(itertools.takewhile(lambda key: self._ends[key] <= now, self._announced)))

    def _withdraw(self, keys: list[bytes]) -> list[object]:
        for key in keys:
            del self._ends[key]
        return super()._withdraw(keys)

    def _exist(self, store: Store, keys: list[bytes]) -> list[bool]:
        return store.exists(keys)

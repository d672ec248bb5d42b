"""Follows which of an engine's blocks this machine's local cache holds, for routers such as llm-d and Dynamo.

The cluster is as far from one server as from another, so only the local cache gives a router something to choose on.
Other processes fill and empty that cache too. So a block is announced once it is seen there, and looked for again from
time to time.
"""

from __future__ import annotations

import itertools
import time
from collections import OrderedDict, deque
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from typing import NamedTuple

from .errors import never_raises
from .store import Store

_SWEEP_INTERVAL_S = 1.0
_SWEEP_BLOCKS = 4096


class Block(NamedTuple):
    #: It is held if all of these objects are.
    keys: Sequence[bytes]
    #: The engine's own events that announce it and withdraw it.
    stored: object
    removed: object
    #: From a `Route`.
    cluster: int = 0


class Residency:
    """Any thread may offer blocks, and one takes the events. A thread of its own alone touches `_announced`."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._thread = ThreadPoolExecutor(1, "kvkeep-events")
        self._pending: deque[Future[list[object] | None]] = deque()
        self._announced: OrderedDict[bytes, Block] = OrderedDict()
        self._next_sweep = 0.0

    @property
    def is_busy(self) -> bool:
        """Whether events may be on their way."""
        return bool(self._pending)

    def offer(self, blocks: Iterable[Block]) -> None:
        """Call it when their loads or saves have ended. `blocks` is read on another thread."""
        self._pending.append(self._thread.submit(self._announce, blocks))

    def withdraw_all(self) -> None:
        """For when the weights have changed, and for when routers have been told to forget everything."""
        self._pending.append(self._thread.submit(lambda: self._withdraw(list(self._announced))))

    def take(self) -> list[object]:
        if (
            not self._pending
            and self._announced
            and time.monotonic() >= self._next_sweep
            and self._store.is_any_available
        ):
            self._next_sweep = time.monotonic() + _SWEEP_INTERVAL_S
            self._pending.append(self._thread.submit(self._sweep))
        events = []
        while self._pending and self._pending[0].done():
            events += self._pending.popleft().result() or []
        return events

    def close(self) -> None:
        self._thread.shutdown(wait=False, cancel_futures=True)

    @never_raises(None)
    def _announce(self, blocks: Iterable[Block]) -> list[object]:
        new = [block for block in blocks if block.keys[0] not in self._announced]
        held = list(itertools.compress(new, self._are_held(new)))
        # The event that announced a block holds its tokens, which are not worth keeping.
        self._announced.update((block.keys[0], block._replace(stored=None)) for block in held)
        return [block.stored for block in held]

    @never_raises(None)
    def _sweep(self) -> list[object]:
        oldest = list(itertools.islice(self._announced, _SWEEP_BLOCKS))
        held = self._are_held([self._announced[key] for key in oldest])
        for key in oldest:
            self._announced.move_to_end(key)
        return self._withdraw([key for key, is_held in zip(oldest, held, strict=True) if not is_held])

    def _withdraw(self, keys: list[bytes]) -> list[object]:
        # Tails go first, as they do from the engines' own caches.
        return [self._announced.pop(key).removed for key in reversed(keys)]

    def _exist(self, store: Store, keys: list[bytes]) -> list[bool]:
        return store.exists_locally(keys)

    def _are_held(self, blocks: list[Block]) -> list[bool]:
        def ask(cluster: int) -> Iterator[bool]:
            keys = [key for block in blocks if block.cluster == cluster for key in block.keys]
            return iter(self._exist(self._store.of(cluster), keys))

        answers = {cluster: ask(cluster) for cluster in {block.cluster for block in blocks}}
        return [sum(next(answers[it.cluster]) for _ in it.keys) == len(it.keys) for it in blocks]

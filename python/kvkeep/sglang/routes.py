"""Which group of the cache each of SGLang's loads and saves goes to.

SGLang's ranks call the backend apart, so they agree by asking about the same keys: those of their stage's first rank.
A choice follows the group that holds most of those, so a rank that asks late finds what an early one chose. SGLang
offers only a prompt's new pages. A rank whose earlier pages lie in another group therefore copies them first, which
both moves a prompt and mends any disagreement.
"""

from __future__ import annotations

import itertools
import threading
from collections import OrderedDict
from collections.abc import Callable, Sequence
from typing import TypeVar

from ..adapter.errors import warn_once
from ..adapter.routes import Route
from ..adapter.store import SaveOptions, Store

#: Far more pages than are between a lookup and its load, or within the saves under way.
_MOST_NOTED = 1 << 18
_COPY_BYTES = 64 << 20

T = TypeVar("T")

#: The first rank's keys for these pages.
Lead = Callable[[Sequence[str]], list[bytes]]


class Routes:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._lock = threading.Lock()
        #: By page. SGLang splits a load or a save into calls, by pool and in batches, which must stay in one group.
        self._sources: OrderedDict[str, int] = OrderedDict()
        self._routes: OrderedDict[str, Route] = OrderedDict()

    def for_lookup(self, names: Sequence[str], lead: Lead) -> Store:
        if not self._store.has_groups:
            return self._store
        source = self._store.choose(lead(names)).source
        with self._lock:
            _note(self._sources, names, source)
        return self._store.of(source)

    def for_load(self, names: Sequence[str], lead: Lead) -> Store:
        source = self._sources.get(names[-1])
        return self.for_lookup(names, lead) if source is None else self._store.of(source)

    def for_save(self, earlier: Sequence[str] | None, names: Sequence[str], lead: Lead) -> Route:
        if not self._store.has_groups:
            return Route()
        if earlier is None:
            warn_once('without "hicache_storage_pass_prefix_keys", only the first group of the cache is used')
            return Route()
        if (route := self._routes.get(names[-1])) is None or not self._store.of(route.target).available:
            route = self._store.choose(lead([*earlier, *names]))
            with self._lock:
                _note(self._routes, [*earlier, *names], route)
        return route

    def bring(self, chain: Sequence[bytes], size: int, cluster: int, deadline: float) -> bool:
        """Copies these objects to the cluster from the one that has most of them. False if it has left some behind."""
        target = self._store.of(cluster)
        if not (chain and self._store.has_groups) or all(target.exists(chain[-1:])):
            return True
        source = self._store.of(self._store.choose(chain).source)
        start, end = (len(list(itertools.takewhile(bool, store.exists(chain)))) for store in (target, source))
        buffers = [bytearray(size) for _ in range(min(end - start, max(1, _COPY_BYTES // size)))]
        while start < end:
            keys, skipped = chain[start : min(end, start + len(buffers))], max(0, start - 1)
            loaded = buffers[: source.load(keys, buffers[: len(keys)], deadline)]
            start += len(loaded)
            if len(loaded) < len(keys) or target.save(
                chain[skipped:start], loaded, deadline, SaveOptions(skipped)
            ) < len(keys):
                return False
        return True


def _note(notes: OrderedDict[str, T], names: Sequence[str], value: T) -> None:
    for name in names:
        notes[name] = value
        notes.move_to_end(name)
    while len(notes) > _MOST_NOTED:
        notes.popitem(last=False)

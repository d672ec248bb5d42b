"""Finds how much of a prompt the cluster holds, on background threads.

A prefill server answers before its saves have ended, and the decode server is asked at once. So a request that looks
like a prefill puts a small marker in the cluster while it runs, and takes it away once its saves have ended. A lookup
that finds the marker waits for that.

In a cache of several groups, a prompt's first chain of keys chooses the `Route` of all its chains.
"""

from __future__ import annotations

import itertools
import time
from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from dataclasses import dataclass, field

from .. import Origin
from ..adapter.costs import GRACE_S, local_head
from ..adapter.counters import counters
from ..adapter.errors import never_raises
from ..adapter.identity import Keyspace
from ..adapter.routes import Route
from ..adapter.store import Life, Store
from .groups import Group
from .messages import object_keys

_THREADS = 64
#: Few, as prefetches share the link with loads that requests are waiting for.
_PREFETCH_THREADS = 2
#: The objects of sliding windows and Mamba layers are sought from the prompt's end, so many chunks at a time.
_SEARCH_CHUNKS = 64
#: A prefetch takes so many chunks from each worker's chain in turn, to read runs and yet bring the head first.
_PREFETCH_CHUNKS = 32
#: Outlasts a queued prefill, and clears up after a server that died.
_MARKER_TTL_S = 120
_MARKER_POLL_S = 0.002

#: By group, the chunks that are stored, each with the farthest origin of its objects.
_Stored = dict[int, dict[int, Origin]]


@dataclass
class Found:
    #: The numbers of chunks after which the request is known to be able to resume, rising.
    ends: Sequence[int] = ()
    #: The leading chunks that every full-attention group has, which may be more.
    attention_chunks: int = 0
    stored: _Stored = field(default_factory=dict)
    #: All of the above is of its source.
    route: Route = field(default_factory=Route)
    #: If the prompt moves, what its target has.
    held: _Stored | None = None

    @property
    def chunks(self) -> int:
        return self.ends[-1] if self.ends else 0


@dataclass
class Lookup:
    keyspace: Keyspace
    #: The objects of each group's chunk, by the shards that hold them.
    shards: list[list[Keyspace]]
    names: list[bytes]
    #: The most chunks after which the request could resume.
    most: int
    #: How many workers would load each object. 0 keeps the prompt out of the cluster's hit rate.
    readers: int = 0
    may_move: bool = True
    began: float = field(default_factory=time.monotonic)
    found: Future[Found | None] = field(default_factory=Future)
    #: Done when `found` is, and any marker has been put. It gives the clusters that have that marker.
    marker: Future[list[int]] = field(default_factory=Future)
    #: Another server is saving this prompt.
    is_awaiting_peer: bool = False

    @property
    def route(self) -> Route:
        """Of the first group until the lookup has ended."""
        return found.route if self.found.done() and (found := self.found.result()) else Route()

    def keys(self, group: int, chunks: range) -> list[list[bytes]]:
        """Each chunk's keys, one for each shard."""
        names = self.names[chunks.start : chunks.stop]
        by_shard = [object_keys(self.keyspace, shard, group, names) for shard in self.shards[group]]
        return [list(keys) for keys in zip(*by_shard, strict=True)]

    def marker_keys(self) -> list[bytes]:
        """The last is this prompt's. Some proxies add the first generated token, which may end one more chunk."""
        markers = self.keyspace.narrow(marker="being saved")
        return [markers.key(name) for name in self.names[: self.most][-2:]]


class Lookups:
    def __init__(self, store: Store, groups: list[Group]) -> None:
        self._store = store
        self._full = [group for group in groups if group.is_full]
        self._partial = [group for group in groups if not group.is_full]
        self._threads = ThreadPoolExecutor(_THREADS, "kvkeep-search")
        self._prefetch_threads = ThreadPoolExecutor(_PREFETCH_THREADS, "kvkeep-prefetch")
        self._awaited_marker: Future[list[int]] | None = None

    def start(self, lookup: Lookup, *, awaits_peers: bool, is_prefill: bool) -> None:
        def run() -> list[int]:
            lookup.found.set_result(found := self._search(lookup, awaits_peers))
            return self._put_marker(lookup) if is_prefill and found and found.chunks < lookup.most else []

        lookup.marker = self._threads.submit(run)

    def count(self, lookup: Lookup) -> Future[int]:
        """How many tokens a request could load. That counts as no use or miss."""

        def run() -> int:
            store = self._store.of(self._choose(lookup).source)
            return self._match(store, lookup, lookup.began, 0).chunks * (self._full or self._partial)[0].chunk_tokens

        return self._threads.submit(run)

    def prefetch(self, lookup: Lookup) -> None:
        """Brings what a load of this prompt would read into the local cache, or nothing if its turn comes too late."""
        self._prefetch_threads.submit(self._prefetch, lookup)

    def keep(self, lookup: Lookup, seconds: float | None, life: Life | None, kept_chunks: Future[int]) -> None:
        """Has the cluster keep what a load of this prompt would read, for the server's time and for `seconds`.

        Call it once its saves have ended.
        """
        deadline = time.monotonic() + self._store.timeout
        self._threads.submit(lambda: kept_chunks.set_result(self._keep(lookup, seconds, life, deadline)))

    def await_marker(self, lookup: Lookup) -> None:
        """Call it before a prefill's answer leaves. It returns at once unless the prefill outran one small put."""
        # The whole engine waits here, so the options can't make it longer. Nor does it wait while an earlier marker is
        # overdue, or a batch's waits would add up. A late marker costs only a miss.
        if self._awaited_marker is None or self._awaited_marker.done():
            self._awaited_marker = lookup.marker
            wait([lookup.marker], GRACE_S)

    def remove_marker(self, lookup: Lookup) -> None:
        def remove(marker: Future[list[int]]) -> None:
            # A remove goes to every cluster.
            if not marker.cancelled() and marker.result():
                self._threads.submit(self._store.remove, lookup.marker_keys()[-1])

        lookup.marker.add_done_callback(remove)

    def close(self) -> None:
        self._threads.shutdown(wait=False, cancel_futures=True)
        self._prefetch_threads.shutdown(wait=False, cancel_futures=True)

    @never_raises(None)
    def _prefetch(self, lookup: Lookup) -> None:
        deadline = lookup.began + self._store.timeout
        if time.monotonic() >= deadline:
            return
        store = self._store.of(self._choose(lookup).source)
        if not (resume := self._match(store, lookup, time.monotonic(), 0).chunks):
            return
        # A window or a state goes first: it is small, and without it the rest is of no use.
        if last_keys := self._partial_keys(lookup, resume):
            store.prefetch(last_keys, deadline)
        names, steps = lookup.names[:resume], range(0, resume, _PREFETCH_CHUNKS)
        parts = [self._keys(lookup, self._chains(lookup), names[at : at + _PREFETCH_CHUNKS]) for at in steps]
        store.prefetch([key for part in parts for key in part], deadline)

    @never_raises(0)
    def _keep(self, lookup: Lookup, seconds: float | None, life: Life | None, deadline: float) -> int:
        if time.monotonic() > deadline:
            counters.add(declined_keeps=1)
            return 0
        wait([lookup.found], deadline - time.monotonic())
        store = self._store.of(lookup.route.target)
        chunks = self._match(store, lookup, time.monotonic(), 0).chunks
        counters.add(declined_keeps=lookup.most and not chunks)
        keys = self._partial_keys(lookup, chunks) + self._keys(lookup, self._chains(lookup), lookup.names[:chunks])
        store.renew_keep(keys)
        return chunks if seconds and store.keep(keys, life.fit(seconds) if life else seconds) else 0

    def _partial_keys(self, lookup: Lookup, resume: int) -> list[bytes]:
        """Of the windows and states that a request needs to resume after so many chunks."""
        needed = (lookup.keys(it.number, range(it.first_chunk_needed(resume), resume)) for it in self._partial)
        return [key for chunks in needed for keys in chunks for key in keys] if resume else []

    def _chains(self, lookup: Lookup) -> list[tuple[Keyspace, int]]:
        """Each shard of each group with full attention. One worker saves it, so its objects are packed together."""
        return [(shard, group.number) for group in self._full for shard in lookup.shards[group.number]]

    def _keys(self, lookup: Lookup, chains: list[tuple[Keyspace, int]], names: list[bytes]) -> list[bytes]:
        return [key for shard, group in chains for key in object_keys(lookup.keyspace, shard, group, names)]

    @never_raises(None)
    def _search(self, lookup: Lookup, awaits_peers: bool) -> Found:
        # The marker comes first. Sought later, it could be gone although the match came before the saves' end.
        markers = lookup.marker_keys() if awaits_peers else []
        store = self._store.of((route := self._choose(lookup)).source)
        is_being_saved = any(store.exists(markers))
        found = self._match(store, lookup, lookup.began, 0 if is_being_saved else lookup.readers)
        if found.chunks < lookup.most and is_being_saved:
            lookup.is_awaiting_peer = True
            deadline = lookup.began + self._store.timeout
            while any(store.exists(markers)) and time.monotonic() < deadline:
                time.sleep(_MARKER_POLL_S)
            route = self._choose(lookup)
            found = self._match(self._store.of(route.source), lookup, time.monotonic(), lookup.readers)
        if route.moves:
            found.held = self._match(self._store.of(route.target), lookup, time.monotonic(), 0).stored
        found.route = route
        return found

    def _choose(self, lookup: Lookup) -> Route:
        if not self._store.has_groups:
            return Route()
        group = (self._full or self._partial)[0].number
        keys = self._keys(lookup, [(lookup.shards[group][0], group)], lookup.names)
        return self._store.choose(keys, lookup.may_move)

    def _match(self, store: Store, lookup: Lookup, asked_at: float, readers: int) -> Found:
        """A chunk counts only if every chain has it. The others are asked for as much as the first has."""
        chains, names = self._chains(lookup), lookup.names
        found = store.match(self._keys(lookup, chains[:1], names), asked_at, readers * len(chains))
        others = store.origins(self._keys(lookup, chains[1:], names[: len(found)]), readers)
        by_chunk = ([first, *filter(None, others[chunk :: len(found)])] for chunk, first in enumerate(found))
        whole = list(itertools.takewhile(lambda origins: len(origins) == len(chains), by_chunk))
        matched = len(whole) if chains else len(names)
        stored: _Stored = {group.number: {} for group in (*self._full, *self._partial)}
        for chunk, origins in enumerate(whole):
            for (_, group), origin in zip(chains, origins, strict=True):
                stored[group][chunk] = max(origin, stored[group].get(chunk, origin))
        counters.add(queried_objects=len(chains[1:]) * len(names), hit_objects=len(others) - others.count(None))
        most = min(matched, lookup.most)
        if not self._partial:
            return Found(range(1, most + 1), most, stored)
        # Windows and states are kept only here and there, so their absence is a miss only if there is nothing else.
        longest = self._seek_end(store, lookup, most, stored, 0 if self._full else readers)
        if self._full and (head := local_head(list(map(max, whole)))) < longest:
            self._seek_end(store, lookup, head, stored, 0)
        ends = [end for end in range(1, longest + 1) if self._can_resume(end, stored)]
        return Found(ends, most if self._full else 0, stored)

    def _seek_end(self, store: Store, lookup: Lookup, most: int, stored: _Stored, readers: int) -> int:
        """The most chunks, up to `most`, after which the request can resume."""
        searched_from = most
        for end in range(most, 0, -1):
            while searched_from > min(group.first_chunk_needed(end) for group in self._partial):
                batch = range(max(0, searched_from - _SEARCH_CHUNKS), searched_from)
                self._note_stored(store, lookup, batch, stored, readers)
                searched_from = batch.start
            if self._can_resume(end, stored):
                return end
        return 0

    def _can_resume(self, end: int, stored: _Stored) -> bool:
        return all(chunk in stored[g.number] for g in self._partial for chunk in range(g.first_chunk_needed(end), end))

    def _note_stored(self, store: Store, lookup: Lookup, chunks: range, stored: _Stored, readers: int) -> None:
        wanted = [
            (group.number, chunk, keys)
            for group in self._partial
            for chunk, keys in zip(chunks, lookup.keys(group.number, chunks), strict=True)
        ]
        answers = iter(store.origins([key for _, _, keys in wanted for key in keys], readers))
        for group, chunk, keys in wanted:
            origins = [origin for _ in keys if (origin := next(answers))]
            if len(origins) == len(keys):
                stored[group][chunk] = max(origins)

    def _put_marker(self, lookup: Lookup) -> list[int]:
        """A decode server looks in the cluster that has most of the prompt, which changes during a move."""
        key = lookup.marker_keys()[-1]
        return [cluster for cluster in set(lookup.route) if self._store.of(cluster).mark(key, _MARKER_TTL_S)]

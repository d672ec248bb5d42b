"""What a request would have to load, to resume after each number of chunks that its lookup found."""

from __future__ import annotations

from collections import Counter
from collections.abc import Collection, Iterator

from .. import Origin
from ..adapter.costs import Sizes, local_head, sizes_of
from ..adapter.store import Hit, hits_of
from .groups import Group
from .lookup import Found, Lookup
from .messages import Inspection


class Prefixes:
    """The request has its `first` chunks already."""

    def __init__(
        self, lookup: Lookup, found: Found, groups: list[Group], workers: Collection[Inspection], first: int
    ) -> None:
        self._lookup, self._stored, self._first = lookup, found.stored, first
        # All workers load at once, so the first that has a group stands for them.
        self._workers = {group: next(it for it in workers if group.number in it.block_bytes) for group in groups}
        self._chunk_bytes = {it: it.object_blocks * self._workers[it].block_bytes[it.number] for it in groups}
        self._full = {group: [*found.stored[group.number].values()][first:] for group in groups if group.is_full}
        #: Up to here, the local cache holds all of full attention.
        self.local_end = first + min(map(local_head, self._full.values()), default=0)

    def sizes(self, end: int) -> Sizes:
        return sum((sizes_of(self._origins(group, end), size) for group, size in self._chunk_bytes.items()), Counter())

    def hits(self, end: int) -> Iterator[Hit]:
        """The objects of each group's first part."""
        for group, chunk_bytes in self._chunk_bytes.items():
            size = chunk_bytes // len(self._workers[group].parts(group.number))
            keys = [shard_keys[0] for shard_keys in self._lookup.keys(group.number, self._chunks(group, end))]
            yield from hits_of(keys, size, self._origins(group, end))

    def _chunks(self, group: Group, end: int) -> range:
        return range(max(group.first_chunk_needed(end), self._first), end)

    def _origins(self, group: Group, end: int) -> list[Origin]:
        if group.is_full:
            return self._full[group][: end - self._first]
        return [self._stored[group.number][chunk] for chunk in self._chunks(group, end)]

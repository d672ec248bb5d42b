"""A prompt's chunks under kvkeep's keys, and what the cluster holds of them."""

from __future__ import annotations

import math
import time
from collections.abc import Mapping
from concurrent.futures import Future
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from vllm.v1.kv_offload.base import get_offload_group_idx

from ... import Origin
from ...adapter.errors import never_raises
from ...adapter.identity import Keyspace
from ...adapter.routes import Route
from ...adapter.store import Store
from ..groups import Group
from ..names import Names
from ..tracked import Tracked

#: vLLM's KV cache groups, by number. Here each has chunks of its own size, and a chunk is one object.
Groups = Mapping[int, Group]
#: Each group's keys, with full attention first.
Chains = dict[int, list[bytes]]


class Chunk(NamedTuple):
    group: int
    number: int


@dataclass
class Found:
    route: Route = field(default_factory=Route)
    #: The keys that its source has, and those that its target has.
    origins: dict[bytes, Origin] = field(default_factory=dict)
    saved: Mapping[bytes, Origin] = field(default_factory=dict)


def name_tokens(groups: Groups) -> int:
    """So many tokens have a name, and each chunk has that of its end."""
    return math.gcd(*(group.chunk_tokens for group in groups.values()))


class Chunks:
    def __init__(self, names: Names, keyspace: Keyspace, groups: Groups) -> None:
        self.groups = groups
        self.began = time.monotonic()
        self._names, self._name_tokens = names, name_tokens(groups)
        self._keyspaces = {number: keyspace.narrow(group=number) for number in groups}
        self._keys: Chains = {number: [] for number in groups}

    def end_of(self, chunk: Chunk) -> int:
        return (chunk.number + 1) * self.groups[chunk.group].chunk_tokens

    def named_tokens(self, tokens: int) -> int:
        return self._names.count(tokens) * self._name_tokens

    def key(self, chunk: Chunk) -> bytes:
        keys = self._keys[chunk.group]
        while len(keys) <= chunk.number:
            name = self._names.of(self.end_of(Chunk(chunk.group, len(keys))) // self._name_tokens - 1)
            keys.append(self._keyspaces[chunk.group].key(name))
        return keys[chunk.number]

    def chain(self, group: int, first: int, end: int) -> list[bytes]:
        if end > first:
            self.key(Chunk(group, end - 1))
        return self._keys[group][first:end]

    def chains(self, tokens: int) -> Chains:
        ordered = sorted(self.groups.values(), key=lambda group: not group.is_full)
        return {it.number: self.chain(it.number, 0, self.named_tokens(tokens) // it.chunk_tokens) for it in ordered}

    @never_raises(Found())
    def search(self, store: Store, chains: Chains, readers: int, may_move: bool) -> Found:
        """Runs on another thread. The first chain chooses the route, and counts in the hit rate."""
        route = store.choose(next(iter(chains.values())), may_move)
        origins = self._match(store.of(route.source), chains, self.began, readers)
        saved = self._match(store.of(route.target), chains, time.monotonic(), 0) if route.moves else origins
        return Found(route, origins, saved)

    def resumable_tokens(self, found: Found, most_tokens: int) -> int:
        """The most after which every group has all that it needs."""

        def has(group: Group, end: int) -> bool:
            keys = self._keys[group.number][: (count := end // group.chunk_tokens)]
            needed = keys[-1:] if group.is_full else keys[group.first_chunk_needed(count) :]
            return len(keys) == count and all(key in found.origins for key in needed)

        step = math.lcm(*(group.chunk_tokens for group in self.groups.values()))
        ends = range(most_tokens // step * step, 0, -step)
        return next((end for end in ends if all(has(group, end) for group in self.groups.values())), 0)

    def _match(self, store: Store, chains: Chains, asked_at: float, readers: int) -> dict[bytes, Origin]:
        (first, keys), *others = chains.items()
        origins = store.match(keys, asked_at, readers) if self.groups[first].is_full else store.origins(keys, readers)
        tokens = len(origins) * self.groups[first].chunk_tokens
        rest = [key for group, chain in others for key in chain[: tokens // self.groups[group].chunk_tokens]]
        # A window is saved only here and there, so its absence is no miss.
        answers = *zip(keys, origins, strict=False), *zip(rest, store.origins(rest), strict=True)
        return {key: origin for key, origin in answers if origin is not None}


class Prompt(Chunks):
    """A request's. It outlives `tracked`, since vLLM may store the last chunks after the request has ended."""

    def __init__(self, tracked: Tracked, groups: Groups) -> None:
        super().__init__(tracked.names, tracked.keyspace, groups)
        self.tracked = tracked
        self.found: Future[Found] = Future()
        #: How far a load from the cluster may reach, once that has been weighed against recomputing.
        self.load_end: int | None = None
        self.has_failed_load = False
        self.saves: list[Future[Any]] = []

    def chunk_of(self, label: bytes, context: Any) -> Chunk | None:
        """The one that vLLM knows by this label, unless it has no name."""
        group, end = get_offload_group_idx(label), context.get_offload_key_position(label)
        count, rest = divmod(end or 0, self.groups[group].chunk_tokens)
        is_named = count and not rest and end <= self.named_tokens(self.tracked.request.num_tokens)
        return Chunk(group, count - 1) if is_named else None

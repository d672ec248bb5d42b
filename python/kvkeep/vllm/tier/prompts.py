"""One request's chunks under kvkeep's keys, and what the cluster holds of them."""

from __future__ import annotations

import math
import time
from concurrent.futures import Future
from typing import Any, NamedTuple

from vllm.v1.kv_offload.base import get_offload_group_idx

from ... import Origin
from ...adapter.errors import never_raises
from ...adapter.identity import Keyspace
from ...adapter.store import Store
from ..tracked import Tracked


class Group(NamedTuple):
    """One of vLLM's KV cache groups. Each has chunks of its own, and a chunk is an object."""

    chunk_tokens: int
    is_full: bool


class Chunk(NamedTuple):
    group: int
    number: int


def name_tokens(groups: dict[int, Group]) -> int:
    """So many tokens have a name, and each chunk has that of its end."""
    return math.gcd(*(group.chunk_tokens for group in groups.values()))


class Prompt:
    """It outlives `tracked`, since vLLM may store a request's last chunks after it has ended."""

    def __init__(self, tracked: Tracked, keyspace: Keyspace, groups: dict[int, Group]) -> None:
        self.tracked = tracked
        self.groups = groups
        self.began = time.monotonic()
        #: Where the cluster has each key. Empty if it did not answer.
        self.found: Future[dict[bytes, Origin]] = Future()
        #: How far a load from the cluster may reach, once that has been weighed against recomputing.
        self.load_end: int | None = None
        self.has_failed_load = False
        self._name_tokens = name_tokens(groups)
        self._keyspaces = {number: keyspace.narrow(group=number) for number in groups}
        self._keys: dict[int, list[bytes]] = {number: [] for number in groups}

    def chunk_of(self, label: bytes, context: Any) -> Chunk | None:
        """The one that vLLM knows by this label, unless it has no name."""
        group, end = get_offload_group_idx(label), context.get_offload_key_position(label)
        count, rest = divmod(end or 0, self.groups[group].chunk_tokens)
        is_named = count and not rest and end <= self.named_tokens(self.tracked.request.num_tokens)
        return Chunk(group, count - 1) if is_named else None

    def end_of(self, chunk: Chunk) -> int:
        return (chunk.number + 1) * self.groups[chunk.group].chunk_tokens

    def named_tokens(self, tokens: int) -> int:
        return self.tracked.names.count(tokens) * self._name_tokens

    def key(self, chunk: Chunk) -> bytes:
        keys = self._keys[chunk.group]
        while len(keys) <= chunk.number:
            name = self.tracked.names.of(self.end_of(Chunk(chunk.group, len(keys))) // self._name_tokens - 1)
            keys.append(self._keyspaces[chunk.group].key(name))
        return keys[chunk.number]

    def chain(self, group: int, first: int, end: int) -> list[bytes]:
        if end > first:
            self.key(Chunk(group, end - 1))
        return self._keys[group][first:end]

    def chains(self) -> dict[int, list[bytes]]:
        """All that has a name so far, by group, with full attention first."""
        tokens = self.named_tokens(self.tracked.request.num_tokens)
        ordered = sorted(self.groups.items(), key=lambda item: not item[1].is_full)
        return {number: self.chain(number, 0, tokens // group.chunk_tokens) for number, group in ordered}

    @never_raises({})
    def search(self, store: Store, chains: dict[int, list[bytes]], readers: int) -> dict[bytes, Origin]:
        """Runs on another thread. The first chain counts in the hit rate, and bounds the search of the others."""
        (first, keys), *others = chains.items()
        is_full = self.groups[first].is_full
        origins = store.match(keys, self.began, readers) if is_full else store.origins(keys, readers)
        tokens = len(origins) * self.groups[first].chunk_tokens
        rest = [key for group, chain in others for key in chain[: tokens // self.groups[group].chunk_tokens]]
        answers = *zip(keys, origins, strict=False), *zip(rest, store.origins(rest, readers), strict=True)
        return {key: origin for key, origin in answers if origin is not None}

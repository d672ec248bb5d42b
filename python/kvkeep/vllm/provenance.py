"""Saves only state that is known to come from the request's own tokens, media, adapter and weights.

A request may begin with state from vLLM's own caches. They know the weights as "the model", an adapter by its name and
path, and an image by its id. If such a label comes to mean something else they go on serving the earlier state, and
what is computed on top of it belongs to neither meaning. So a label that has had two meanings is ambiguous until the
cache is cleared. State that another connector loaded is of unknown origin too, and so is all that follows it.
"""

from __future__ import annotations

import math
from collections import OrderedDict
from collections.abc import Hashable, Iterable

from ..adapter.errors import log
from ..adapter.identity import Keyspace
from .groups import Group
from .tracked import Tracked

#: More than vLLM's caches hold. They too forget the least recently used first.
_MAX_LABELS = 1 << 19
_AMBIGUOUS = object()


class Labels:
    def __init__(self) -> None:
        self._meanings: OrderedDict[Hashable, object] = OrderedDict()

    def __bool__(self) -> bool:
        return bool(self._meanings)

    def use(self, label: Hashable, meaning: object) -> None:
        """The cache may now hold state that was computed with this meaning."""
        if self._meanings.setdefault(label, meaning) != meaning:
            self._meanings[label] = _AMBIGUOUS
        self._meanings.move_to_end(label)
        if len(self._meanings) > _MAX_LABELS:
            self._meanings.popitem(last=False)

    def spoil(self, label: Hashable) -> None:
        self.use(label, _AMBIGUOUS)

    def is_ambiguous(self, label: Hashable) -> bool:
        if self._meanings.get(label) is not _AMBIGUOUS:
            return False
        self._meanings.move_to_end(label)
        return True

    def clear(self) -> None:
        self._meanings.clear()


class Provenance:
    def __init__(self) -> None:
        self._prefix_cache = Labels()
        self._media = Labels()
        self._has_warned = False

    def admit(self, tracked: Tracked, hash_tokens: int, groups: list[Group]) -> None:
        """Call it in the step in which vLLM has given the request its first blocks."""
        request = tracked.request
        self.runs_with(tracked, tracked.keyspace, tracked.adapter)
        own_tokens = tracked.local_tokens + tracked.loaded_tokens
        # Where vLLM hashes less than a block at a time, its own hit can run on into a block that it does not mention.
        unmentioned = math.lcm(*(group.block_tokens for group in groups)) - hash_tokens
        rest = request.num_computed_tokens - own_tokens
        if rest > unmentioned or rest % hash_tokens:
            tracked.may_save, tracked.foreign_block = False, own_tokens // hash_tokens
            self.note_foreign_block(tracked)
        elif local_tokens := tracked.local_tokens + rest:
            if any(map(self._prefix_cache.is_ambiguous, ("model", _adapter_label(tracked)))):
                tracked.may_save = False
                self._warn_of_stale_cache()
            if any(map(self._prefix_cache.is_ambiguous, request.block_hashes[: local_tokens // hash_tokens])):
                tracked.may_save = False

    def runs_with(self, tracked: Tracked, keyspace: Keyspace, adapter: str | None) -> None:
        """The request is computing with these weights, which may not be those that it began with."""
        tracked.may_save &= (keyspace, adapter) == (tracked.keyspace, tracked.adapter)
        self._prefix_cache.use("model", keyspace)
        self._prefix_cache.use(_adapter_label(tracked), adapter)
        for medium in tracked.names.media:
            self._media.use(medium.identifier, (medium.digest, keyspace, adapter if medium.is_adapted else None))

    def note_foreign_block(self, tracked: Tracked) -> None:
        hashes = tracked.request.block_hashes
        if tracked.foreign_block is not None and tracked.foreign_block < len(hashes):
            self._prefix_cache.spoil(hashes[tracked.foreign_block])
            tracked.foreign_block = None

    def may_save(self, tracked: Tracked) -> bool:
        """The encoder's cache is read when the prefill reaches an image, which can be long after `admit`."""
        tracked.may_save &= not any(self._media.is_ambiguous(medium.identifier) for medium in tracked.names.media)
        return tracked.may_save

    def cache_lost(self, requests: Iterable[Tracked]) -> None:
        """Unless vLLM has emptied its cache since it was last used, it goes on serving blocks whose state is gone."""
        if self._prefix_cache:
            self._prefix_cache.spoil("model")
            for tracked in requests:
                tracked.may_save &= not tracked.is_admitted

    def prefix_cache_cleared(self) -> None:
        self._prefix_cache.clear()
        self._has_warned = False

    def encoder_cache_cleared(self) -> None:
        if not self._prefix_cache:
            self._media.clear()

    def _warn_of_stale_cache(self) -> None:
        if not self._has_warned:
            self._has_warned = True
            log.warning(
                "kvkeep: vLLM's own prefix cache may hold the state of earlier weights or an earlier adapter, "
                "or blocks that a sleep has emptied. "
                "Requests that hit it are not saved until it is reset"
            )


def _adapter_label(tracked: Tracked) -> Hashable:
    lora = tracked.request.lora_request
    return lora and (lora.lora_name, lora.lora_path)

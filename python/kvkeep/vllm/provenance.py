"""Saves only state that is known to come from the request's own tokens, media, adapter and weights.

A request may begin with state from vLLM's own caches. They know the weights as "the model", an adapter by its name and
path, and an image by its id. If such a label comes to mean something else they go on serving the earlier state, and
what is computed on top of it belongs to neither meaning. So a label that has had two meanings is ambiguous until the
cache is cleared. State that another connector loaded is of unknown origin too, and so is all that follows it.
"""

from __future__ import annotations

from collections import OrderedDict, defaultdict
from collections.abc import Hashable, Iterable, Mapping
from typing import Any

from ..adapter.errors import log
from ..adapter.identity import Keyspace
from .inputs import unnamed_input
from .tracked import Tracked

#: More than vLLM's caches hold. They too forget the least recently used first.
_MAX_LABELS = 1 << 19
_AMBIGUOUS = object()


class Labels:
    def __init__(self) -> None:
        self._meanings: OrderedDict[Hashable, object] = OrderedDict()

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
        #: Whether a request has run since the prefix cache was cleared.
        self._is_used = False
        self._prefix_cache = Labels()
        #: By id, the labels of the adapters that those requests had.
        self._adapter_labels: defaultdict[int, set[Hashable]] = defaultdict(set)
        self._media = Labels()
        self._has_warned = False

    @property
    def is_stale(self) -> bool:
        """Whether vLLM's own cache may hold state of other weights, on which nothing is saved."""
        return self._prefix_cache.is_ambiguous("model")

    def bind(self, hash_tokens: int, block_tokens: int) -> None:
        """vLLM hashes `hash_tokens` at a time, and every `block_tokens` end a block in each group."""
        self._hash_tokens = hash_tokens
        self._block_tokens = block_tokens

    def admit(self, tracked: Tracked, keyspace: Keyspace | None) -> None:
        """Call it in the step in which vLLM has given the request its first blocks.

        vLLM runs a request that wants every token without waiting for the workers' inspection. Then `keyspace` is None,
        and the labels get their meanings when that inspection is back.
        """
        request, hash_tokens, label = tracked.request, self._hash_tokens, _adapter_label(tracked.request)
        self._is_used = True
        if request.lora_request:
            self._adapter_labels[request.lora_request.lora_int_id].add(label)
        if keyspace is None:
            tracked.may_save = False
            self._spoil_media(request)
        else:
            self._prefix_cache.use("model", keyspace)
            self._prefix_cache.use(label, tracked.adapter)
            self._runs_with(tracked, keyspace, tracked.adapter)
        own_tokens = tracked.local_tokens + tracked.loaded_tokens
        # Where vLLM hashes less than a block at a time, its own hit can run on into a block that it does not mention.
        rest = request.num_computed_tokens - own_tokens
        if tracked.has_foreign_load or rest > self._block_tokens - hash_tokens or rest % hash_tokens:
            # That connector may also write over the blocks that came from vLLM's own cache.
            self._disown(tracked, 0)
        elif local_tokens := tracked.local_tokens + rest:
            if any(map(self._prefix_cache.is_ambiguous, ("model", label))):
                tracked.may_save = False
                self._warn_of_stale_cache()
            if any(map(self._prefix_cache.is_ambiguous, request.block_hashes[: local_tokens // hash_tokens])):
                tracked.may_save = False
        # vLLM hashes a position that holds an embedding as token 0, so a real one among embeddings has two meanings.
        for position, is_token in enumerate(request.prompt_is_token_ids or ()):
            if is_token and not request.all_token_ids[position]:
                self._disown(tracked, position)

    def note_foreign_load(self, loading: Tracked, running: Iterable[Tracked]) -> None:
        """Those that begin as it does may share the blocks that the other connector writes over."""
        for tracked in running:
            tracked.may_save &= tracked.request.block_hashes[:1] != loading.request.block_hashes[:1]

    def admit_unknown(self, request: Any) -> None:
        """For a request that has no record."""
        self._is_used = True
        self._prefix_cache.spoil("model")
        self._spoil_media(request)

    def computes(self, tracked: Tracked, tokens: int, are_media_bidirectional: bool) -> None:
        """The request has `tokens` in this step. There is no need to call it while the request `is_plain`."""
        # A streaming session may have added some.
        if tracked.request.resumable:
            self._spoil_media(tracked.request)
        if unnamed := unnamed_input(tracked.request):
            self.computes_wrongly(tracked)
        end = tracked.request.num_computed_tokens + tokens
        for medium in tracked.names.media if are_media_bidirectional else ():
            # Its first tokens should attend to its last, which have no state yet.
            if medium.start < end < medium.end:
                self._disown(tracked, medium.start)
        self.note_foreign_block(tracked)
        may_change = tracked.request.resumable or unnamed or (are_media_bidirectional and tracked.names.media)
        tracked.is_plain = not may_change and tracked.foreign_block is None

    def computes_wrongly(self, tracked: Tracked) -> None:
        """What the request computes in this step is not what vLLM's own caches take it for."""
        self._disown(tracked, tracked.request.num_computed_tokens)
        for medium in tracked.names.media:
            if medium.is_adapted:
                self._media.spoil(medium.identifier)

    def note_weights(self, keyspace: Keyspace, running: Iterable[Tracked]) -> None:
        """What the workers hold. Requests that have ended may have run with it too."""
        if self._is_used:
            self._prefix_cache.use("model", keyspace)
        for tracked in running:
            self._runs_with(tracked, keyspace, tracked.adapter)

    def note_adapters(self, digests: Mapping[int, str | None], running: Iterable[Tracked]) -> None:
        """The same for the adapters, by id."""
        for number, digest in digests.items():
            for label in self._adapter_labels.get(number, ()):
                self._prefix_cache.use(label, digest)
        for tracked in running:
            if (lora := tracked.request.lora_request) and lora.lora_int_id in digests:
                self._runs_with(tracked, tracked.keyspace, digests[lora.lora_int_id])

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
        """Unless vLLM has emptied its cache since it was last used, it goes on serving blocks that may be emptied."""
        if self._is_used:
            self._prefix_cache.spoil("model")
            for tracked in requests:
                tracked.may_save &= not tracked.is_admitted

    def prefix_cache_cleared(self) -> None:
        self._prefix_cache.clear()
        self._adapter_labels.clear()
        self._is_used = self._has_warned = False

    def encoder_cache_cleared(self) -> None:
        if not self._is_used:
            self._media.clear()

    def _runs_with(self, tracked: Tracked, keyspace: Keyspace, adapter: str | None) -> None:
        """The request is computing with these weights, which may not be those that it began with."""
        tracked.may_save &= (keyspace, adapter) == (tracked.keyspace, tracked.adapter)
        for medium in tracked.names.media:
            self._media.use(medium.identifier, (medium.digest, keyspace, adapter if medium.is_adapted else None))

    def _disown(self, tracked: Tracked, token: int) -> None:
        """From this token on, the request's state is not what its names say."""
        tracked.may_save = tracked.is_plain = False
        if tracked.foreign_block is None or token // self._hash_tokens < tracked.foreign_block:
            tracked.foreign_block = token // self._hash_tokens
        self.note_foreign_block(tracked)

    def _spoil_media(self, request: Any) -> None:
        for item in request.mm_features:
            self._media.spoil(item.identifier)

    def _warn_of_stale_cache(self) -> None:
        if not self._has_warned:
            self._has_warned = True
            log.warning(
                "kvkeep: vLLM's own prefix cache may hold the state of earlier weights or an earlier adapter, "
                "or blocks that a sleep or another call to the workers has changed. "
                "Requests that hit it are not saved until it is reset"
            )


def _adapter_label(request: Any) -> Hashable:
    lora = request.lora_request
    return lora and (lora.lora_name, lora.lora_path)

"""Decides what to load and save. No call here waits for the cluster.

Every load is asynchronous: vLLM parks the request, and cuts its computed tokens back to the first
block that failed before it runs again. So nothing is ever computed on a failed load, and a save,
which covers only computed tokens, can't poison the store.

A save holds a reference to its blocks until every worker is done with them, so neither the end of
the request nor a preemption can hand them to another request in mid-read.
"""

from __future__ import annotations

import itertools
import time
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

from ..adapter.identity import Keyspace
from ..adapter.pages import DISCARD
from ..adapter.store import Settings, Store, log, never_raises
from .identity import Adapters, model_keyspace
from .messages import Plan, Saved, Transfer, blocks_per_chunk

_LOOKUP_THREADS = 8
#: The share of the KV cache that saves may hold. Past it, they are put off or dropped.
_MAX_HELD_SHARE = 0.5


@dataclass(frozen=True)
class _Match:
    keyspace: Keyspace
    chunks: int


@dataclass
class _Tracked:
    request: Any
    #: Gives None for a request that stays out of the cache.
    lookup: Future[_Match | None]
    #: The preemptions before the lookup. A request that loses its blocks is looked up again.
    preemptions: int
    #: vLLM asks again after a load that failed at once, and would go on loading for ever.
    may_load: bool = True
    local_tokens: int = 0
    #: Leading chunks that need no save.
    saved: int | None = None


@dataclass
class _Save:
    blocks: list[Any]
    workers: int


class Scheduler:
    def __init__(self, config: Any, cache: Any, settings: Settings) -> None:
        self.block_pool: Any = None
        self.layouts: list[Keyspace] = []
        self._loads_on = config.kv_transfer_config.is_kv_consumer
        self._saves_on = config.kv_transfer_config.is_kv_producer
        self._block_tokens: int = cache.kv_cache_groups[0].kv_cache_spec.block_size
        self._chunk_blocks = blocks_per_chunk(self._block_tokens)
        self._chunk_tokens = self._chunk_blocks * self._block_tokens
        self._chunk_hashes: int = self._chunk_tokens // (cache.hash_block_size or self._block_tokens)
        self._spare_blocks = int(cache.num_blocks * _MAX_HELD_SHARE)
        self._keyspace = model_keyspace(config, settings.model_id)
        self._adapters = Adapters()
        self._store = Store(settings)
        self._lookups = ThreadPoolExecutor(_LOOKUP_THREADS, "kvkeep-lookup")
        self._tracked: dict[str, _Tracked] = {}
        self._saves: dict[int, _Save] = {}
        self._save_numbers = itertools.count()
        self._plan = Plan()

    @never_raises(None)
    def track(self, request: Any) -> None:
        lookup = self._lookups.submit(
            self._look_up, self._keyspace, request.lora_request, self._hashes(request), time.monotonic()
        )
        self._tracked[request.request_id] = _Tracked(request, lookup, request.num_preemptions)

    def forget(self, request: Any) -> None:
        if tracked := self._tracked.pop(request.request_id, None):
            tracked.lookup.cancel()

    @never_raises(0)
    def loadable_tokens(self, request: Any, local_tokens: int) -> int | None:
        """None until the lookup ends."""
        tracked = self._tracked.get(request.request_id)
        if tracked is None or tracked.preemptions != request.num_preemptions:
            self.track(request)
            tracked = self._tracked[request.request_id]
        # The last token is always computed, for its logits.
        most = (request.num_tokens - 1) // self._chunk_tokens
        wanted = self._loads_on and tracked.may_load and not request.skip_reading_prefix_cache
        if not wanted or most * self._chunk_tokens <= local_tokens:
            return 0
        if not tracked.lookup.done():
            return None
        match = tracked.lookup.result()
        tracked.local_tokens = local_tokens
        return max(0, min(match.chunks, most) * self._chunk_tokens - local_tokens) if match else 0

    def plan_load(self, request: Any, blocks: list[int], tokens: int) -> None:
        tracked = self._tracked[request.request_id]
        tracked.may_load = False
        match = tracked.lookup.result()
        assert match is not None
        local_blocks = tracked.local_tokens // self._block_tokens
        first = local_blocks // self._chunk_blocks
        end = (tracked.local_tokens + tokens) // self._chunk_tokens
        # The first chunk may begin with blocks that other requests are reading.
        targets = [DISCARD] * local_blocks + blocks[local_blocks:]
        names = [match.keyspace.key(name) for name in self._hashes(request)[first:end]]
        self._plan.loads[request.request_id] = Transfer(names, self._chunks(targets, first, end))

    def take_plan(self, step: Any) -> Plan:
        if self._saves_on:
            for request_id, tokens in step.num_scheduled_tokens.items():
                if tracked := self._tracked.get(request_id):
                    self._plan_save(tracked, tokens, step.kv_connector_block_state)
        plan, self._plan = self._plan, Plan()
        return plan

    @never_raises(None)
    def release(self, report: Saved) -> None:
        for number in report.saves:
            save = self._saves[number]
            save.workers -= 1
            if not save.workers:
                del self._saves[number]
                self.block_pool.free_blocks(reversed(save.blocks))
                self._spare_blocks += len(save.blocks)

    def is_saving(self) -> bool:
        return bool(self._saves)

    def go_private(self) -> None:
        """vLLM resets its connector when the weights may have changed, but doesn't say to what."""
        log.warning("kvkeep: cache reset; this server shares no blocks until it is restarted")
        self._keyspace = self._keyspace.private()
        self._tracked.clear()

    def close(self) -> None:
        self._lookups.shutdown(cancel_futures=True)
        self._store.close()

    @never_raises(None)
    def _look_up(self, keyspace: Keyspace, lora: Any, hashes: list[bytes], asked_at: float) -> _Match | None:
        if lora is not None:
            if (adapter := self._adapters.digest(lora)) is None:
                return None
            keyspace = keyspace.narrow(adapter=adapter)
            asked_at = time.monotonic()
        # A chunk counts only if every worker's part is there, so one prefix match covers them all.
        names = [keyspace.key(name) for name in hashes]
        keys = [layout.key(name) for name in names for layout in self.layouts]
        return _Match(keyspace, self._store.match(keys) // len(self.layouts))

    @never_raises(None)
    def _plan_save(self, tracked: _Tracked, scheduled_tokens: int, block_state: Any) -> None:
        request = tracked.request
        if not tracked.lookup.done() or (match := tracked.lookup.result()) is None:
            return
        # What is computed again, as after a failed load, is saved again, which heals the store.
        known = match.chunks if tracked.saved is None else tracked.saved
        first = tracked.saved = min(known, request.num_computed_tokens // self._chunk_tokens)
        # Scheduled tokens may include guesses, which `num_tokens` leaves out.
        computed = min(request.num_computed_tokens + scheduled_tokens, request.num_tokens)
        end = min(computed // self._chunk_tokens, first + self._spare_blocks // self._chunk_blocks)
        if end <= first or len(hashes := self._hashes(request)[:end]) <= first:
            return
        chunks = self._chunks(block_state.get_block_ids(request.request_id)[0], first, len(hashes))
        transfer = Transfer([match.keyspace.key(name) for name in hashes], chunks)
        held = [self.block_pool.blocks[number] for chunk in chunks for number in chunk]
        self.block_pool.touch(held)
        self._spare_blocks -= len(held)
        number = next(self._save_numbers)
        self._saves[number] = _Save(held, len(self.layouts))
        self._plan.saves[number] = transfer
        tracked.saved = len(hashes)

    def _hashes(self, request: Any) -> list[bytes]:
        """vLLM's hash of each whole chunk before the first image or other media.

        Callers may choose the ids of media, so two servers need not mean the same by one id.
        """
        hashes: list[bytes] = request.block_hashes[self._chunk_hashes - 1 :: self._chunk_hashes]
        media = [feature.mm_position.offset for feature in request.mm_features]
        return hashes[: min(media) // self._chunk_tokens] if media else hashes

    def _chunks(self, blocks: list[int], first: int, end: int) -> list[list[int]]:
        size = self._chunk_blocks
        return [blocks[chunk * size : (chunk + 1) * size] for chunk in range(first, end)]

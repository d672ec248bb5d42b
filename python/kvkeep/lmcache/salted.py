"""LMCache's connector for vLLM, with all that its keys leave out put into each request's salt.

LMCache knows state by the model's name, the tokens and the salt, in its own memory as well as in kvkeep. What may be
loaded and saved is decided as in kvkeep's own connector, by `Tracker` and `Inspector`.
"""

from __future__ import annotations

import contextlib
import math
import os
import secrets
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any
from weakref import WeakSet

from lmcache.integration.vllm.lmcache_mp_connector import LMCacheMPConnector, LMCacheMPRequestState
from lmcache.integration.vllm.lmcache_mp_metadata import LMCacheMPConnectorMetadata
from vllm.distributed import get_pp_group, get_tp_group
from vllm.distributed.kv_transfer.kv_connector.factory import KVConnectorFactory
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorRole
from vllm.v1.core.kv_cache_utils import get_max_concurrency_for_kv_cache_config

from ..adapter.costs import Ratio
from ..adapter.errors import log, never_raises
from ..adapter.identity import Keyspace, Unsupported
from ..adapter.intercept import find_caller, intercept
from ..adapter.tensors import digest_tensors
from ..vllm.calls import OWN_PREFIX
from ..vllm.engine import fewest_computed_tokens, has_draft, layer_specs, recompute_failed_loads, wants_every_token
from ..vllm.fallback import makes_connector, starts_connector
from ..vllm.groups import describe_groups
from ..vllm.identity import hashes_parts_of_blocks, require_causal, require_sound_scheduler
from ..vllm.inspector import Inspector
from ..vllm.messages import Report
from ..vllm.parking import deferred_blocks_freed, release_parked
from ..vllm.prefill_clock import PrefillClock
from ..vllm.room import Room
from ..vllm.tracked import Tracked
from ..vllm.tracker import Tracker
from ..vllm.uncached import Uncached
from .dropped import trim_store
from .messages import Step, Strandings, WorkerReport
from .prefill import PREFILL_HINT
from .salts import KEYSPACE_HINT, MODEL_HINT, marked_name, salt_for
from .stranded import Stranded
from .worker_copies import WorkerAdapter, patience

#: The names under which vLLM's worker has `_finish_copies`, and tells the model's name in LMCache.
_FINISH_METHOD = f"{OWN_PREFIX}finish_lmcache_copies"
_NAME_METHOD = f"{OWN_PREFIX}lmcache_model_name"
_LAZY_OFFLOAD = "lmcache.mp.lazy_offload"


def require_one_server(options: dict[str, Any]) -> None:
    """LMCache numbers each server's workers from 0, so the servers would give their different shards the same keys."""
    urls = options.get("lmcache.mp.server_urls") or []
    if sum(1 for url in (urls.split(",") if isinstance(urls, str) else urls) if url.strip()) > 1:
        raise Unsupported("with several lmcache.mp.server_urls, LMCache gives different ranks' state the same keys")


class _HasNoName(Exception):
    """A bug of kvkeep's, met within LMCache's constructor."""


@contextlib.contextmanager
def _lmcaches_own_errors() -> Iterator[None]:
    """They stop the start as they would without kvkeep, for instance if LMCache's server is not up yet."""
    try:
        yield
    except _HasNoName:
        raise
    except Exception as error:
        raise Unsupported(f"LMCache's connector could not start: {error}") from error


def _drops_blocks(cache: Any) -> bool:
    """Whether vLLM may give a running request's blocks to another in the next step, though a store is reading them."""
    specs = (spec for group in cache.kv_cache_groups for spec in layer_specs(group).values())
    return any("FullAttentionSpec" not in (kind.__name__ for kind in type(spec).__mro__) for spec in specs)


@dataclass
class _Naming:
    """The attribute `kvkeep` of LMCache's tracker of a request."""

    #: The record from which the salt was made. None for a request that has none.
    tracked: Tracked | None
    may_load: bool = False
    may_save: bool = False


class LMCacheConnector(LMCacheMPConnector):  # type: ignore[misc]
    def __new__(cls, vllm_config: Any, role: KVConnectorRole, kv_cache_config: Any) -> Any:
        """LMCache stores whatever a recurrent layer's block holds, which need not be the state at its chunk's end."""
        if not kv_cache_config.has_mamba_layers:
            return super().__new__(cls)
        log.error("kvkeep: RUNNING WITHOUT THE CACHE, as the model has recurrent layers, which LMCache stores wrongly")
        return Uncached(vllm_config, role, kv_cache_config)

    @makes_connector
    def __init__(self, vllm_config: Any, role: KVConnectorRole, kv_cache_config: Any) -> None:
        options = vllm_config.kv_transfer_config.kv_connector_extra_config
        require_causal(vllm_config, kv_cache_config)
        require_sound_scheduler(vllm_config)
        require_one_server(options)
        if options.pop(_LAZY_OFFLOAD, False):
            log.warning(
                "kvkeep: %s is off, as a block may hold other weights' state by the time it is stored", _LAZY_OFFLOAD
            )
        with _lmcaches_own_errors():
            super().__init__(vllm_config, role, kv_cache_config)
        # LMCache's list of a failed load's blocks has some that other requests share, and vLLM would rewind those too.
        self._report_request_errors = True
        model_id = options.get("kvkeep.model_id")
        #: See `Step.never_ran`.
        self._never_ran: set[str] = set()
        self._drops_blocks = _drops_blocks(kv_cache_config)
        # LMCache loads the window of a hit's last token, so no token before that one may be computed again.
        self._reserve_last_token_for_lookup = self._drops_blocks and fewest_computed_tokens(vllm_config) > 1
        self._has_just_stored = False
        if role != KVConnectorRole.SCHEDULER:
            self._inspector = Inspector(vllm_config, model_id, _FINISH_METHOD, self._finish_copies)
            return
        self.scheduler_adapter.model_name = find_caller("EngineCore").model_executor.collective_rpc(_NAME_METHOD)[0]
        # A server that restarts between two heartbeats fails neither, and answers no lookup that it had taken.
        self.scheduler_adapter._mq_timeout = patience(self.scheduler_adapter)
        recompute_failed_loads(self)
        self._tracker = Tracker(vllm_config, model_id, _FINISH_METHOD, self._forget)
        self._siblings: list[Any] = getattr(find_caller("MultiConnector"), "_connectors", [])
        #: Ended requests whose blocks vLLM keeps for this connector, and those that it keeps for a sibling.
        self._kept: WeakSet[Any] = WeakSet()
        self._kept_for_sibling: WeakSet[Any] = WeakSet()
        self._tokens_per_second = Ratio()
        self._clock = PrefillClock(self._tokens_per_second.add)

    @classmethod
    def kv_cache_access(cls, kv_transfer_config: Any) -> Any:
        """LMCache shares the KV cache by CUDA's older IPC. vLLM 0.36 assumes that only of LMCache's own connector."""
        access = super().kv_cache_access(kv_transfer_config)
        return access or type(access).LEGACY_IPC

    # Scheduler side.

    @starts_connector
    def bind_kv_cache_manager(self, kv_cache_manager: Any) -> None:
        super().bind_kv_cache_manager(kv_cache_manager)
        self._tracker.bind(kv_cache_manager, self.scheduler_adapter.lmcache_tokens_per_chunk)
        self._groups = kv_cache_manager.coordinator.single_type_managers
        try:
            known_groups = describe_groups(self._kv_cache_config, self._groups)
        except Unsupported:
            # LMCache takes kinds of KV cache whose needs only vLLM can count.
            known_groups = []
        self._room = Room(kv_cache_manager, known_groups, self._vllm_config.num_speculative_tokens)
        self._stranded = Stranded(kv_cache_manager)
        intercept(kv_cache_manager, "reset_prefix_cache", self._reset_prefix_cache)
        for sibling in self._siblings:
            for method in "request_finished", "request_finished_all_groups":
                if sibling is not self and hasattr(sibling, method):
                    intercept(sibling, method, self._finish_in_sibling)

    def on_new_request(self, request: Any) -> None:
        self._tracker.arrive(request)
        never_raises(None)(self._tracker.track)(request)
        if self._get_or_create_request_tracker(request).kvkeep.may_load:
            super().on_new_request(request)

    def get_num_new_matched_tokens(self, request: Any, num_computed_tokens: int) -> tuple[int | None, bool]:
        never_raises(None)(self._tracker.ask)(request, num_computed_tokens)
        tracker = self._get_or_create_request_tracker(request)
        naming = tracker.kvkeep
        if not self._tracker.weights.settled:
            return None, False
        self._room.leave(request.request_id)
        if not (naming.may_load and naming.tracked.may_load):
            return 0, False
        # Another connector's load has failed. LMCache would offer a hit that has come since, and never load it.
        if tracker.state == LMCacheMPRequestState.READY and not tracker.num_lmcache_hit_tokens:
            return 0, False
        tokens, is_async = super().get_num_new_matched_tokens(request, num_computed_tokens)
        if tokens:
            # LMCache still loads the whole last chunk.
            left = request.num_tokens - num_computed_tokens
            tokens = max(0, min(tokens, left - fewest_computed_tokens(self._vllm_config)))
            is_async = tokens > 0
        if tokens and not self._room.fits(num_computed_tokens + tokens, request.num_tokens):
            return None, False
        return tokens, is_async

    def update_state_after_alloc(self, request: Any, blocks: Any, num_external_tokens: int) -> None:
        self._tracker.admit(request, num_external_tokens)
        if num_external_tokens:
            resumed = self._tracker.requests[request.request_id].local_tokens + num_external_tokens
            self._room.park(request.request_id, resumed, request.num_tokens)
        super().update_state_after_alloc(request, blocks, num_external_tokens)

    def build_connector_meta(self, scheduler_output: Any) -> Any:
        scheduled, barrier = scheduler_output.num_scheduled_tokens, self._tracker.barrier
        self._clock.step(scheduled)
        self._tracker.note_step(scheduled)
        self._room.end_step(scheduled)
        for request_id, tokens in scheduled.items():
            self._limit_stores(self.request_trackers[request_id], tokens)
        plan = super().build_connector_meta(scheduler_output)
        chunk_tokens = self.scheduler_adapter.lmcache_tokens_per_chunk
        plan.requests = [
            item
            for item in plan.requests
            if item.direction != "STORE" or trim_store(item.op, self._groups, chunk_tokens)
        ]
        stores = [self._tracker.requests[item.request_id] for item in plan.requests if item.direction == "STORE"]
        adapters = {tracked.request.request_id: tracked.assumed_adapter for tracked in stores}
        never_ran, self._never_ran = self._never_ran, set()
        plan.kvkeep = Step(self._tracker.start_inspection(scheduled), adapters, never_ran)
        if barrier is not None:
            # LMCache ends its copies from a preempted request's blocks only after vLLM 0.32 may have zeroed them.
            may_reuse = plan.need_flush_before_forward or (self._drops_blocks and self._has_just_stored)
            if may_reuse and self._kv_cache_config.needs_kv_cache_zeroing:
                barrier.wait()
            self._has_just_stored = bool(stores)
            barrier.next_step(starts_transfers=True)
        return plan

    def update_connector_output(self, connector_output: Any) -> None:
        super().update_connector_output(connector_output)
        if report := connector_output.kv_connector_worker_meta:
            self._tracker.update(report.kvkeep)
            self._stranded.update(report.strandings)

    def request_finished(self, request: Any, block_ids: Any) -> tuple[bool, Any]:
        self._clock.stop(request)
        tracked, tracker = self._tracker.requests.get(request.request_id), self.request_trackers.get(request.request_id)
        has_run = tracker and tracker.num_scheduled_tokens
        if has_run or (tracked and tracked.loaded_tokens):
            self._kept.add(request)
        self._tracker.finish(request)
        awaits_stores, parameters = super().request_finished(request, block_ids)
        # If it was parked, vLLM frees it when its load ends, and would die of a second report.
        if awaits_stores and not has_run:
            self._never_ran.add(request.request_id)
            return False, parameters
        return awaits_stores, parameters

    def has_pending_push_work(self) -> bool:
        return self.role == KVConnectorRole.SCHEDULER and self._tracker.weights.needs_step

    def _get_or_create_request_tracker(self, request: Any) -> Any:
        """LMCache starts afresh whenever the request has a new record."""
        tracked = self._tracker.requests.get(request.request_id)
        tracker = super()._get_or_create_request_tracker(request)
        had_lookup = False
        if hasattr(tracker, "kvkeep"):
            if tracker.kvkeep.tracked is tracked:
                return tracker
            had_lookup = self._drop_lookup(tracker)
            self._cleanup_request_tracker(request.request_id)
            tracker = super()._get_or_create_request_tracker(request)
        naming = tracker.kvkeep = _Naming(tracked)
        salt = tracked and self._salt(tracked)
        tracker.cache_salt = salt or secrets.token_hex(16)
        if tracked and salt:
            # LMCache's server knows a lookup by its request, so it could answer a second one with the first's result.
            # Its load can't end before its hit does, so a limit short of the prompt forgoes it.
            is_wanted = not wants_every_token(request) and tracked.most_loaded_tokens >= request.num_tokens
            is_wanted &= self._vllm_config.kv_transfer_config.is_kv_consumer
            # Its stores can't carry a request's own time to live, and must not outlast it.
            naming.may_load, naming.may_save = is_wanted and not had_lookup, tracked.ttl is None
            # Also when the rate is None, since callers too can put entries here.
            hints = {PREFILL_HINT: self._tokens_per_second.get(), KEYSPACE_HINT: tracked.keyspace.digest.hex()}
            hints[MODEL_HINT] = self._vllm_config.model_config.served_model_name
            tracker.request_configs = (tracker.request_configs or {}) | hints
        return tracker

    def _forget(self, tracked: Tracked) -> None:
        self._room.leave(tracked.request.request_id)

    def _drop_lookup(self, tracker: Any) -> bool:
        """Returns whether the request had one that it has not used."""
        adapter, request_id = self.scheduler_adapter, tracker.request_id
        if request_id not in adapter._lookups:
            return False
        if tokens := adapter.check_lookup_result(request_id):
            adapter.free_lookup_locks(
                tracker.packed_token_ids(), 0, tokens, request_id, tracker.cache_salt, tracker.request_configs
            )
        adapter.cleanup_lookup_result(request_id)
        return True

    @never_raises(None)
    def _salt(self, tracked: Tracked) -> str | None:
        request, media = tracked.request, tracked.names.media
        if not tracked.is_named or any(medium.digest is None for medium in media):
            return None
        embeddings = request.prompt_embeds
        return salt_for(
            tracked.keyspace,
            request.cache_salt,
            adapter=tracked.adapter,
            media=[(medium.start, medium.end, medium.digest) for medium in media],
            embeddings=embeddings is not None and (digest_tensors([("", embeddings)]), request.prompt_is_token_ids),
        )

    def _limit_stores(self, tracker: Any, scheduled_tokens: int) -> None:
        """LMCache counts all of a hit as computed, even if vLLM has thrown it away or its load has failed."""
        naming, tracked = tracker.kvkeep, tracker.kvkeep.tracked
        # A store can't be put off: LMCache doesn't notice when a sliding window's blocks are freed.
        naming.may_save &= tracked is not None and self._tracker.may_save(tracked)
        computed = tracked.request.num_computed_tokens + scheduled_tokens if tracked else 0
        tracker.max_offload_tokens = min(computed, tracked.most_saved_tokens) if naming.may_save else 0

    def _reset_prefix_cache(self, reset: Callable[[], bool]) -> bool:
        with deferred_blocks_freed(scheduler := self._tracker.engines_scheduler):
            ours = [request.request_id for request in self._kept - self._kept_for_sibling]
            release_parked(self._tracker, ours if self._siblings else scheduler.requests)
            with self._stranded.freed_for_a_reset():
                return self._tracker.reset_prefix_cache(reset)

    def _finish_in_sibling(self, finish: Callable[..., tuple[bool, Any]], request: Any, *args: Any) -> tuple[bool, Any]:
        if (result := finish(request, *args))[0]:
            self._kept_for_sibling.add(request)
        return result

    # Worker side.

    def create_lmcache_mp_worker_adapter(self, model_name: str, **options: Any) -> Any:
        config, cache = self._vllm_config, self._kv_cache_config
        # Stages hold different layers, and all need one name.
        name = get_pp_group().broadcast_object(get_tp_group().broadcast_object(self._name_of(model_name)))
        if name is None:
            raise _HasNoName
        setattr(find_caller("WorkerBase"), _NAME_METHOD, lambda: name)
        longest = math.ceil(cache.num_blocks / get_max_concurrency_for_kv_cache_config(config, cache))
        # One block is null, and one has the canary.
        return WorkerAdapter(cache.num_blocks - longest - 2, model_name=name, **options)

    # Even a rank that fails must take part in the broadcast, or the others would wait for it for ever.
    @never_raises(None)
    def _name_of(self, model_name: str) -> str:
        config, cache = self._vllm_config, self._kv_cache_config
        chosen = config.kv_transfer_config.kv_connector_extra_config.get("lmcache.mp.mp_transfer_mode")
        layout = Keyspace().narrow(
            # Each mode numbers a chunk's objects in its own way.
            transfer=(chosen, os.environ.get("LMCACHE_MP_TRANSFER_MODE")),
            groups=[layer_specs(group) for group in cache.kv_cache_groups],
            layout=(cache.kv_cache_layout, str(config.attention_config.backend)),
            parts=(config.parallel_config.tensor_parallel_size, config.parallel_config.pipeline_parallel_size),
            draft=has_draft(config) and config.speculative_config.draft_model_config.architectures,
        )
        if _drops_blocks(cache):
            layout = layout.narrow(revision=1)
        if hashes_parts_of_blocks(config, cache):
            layout = layout.narrow(revision=2)
        return marked_name(model_name, layout)

    @starts_connector
    def register_kv_caches(self, kv_caches: dict[str, Any]) -> None:
        self._inspector.register(self._kv_cache_config, kv_caches)
        with _lmcaches_own_errors():
            super().register_kv_caches(kv_caches)

    def bind_connector_metadata(self, connector_metadata: Any) -> None:
        if self._drops_blocks and self._has_just_stored:
            self._has_just_stored = False
            self.worker_adapter.handle_preemptions(need_flush_before_forward=True)
        super().bind_connector_metadata(connector_metadata)
        step: Step = connector_metadata.kvkeep
        self._never_ran |= step.never_ran
        if step.inspect:
            self._inspector.inspect(block_bytes={})
        step.inspect, step.never_ran = False, set()

    def wait_for_save(self) -> None:
        plan = self._get_connector_metadata()
        is_intact = any(item.direction == "STORE" for item in plan.requests) and self._inspector.is_cache_intact()

        def may_store(item: Any) -> bool:
            is_known = is_intact and self._inspector.may_save(plan.kvkeep.adapters[item.request_id])
            return is_known and all(self._inspector.numbers.are_sound(*group) for group in enumerate(item.op.block_ids))

        plan.requests = [item for item in plan.requests if item.direction != "STORE" or may_store(item)]
        self._has_just_stored |= any(item.direction == "STORE" for item in plan.requests)
        super().wait_for_save()

    def get_finished(self, finished_req_ids: set[str]) -> Any:
        awaited = finished_req_ids - self._never_ran
        self._never_ran -= finished_req_ids
        return super().get_finished(awaited)

    def build_connector_worker_meta(self) -> WorkerReport | None:
        theirs, ours = super().build_connector_worker_meta(), self._inspector.take_report()
        strandings = self.worker_adapter.take_strandings()
        if (theirs, ours, strandings) == (None, Report(), Strandings()):
            return None
        return WorkerReport(
            **(vars(theirs) if theirs else {"completed_store_requests": {}}), kvkeep=ours, strandings=strandings
        )

    def _finish_copies(self, last_step: int | None = None) -> None:
        self.worker_adapter.finish_copies()


# vLLM logs a step that fails, with every field of each object that lacks this method. A salt and tokens make a key.
LMCacheMPConnectorMetadata.anon_repr = LMCacheMPConnectorMetadata.__repr__
# `MultiConnector` finds the class of each child's statistics by its name alone.
KVConnectorFactory.register_connector("LMCacheConnector", "kvkeep.lmcache.vllm", "LMCacheConnector")

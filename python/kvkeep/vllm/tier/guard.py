"""The scheduler's side. It holds vLLM's offloading to what `Tracker` knows of each request.

While the server caches, a request sees only those chunks of the host cache that have its own keys, and only state that
may be saved is copied there. So whatever a request loads is what its keys name, from the host or from the cluster.
While the server does not cache, vLLM offloads as it would without kvkeep.
"""

from __future__ import annotations

from collections import Counter
from collections.abc import Callable
from typing import Any

import vllm
from vllm.v1.kv_offload.base import LookupResult
from vllm.v1.kv_offload.file_mapper import FileMapper

from ...adapter.counters import counters
from ...adapter.errors import log, never_raises
from ...adapter.identity import Keyspace
from ...adapter.intercept import intercept
from ...adapter.settings import Settings
from ...adapter.store import Store
from ..barrier import finish_method
from ..engine import fewest_computed_tokens, wants_every_token
from ..groups import describe_groups
from ..prefill_clock import PrefillClock
from ..tracked import Tracked
from ..tracker import Tracker
from .checks import Step, WorkerReport
from .prompts import Chunk, Group, Prompt, name_tokens
from .storage import KvkeepTier


class Guard:
    def __init__(self, config: Any, cache: Any, settings: Settings, offloading: Any) -> None:
        """`offloading` is the scheduler's side of vLLM's connector."""
        self._config, self._cache, self._offloading = config, cache, offloading
        self._tier: KvkeepTier = offloading.manager.secondary_tiers[0]
        self._store = self._tier.store = Store(settings, rank=config.parallel_config.data_parallel_index)
        self._store.reach()
        self._tracker = Tracker(config, settings.model_id, finish_method(settings), lambda tracked: None)
        self._weights = self._tracker.weights
        self._clock = PrefillClock(self._store.costs.computed)
        self._groups = {
            group.group_idx: Group(group.tokens_per_chunk, group.sliding_window_size_in_chunks is None)
            for group in offloading.config.kv_group_configs
        }
        #: The labels of this step's copies to the host, by the id of vLLM's description of their rows.
        self._planned: dict[int, bytes] = {}
        #: The job of each checked copy that is under way, by its first label, and how many workers vouch for each.
        self._copies: dict[bytes, int] = {}
        self._vouchers: Counter[int] = Counter()
        #: The host cache is emptied at the first stale chunk after the weights have changed or vLLM's has been reset.
        self._may_empty = self._must_empty = False
        intercept(offloading.manager, "lookup", self._look_up)
        intercept(offloading.manager, "prepare_store", self._begin_copy)
        intercept(offloading.manager, "complete_store", self._end_copy)
        intercept(offloading.manager, "reset_cache", self._forget_copies)

    def bind(self, manager: Any) -> None:
        # It refuses the kinds of KV cache that kvkeep does not know.
        groups = describe_groups(self._cache, manager.coordinator.single_type_managers)
        self._kinds = {group.number: group for group in groups}
        self._tracker.bind(manager, name_tokens(self._groups))
        if self._cache.has_mamba_layers:
            self._tracker.turn_off("the model has recurrent layers, which only KvkeepConnector caches")
        intercept(manager, "reset_prefix_cache", self._reset_prefix_cache)
        intercept(self._tracker.engines_scheduler, "schedule", self._schedule)

    @property
    def needs_step(self) -> bool:
        return self._weights.needs_step

    @never_raises(None)
    def arrive(self, request: Any) -> None:
        self._tracker.arrive(request)
        if self._weights.settled:
            self._follow(self._tracker.track(request))

    def ask(self, request: Any, local_tokens: int) -> bool:
        """Sets what vLLM may load and store for the request. False while it should wait."""
        state = self._offloading._req_status[request.request_id]
        state.max_load_tokens, state.max_offload_tokens = self._limits(request, local_tokens) or (0, 0)
        return self._weights.settled

    def admit(self, request: Any, loaded_tokens: int) -> None:
        self._tracker.admit(request, loaded_tokens if request.request_id in self._tier.prompts else 0)

    def begin_plan(self, scheduled: dict[str, int]) -> None:
        """A limit only falls while a request holds blocks, since vLLM does not watch the reuse of those beyond it."""
        self._clock.step(scheduled)
        self._tracker.note_step(scheduled)
        states, prompts = self._offloading._req_status, self._tier.prompts
        # vLLM may also store for requests that have ended, and those are no longer told of a lost cache.
        ended = prompts.keys() - self._tracker.requests.keys()
        for request_id in (*scheduled, *ended):
            prompt, state = prompts.get(request_id), states.get(request_id)
            if state and (prompt or self._is_caching):
                is_limited = prompt and state.max_offload_tokens is not None
                most = self._most_saved(prompt) if prompt and self._tracker.may_save(prompt.tracked) else 0
                if request_id in ended:
                    # vLLM takes all of the prompt for computed, even if the request ended with an error.
                    most = min(most, state.req.num_computed_tokens)
                state.max_offload_tokens = min(most, state.max_offload_tokens) if is_limited else most

    def end_plan(self, plan: Any, scheduled: dict[str, int]) -> Step:
        copies, planned, self._planned = {}, self._planned, {}
        for number, job in plan.store_jobs.items():
            if prompt := self._tier.prompts.get(job.req_id):
                self._copies[planned[id(job.dst_spec)]] = number
                copies[number] = prompt.tracked.assumed_adapter
        barrier = self._tracker.barrier
        number = barrier.next_step(bool(copies)) if barrier else 1
        return Step(self._tracker.start_inspection(scheduled), number, copies)

    @never_raises(None)
    def update(self, report: WorkerReport) -> None:
        """Call it before vLLM hears of the copies that have ended."""
        self._vouchers.update(report.sound_copies)
        earlier = self._weights.keyspace if self._weights.workers else None
        self._tracker.update(report.ours)
        if earlier is None and report.ours.inspections:
            model = self._config.model_config.served_model_name
            self._store.announce(f"vLLM {vllm.__version__}'s offloading", self._keyspace(), model)
        elif earlier not in (None, self._weights.keyspace):
            self._store.show_keyspace(self._keyspace())
            self._may_empty = True

    @never_raises(None)
    def finish(self, request: Any) -> None:
        self._clock.stop(request)
        self._tracker.finish(request)

    @property
    def _is_caching(self) -> bool:
        return not self._tracker.is_off and self._weights.may_be_cached

    def _keyspace(self) -> Keyspace:
        """A chunk holds every worker's part, laid out as vLLM's own tier of files has it."""
        spec = self._tier.spec
        layout = FileMapper.from_offloading_spec("", spec, spec.blocks_per_chunk).fields | {"model_name": None}
        shards = [[shard.digest for shard in worker.shards] for worker in self._weights.workers.values()]
        rows = self._tier.block_size_bytes, spec.replicated_layout
        return self._weights.keyspace.narrow(offloading=layout, rows=rows, shards=shards)

    def _follow(self, tracked: Tracked) -> Prompt | None:
        prompts, request_id = self._tier.prompts, tracked.request.request_id
        if (prompt := prompts.pop(request_id, None)) is None or prompt.tracked is not tracked:
            if not tracked.is_named:
                return None
            prompt = Prompt(tracked, self._keyspace(), self._groups)
            will_load = self._config.kv_transfer_config.is_kv_consumer and not wants_every_token(tracked.request)
            self._tier.start_lookup(prompt, will_load and tracked.most_loaded_tokens > 0)
        prompts[request_id] = prompt
        return prompt

    @never_raises(None)
    def _limits(self, request: Any, local_tokens: int) -> tuple[int, int] | None:
        """The most tokens to load, and the token up to which to store."""
        tracked, transfer = self._tracker.ask(request, local_tokens), self._config.kv_transfer_config
        if not self._weights.settled:
            return None
        if not (prompt := self._follow(tracked)):
            return None if self._is_caching else (tracked.most_loaded_tokens, tracked.most_saved_tokens)
        end = request.num_tokens - fewest_computed_tokens(self._config)
        loaded = max(0, min(end - local_tokens, tracked.most_loaded_tokens))
        return loaded * (transfer.is_kv_consumer and tracked.may_load), self._most_saved(prompt)

    def _most_saved(self, prompt: Prompt) -> int:
        is_on = self._config.kv_transfer_config.is_kv_producer
        return prompt.named_tokens(prompt.tracked.most_saved_tokens) if is_on else 0

    def _look_up(self, look_up: Callable[..., Any], label: bytes, context: Any, **more: Any) -> Any:
        result = look_up(label, context, **more)
        if result is not LookupResult.HIT or not (prompt := self._tier.prompts.get(context.req_id)):
            return result
        held = self._tier.host_keys.get(label)
        if (chunk := prompt.chunk_of(label, context)) and held == prompt.key(chunk):
            return result
        self._must_empty |= self._may_empty
        return LookupResult.RETRY if self._must_empty else LookupResult.MISS

    def _begin_copy(self, begin: Callable[..., Any], labels: Any, context: Any, **more: Any) -> Any:
        if (copy := begin(labels, context, **more)) and copy.keys_to_store:
            for chunk, label, row in self._tier.note_rows(copy.keys_to_store, copy.store_spec.chunk_ids, context):
                if not self._is_whole(chunk, context.req_id):
                    self._tier.host_keys.note(label, row, None)
            self._planned[id(copy.store_spec)] = copy.keys_to_store[0]
        return copy

    def _is_whole(self, chunk: Chunk, request_id: str) -> bool:
        """vLLM also stores a chunk that has partly left the request's window, though a shorter hit needs all of it."""
        states = self._offloading._req_status[request_id].group_states
        table, kind = states[list(self._groups).index(chunk.group)].block_ids, self._kinds[chunk.group]
        end = (chunk.number + 1) * (tokens := self._groups[chunk.group].chunk_tokens)
        first = max(end - tokens, kind.skipped_tokens(end))
        return all(table[first // kind.block_tokens : end // kind.block_tokens])

    def _end_copy(self, end: Callable[..., Any], labels: Any, context: Any, success: bool = True, **more: Any) -> Any:
        if jobs := [self._copies.pop(label) for label in labels if label in self._copies]:
            success &= self._vouchers.pop(jobs[0], 0) == self._weights.worker_count
            counters.add(dropped_saves=0 if success else len(labels))
        return end(labels, context, success=success, **more)

    def _forget_copies(self, reset: Callable[[], None]) -> None:
        reset()
        self._copies.clear()
        self._vouchers.clear()
        self._may_empty = self._must_empty = False

    def _reset_prefix_cache(self, reset: Callable[[], bool]) -> bool:
        is_reset = self._tracker.reset_prefix_cache(reset)
        self._may_empty |= is_reset
        return is_reset

    def _schedule(self, schedule: Callable[..., Any], *args: Any, **kwargs: Any) -> Any:
        if self._must_empty:
            log.info("kvkeep: emptying vLLM's host cache, which holds the state of earlier weights or adapters")
            self._offloading.reset_cache()
        return schedule(*args, **kwargs)

"""The scheduler's side. It holds vLLM's offloading to what `Tracker` knows of each request.

While the server caches, a request sees only those chunks of the host cache that have its own keys, and only state that
may be saved is copied there. So whatever a request loads is what its keys name, from the host or from the cluster.
While the server does not cache, vLLM offloads as it would without kvkeep.
"""

from __future__ import annotations

from collections import Counter
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from dataclasses import replace
from typing import Any

import vllm
from vllm.v1.kv_offload.base import LookupResult
from vllm.v1.kv_offload.file_mapper import FileMapper

from ...adapter.counters import counters
from ...adapter.errors import log, never_raises, report_bug
from ...adapter.identity import Keyspace
from ...adapter.intercept import intercept, surviving
from ...adapter.settings import Settings
from ...adapter.state import State
from ...adapter.store import Store
from ..barrier import finish_method
from ..engine import fewest_computed_tokens, wants_every_token
from ..events import Events
from ..groups import describe_groups
from ..matches import answer_routers
from ..names import Names
from ..prefill_clock import PrefillClock
from ..tracked import Tracked
from ..tracker import Tracker
from .checks import Step, WorkerReport
from .prompts import Chunk, Chunks, Prompt, name_tokens
from .storage import KvkeepTier


class Guard:
    def __init__(self, config: Any, cache: Any, settings: Settings, offloading: Any, any_tp: bool) -> None:
        """`offloading` is the scheduler's side of vLLM's connector."""
        self._config, self._cache, self._offloading = config, cache, offloading
        self._tier: KvkeepTier = offloading.manager.secondary_tiers[0]
        self._store = self._tier.store = Store(settings, rank=config.parallel_config.data_parallel_index)
        self._store.reach()
        # A chunk holds every worker's part. vLLM's own tier of files knows what decides their order.
        spec = self._tier.spec
        fields = FileMapper.from_offloading_spec("", spec, spec.blocks_per_chunk, parallel_agnostic=any_tp).fields
        layout = Keyspace().narrow(
            fields=fields | {"model_name": None}, row=self._tier.block_size_bytes, is_replicated=spec.replicated_layout
        )
        keys = {"any_tp": any_tp, "inherit": settings.inherit, "layout": layout}
        self._tracker = Tracker(config, settings.model_id, finish_method(settings), lambda tracked: None, False, **keys)
        self._tier.state = lambda: self._tracker.state.given_masters(self._store.is_any_available)
        self._weights = self._tracker.weights
        self._clock = PrefillClock(self._store.costs.computed)
        self._events: Events | None = None
        #: The first label of each of this step's copies to the host, by the id of vLLM's description of their rows.
        self._planned: dict[int, bytes] = {}
        #: The job of each checked copy that is under way, by its first label, and how many workers vouch for each.
        self._copies: dict[bytes, int] = {}
        self._vouchers: Counter[int] = Counter()
        #: The host cache is emptied at the first stale chunk after the weights have changed or vLLM's has been reset.
        self._may_empty = self._must_empty = False
        self._wrap(offloading.manager, "lookup", self._look_up)
        self._wrap(offloading.manager, "prepare_store", self._begin_copy)
        self._wrap(offloading.manager, "complete_store", self._end_copy)
        self._wrap(offloading.manager, "reset_cache", self._forget_copies)

    def bind(self, manager: Any) -> None:
        known = {it.number: it for it in describe_groups(self._cache, manager.coordinator.single_type_managers)}
        self._groups = {
            group.group_idx: replace(known[group.group_idx], chunk_tokens=group.tokens_per_chunk)
            for group in self._offloading.config.kv_group_configs
        }
        self._tracker.bind(manager, name_tokens(self._groups))
        if self._cache.has_mamba_layers:
            self._tracker.turn_off("the model has recurrent layers, which only KvkeepConnector caches")
        self._events = Events.if_wanted(self._store, manager)
        answer_routers(self._tracker, self._count)
        self._wrap(manager, "reset_prefix_cache", self._reset_prefix_cache)
        self._wrap(self._tracker.engines_scheduler, "schedule", self._schedule)

    @property
    def needs_step(self) -> bool:
        is_announcing = self._events is not None and bool(self._tier.ended or self._events.is_busy)
        return is_announcing or (self._weights.needs_step and self._tracker.state is not State.FAILED)

    @never_raises(None)
    def arrive(self, request: Any) -> None:
        self._tracker.arrive(request)
        if self._weights.settled:
            self._follow(self._tracker.track(request))

    def ask(self, request: Any, local_tokens: int) -> bool:
        """Sets what vLLM may load and store for the request. False while it should wait."""
        state = self._offloading._req_status[request.request_id]
        state.max_load_tokens, state.max_offload_tokens = self._limits(request, local_tokens) or (0, 0)
        return self._weights.settled or self._tracker.is_off

    def admit(self, request: Any, loaded_tokens: int) -> None:
        self._tracker.admit(request, loaded_tokens if request.request_id in self._tier.prompts else 0)

    def begin_plan(self, scheduled: dict[str, int]) -> None:
        self._or_fail(self._limit_copies, scheduled)

    def end_plan(self, plan: Any, scheduled: dict[str, int]) -> Step:
        step = Step(False, 1, {})
        self._or_fail(self._plan_checks, step, plan, scheduled)
        return step

    def update(self, report: WorkerReport) -> None:
        """Call it before vLLM hears of the copies that have ended."""
        self._or_fail(self._take_report, report)

    def finish(self, request: Any) -> None:
        self._clock.stop(request)
        self._or_fail(self._tracker.finish, request)

    @never_raises(())
    def take_events(self) -> Sequence[Any]:
        return () if self._events is None else self._events.take()

    def close(self) -> None:
        if self._events is not None:
            self._events.close()

    @property
    def _is_caching(self) -> bool:
        return not self._tracker.is_off and self._weights.may_be_cached

    def _fail(self) -> None:
        """The tier loads and saves nothing for a request that has no prompt."""
        self._tracker.fail()
        self._tier.prompts.clear()

    def _wrap(self, owner: Any, method: str, wrapper: Callable[..., Any]) -> None:
        intercept(owner, method, surviving(wrapper, self._fail))

    def _or_fail(self, action: Callable[..., object], *args: object) -> None:
        try:
            action(*args)
        except Exception:
            if not self._tracker.is_off:
                report_bug("in the scheduler")
            self._fail()

    def _follow(self, tracked: Tracked) -> Prompt | None:
        prompts, request, transfer = self._tier.prompts, tracked.request, self._config.kv_transfer_config
        prompt = prompts.pop(request.request_id, None)
        if not tracked.is_named or self._tracker.is_off:
            return None
        if prompt is None or prompt.tracked is not tracked:
            prompt = Prompt(tracked, self._groups)
            will_load = transfer.is_kv_consumer and tracked.most_loaded_tokens > 0 and not wants_every_token(request)
            self._tier.start_lookup(prompt, will_load, will_save=self._most_saved(prompt) >= request.num_tokens)
        prompts[request.request_id] = prompt
        return prompt

    def _count(self, names: Names, tokens: int) -> Future[int]:
        chunks = Chunks(names, self._weights.keyspace, self._groups)
        return self._tier.count(chunks, tokens, max(0, tokens - fewest_computed_tokens(self._config)))

    @never_raises(None)
    def _limits(self, request: Any, local_tokens: int) -> tuple[int, int] | None:
        """The most tokens to load, and the token up to which to store."""
        tracked, transfer = self._tracker.ask(request, local_tokens), self._config.kv_transfer_config
        if not (self._weights.settled or self._tracker.is_off):
            return None
        if not (prompt := self._follow(tracked)):
            return None if self._is_caching else (tracked.most_loaded_tokens, tracked.most_saved_tokens)
        end = request.num_tokens - fewest_computed_tokens(self._config)
        loaded = max(0, min(end - local_tokens, tracked.most_loaded_tokens))
        return loaded * (transfer.is_kv_consumer and tracked.may_load), self._most_saved(prompt)

    def _most_saved(self, prompt: Prompt) -> int:
        is_on = self._config.kv_transfer_config.is_kv_producer
        return prompt.named_tokens(prompt.tracked.most_saved_tokens) if is_on else 0

    def _limit_copies(self, scheduled: dict[str, int]) -> None:
        """A limit only falls while a request holds blocks, since vLLM does not watch the reuse of those beyond it."""
        self._clock.step(scheduled)
        self._tracker.note_step(scheduled)
        states, prompts = self._offloading._req_status, self._tier.prompts
        # vLLM may also store for requests that have ended, and those are no longer told of a lost cache.
        ended = prompts.keys() - self._tracker.requests.keys()
        for request_id in (*scheduled, *ended):
            prompt, state = prompts.get(request_id), states.get(request_id)
            if state and (prompt or self._is_caching):
                most = state.max_offload_tokens
                if not (prompt and self._tracker.may_save(prompt.tracked)):
                    most = 0
                elif most is None:
                    most = self._most_saved(prompt)
                # vLLM takes all of the prompt for computed, even if the request ended with an error.
                state.max_offload_tokens = min(most, state.req.num_computed_tokens) if request_id in ended else most

    def _plan_checks(self, step: Step, plan: Any, scheduled: dict[str, int]) -> None:
        planned, self._planned = self._planned, {}
        for number, job in plan.store_jobs.items():
            if prompt := self._tier.prompts.get(job.req_id):
                self._copies[planned[id(job.dst_spec)]] = number
                step.copies[number] = prompt.tracked.assumed_adapter
        if self._tracker.barrier is not None:
            step.number = self._tracker.barrier.next_step(bool(step.copies))
        step.inspect = self._tracker.start_inspection(scheduled)
        ended, self._tier.ended = self._tier.ended, []
        for prompt in ended if self._events is not None else ():
            if all(future.done() for future in (prompt.found, *prompt.saves)):
                self._announce(prompt)
            else:
                self._tier.ended.append(prompt)

    def _announce(self, prompt: Prompt) -> None:
        request, cluster = prompt.tracked.request, prompt.found.result().route.target
        for number, chain in prompt.chains(request.num_tokens).items():
            if self._events and self._groups[number].is_full and prompt.tracked.keyspace == self._weights.keyspace:
                self._events.offer(request, self._groups[number], len(chain), [[key] for key in chain].copy, cluster)

    def _take_report(self, report: WorkerReport) -> None:
        self._vouchers.update(report.sound_copies)
        earlier = self._weights.keyspace if self._weights.workers else None
        self._tracker.update(report.ours)
        if earlier is None and report.ours.inspections:
            model = self._config.model_config.served_model_name
            self._store.announce(f"the offloading of vLLM {vllm.__version__}", self._weights.keyspace, model)
        elif earlier not in (None, self._weights.keyspace):
            self._store.show_keyspace(self._weights.keyspace)
            self._note_reset()

    def _note_reset(self) -> None:
        self._may_empty = True
        if self._events is not None:
            self._events.withdraw_all()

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
        table, group = states[list(self._groups).index(chunk.group)].block_ids, self._groups[chunk.group]
        end = (chunk.number + 1) * group.chunk_tokens
        first = max(end - group.chunk_tokens, group.skipped_tokens(end))
        return all(table[first // group.block_tokens : end // group.block_tokens])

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
        if is_reset := self._tracker.reset_prefix_cache(reset):
            self._note_reset()
        return is_reset

    def _schedule(self, schedule: Callable[..., Any], *args: Any, **kwargs: Any) -> Any:
        if self._must_empty:
            log.info("kvkeep: emptying vLLM's host cache, which holds the state of earlier weights or adapters")
            self._offloading.reset_cache()
        return schedule(*args, **kwargs)

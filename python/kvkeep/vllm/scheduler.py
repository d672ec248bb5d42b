"""Decides what to load and save.

Every load is asynchronous: vLLM parks the request, and cuts its computed tokens back to the first
block that failed before it runs again. So nothing is ever computed on a failed load, and a save,
which covers only computed tokens, can't poison the store.
"""

from __future__ import annotations

import functools
import time
from bisect import bisect_right
from collections import Counter
from collections.abc import Callable, Sequence
from concurrent.futures import Future, wait
from dataclasses import replace
from typing import Any

import vllm
from vllm.v1.core.kv_cache_utils import get_block_hash

from ..adapter.costs import Sizes, ends_to_weigh
from ..adapter.counters import counters
from ..adapter.errors import never_raises, report_bug, warn_once
from ..adapter.heads import tell_of_no_split
from ..adapter.settings import Settings
from ..adapter.state import State
from ..adapter.store import Store
from .barrier import finish_method
from .engine import fewest_computed_tokens, may_hide_nans, wants_every_token
from .events import Events
from .groups import describe_groups
from .heads import why_not_split
from .hints import prompts_to_prefetch
from .holds import Holds
from .keeps import KeepAnswers
from .lookup import Found, Lookup, Lookups
from .marks import WrittenBlocks
from .matches import answer_routers
from .messages import Load, Plan, Report, Save, Transfer
from .names import Names
from .parking import deferred_blocks_freed, release_parked
from .prefill_clock import PrefillClock
from .prefixes import Prefixes
from .queue_clock import QueueClock
from .room import Room
from .shared_loads import follow, is_following
from .tracked import Tracked
from .tracker import Tracker

#: The scheduler stops this long for a lookup, which nearly always ends by then. Asking again would cost a whole step.
_LOOKUP_PAUSE_S = 0.003


class Scheduler:
    def __init__(self, config: Any, cache: Any, settings: Settings, has_siblings: bool) -> None:
        self._config = config
        self._cache = cache
        self._has_siblings = has_siblings
        self._loads_on: bool = config.kv_transfer_config.is_kv_consumer
        self._saves_on: bool = config.kv_transfer_config.is_kv_producer
        self._store = Store(settings, rank=None)
        self._store.reach()
        self._why_not_split = why_not_split(config, cache, settings)
        self._tracker = Tracker(
            config,
            settings.model_id,
            finish_method(settings),
            self._forget,
            has_marks=True,
            any_tp=not self._why_not_split,
            inherit=settings.inherit,
        )
        self._weights, self._barrier = self._tracker.weights, self._tracker.barrier
        self._clock = PrefillClock(self._store.costs.computed)
        self._queue = QueueClock()
        self._loading: dict[str, Sizes] = {}
        self._next_save_tokens: dict[str, int] = {}
        self._events: Events | None = None
        self._plan = Plan()

    def bind(self, manager: Any) -> None:
        self._pool = manager.block_pool
        self._block_tokens: int = self._config.cache_config.block_size
        self._groups = describe_groups(self._cache, manager.coordinator.single_type_managers)
        self._chunk_tokens = self._groups[0].chunk_tokens
        self._tracker.bind(manager, self._chunk_tokens)
        self._holds = Holds(self._pool, self._weights.worker_count)
        self._room = Room(manager, self._groups, self._config.num_speculative_tokens)
        self._lookups = Lookups(self._store, self._groups)
        self._answers = KeepAnswers(self._tracker.engines_scheduler, self._chunk_tokens, self._tracker.watch)
        has_marks = self._saves_on and self._config.device_config.device_type == "cpu" and may_hide_nans(self._config)
        self._written = WrittenBlocks(self._pool, self._groups, self._tracker.watch) if has_marks else None
        # vLLM ends a step at a multiple of its smallest block, and takes the state there for that at a block's end.
        if any(group.is_recurrent and self._block_tokens % group.block_tokens for group in self._groups):
            self._tracker.turn_off("some layers have smaller blocks than the recurrent ones, which vLLM gets wrong")
        self._events = Events.if_wanted(self._store, manager)
        answer_routers(self._tracker, lambda names, tokens: self._lookups.count(self._lookup_of(names, tokens)))
        self._tracker.watch(manager, "reset_prefix_cache", self._reset_prefix_cache)

    @property
    def state(self) -> State:
        return self._tracker.state.given_masters(self._store.is_any_available)

    @property
    @never_raises(False)
    def needs_step(self) -> bool:
        is_busy = self._holds or self._answers.held or (self._events and self._events.is_busy)
        # A worker that has failed answers no inspection.
        return bool(is_busy) or (self._weights.needs_step and self._tracker.state is not State.FAILED)

    @property
    @never_raises(False)
    def saves_will_free_blocks(self) -> bool:
        """vLLM then waits for those blocks, where it would preempt a request."""
        return self._holds.count_held_alone() > 0

    @never_raises(None)
    def arrive(self, request: Any) -> None:
        if self._cache.has_mamba_layers:
            # Once it has started, vLLM 0.32's server on a CPU puts its default back. Its steps would then end within
            # blocks, and it would take the state at a step's end for that at the block's.
            self._config.cache_config.block_size = self._block_tokens
        self._tracker.arrive(request)
        if self._weights.settled:
            self._look_up(self._tracker.track(request))

    @never_raises(0)
    def loadable_tokens(self, request: Any, local_tokens: int) -> int | None:
        """None while the request should wait."""
        tracked = self._tracker.ask(request, local_tokens)
        if self._tracker.is_off:
            return 0
        if not self._weights.settled or is_following(tracked):
            return None
        self._look_up(tracked)
        self._room.leave(request.request_id)
        lookup = tracked.lookup
        # Beside NIXL, the prefill server has the whole prompt ready.
        is_handed_over = self._has_siblings and (request.kv_transfer_params or {}).get("do_remote_prefill")
        if lookup is None or not tracked.may_load or is_handed_over or wants_every_token(request):
            return 0
        if (most_tokens := min(lookup.most * self._chunk_tokens - local_tokens, tracked.most_loaded_tokens)) <= 0:
            return 0
        if not self._await_lookup(lookup, most_tokens):
            return None
        found = tracked.found
        if found is None or not self._loads_on:
            return 0
        if found.attention_chunks > found.chunks and self._cache.has_mamba_layers:
            # Other prompts share this much. vLLM keeps a Mamba state there if it is told so, and then it gets saved.
            shared = found.attention_chunks * self._chunk_tokens
            request.shared_prefix_boundary = max(request.shared_prefix_boundary, shared)
        return self._choose_load(tracked, lookup, found)

    def admit(self, request: Any, tables: tuple[list[int], ...], loaded_tokens: int) -> None:
        """vLLM has allocated the request's blocks, and waits for a load of `loaded_tokens`, if any."""
        self._or_fail(self._tracker.admit, request, loaded_tokens)
        if loaded_tokens:
            # vLLM asks again after a load that failed at once, and would go on loading for ever.
            if tracked := self._tracker.requests.get(request.request_id):
                tracked.may_load = False
            load = self._plan_load(request.request_id, tables)
            self._plan.loads[request.request_id] = load or Load(self._weights.keyspace, None, 0)

    def take_plan(self, step: Any) -> Plan:
        self._or_fail(self._plan_step, step)
        plan, self._plan = self._plan, Plan()
        if self._barrier is not None:
            plan.number = self._barrier.next_step(bool(plan.loads or plan.saves))
        return plan

    def update(self, report: Report | None, finished_loads: set[str]) -> None:
        for request_id in finished_loads:
            self._loading.pop(request_id, None)
        if report is not None:
            for number in report.saves:
                self._or_fail(self._holds.release, number)
            self._or_fail(self._take_report, report)

    def _take_report(self, report: Report) -> None:
        # A recurrent state has no mark of its own, and would pass for sound beside blocks that were computed again.
        if report.spoilt_blocks and not self._cache.has_mamba_layers:
            self._pool.evict_blocks(report.spoilt_blocks)
        for load in report.loads:
            self._store.costs.loaded(load.sizes, load.seconds)
        earlier = self._weights.keyspace if self._weights.workers else None
        self._tracker.update(report)
        if earlier is None and report.inspections:
            model = self._config.model_config.served_model_name
            self._store.announce(f"vLLM {vllm.__version__}", self._weights.keyspace, model)
            causes = (it.splits for it in report.inspections if isinstance(it.splits, str))
            if cause := next(causes, self._why_not_split):
                tell_of_no_split(cause)
        elif earlier not in (None, self._weights.keyspace):
            self._store.show_keyspace(self._weights.keyspace)
            if self._events is not None:
                self._events.withdraw_all()

    def finish(self, request: Any) -> None:
        if tracked := self._tracker.requests.get(request.request_id):
            self._conclude(tracked)
        self._or_fail(self._tracker.finish, request)

    @never_raises(None)
    def _conclude(self, tracked: Tracked) -> None:
        self._clock.stop(tracked.request)
        if tracked.lookup and tracked.saves and _is_prefill(tracked.request):
            self._lookups.await_marker(tracked.lookup)
        counters.add(dropped_saves=tracked.put_off_objects)
        self._keep(tracked)

    @never_raises(())
    def take_events(self) -> Sequence[Any]:
        return () if self._events is None else self._events.take()

    def close(self) -> None:
        if self._events is not None:
            self._events.close()
        self._lookups.close()
        self._store.close()

    def _or_fail(self, action: Callable[..., object], *args: object) -> None:
        """For what all requests depend on. A bug that one request meets costs only that request its cache."""
        try:
            action(*args)
        except Exception:
            if self._tracker.state is not State.FAILED:
                report_bug("in the scheduler")
            self._tracker.fail()

    def _plan_step(self, step: Any) -> None:
        self._tracker.note_step(step.num_scheduled_tokens)
        self._room.end_step(step.num_scheduled_tokens)
        self._clock.step(step.num_scheduled_tokens)
        self._queue.step(started=len(step.scheduled_new_reqs))
        if self._written:
            self._written.note_step(self._plan, self._tracker.requests, step)
        if self._saves_on and self._weights.settled:
            self._plan_saves(step.num_scheduled_tokens, step.kv_connector_block_state)
        self._plan.inspect = self._tracker.start_inspection(step.num_scheduled_tokens)

    def _look_up(self, tracked: Tracked) -> None:
        if tracked.lookup is not None or not tracked.is_named:
            return
        settings = self._store.settings
        if (tracked.keep or 0) > max(settings.keep or 0, settings.max_request_keep or 0):
            warn_once('a request\'s keep is declined if it is longer than the option "max_request_keep" allows')
            tracked.keep = 0
        request = tracked.request
        tracked.lookup = self._lookup_of(tracked.names, request.num_tokens)
        if self._loads_on and tracked.most_loaded_tokens and not wants_every_token(request):
            tracked.lookup.readers = self._readers
        tracked.lookup.may_move = self._saves_on and not tracked.keep
        will_save = self._saves_on and tracked.savable_chunks(request.num_tokens) >= tracked.lookup.most
        self._lookups.start(tracked.lookup, awaits_peers=self._loads_on, is_prefill=will_save and _is_prefill(request))
        if not request.num_preemptions:
            self._store.record(tracked.lookup.names, self._chunk_tokens, self._chunk_bytes)
            self._follow_hints(tracked)

    @functools.cached_property
    def _readers(self) -> int:
        return self._weights.readers(next((group for group in self._groups if group.is_full), self._groups[0]).number)

    @functools.cached_property
    def _chunk_bytes(self) -> int:
        """Of full attention, over all shards."""
        full, workers = [group for group in self._groups if group.is_full], self._weights.workers.values()
        sizes = {
            (g, *w.parts(g.number)): g.object_blocks * w.block_bytes.get(g.number, 0) for g in full for w in workers
        }
        return sum(sizes.values())

    def _keep(self, tracked: Tracked) -> None:
        kept: Future[int] = Future()
        # Keys that no later request can make are not worth a promise.
        can_keep = self._saves_on and tracked.keyspace == self._weights.keyspace and not self._weights.are_private
        if (tracked.keep or self._store.settings.keep) and (lookup := tracked.lookup) and can_keep:
            # After a preemption, the lookup covers a part of the answer too.
            prompt = self._lookup_of(tracked.names, tracked.request.num_prompt_tokens)
            most = min(prompt.most, tracked.savable_chunks(tracked.request.num_tokens))
            tracked.after_saves(
                lambda: self._lookups.keep(replace(lookup, most=most), tracked.keep, tracked.life, kept)
            )
        else:
            kept.set_result(0)
        if tracked.keep is not None:
            self._answers.awaited[tracked.request.request_id] = kept

    def _lookup_of(self, names: Names, tokens: int) -> Lookup:
        chain = names.first(names.count(tokens))
        most = min(len(chain), max(0, tokens - fewest_computed_tokens(self._config)) // self._chunk_tokens)
        shards = [self._weights.shards(number) for number in range(len(self._cache.kv_cache_groups))]
        return Lookup(self._weights.keyspace, shards, chain, most)

    @never_raises(None)
    def _follow_hints(self, tracked: Tracked) -> None:
        if not (self._store.settings.local_cache and self._loads_on):
            return
        for prompt in prompts_to_prefetch(tracked.request):
            names = self._tracker.names(prompt, tracked.adapter)
            lookup = self._lookup_of(names, prompt.num_tokens)
            # Another prompt's tokens may be only its start, so their last chunk counts too.
            self._lookups.prefetch(lookup if prompt is tracked.request else replace(lookup, most=len(lookup.names)))

    def _forget(self, tracked: Tracked) -> None:
        self._room.leave(tracked.request.request_id)
        self._next_save_tokens.pop(tracked.request.request_id, None)
        if lookup := tracked.lookup:
            tracked.after_saves(lambda: self._publish(tracked, lookup))

    def _publish(self, tracked: Tracked, lookup: Lookup) -> None:
        """Lets decode servers and routers know that the request's saves have ended."""
        self._lookups.remove_marker(lookup)
        if self._events is not None and tracked.keyspace == self._weights.keyspace:
            names = tracked.names.first(tracked.names.count(tracked.request.num_tokens))
            whole = replace(lookup, names=names)
            for group in (group for group in self._groups if group.is_full):
                keys = functools.partial(whole.keys, group.number, range(len(names)))
                self._events.offer(tracked.request, group, len(names), keys, lookup.route.target)

    def _await_lookup(self, lookup: Lookup, tokens: int) -> bool:
        """Whether the request should go on, with or without an answer."""
        costs = self._store.costs
        patience = costs.load_timeout(tokens) if lookup.is_awaiting_peer else costs.lookup_wait(tokens)
        wait([lookup.found], max(0, lookup.began + min(patience, _LOOKUP_PAUSE_S) - time.monotonic()))
        return lookup.found.done() or time.monotonic() >= lookup.began + patience

    def _choose_load(self, tracked: Tracked, lookup: Lookup, found: Found) -> int | None:
        chunk_tokens, local_tokens, tokens = self._chunk_tokens, tracked.local_tokens, tracked.request.num_tokens
        # A connector that hands the prompt over may have shortened it since the lookup began.
        most_tokens = min(local_tokens + tracked.most_loaded_tokens, tokens - fewest_computed_tokens(self._config))
        first, last = local_tokens // chunk_tokens, most_tokens // chunk_tokens
        if not (ends := found.ends[bisect_right(found.ends, first) : bisect_right(found.ends, last)]):
            return 0
        parked = (self._tracker.requests[request_id] for request_id in self._room)
        if self._config.cache_config.enable_prefix_caching and follow(tracked, ends[-1], parked, self._groups):
            return None
        if not self._room.fits(ends[-1] * chunk_tokens, tokens):
            return None
        hit = Prefixes(lookup, found, self._groups, self._weights.workers.values(), first)
        loads = {end * chunk_tokens - local_tokens: hit.sizes(end) for end in ends_to_weigh(ends, hit.local_end)}
        wait_s = self._queue.wait(ahead=len(self._room))
        source = self._store.of(found.route.source)
        loaded = source.choose_load(loads, hit.hits(ends[-1]), sum(self._loading.values(), Counter()), wait_s)
        if loaded != max(loads):
            # vLLM asks again until it has blocks for the request.
            tracked.most_loaded_tokens = loaded or 0
        if loaded is None:
            return 0
        tracked.load_chunks, tracked.load_sizes = (local_tokens + loaded) // chunk_tokens, loads[loaded]
        tracked.load_timeout = self._store.costs.load_timeout(loaded, wait_s)
        return loaded if self._room.fits(local_tokens + loaded, tokens) else None

    @never_raises(None)
    def _plan_load(self, request_id: str, tables: tuple[list[int], ...]) -> Load | None:
        tracked = self._tracker.requests[request_id]
        chunks, rest = divmod(tracked.local_tokens + tracked.loaded_tokens, self._chunk_tokens)
        if rest or chunks != tracked.load_chunks:
            return None
        names, transfers = tracked.names.first(chunks), []
        for group in self._groups:
            if targets := group.targets(tables[group.number], tracked.local_tokens, chunks):
                transfers.append(Transfer(group.number, names[min(targets) :], list(targets.values())))
        self._loading[tracked.request.request_id] = tracked.load_sizes
        tracked.awaited_tokens = chunks * self._chunk_tokens
        self._room.park(tracked.request.request_id, tracked.awaited_tokens, tracked.request.num_tokens)
        keeps_prefix = len(tables) == 1 and self._groups[0].is_full
        return Load(tracked.keyspace, transfers, tracked.load_timeout, keeps_prefix, tracked.route.source)

    def _plan_saves(self, scheduled: dict[str, int], block_state: Any) -> None:
        """This runs for each request of each step, and few of them end a chunk."""
        requests, next_save = self._tracker.engines_scheduler.requests, self._next_save_tokens.get
        due = [it for it, tokens in scheduled.items() if requests[it].num_computed_tokens + tokens >= next_save(it, 0)]
        for name in dict.fromkeys([*due, *block_state.boundary_state_offloads]):
            if tracked := self._tracker.requests.get(name):
                if tracked.may_save:
                    self._plan_save(tracked, scheduled.get(name, 0), block_state)
                self._next_save_tokens[name] = tracked.next_save_tokens(scheduled.get(name, 0))

    @never_raises(None)
    def _plan_save(self, tracked: Tracked, scheduled_tokens: int, block_state: Any) -> None:
        request = tracked.request
        end = tracked.savable_chunks(request.num_computed_tokens + scheduled_tokens)
        states = block_state.boundary_state_offloads.get(request.request_id, ())
        if not (tracked.advance(end, scheduled_tokens) or states) or not self._tracker.may_save(tracked):
            return
        tables = block_state.get_block_ids(request.request_id)
        objects = {
            (group.number, chunk): blocks
            for group in self._groups
            if not group.is_recurrent
            for chunk in tracked.unsaved(group, end)
            if (blocks := group.source(tables[group.number], chunk))
        }
        objects |= {
            (group, tokens // self._chunk_tokens - 1): [block]
            for group, block, tokens in states
            if self._is_state_of(tracked, block, tokens)
            and tokens // self._chunk_tokens - 1 not in tracked.saved(group)
        }
        # Among several clusters, the lookup decides where all of a request's saves go.
        is_routed, cluster = tracked.found is not None or not self._store.has_groups, tracked.route.target
        most_blocks = self._holds.spare_blocks if is_routed and self._store.of(cluster).takes_saves else 0
        transfers = tracked.gather(objects, most_blocks, self._groups, bool(self._store.settings.keep or tracked.keep))
        if transfers:
            save = Save(tracked.keyspace, transfers, tracked.assumed_adapter, cluster=cluster)
            if self._written and scheduled_tokens:
                save.context = self._written.between(tables, 0, tracked.scanned_tokens)
            number, ended = self._holds.take(save)
            self._plan.saves[number] = save
            tracked.saves.append(ended)
            tracked.life = tracked.life or self._store.life(tracked.ttl)

    def _is_state_of(self, tracked: Tracked, block: int, tokens: int) -> bool:
        """vLLM may have given the block to another request since it offered it."""
        request, held = tracked.request, self._pool.blocks[block].block_hash
        # With a draft, a state within the output is written once the guesses are judged. Early stages hear that late.
        is_late = self._config.num_speculative_tokens and self._config.parallel_config.pipeline_parallel_size > 1
        return (
            tokens % self._chunk_tokens == 0
            and not (is_late and tokens > request.num_prompt_tokens)
            and tokens // self._chunk_tokens <= tracked.savable_chunks(request.num_tokens)
            and held is not None
            and get_block_hash(held) == request.block_hashes[tokens // self._pool.hash_block_size - 1]
        )

    def _reset_prefix_cache(self, reset: Callable[[], bool]) -> bool:
        """vLLM resets its cache only if no block is in use."""
        with deferred_blocks_freed(scheduler := self._tracker.engines_scheduler):
            release_parked(self._tracker, self._loading)
            if self._barrier is not None and self._holds and not scheduler.running:
                self._barrier.wait()
                self._holds.release_all()
            is_reset = self._tracker.reset_prefix_cache(reset)
        if is_reset and self._events is not None:
            self._events.withdraw_all()
        return is_reset


def _is_prefill(request: Any) -> bool:
    """Whether a decode server may be about to ask for this prompt."""
    return request.max_tokens == 1 or bool((request.kv_transfer_params or {}).get("do_remote_decode"))

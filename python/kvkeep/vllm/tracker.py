"""Knows what each request computes with, and so under which names its state may be loaded and saved.

This is the scheduler's side of both connectors, kvkeep's own and the one for LMCache. `Inspector` is the worker's.
Every request that vLLM runs is on record, also one that stays out of the cache, since it fills vLLM's own.
"""

from __future__ import annotations

import functools
import itertools
import math
from collections.abc import Callable, Mapping
from typing import Any

from vllm.v1.request import RequestStatus

from ..adapter.errors import log, never_raises, warn_once
from ..adapter.identity import Keyspace
from ..adapter.intercept import find_caller, intercept, surviving
from ..adapter.state import State
from .barrier import Barrier
from .calls import CANARY_METHOD, DUMMY_STEPS, accept_method, idle_method, leaves_cache_alone, leaves_weights_alone
from .cpu_lora import leaks_adapters
from .engine import dies_of_loads, is_embedded
from .identity import why_nans_go_unseen, why_not_cached
from .inputs import clean_transfer_params, unnamed_input
from .lora import ServerAdapters
from .messages import Report
from .names import Names
from .preemption import evict_uncomputed_at_preemption
from .provenance import Provenance
from .reservations import release_stale_reservations, watch_for_hopeless_loads
from .spare_block import SpareBlock
from .tracked import Tracked
from .weights import ServerWeights

_UNSETTLED = Keyspace().narrow(weights="not yet inspected")


class Tracker:
    def __init__(
        self,
        config: Any,
        model_id: str | None,
        finish_method: str,
        on_forget: Callable[[Tracked], None],
        has_marks: bool = False,
        **keys: Any,
    ) -> None:
        """`keys` go to `ServerWeights`."""
        engine = find_caller("EngineCore")
        self._executor = executor = engine and engine.model_executor
        self.barrier: Barrier | None = executor and Barrier(executor, finish_method)
        self.weights = ServerWeights(config, model_id, executor, **keys)
        self.requests: dict[str, Tracked] = {}
        #: Those that a reset has taken from loads. No load starts until the workers have been inspected again.
        self.released_blocks: set[int] = set()
        self._config = config
        self._on_forget = on_forget
        # A program that holds the engine itself can write to its memory between requests, with no call to see.
        self._is_embedded = is_embedded()
        self._adapters = ServerAdapters()
        self._provenance = Provenance()
        self._admitted: list[Tracked] = []
        #: The requests for which a step changes nothing here. A full batch's records are too many to visit each time.
        self._plain: set[str] = set()
        self._is_asked = False
        #: Whether the last key space is a fair guess. vLLM's server asks the workers harmless things as it starts.
        self._is_likely_unchanged = False
        self._off: State | None = None
        if reason := why_not_cached(config) or why_nans_go_unseen(config, has_marks):
            self.turn_off(f"the model has {reason}")
        self._leaks_adapters = leaks_adapters(config)
        #: Whether the workers have computed since their last inspection began, and done nothing else.
        self._has_only_stepped = False
        if executor is not None:
            self._accept_changes = functools.partial(executor.collective_rpc, accept_method(finish_method))
            self._go_idle = functools.partial(executor.collective_rpc, idle_method(finish_method))
            self._accept_changes(args=(True,))
            self.watch(executor, "collective_rpc", self._call_workers)

    def bind(self, manager: Any, chunk_tokens: int) -> None:
        block_tokens = math.lcm(*(group.block_size for group in manager.coordinator.single_type_managers))
        self._provenance.bind(manager.block_pool.hash_block_size, block_tokens)
        self._chunk_tokens = chunk_tokens
        self.engines_scheduler = find_caller("SchedulerInterface")
        unwatched, spare = manager.allocate_slots, None
        if (executor := self._executor) is not None:
            place = functools.partial(executor.collective_rpc, CANARY_METHOD)
            spare = SpareBlock(self.engines_scheduler, manager, lambda *args: place(args=args), self.watch)
        evict_uncomputed_at_preemption(self.engines_scheduler, manager, self.watch)
        watch_for_hopeless_loads(manager, self._forgo_load, self.watch)
        self.watch(manager, "allocate_slots", self._allocate)
        _spare_running_requests(manager, unwatched, spare)
        self.watch(self.engines_scheduler, "_handle_invalid_blocks", self._handle_failed_blocks)

    @property
    def state(self) -> State:
        """But for the masters, of which only the store knows."""
        state = self._off or self.weights.state
        return State.STALE_CACHE if not state.is_off and self._provenance.is_stale else state

    @property
    def is_off(self) -> bool:
        return self._off is not None

    def turn_off(self, reason: str | None, state: State = State.UNSUPPORTED) -> None:
        """Until vLLM restarts, no new request loads, and none saves. Give no `reason` if it has been logged."""
        if not self._off and reason:
            log.error("kvkeep: RUNNING WITHOUT THE CACHE, as %s", reason)
        self._off = state if state is State.FAILED else self._off or state

    def fail(self) -> None:
        """After a bug that may have left these records wrong."""
        self.turn_off("the connector has lost track of vLLM's state", State.FAILED)

    def watch(self, owner: Any, method: str, wrapper: Callable[..., Any]) -> None:
        """As `intercept`, but a bug in `wrapper` costs only the cache."""
        intercept(owner, method, surviving(wrapper, self.fail))

    def arrive(self, request: Any) -> None:
        clean_transfer_params(request)
        if self._is_embedded and not self.requests:
            self.weights.suspect()

    def track(self, request: Any) -> Tracked:
        """A request gets a new record if it lost its blocks, or if its weights or adapter changed while it waited."""
        is_settled, lora = self.weights.settled, request.lora_request
        keyspace = self.weights.keyspace if is_settled else _UNSETTLED
        adapter = self._adapters.expected_digest(lora) if lora and is_settled else None
        if earlier := self.requests.get(request.request_id):
            is_same = not is_settled or (earlier.keyspace, earlier.adapter) == (keyspace, adapter)
            if is_same and earlier.preemptions == request.num_preemptions:
                return earlier
            self.forget(earlier)
        names = self.names(request, adapter)
        is_known = is_settled and self.weights.may_be_cached and not (lora and adapter is None)
        if unnamed := unnamed_input(request):
            warn_once(f"requests with {unnamed} are not cached, nor is what others compute on their state")
        # A streaming session takes back tokens that it has shown.
        is_named = not self._off and is_known and not request.resumable and not unnamed
        tracked = Tracked(request, request.num_preemptions, keyspace, adapter, names, is_named, may_save=is_named)
        if dies_of_loads(self._config, self.engines_scheduler):
            warn_once("nothing is loaded, as this vLLM can't return routed experts after a load. Later releases can")
            tracked.most_loaded_tokens = 0
        self.requests[request.request_id] = tracked
        return tracked

    def names(self, request: Any, adapter: str | None) -> Names:
        return Names(self._config, request, self._chunk_tokens, adapter, self.weights.inheritance.own)

    def names_of(self, prompt: Any, lora: Any) -> Names | None:
        """Those that a request for this prompt is likely to get, if it would be cached. Load nothing by them."""
        is_known = self._is_likely_unchanged and len(self.weights.workers) == self.weights.worker_count
        if self._off or not (is_known and self.weights.may_be_cached):
            return None
        adapter = self._adapters.expected_digest(lora) if lora else None
        return None if lora and adapter is None else self.names(prompt, adapter)

    def ask(self, request: Any, local_tokens: int) -> Tracked:
        """vLLM is about to admit the request, and has `local_tokens` of it in its own cache."""
        self._is_asked |= not self.weights.settled
        release_stale_reservations(self.engines_scheduler, [request])
        tracked = self.track(request)
        tracked.local_tokens, tracked.is_admitted = local_tokens, False
        return tracked

    def admit(self, request: Any, loaded_tokens: int) -> None:
        """vLLM has allocated the request's blocks, and waits for a load of `loaded_tokens`, if any."""
        if (tracked := self.requests.get(request.request_id)) is None:
            self._provenance.admit_unknown(request)
        elif not tracked.is_admitted:
            tracked.is_admitted, tracked.loaded_tokens = True, loaded_tokens
            self._admitted.append(tracked)

    def note_step(self, scheduled: Mapping[str, int]) -> None:
        """Call it once vLLM has chosen a step's tokens, and before `may_save`."""
        if not self._note_step(scheduled):
            self.fail()

    def may_save(self, tracked: Tracked) -> bool:
        return not self._off and self.weights.settled and self._provenance.may_save(tracked)

    def start_inspection(self, scheduled: Mapping[str, int]) -> bool:
        """Weights that are in the middle of an update, or asleep, are left alone until something needs them."""
        is_needed, self._is_asked = scheduled or self._is_asked or not self.weights.workers, False
        self._has_only_stepped |= bool(scheduled) and self.barrier is not None and not self._is_embedded
        has_started = bool(is_needed) and self.weights.start_inspection()
        self._is_likely_unchanged |= has_started
        return has_started

    def update(self, report: Report) -> None:
        if report.fault:
            self.turn_off(None, report.fault)
        if report.has_lost_cache:
            self._provenance.cache_lost(self.requests.values())
            # A worker saves again only after an inspection, as the plans before that may not have known.
            if not report.inspections:
                self.weights.suspect()
        if report.inspections:
            earlier = self.weights.keyspace if self.weights.workers else None
            self.weights.update(report.inspections)
            if self.weights.settled:
                self.released_blocks.clear()
            self._provenance.note_weights(self.weights.keyspace, self._running())
            if earlier not in (None, self.weights.keyspace) and self.weights.may_be_cached:
                log.info("kvkeep: the weights have changed, and the key space is now %s", self.weights.keyspace)
        if report.adapters or report.inspections:
            self._adapters.update(report.adapters)
            self._provenance.note_adapters(self._adapters.held_digests(), self._running())

    def finish(self, request: Any) -> None:
        if tracked := self.requests.get(request.request_id):
            self.forget(tracked)
        # Unless it was aborted a step has just run, so the KV cache is there to be read.
        if self._is_embedded and not self.requests and request.status != RequestStatus.FINISHED_ABORTED:
            self._go_idle()

    def forget(self, tracked: Tracked) -> None:
        del self.requests[tracked.request.request_id]
        self._plain.discard(tracked.request.request_id)
        self._provenance.note_foreign_block(tracked)
        self._on_forget(tracked)

    def reset_prefix_cache(self, reset: Callable[[], bool]) -> bool:
        # A program resets the cache when it has changed the weights, in whatever way.
        self._suspect()
        if is_reset := reset():
            self._provenance.prefix_cache_cleared()
        return is_reset

    def _allocate(self, allocate: Callable[..., Any], request: Any, *args: Any, **kwargs: Any) -> Any:
        """vLLM tells each connector only of its own load."""
        if (tracked := self.requests.get(request.request_id)) and not tracked.is_admitted:
            tracked.external_tokens = kwargs.get("num_external_computed_tokens", 0)
        return allocate(request, *args, **kwargs)

    def _forgo_load(self, request: Any) -> None:
        if tracked := self.requests.get(request.request_id):
            tracked.may_load = False

    def _handle_failed_blocks(self, handle: Callable[..., Any], blocks: set[int], *args: Any) -> Any:
        """A load's failure may be reported after a reset, and vLLM would rewind its blocks' new owner."""
        return handle(blocks - self.released_blocks, *args)

    def _suspect(self) -> None:
        if self._has_only_stepped:
            self._has_only_stepped = False
            self._accept_changes(args=(False,))
        self.weights.suspect()

    def _running(self) -> list[Tracked]:
        """A preempted request keeps its record until vLLM asks about it again."""
        return [t for t in self.requests.values() if t.is_admitted and t.preemptions == t.request.num_preemptions]

    @never_raises(False)
    def _note_step(self, scheduled: Mapping[str, int]) -> bool:
        release_stale_reservations(self.engines_scheduler)
        requests = self.engines_scheduler.requests
        is_leaking = self._leaks_adapters and any(requests[name].lora_request for name in scheduled)
        watched = scheduled if is_leaking else list(itertools.filterfalse(self._plain.__contains__, scheduled))
        records = [self.requests[request_id] for request_id in watched if request_id in self.requests]
        for tracked in records:
            tokens = scheduled[tracked.request.request_id]
            self._provenance.computes(tracked, tokens, self._config.model_config.is_mm_prefix_lm)
            if is_leaking and not tracked.request.lora_request:
                warn_once("vLLM's CPU kernels compute the base model wrongly beside a LoRA request, so it is not saved")
                self._provenance.computes_wrongly(tracked)
        # These come last, as their hits in vLLM's own cache may be on blocks that this very step fills.
        admitted, self._admitted = self._admitted, []
        for new in admitted:
            if not self._note_admission(new):
                new.may_save = False
                self._provenance.admit_unknown(new.request)
        for tracked in records:
            (self._plain.add if tracked.is_plain else self._plain.discard)(tracked.request.request_id)
        return True

    @never_raises(False)
    def _note_admission(self, tracked: Tracked) -> bool:
        self._provenance.admit(tracked, self.weights.keyspace if self.weights.settled else None)
        if tracked.has_foreign_load and tracked.local_tokens:
            self._provenance.note_foreign_load(tracked, self._running())
        return True

    def _call_workers(self, call: Callable[..., Any], method: Any, *args: Any, **kwargs: Any) -> Any:
        if method == "reset_encoder_cache":
            self._provenance.encoder_cache_cleared()
        if method in DUMMY_STEPS:
            self._has_only_stepped |= self.weights.settled and not self._is_embedded
        if not leaves_weights_alone(method):
            self._suspect()
        if not leaves_cache_alone(method):
            self._is_likely_unchanged = False
            self._provenance.cache_lost(self.requests.values())
        return call(method, *args, **kwargs)


def _spare_running_requests(manager: Any, unwatched: Callable[..., Any], spare: SpareBlock | None) -> None:
    """vLLM allocates for each of them in each step. The wrappers of that call matter to them only if it fails."""
    watched, running = manager.allocate_slots, RequestStatus.RUNNING

    def allocate_slots(request: Any, *args: Any, **kwargs: Any) -> Any:
        is_usual = request.status is running and (spare is None or spare.borrower is None)
        blocks = unwatched(request, *args, **kwargs) if is_usual else None
        return watched(request, *args, **kwargs) if blocks is None else blocks

    manager.allocate_slots = allocate_slots

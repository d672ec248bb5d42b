"""The worker's side of `Tracker`: it reports what the worker holds, and has the last word on each save.

The scheduler plans a step before it has heard of the last one, so it may not know of another adapter or a lost cache.
"""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

import torch

from ..adapter.errors import never_raises, report_bug
from ..adapter.heads import sizes_of_rank
from ..adapter.intercept import find_caller
from ..adapter.state import State
from ..adapter.tensors import checksum_tensors
from .barrier import before_cache_loss
from .calls import CANARY_METHOD, OWN_PREFIX, accept_method, idle_method
from .canary import Canary
from .cpu_rope import watch_cpu_rope
from .engine import models_of
from .heads import find_splits
from .identity import declared_harmless, shard_keyspaces, shard_places
from .lora import WorkerAdapters
from .messages import Adapter, Inspection, Report
from .nans import Numbers
from .worker_weights import WorkerWeights


class Inspector:
    def __init__(self, config: Any, model_id: str | None, finish_method: str, finish: Callable[..., None]) -> None:
        """`finish` returns once no transfer touches the KV cache. vLLM's worker gets it as `finish_method`."""
        self.rank: int = config.parallel_config.rank % config.parallel_config.world_size
        self._config = config
        self._model_id = model_id
        self._finish = finish
        self._worker = find_caller("WorkerBase")
        self._fault: State | None = None
        self._has_reported_fault = False
        self._adapters = WorkerAdapters(self._worker, self._fail)
        self._report = Report()
        self._canary_block = 0
        #: The KV cache has lost its contents, and the scheduler may have planned this step without knowing.
        self._has_lost_cache = False
        #: What `_sample_cache` gave as the engine went idle.
        self._idle_sample: str | None = None
        #: Those of all the worker's connectors, this one too. They share the KV cache, and so its canary.
        self._siblings: list[Inspector] = getattr(self._worker, "__dict__", {}).setdefault(f"{OWN_PREFIX}siblings", [])
        self._siblings.append(self)
        if self._worker is not None:
            _add_method(self._worker, finish_method, finish)
            _add_method(self._worker, accept_method(finish_method), self._guarded(self._accept_changes))
            _add_method(self._worker, idle_method(finish_method), self._guarded(self._go_idle))
            _add_method(self._worker, CANARY_METHOD, self._guarded(self.place_canary))
            before_cache_loss(self._worker, self._lose_cache)

    def register(self, cache: Any, tensors: dict[str, torch.Tensor], any_tp: bool = False) -> None:
        """With `any_tp` it finds `splits`, and the caller must then store by them."""
        models = models_of(self._worker)
        self.splits = find_splits(self._config, cache, tensors, models.values(), self.rank) if any_tp else None
        splits = self.splits if isinstance(self.splits, list) else None
        self.shards = shard_places(self._config, cache, self.rank, splits)
        self._layouts = shard_keyspaces(self._config, cache, tensors, self.rank, splits)
        self._weights = WorkerWeights(
            self._worker, self._model_id, tensors.values(), declared_harmless(self._config), self._fail
        )
        self._weights.sizes = sizes_of_rank(models) if splits else {}
        self._tensors = tensors
        self.numbers = Numbers(self._config, cache, tensors)
        self._canary = Canary(tensors.values())
        self._rope = watch_cpu_rope() if next(iter(tensors.values())).is_cpu else None

    def inspect(self, block_bytes: dict[int, int]) -> None:
        """Call it before the step."""
        sample, self._idle_sample = self._idle_sample, None
        self._has_lost_cache |= sample is not None and sample != self._sample_cache()
        self.place_canary(self._canary_block, at_once=True)
        self._adapters.inspect()
        weights = self._weights.inspect()
        self._report.inspections.append(
            Inspection(self.rank, self.shards, block_bytes, weights, self.splits, self._layouts)
        )
        self._report.has_lost_cache |= self._has_lost_cache
        self._has_lost_cache = False

    def place_canary(self, block: int, at_once: bool) -> None:
        """Unless `at_once`, the next inspection plants it. A worker that sleeps has no memory to write to."""
        self._canary_block = block
        if not at_once:
            return
        if self._canary.has_died():
            # No connector, and no save that is under way, must take the new one for the old.
            for sibling in self._siblings:
                sibling._lose_cache()
        self._canary.plant(block)

    def may_save(self, adapter: Adapter | None) -> bool:
        """Call it once the step has been queued, as that is when the worker reads an adapter that it lacks."""
        if self._rope is not None and self._rope.has_gone_wrong:
            self._fault = State.UNSUPPORTED
        return not (self._fault or self._has_lost_cache) and not (adapter and self._adapters.differs(*adapter))

    def is_cache_intact(self) -> bool:
        """Whether the KV cache has kept its contents since the last inspection. Any thread may ask."""
        if has_died := self._canary.has_died():
            self._has_lost_cache = True
        return not (has_died or self._fault)

    def is_cache_readable(self) -> bool:
        """Whether the KV cache still has its memory. Only `is_cache_intact`, asked after a read, vouches for it."""
        if has_moved := self._canary.has_moved():
            self._has_lost_cache = True
        return not has_moved

    def take_report(self) -> Report:
        report, self._report = self._report, Report()
        report.has_lost_cache |= self._has_lost_cache
        if self._fault and not self._has_reported_fault:
            report.fault, self._has_reported_fault = self._fault, True
        if (adapters := self._adapters.take_changes()) is not None:
            report.adapters[self.rank] = adapters
        return report

    def _fail(self) -> None:
        self._fault = State.FAILED

    def _guarded(self, method: Callable[..., None]) -> Callable[..., None]:
        """For a method that the scheduler calls. The engine would die of its error."""

        def guarded(*args: Any) -> None:
            try:
                method(*args)
            except Exception:
                report_bug("in a worker; RUNNING WITHOUT THE CACHE")
                self._fail()

        return guarded

    def _accept_changes(self, is_start: bool) -> None:
        # A worker that has been put to sleep may have no memory to read.
        if not self._has_lost_cache:
            self._weights.tables.accept_changes(is_start)

    def _go_idle(self) -> None:
        self._idle_sample = self._sample_cache()

    @never_raises("unreadable")
    def _sample_cache(self) -> str:
        """The first value of each block, which shows whether a program has released or cleared the memory."""
        firsts = ((name, tensor[(slice(None), *[0] * (tensor.dim() - 1))]) for name, tensor in self._tensors.items())
        return checksum_tensors(firsts)

    def _lose_cache(self) -> None:
        self._finish()
        self._has_lost_cache = True


def _add_method(worker: Any, name: str, method: Callable[..., None]) -> None:
    """If a sibling has one of that name, a call reaches both."""
    earlier = vars(worker).get(name, lambda *args: None)

    def both(*args: Any) -> None:
        earlier(*args)
        method(*args)

    setattr(worker, name, both)

"""Moves one worker's blocks on background threads.

Every transfer in a plan is reported exactly once, and only after its memory is left alone. The
scheduler bounds the queues: a transfer holds blocks, and there are only so many.
"""

from __future__ import annotations

import math
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor, wait
from dataclasses import replace
from typing import Any, NamedTuple, TypeAlias

import torch

from ..adapter.counters import counters
from ..adapter.errors import log, never_raises
from ..adapter.identity import Keyspace, Unsupported
from ..adapter.load_clock import Measurement
from ..adapter.pages import DISCARD, HostMover, Pages, stack_layers
from ..adapter.settings import Settings
from ..adapter.staging import Mover, mover_for
from ..adapter.store import Store
from .barrier import finish_method
from .engine import context_shards, layer_specs, tp_replicas
from .groups import CHUNK_TOKENS
from .heads import why_not_split
from .inspector import Inspector
from .marks import Marks
from .messages import Load, Plan, Report, Save, Transfer, object_keys, parts_of

_LOAD_THREADS = 16
_SAVE_THREADS = 8

#: Transfers under way. Each gives how many of its leading objects were moved.
_Moves = list[tuple[Transfer, Future[int]]]
#: From `Pages.written`.
_Event: TypeAlias = torch.cuda.Event | None


class _Part(NamedTuple):
    shard: Keyspace
    pages: Pages


class Worker:
    def __init__(self, config: Any, cache: Any, settings: Settings, finish: Callable[..., None]) -> None:
        """The engine's calls reach `Worker.finish` through `finish`."""
        parallel = config.parallel_config
        self._config, self._cache = config, cache
        self._any_tp = why_not_split(config, cache, settings) is None
        self._inspector = Inspector(config, settings.model_id, finish_method(settings), finish)
        self._rank = self._inspector.rank
        self._store = Store(settings, parallel.data_parallel_index * parallel.world_size + self._rank)
        self._mover: Mover = HostMover(self._store)
        #: By group, the parts that this worker holds of each block.
        self._parts: dict[int, list[_Part]] = {}
        self._marks = Marks(lambda group, block: self._inspector.numbers.is_clean(group, block))
        self._load_threads = ThreadPoolExecutor(_LOAD_THREADS, "kvkeep-load")
        self._save_threads = ThreadPoolExecutor(_SAVE_THREADS, "kvkeep-save")
        self._loads: dict[str, tuple[Load, _Moves]] = {}
        self._planned_saves: dict[int, Save] = {}
        self._saves: dict[int, _Moves] = {}
        #: For the next report.
        self._ended_saves: list[int] = []
        self._timings: list[Measurement] = []
        self._finished_to_step = 0

    def register(self, tensors: dict[str, torch.Tensor]) -> None:
        inspector = self._inspector
        inspector.register(self._cache, tensors, self._any_tp)
        if isinstance(inspector.splits, list):
            self._replicas = [split.replicas for split in inspector.splits]
        else:
            self._replicas = [tp_replicas(self._config, group) for group in self._cache.kv_cache_groups]
        block_tokens = {}
        for number in self._cache.prefix_cacheable_group_ids:
            if not (specs := layer_specs(group := self._cache.kv_cache_groups[number])):
                continue
            block_tokens[number] = next(iter(specs.values())).block_size * context_shards(self._config, group)
            shards = parts_of(inspector.shards, inspector.splits, number)
            slices = zip(*(tensors[name].tensor_split(len(shards), dim=1) for name in specs), strict=True)
            stacks = (stack_layers(list(layers), self._cache.num_blocks) for layers in slices)
            pages = [Pages(stack, inspector.is_cache_intact, inspector.is_cache_readable) for stack in stacks]
            self._parts[number] = list(map(_Part, shards, pages))
            if self._block_bytes(number) > sum(spec.page_size_bytes for spec in specs.values()):
                raise Unsupported("the KV tensors hold more blocks than vLLM's configuration says")
        sizes = (spec.block_size for group in self._cache.kv_cache_groups for spec in layer_specs(group).values())
        chunk_tokens = max(CHUNK_TOKENS, math.lcm(*block_tokens.values(), *sizes))
        largest = max(parts[0].pages.page_bytes * (chunk_tokens // block_tokens[n]) for n, parts in self._parts.items())
        self._mover = mover_for(self._store, pages[0].device, largest, max(map(len, self._parts.values())))

    def finish(self, last_step: int | None = None) -> None:
        """Returns once no transfer touches the KV cache. None will start for the plans up to `last_step` either."""
        self._finished_to_step = last_step or self._finished_to_step
        # Their step may not have filled their blocks.
        self._drop_planned_saves()
        under_way = [*self._saves.values(), *(moves for _, moves in self._loads.values())]
        wait([future for moves in under_way for _, future in moves])

    def begin_step(self, plan: Plan) -> None:
        """Call it before the step is queued: loads follow all the GPU work that is queued by then."""
        # vLLM skips `wait_for_save` in some steps, and a save that never started would hold its blocks for ever.
        self.start_saves()
        self._marks.begin_step(plan)
        if plan.inspect:
            self._inspector.inspect({number: self._block_bytes(number) for number in self._parts})
        # Under Ray, steps and other calls take different routes, so a plan can arrive after its `finish`.
        is_late = plan.number <= self._finished_to_step
        for request_id, planned in plan.loads.items():
            load = replace(planned, transfers=None) if is_late else planned
            self._loads[request_id] = load, self._start_load(load)
        self._planned_saves = plan.saves
        if is_late:
            self._drop_planned_saves()

    def start_saves(self) -> None:
        """Call it once the step that fills their blocks has been queued, the draft model's part too."""
        self._marks.end_step()
        saves, self._planned_saves = self._planned_saves, {}
        for number, save in saves.items():
            # Ranks that hold the same bytes take turns.
            transfers = [part for part in save.transfers if (number - self._rank) % self._replicas[part.group] == 0]
            if not (self._inspector.may_save(save.adapter) and self._marks.are_sound(save.context)):
                self._count_dropped(transfers)
                transfers = []
            self._saves[number] = self._start_save(save, transfers)

    def take_finished(self) -> tuple[set[str], set[str], set[int]]:
        """The requests whose loads have ended, those that must start from nothing, and the others' failed blocks."""
        # vLLM takes the counters next, and no step may follow the one that reports the last save.
        for number in [number for number, moves in self._saves.items() if _have_ended(moves)]:
            del self._saves[number]
            self._ended_saves.append(number)
        finished = {request_id for request_id, (_, moves) in self._loads.items() if _have_ended(moves)}
        failed, blocks = set(), set[int]()
        for request_id in finished:
            load, moves = self._loads.pop(request_id)
            lost = [run for transfer, future in moves for run in transfer.blocks[future.result() :]]
            if lost:
                wanted = sum(len(transfer.blocks) for transfer, _ in moves)
                log.warning("kvkeep: recomputing, as %d of %d objects did not arrive in time", len(lost), wanted)
            if load.transfers is None or (lost and not load.keeps_prefix):
                failed.add(request_id)
            else:
                blocks.update(block for run in lost for block in run)
        if finished:
            self._timings += self._store.load_clock.take_totals()
        return finished, failed, blocks - {DISCARD}

    def take_report(self) -> Report | None:
        report = self._inspector.take_report()
        report.saves, report.loads, report.spoilt_blocks = self._ended_saves, self._timings, self._marks.take_spoilt()
        self._ended_saves, self._timings = [], []
        return report if any(vars(report).values()) else None

    def end_threads(self) -> None:
        """Returns once no transfer touches the KV cache, whatever state the records are in."""
        self._load_threads.shutdown(cancel_futures=True)
        self._save_threads.shutdown()

    def close(self) -> None:
        self.end_threads()
        self._mover.close()
        self._store.close()

    def _drop_planned_saves(self) -> None:
        self._marks.abandon_step()
        saves, self._planned_saves = self._planned_saves, {}
        for number, save in saves.items():
            self._count_dropped(save.transfers)
            self._saves[number] = []

    def _block_bytes(self, group: int) -> int:
        return sum(part.pages.page_bytes for part in self._parts[group])

    def _start_load(self, load: Load) -> _Moves:
        deadline = time.monotonic() + load.timeout
        return [
            (transfer, self._load_threads.submit(self._load, load, transfer, part, part.pages.written(), deadline))
            for transfer in load.transfers or ()
            for part in self._parts.get(transfer.group, ())
        ]

    def _start_save(self, save: Save, transfers: list[Transfer]) -> _Moves:
        """One thread saves a transfer's parts in turn, so they cost the engine's thread no more than one would."""
        deadline = time.monotonic() + self._store.timeout
        return [
            (transfer, self._save_threads.submit(self._save, save, transfer, parts[0].pages.written(), deadline))
            for transfer in transfers
            if (parts := self._parts.get(transfer.group))
        ]

    @never_raises(0)
    def _load(self, load: Load, transfer: Transfer, part: _Part, after: _Event, deadline: float) -> int:
        keys = object_keys(load.keyspace, part.shard, transfer.group, transfer.names)
        return self._mover.load(keys, part.pages, transfer.blocks, after, deadline, load.cluster)

    @never_raises(0)
    def _save(self, save: Save, transfer: Transfer, after: _Event, deadline: float) -> int:
        if not self._is_sound(transfer, after):
            self._count_dropped([transfer])
            return 0
        saved, options = [], transfer.options._replace(key_space=str(save.keyspace))
        for shard, pages in self._parts[transfer.group]:
            keys = object_keys(save.keyspace, shard, transfer.group, transfer.names)
            saved.append(self._mover.save(keys, pages, transfer.blocks, after, deadline, options, save.cluster))
        return min(saved)

    def _count_dropped(self, transfers: list[Transfer]) -> None:
        counters.add(dropped_saves=sum(len(it.blocks) * len(self._parts.get(it.group, ())) for it in transfers))

    @never_raises(False)
    def _is_sound(self, transfer: Transfer, after: _Event) -> bool:
        if after is not None:
            after.synchronize()
        blocks = (block for run in transfer.blocks for block in run)
        return self._inspector.is_cache_readable() and self._inspector.numbers.are_sound(transfer.group, blocks)


def _have_ended(moves: _Moves) -> bool:
    return all(future.done() for _, future in moves)

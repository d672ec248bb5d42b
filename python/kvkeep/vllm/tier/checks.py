"""The worker's side. It vouches for each copy to host memory, and the scheduler drops those that a worker doesn't."""

from __future__ import annotations

import itertools
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Any

from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorWorkerMetadata

from ...adapter.errors import never_raises
from ...adapter.settings import Settings
from ...adapter.state import State
from ..barrier import finish_method
from ..inspector import Inspector
from ..messages import Adapter, Report


@dataclass
class Step:
    """The attribute `kvkeep` of vLLM's plan for a step."""

    #: As in `Plan`.
    inspect: bool
    number: int
    #: The copies to check, by job, each with the LoRA adapter that its keys assume.
    copies: dict[int, Adapter | None]


@dataclass
class WorkerReport(KVConnectorWorkerMetadata):  # type: ignore[misc]
    #: vLLM's own report, if it has one.
    theirs: Any
    ours: Report
    #: The copies that have ended, once for each worker that vouches for them.
    sound_copies: list[int] = field(default_factory=list)

    def aggregate(self, other: WorkerReport) -> WorkerReport:
        theirs = self.theirs.aggregate(other.theirs) if self.theirs and other.theirs else self.theirs or other.theirs
        return WorkerReport(theirs, self.ours.aggregate(other.ours), self.sound_copies + other.sound_copies)


class Checks:
    """vLLM starts a copy a step after it is planned. So the blocks are checked before, and the canary afterwards."""

    def __init__(self, config: Any, cache: Any, settings: Settings) -> None:
        self._groups: tuple[int, ...] = cache.prefix_cacheable_group_ids
        self.inspector = Inspector(config, settings.model_id, finish_method(settings), self._doubt_copies)
        self._sound: set[int] = set()
        self._doubted_to_step = 0
        self._fault: State | None = None

    def begin_step(self, step: Step) -> None:
        if step.inspect and not self._inspect():
            self._fault = State.FAILED
        step.inspect = False

    @never_raises(False)
    def _inspect(self) -> bool:
        self.inspector.inspect(block_bytes={})
        return True

    @never_raises(None)
    def check(self, plan: Any, jobs: Iterable[int]) -> None:
        """Call it once the step that fills their blocks has been queued."""
        step: Step = plan.kvkeep
        for job in step.copies.keys() & jobs if step.number > self._doubted_to_step else ():
            if self.inspector.may_save(step.copies.pop(job)) and self._are_sound(plan.store_jobs[job].src_spec):
                self._sound.add(job)

    def report(self, theirs: Any) -> WorkerReport | None:
        ended = self._sound.intersection(theirs.completed_jobs if theirs else ())
        self._sound -= ended
        sound = list(ended) if ended and self.inspector.is_cache_intact() else []
        ours, self._fault = self.inspector.take_report().aggregate(Report(fault=self._fault)), None
        return WorkerReport(theirs, ours, sound) if theirs or ours != Report() else None

    def _are_sound(self, source: Any) -> bool:
        blocks, groups = iter(source.block_ids.tolist()), zip(self._groups, source.group_sizes, strict=True)
        # Memory that has been released can't be read.
        return self.inspector.is_cache_intact() and all(
            self.inspector.numbers.are_sound(group, list(itertools.islice(blocks, size))) for group, size in groups
        )

    def _doubt_copies(self, last_step: int | None = None) -> None:
        """Something is about to touch the KV cache, and the copies that are under way may read what it leaves."""
        self._sound.clear()
        self._doubted_to_step = last_step or self._doubted_to_step

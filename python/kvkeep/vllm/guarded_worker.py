"""A bug in a worker's connector costs only the cache.

vLLM parks a request until every worker has reported its load, and the scheduler holds a save's blocks likewise. So what
a worker owes is noted here, apart from the code that does the work. After a bug that code never runs again: its threads
end, each load is reported as failed and each save as ended, and the scheduler is told to turn the cache off.
"""

from __future__ import annotations

from collections.abc import Callable
from typing import Any, TypeVar

import torch

from ..adapter.errors import report_bug
from ..adapter.settings import Settings
from ..adapter.state import State
from .messages import Plan, Report
from .worker import Worker

T = TypeVar("T")


class GuardedWorker:
    """Its methods are `Worker`'s."""

    def __init__(self, config: Any, cache: Any, settings: Settings) -> None:
        self._owed_loads: set[str] = set()
        self._owed_saves: set[int] = set()
        self._failed_blocks: set[int] = set()
        self._has_failed = self._has_told = False
        self._worker = Worker(config, cache, settings, self.finish)

    def register(self, tensors: dict[str, torch.Tensor]) -> None:
        self._worker.register(tensors)

    def finish(self, last_step: int | None = None) -> None:
        self._run(self._worker.finish, last_step)

    def begin_step(self, plan: Plan) -> None:
        self._owed_loads.update(plan.loads)
        self._owed_saves.update(plan.saves)
        self._run(self._worker.begin_step, plan)
        # vLLM may hand the same plan over twice.
        plan.loads, plan.saves, plan.inspect = {}, {}, False

    def start_saves(self) -> None:
        self._run(self._worker.start_saves)

    def take_finished(self) -> tuple[set[str], set[str]]:
        """The requests whose loads have ended, and those of them that must start again from nothing."""
        owed = self._owed_loads
        finished, failed, blocks = self._run(self._worker.take_finished) or (set(owed), set(owed), set())
        owed -= finished
        self._failed_blocks |= blocks
        return finished, failed

    def take_failed_blocks(self) -> set[int]:
        failed, self._failed_blocks = self._failed_blocks, set()
        return failed

    def take_report(self) -> Report | None:
        report = self._run(self._worker.take_report)
        if self._has_failed and (self._owed_saves or not self._has_told):
            report, self._has_told = Report(list(self._owed_saves), fault=State.FAILED), True
        if report:
            self._owed_saves.difference_update(report.saves)
        return report

    def close(self) -> None:
        self._worker.close()

    def _run(self, method: Callable[..., T], *args: object) -> T | None:
        if self._has_failed:
            return None
        try:
            return method(*args)
        except Exception:
            self._has_failed = True
            report_bug("in a worker; RUNNING WITHOUT THE CACHE")
            self._worker.end_threads()
            return None

"""Times loads that run side by side. Time in which they overlap counts once, so bytes over seconds is a link's rate."""

from __future__ import annotations

import threading
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field

from .. import Origin
from .costs import Costs, Sizes
from .counters import counters


@dataclass
class Measurement:
    """The bytes that arrived from each origin. An origin that was waited for in vain is listed with none."""

    sizes: Sizes = field(default_factory=Counter)
    seconds: float = 0


class _BusyTime:
    """A union of intervals, each of which ends no sooner than the one added before it."""

    def __init__(self) -> None:
        self._intervals: list[tuple[float, float]] = []

    def add(self, began: float, ended: float) -> float:
        """How much the union has grown."""
        covered = 0.0
        while self._intervals and self._intervals[-1][1] >= began:
            start, end = self._intervals.pop()
            covered += end - start
            began = min(began, start)
        self._intervals.append((began, ended))
        return ended - began - covered

    def forget_before(self, moment: float) -> None:
        self._intervals = [interval for interval in self._intervals if interval[1] >= moment]


class LoadClock:
    """A load's time goes to its farthest origin. So a slow link does not make the local cache look slow."""

    def __init__(self, costs: Costs) -> None:
        self._costs = costs
        self._lock = threading.Lock()
        self._starts: list[float] = []
        self._busy = _BusyTime()
        self._busy_by_origin = {origin: _BusyTime() for origin in Origin}
        self._totals: dict[Origin, Measurement] = {}

    @contextmanager
    def timing(self) -> Iterator[Sizes]:
        """The load fills in its `Measurement.sizes`."""
        sizes: Sizes = Counter()
        with self._lock:
            self._starts.append(began := time.monotonic())
        try:
            yield sizes
        finally:
            self._end(began, sizes)

    def take_totals(self) -> list[Measurement]:
        """What has been loaded since the last call, for `Costs.loaded` in another process."""
        with self._lock:
            totals, self._totals = self._totals, {}
        return list(totals.values())

    def _end(self, began: float, sizes: Sizes) -> None:
        counters.add(local_bytes=sizes[Origin.LOCAL], peer_bytes=sizes[Origin.PEER], node_bytes=sizes[Origin.NODE])
        # Whether peers will send a node's bytes is not known before a load, so one rate has to cover both.
        if Origin.PEER in sizes:
            sizes[Origin.NODE] += sizes.pop(Origin.PEER)
        with self._lock:
            now = time.monotonic()
            counters.add(loaded_bytes=sizes.total(), load_seconds=self._busy.add(began, now))
            if sizes:
                farthest = max(sizes)
                seconds = self._busy_by_origin[farthest].add(began, now)
                self._costs.loaded(sizes, seconds)
                total = self._totals.setdefault(farthest, Measurement())
                total.sizes.update(sizes)
                total.seconds += seconds
            self._starts.remove(began)
            for busy in self._busy, *self._busy_by_origin.values():
                busy.forget_before(min(self._starts, default=now))

"""The adapter's counters and its state, as `sglang:kvkeep_*` in SGLang's `/metrics`."""

from __future__ import annotations

import functools
from typing import Any

from ..adapter.counters import SERIES, counters
from ..adapter.state import GAUGE, LABELS, MEANING, State


def publish(state: State) -> None:
    """SGLang asks on each step if it serves metrics, and its `/metrics` combines those of all its processes."""
    for name, amount in counters.take().items():
        _series()[name].inc(amount)
    _show(state)


@functools.lru_cache(1)
def _show(state: State) -> None:
    state.show(_series()[GAUGE])


@functools.cache
def _series() -> dict[str, Any]:
    # Imported late, as SGLang does: the library reads its settings on import.
    from prometheus_client import Counter, Gauge

    series = {name: Counter(f"sglang:kvkeep_{name}_total", meaning) for name, meaning in SERIES.items()}
    return {**series, GAUGE: Gauge(f"sglang:{GAUGE}", MEANING, LABELS, multiprocess_mode="livemax")}

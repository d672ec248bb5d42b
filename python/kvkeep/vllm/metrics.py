"""The adapter's counters and its state, as `vllm:kvkeep_*` in vLLM's `/metrics` and in its periodic log line."""

from __future__ import annotations

from typing import Any

from prometheus_client import Counter, Gauge
from vllm.distributed.kv_transfer.kv_connector.v1.metrics import KVConnectorPromMetrics, KVConnectorStats

from ..adapter.counters import SERIES
from ..adapter.state import GAUGE, LABELS, MEANING, State

STATE = "state"


class Stats(KVConnectorStats):  # type: ignore[misc]
    """`data` holds what each counter has gained, and under `STATE` the name of a new state."""

    def reset(self) -> None:
        self.data.clear()

    def aggregate(self, other: Stats) -> Stats:
        for name, amount in other.data.items():
            self.data[name] = amount if name == STATE else self.data.get(name, 0) + amount
        return self

    def reduce(self) -> dict[str, object]:
        return {name: amount if name == STATE else round(amount, 3) for name, amount in self.data.items()}

    def is_empty(self) -> bool:
        return not self.data


class Metrics(KVConnectorPromMetrics):  # type: ignore[misc]
    def __init__(
        self, config: Any, types: Any, labels: list[str], values: dict[int, list[object]], state: State | None = None
    ) -> None:
        super().__init__(config, types, labels, values)
        self._counters: dict[tuple[str, int], Any] = {}
        for name, meaning in SERIES.items():
            family = types[Counter](name=f"vllm:kvkeep_{name}", documentation=meaning, labelnames=labels)
            self._counters |= {(name, engine): family.labels(*values[engine]) for engine in values}
        # Of several API servers only one hears of a change, and another may start later.
        self._state = types[Gauge](
            name=f"vllm:{GAUGE}", documentation=MEANING, labelnames=[*labels, *LABELS], multiprocess_mode="mostrecent"
        )
        for engine in values:
            for it in State:
                self._state.labels(*values[engine], *it.value)
            if state:
                state.show(self._state, values[engine])

    def observe(self, transfer_stats_data: dict[str, Any], engine_idx: int = 0) -> None:
        for name, amount in transfer_stats_data.items():
            if name == STATE:
                State[amount].show(self._state, self.per_engine_labelvalues[engine_idx])
            else:
                self._counters[name, engine_idx].inc(amount)

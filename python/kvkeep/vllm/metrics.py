"""The adapter's counters, as `vllm:kvkeep_*_total` in vLLM's `/metrics` and in its periodic log line."""

from __future__ import annotations

from typing import Any

from prometheus_client import Counter
from vllm.distributed.kv_transfer.kv_connector.v1.metrics import KVConnectorPromMetrics, KVConnectorStats

from ..adapter.counters import SERIES


class Stats(KVConnectorStats):  # type: ignore[misc]
    """`data` holds what each counter has gained."""

    def reset(self) -> None:
        self.data.clear()

    def aggregate(self, other: Stats) -> Stats:
        for name, amount in other.data.items():
            self.data[name] = self.data.get(name, 0) + amount
        return self

    def reduce(self) -> dict[str, float]:
        return {name: round(amount, 3) for name, amount in self.data.items()}

    def is_empty(self) -> bool:
        return not self.data


class Metrics(KVConnectorPromMetrics):  # type: ignore[misc]
    def __init__(self, config: Any, types: Any, labels: list[str], values: dict[int, list[object]]) -> None:
        super().__init__(config, types, labels, values)
        self._counters: dict[tuple[str, int], Any] = {}
        for name, meaning in SERIES.items():
            family = types[Counter](name=f"vllm:kvkeep_{name}", documentation=meaning, labelnames=labels)
            self._counters |= {(name, engine): family.labels(*values[engine]) for engine in values}

    def observe(self, transfer_stats_data: dict[str, float], engine_idx: int = 0) -> None:
        for name, amount in transfer_stats_data.items():
            self._counters[name, engine_idx].inc(amount)

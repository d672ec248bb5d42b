"""Passes each of vLLM's calls to the scheduler's side or the worker's."""

from __future__ import annotations

from typing import Any

import torch
from vllm.distributed.kv_transfer.kv_connector.factory import KVConnectorFactory
from vllm.distributed.kv_transfer.kv_connector.v1.base import (
    KVConnectorBase_V1,
    KVConnectorRole,
    KVConnectorTransferResults,
    SupportsHMA,
)

from ..adapter.counters import counters
from ..adapter.errors import never_raises
from ..adapter.intercept import find_caller
from ..adapter.settings import Settings
from ..adapter.state import State
from .engine import recompute_failed_loads
from .fallback import makes_connector, starts_connector
from .guarded_worker import GuardedWorker
from .identity import require_supported
from .messages import Plan, Report
from .metrics import STATE, Metrics, Stats
from .scheduler import Scheduler
from .uncached import Failed


class KvkeepConnector(KVConnectorBase_V1, SupportsHMA):  # type: ignore[misc]
    # A miss costs only time, so vLLM need not guard a hand-over.
    requires_kv_delivery = False
    supports_transfer_polling = True
    #: What `fallback` turns it into.
    stand_in = Failed
    _reported_state: State | None = None

    @makes_connector
    def __init__(self, vllm_config: Any, role: KVConnectorRole, kv_cache_config: Any) -> None:
        settings = Settings.parse(vllm_config.kv_transfer_config.kv_connector_extra_config)
        require_supported(vllm_config, kv_cache_config, settings)
        if role == KVConnectorRole.WORKER:
            self._worker = GuardedWorker(vllm_config, kv_cache_config, settings)
            return
        recompute_failed_loads(self)
        has_siblings = find_caller("MultiConnector") is not None
        self._scheduler = Scheduler(vllm_config, kv_cache_config, settings, has_siblings=has_siblings)

    def shutdown(self) -> None:
        (self._worker if self.role == KVConnectorRole.WORKER else self._scheduler).close()

    @classmethod
    def only_restores_canonical_kv(cls, kv_transfer_config: Any) -> bool:
        return True

    # Metrics.

    @never_raises(None)
    def get_kv_connector_stats(self) -> Stats | None:
        news: dict[str, Any] = counters.take()
        if self.role == KVConnectorRole.SCHEDULER and (state := self._scheduler.state) is not self._reported_state:
            news[STATE], self._reported_state = state.name, state
        return Stats(news) if news else None

    @classmethod
    def build_kv_connector_stats(cls, data: dict[str, Any] | None = None) -> Stats:
        return Stats(dict(data or {}))

    @classmethod
    def build_prom_metrics(
        cls, vllm_config: Any, metric_types: Any, labelnames: list[str], per_engine_labelvalues: Any
    ) -> Metrics:
        return Metrics(vllm_config, metric_types, labelnames, per_engine_labelvalues)

    # Scheduler side.

    @starts_connector
    def bind_kv_cache_manager(self, kv_cache_manager: Any) -> None:
        self._scheduler.bind(kv_cache_manager)

    def on_new_request(self, request: Any) -> None:
        self._scheduler.arrive(request)

    def may_load_async(self, request: Any) -> bool:
        """Every request then waits in one queue, in order. Those left out of it would be passed by each hit."""
        return bool(self._kv_transfer_config.is_kv_consumer)

    def get_num_new_matched_tokens(self, request: Any, num_computed_tokens: int) -> tuple[int | None, bool]:
        tokens = self._scheduler.loadable_tokens(request, num_computed_tokens)
        return tokens, bool(tokens)

    def update_state_after_alloc(self, request: Any, blocks: Any, num_external_tokens: int) -> None:
        self._scheduler.admit(request, blocks.get_block_ids() if num_external_tokens else (), num_external_tokens)

    def build_connector_meta(self, scheduler_output: Any) -> Plan:
        return self._scheduler.take_plan(scheduler_output)

    def update_connector_output(self, connector_output: Any) -> None:
        self._scheduler.update(connector_output.kv_connector_worker_meta, connector_output.finished_recving or set())

    def request_finished(self, request: Any, block_ids: Any) -> tuple[bool, None]:
        self._scheduler.finish(request)
        return False, None

    request_finished_all_groups = request_finished

    def take_events(self) -> list[Any]:
        return list(self._scheduler.take_events())

    def has_pending_block_frees(self) -> bool:
        return self._scheduler.saves_will_free_blocks

    def has_pending_push_work(self) -> bool:
        return self._scheduler.needs_step

    def reset_cache(self) -> bool:
        """Keys follow the weights, so nothing in the cluster goes stale."""
        return True

    # Worker side. Whole blocks move between steps, so the calls for each layer do nothing.

    @starts_connector
    def register_kv_caches(self, kv_caches: dict[str, torch.Tensor]) -> None:
        self._worker.register(kv_caches)

    def unregister_kv_caches(self) -> None:
        """vLLM 0.36 calls this before it takes the KV cache away."""
        self._worker.finish()

    def bind_connector_metadata(self, connector_metadata: Plan) -> None:
        # This precedes the forward pass. `start_load_kv` follows it, and a load started there could put
        # nothing on the GPU until the whole pass had run.
        super().bind_connector_metadata(connector_metadata)
        self._worker.begin_step(connector_metadata)

    def start_load_kv(self, forward_context: Any, **kwargs: Any) -> None:
        pass

    def wait_for_layer_load(self, layer_name: str) -> None:
        pass

    def save_kv_layer(self, layer_name: str, kv_layer: Any, attn_metadata: Any, **_: Any) -> None:
        pass

    def wait_for_save(self) -> None:
        self._worker.start_saves()

    def get_transfer_results(self, finished_req_ids: set[str]) -> KVConnectorTransferResults:
        finished, failed = self._worker.take_finished()
        return KVConnectorTransferResults(finished_recving=finished, failed_recving=failed)

    def get_block_ids_with_load_errors(self) -> set[int]:
        return self._worker.take_failed_blocks()

    def build_connector_worker_meta(self) -> Report | None:
        return self._worker.take_report()


# `MultiConnector` finds the class of each child's statistics by its name alone.
KVConnectorFactory.register_connector("KvkeepConnector", "kvkeep.vllm", "KvkeepConnector")

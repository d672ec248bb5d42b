"""A connector that finds and saves nothing. It needs only vLLM's connector interface."""

from __future__ import annotations

from typing import Any

from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorBase_V1, KVConnectorMetadata, SupportsHMA

from ..adapter.counters import counters
from ..adapter.errors import never_raises
from ..adapter.intercept import find_caller
from ..adapter.state import State
from .inputs import clean_transfer_params


class _NoPlan(KVConnectorMetadata):  # type: ignore[misc]
    pass


class Uncached(KVConnectorBase_V1, SupportsHMA):  # type: ignore[misc]
    requires_kv_delivery = False

    def bind_kv_cache_manager(self, kv_cache_manager: Any) -> None:
        """vLLM would keep freed blocks for a step, lest a load get them, and a forced reset would fail on those."""
        scheduler = find_caller("SchedulerInterface")
        if getattr(scheduler, "connector", None) is self:
            scheduler.defer_block_free = False

    @never_raises(None)
    def on_new_request(self, request: Any) -> None:
        clean_transfer_params(request)

    def get_num_new_matched_tokens(self, *args: Any, **kwargs: Any) -> tuple[int, bool]:
        return 0, False

    def build_connector_meta(self, *args: Any, **kwargs: Any) -> _NoPlan:
        return _NoPlan()

    def request_finished_all_groups(self, *args: Any, **kwargs: Any) -> tuple[bool, None]:
        return False, None

    def _do_nothing(self, *args: Any, **kwargs: Any) -> None:
        pass

    update_state_after_alloc = start_load_kv = wait_for_layer_load = save_kv_layer = wait_for_save = _do_nothing


class Untested(Uncached):
    """It says in the gauge why it caches nothing. vLLM asks the class for its metrics, in the API server's process."""

    @classmethod
    @never_raises(None)
    def build_prom_metrics(
        cls, vllm_config: Any, metric_types: Any, labelnames: list[str], per_engine_labelvalues: Any
    ) -> Any:
        # Under an unknown release this import may fail, which must cost only the gauge.
        from .metrics import Metrics

        return Metrics(vllm_config, metric_types, labelnames, per_engine_labelvalues, State.UNTESTED)


class Failed(Uncached):
    """It has the metrics of the real connector that it was. It asks for one step, whose output carries the news."""

    _has_reported = False

    def has_pending_push_work(self) -> bool:
        return not self._has_reported

    @never_raises(None)
    def get_kv_connector_stats(self) -> Any:
        has_reported, self._has_reported = self._has_reported, True
        from .metrics import STATE, Stats

        return None if has_reported else Stats({**counters.take(), STATE: State.FAILED.name})

"""A connector that finds and saves nothing. It needs only vLLM's connector interface."""

from __future__ import annotations

from typing import Any

from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorBase_V1, KVConnectorMetadata, SupportsHMA

from ..adapter.errors import never_raises
from ..adapter.intercept import find_caller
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

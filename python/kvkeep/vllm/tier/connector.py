"""vLLM's offloading connector, with `Guard` beside its scheduler's side and `Checks` beside each worker's."""

from __future__ import annotations

import copy
from typing import Any

from vllm.distributed.kv_transfer.kv_connector.v1 import offloading_connector
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorRole

from ...adapter.identity import Unsupported
from ..fallback import makes_connector, starts_connector
from ..heads import why_not_split
from ..identity import require_supported
from .checks import Checks, WorkerReport
from .guard import Guard
from .options import settings_of, with_tier


class OffloadingConnector(offloading_connector.OffloadingConnector):  # type: ignore[misc]
    @makes_connector
    def __init__(self, vllm_config: Any, role: KVConnectorRole, kv_cache_config: Any) -> None:
        settings, with_ours = settings_of(vllm_config), with_tier(vllm_config)
        require_supported(vllm_config, kv_cache_config, settings)
        try:
            super().__init__(with_ours, role, kv_cache_config)
        except Exception as error:
            # Such as a missing size. It would stop the start without kvkeep too.
            raise Unsupported(f"vLLM's offloading could not start: {error}") from error
        # Only in this layout can a chunk be the same at any tensor parallelism.
        is_canonical = with_ours.kv_transfer_config.kv_connector_extra_config.get("canonical_layout")
        self._any_tp = bool(is_canonical) and why_not_split(vllm_config, kv_cache_config, settings) is None
        if role == KVConnectorRole.WORKER:
            self._checks = Checks(vllm_config, kv_cache_config, settings)
        else:
            self._guard = Guard(vllm_config, kv_cache_config, settings, self.connector_scheduler, self._any_tp)

    @classmethod
    def build_prom_metrics(cls, vllm_config: Any, *args: Any, **kwargs: Any) -> Any:
        return super().build_prom_metrics(with_tier(vllm_config), *args, **kwargs)

    def shutdown(self) -> None:
        if self.role == KVConnectorRole.SCHEDULER:
            self._guard.close()
        super().shutdown()

    # Scheduler side.

    @starts_connector
    def bind_kv_cache_manager(self, kv_cache_manager: Any) -> None:
        super().bind_kv_cache_manager(kv_cache_manager)
        self._guard.bind(kv_cache_manager)

    def on_new_request(self, request: Any) -> None:
        # This comes first, as it also mends parameters of which vLLM's offloading would die.
        self._guard.arrive(request)
        super().on_new_request(request)

    def get_num_new_matched_tokens(self, request: Any, num_computed_tokens: int) -> Any:
        if not self._guard.ask(request, num_computed_tokens):
            return None, False
        return super().get_num_new_matched_tokens(request, num_computed_tokens)

    def update_state_after_alloc(self, request: Any, blocks: Any, num_external_tokens: int) -> None:
        self._guard.admit(request, num_external_tokens)
        super().update_state_after_alloc(request, blocks, num_external_tokens)

    def build_connector_meta(self, scheduler_output: Any) -> Any:
        self._guard.begin_plan(scheduler_output.num_scheduled_tokens)
        plan = super().build_connector_meta(scheduler_output)
        plan.kvkeep = self._guard.end_plan(plan, scheduler_output.num_scheduled_tokens)
        return plan

    def update_connector_output(self, connector_output: Any) -> None:
        if report := connector_output.kv_connector_worker_meta:
            self._guard.update(report)
            connector_output = copy.copy(connector_output)
            connector_output.kv_connector_worker_meta = report.theirs
        super().update_connector_output(connector_output)

    def request_finished(self, request: Any, block_ids: Any) -> Any:
        self._guard.finish(request)
        return super().request_finished(request, block_ids)

    def request_finished_all_groups(self, request: Any, block_ids: Any) -> Any:
        self._guard.finish(request)
        return super().request_finished_all_groups(request, block_ids)

    def take_events(self) -> list[Any]:
        return [*super().take_events(), *self._guard.take_events()]

    def has_pending_push_work(self) -> bool:
        return self._guard.needs_step or bool(super().has_pending_push_work())

    # Worker side.

    def register_kv_caches(self, kv_caches: dict[str, Any]) -> None:
        super().register_kv_caches(kv_caches)
        self._register(kv_caches)

    @starts_connector
    def _register(self, kv_caches: dict[str, Any]) -> None:
        self._checks.inspector.register(self._kv_cache_config, kv_caches, self._any_tp)

    def handle_preemptions(self, kv_connector_metadata: Any) -> None:
        """vLLM starts these copies before the step, which may write over their blocks."""
        self._checks.check(kv_connector_metadata, kv_connector_metadata.jobs_to_flush or ())
        super().handle_preemptions(kv_connector_metadata)

    def bind_connector_metadata(self, connector_metadata: Any) -> None:
        super().bind_connector_metadata(connector_metadata)
        self._checks.begin_step(connector_metadata.kvkeep)

    def wait_for_save(self) -> None:
        self._checks.check(plan := self._get_connector_metadata(), plan.store_jobs)
        super().wait_for_save()

    def build_connector_worker_meta(self) -> WorkerReport | None:
        return self._checks.report(super().build_connector_worker_meta())

"""The vLLM connector: `"kv_connector": "KvkeepConnector", "kv_connector_module_path": "kvkeep.vllm"`.

vLLM makes one in its scheduler and one in each worker. This class only passes calls to that side.
"""

from __future__ import annotations

from typing import Any

import torch
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorBase_V1, KVConnectorRole

from ..adapter.store import Settings, log
from .identity import require_supported
from .messages import Layout, Plan, Saved
from .scheduler import Scheduler
from .worker import Worker

__all__ = ["KvkeepConnector"]


class KvkeepConnector(KVConnectorBase_V1):  # type: ignore[misc]
    def __init__(self, vllm_config: Any, role: KVConnectorRole, kv_cache_config: Any) -> None:
        super().__init__(vllm_config, role, kv_cache_config)
        transfer = vllm_config.kv_transfer_config
        settings = Settings.parse(transfer.kv_connector_extra_config)
        require_supported(vllm_config, kv_cache_config)
        if role == KVConnectorRole.WORKER:
            self._worker = Worker(vllm_config, kv_cache_config, settings)
            return
        if transfer.kv_load_failure_policy != "recompute":
            # The scheduler reads the policy just after it makes this connector. Under a
            # MultiConnector this is a copy, and only the operator can change the original.
            log.warning(
                "kvkeep: kv_load_failure_policy=%r would turn a cache miss into a failed request, "
                "so this connector sets 'recompute'. Under MultiConnector, set it there yourself.",
                transfer.kv_load_failure_policy,
            )
            transfer.kv_load_failure_policy = "recompute"
        self._scheduler = Scheduler(vllm_config, kv_cache_config, settings)

    @property
    def requires_kv_delivery(self) -> bool:
        return False

    def shutdown(self) -> None:
        (self._worker if self.role == KVConnectorRole.WORKER else self._scheduler).close()

    # Scheduler side.

    def bind_gpu_block_pool(self, gpu_block_pool: Any) -> None:
        self._scheduler.block_pool = gpu_block_pool

    def set_xfer_handshake_metadata_pp_aware(self, metadata: dict[Any, Layout]) -> None:
        self._scheduler.layouts = [layout.keyspace for layout in metadata.values()]

    def on_new_request(self, request: Any) -> None:
        self._scheduler.track(request)

    def get_num_new_matched_tokens(self, request: Any, num_computed_tokens: int) -> tuple[int | None, bool]:
        tokens = self._scheduler.loadable_tokens(request, num_computed_tokens)
        return tokens, bool(tokens)

    def update_state_after_alloc(self, request: Any, blocks: Any, num_external_tokens: int) -> None:
        if num_external_tokens:
            self._scheduler.plan_load(request, blocks.get_block_ids()[0], num_external_tokens)

    def build_connector_meta(self, scheduler_output: Any) -> Plan:
        return self._scheduler.take_plan(scheduler_output)

    def update_connector_output(self, connector_output: Any) -> None:
        if connector_output.kv_connector_worker_meta is not None:
            self._scheduler.release(connector_output.kv_connector_worker_meta)

    def request_finished(self, request: Any, block_ids: list[int]) -> tuple[bool, None]:
        self._scheduler.forget(request)
        return False, None

    def has_pending_push_work(self) -> bool:
        return self._scheduler.is_saving()

    def reset_cache(self) -> bool:
        self._scheduler.go_private()
        return True

    # Worker side. Whole blocks move between steps, so the calls for each layer do nothing.

    def register_kv_caches(self, kv_caches: dict[str, torch.Tensor]) -> None:
        self._worker.register(kv_caches)

    def get_handshake_metadata(self) -> Layout:
        return Layout(self._worker.keyspace)

    def bind_connector_metadata(self, connector_metadata: Plan) -> None:
        # This precedes the forward pass. `start_load_kv` follows it, and a load started there could put
        # nothing on the GPU until the whole pass had run.
        super().bind_connector_metadata(connector_metadata)
        self._worker.start_loads(connector_metadata)

    def start_load_kv(self, forward_context: Any, **kwargs: Any) -> None:
        pass

    def wait_for_layer_load(self, layer_name: str) -> None:
        pass

    def save_kv_layer(self, layer_name: str, kv_layer: Any, attn_metadata: Any, **_: Any) -> None:
        pass

    def wait_for_save(self) -> None:
        pass

    def get_finished(self, finished_req_ids: set[str]) -> tuple[None, set[str]]:
        # This follows every forward pass. `wait_for_save` is put off under speculative decoding, and a
        # save that never started would hold its blocks for ever.
        if self.has_connector_metadata():
            self._worker.start_saves(self._get_connector_metadata())
        return None, self._worker.take_finished_loads()

    def get_block_ids_with_load_errors(self) -> set[int]:
        return self._worker.take_failed_blocks()

    def build_connector_worker_meta(self) -> Saved | None:
        return self._worker.take_finished_saves()

"""LMCache's connector for vLLM, with all that its keys leave out put into each request's salt.

LMCache knows state by the model's name, the tokens and the salt, in its own memory as well as in kvkeep. A request
whose state can't be named gets a salt that no other server has.
"""

from __future__ import annotations

import secrets
from collections.abc import Callable, Hashable
from typing import Any

from lmcache.integration.vllm.lmcache_mp_connector import LMCacheMPConnector
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorRole

from ..adapter.costs import Ratio
from ..adapter.errors import log, never_raises
from ..adapter.identity import Unsupported
from ..adapter.intercept import find_caller, intercept
from ..adapter.tensors import digest_tensors
from ..vllm.barrier import Barrier, before_cache_loss
from ..vllm.identity import model_keyspace, require_causal, shard_keyspace
from ..vllm.lora import ServerAdapters
from ..vllm.names import describe_medium
from ..vllm.prefill_clock import PrefillClock
from ..vllm.provenance import Labels
from ..vllm.weights import HARMLESS_CALLS, digest_modules, identify_weights
from .prefill import PREFILL_HINT
from .salts import KEYSPACE_HINT, salt_for

#: The name under which vLLM's worker has `_finish_copies`.
_FINISH_METHOD = "kvkeep_finish_lmcache_copies"
#: Tells a worker that the request's salt is this server's alone.
_PRIVATE_HINT = "kvkeep.is_private"
_HARMLESS_CALLS = {
    *HARMLESS_CALLS,
    *("add_lora", "remove_lora", "pin_lora", "get_supported_tasks", "get_kv_connector_handshake_metadata"),
}


def require_one_server(options: dict[str, Any]) -> None:
    """LMCache numbers each server's workers from 0, so the servers would give their different shards the same keys."""
    urls = options.get("lmcache.mp.server_urls") or []
    if sum(1 for url in (urls.split(",") if isinstance(urls, str) else urls) if url.strip()) > 1:
        raise Unsupported("with several lmcache.mp.server_urls, LMCache gives different ranks' state the same keys")


def _describe_worker(worker: Any) -> tuple[str, str]:
    """LMCache's keys number the workers, but don't say which layers and heads each holds, or in what layout."""
    return worker.kvkeep_shard.digest.hex(), digest_modules(worker)


def _is_private(request: Any) -> bool:
    return bool((request.request_configs or {}).get(_PRIVATE_HINT))


class LMCacheConnector(LMCacheMPConnector):  # type: ignore[misc]
    def __init__(self, vllm_config: Any, role: KVConnectorRole, kv_cache_config: Any) -> None:
        require_causal(vllm_config, kv_cache_config)
        require_one_server(vllm_config.kv_transfer_config.kv_connector_extra_config)
        super().__init__(vllm_config, role, kv_cache_config)
        if role != KVConnectorRole.SCHEDULER:
            self._has_lost_cache = False
            return
        model_id = vllm_config.kv_transfer_config.kv_connector_extra_config.get("kvkeep.model_id")
        executor = find_caller("EngineCore").model_executor
        server = model_keyspace(vllm_config, identify_weights(vllm_config, model_id, executor))
        self._keyspace = server.narrow(workers=executor.collective_rpc(_describe_worker))
        self._private = self._keyspace.private()
        #: vLLM's own caches know an adapter or an image by a label, and go on serving its first meaning.
        self._labels = Labels()
        self._tokens_per_second = Ratio()
        self._clock = PrefillClock(self._tokens_per_second.add)
        self._barrier = Barrier(executor, _FINISH_METHOD)
        intercept(executor, "collective_rpc", self._call_workers)

    def register_kv_caches(self, kv_caches: dict[str, Any]) -> None:
        config, parallel = self._vllm_config, self._vllm_config.parallel_config
        shard = shard_keyspace(config, self._kv_cache_config, kv_caches, parallel.rank % parallel.world_size)
        # The scheduler's connector, which is made later, can call a worker but not its connector.
        worker = find_caller("WorkerBase")
        worker.kvkeep_shard = shard
        setattr(worker, _FINISH_METHOD, self._finish_copies)
        before_cache_loss(worker, self._prepare_for_cache_loss)
        super().register_kv_caches(kv_caches)

    def build_connector_meta(self, scheduler_output: Any) -> Any:
        self._clock.step(scheduler_output.num_scheduled_tokens)
        plan = super().build_connector_meta(scheduler_output)
        # LMCache ends its copies from a preempted request's blocks only after vLLM 0.32 may have zeroed them.
        if plan.need_flush_before_forward and self._kv_cache_config.needs_kv_cache_zeroing:
            self._barrier.wait()
        self._barrier.next_step(starts_transfers=True)
        return plan

    def wait_for_save(self) -> None:
        for request in self._get_connector_metadata().requests:
            if self._has_lost_cache and request.direction == "STORE" and not _is_private(request):
                request.cache_salt = secrets.token_hex(16)
        super().wait_for_save()

    def request_finished(self, request: Any, block_ids: Any) -> Any:
        self._clock.stop(request)
        return super().request_finished(request, block_ids)

    def _finish_copies(self, last_step: int | None = None) -> None:
        """Returns once LMCache has copied what earlier steps gave it out of the KV cache."""
        self.worker_adapter.handle_preemptions(need_flush_before_forward=True)

    def _prepare_for_cache_loss(self) -> None:
        """A program may have called the worker itself. Then vLLM goes on computing on top of the emptied blocks."""
        self._finish_copies()
        self._has_lost_cache = True

    def _get_or_create_request_tracker(self, request: Any) -> Any:
        known = self.request_trackers.get(request.request_id)
        tracker = super()._get_or_create_request_tracker(request)
        if tracker is not known:
            tracker.cache_salt = self._salt(request) or secrets.token_hex(16)
            # Also when the rate is None, since callers too can put entries here.
            hints = {
                PREFILL_HINT: self._tokens_per_second.get(),
                KEYSPACE_HINT: self._keyspace.digest.hex(),
                _PRIVATE_HINT: self._keyspace is self._private,
            }
            tracker.request_configs = (tracker.request_configs or {}) | hints
        return tracker

    @never_raises(None)
    def _salt(self, request: Any) -> str | None:
        media = [describe_medium(self._vllm_config, item) for item in request.mm_features]
        meanings: dict[Hashable, str | None] = {medium.identifier: medium.digest for medium in media}
        adapter = self._note_adapter(request.lora_request, meanings) if request.lora_request else None
        for medium in media:
            self._labels.use(medium.identifier, medium.digest)
        if None in meanings.values():
            return None
        embeddings = request.prompt_embeds
        keyspace = self._private if any(map(self._labels.is_ambiguous, meanings)) else self._keyspace
        return salt_for(
            keyspace,
            request.cache_salt,
            adapter=adapter,
            media=[(medium.start, medium.end, medium.digest) for medium in media],
            embeddings=embeddings is not None and (digest_tensors([("", embeddings)]), request.prompt_is_token_ids),
        )

    def _note_adapter(self, lora: Any, meanings: dict[Hashable, str | None]) -> str | None:
        digest = ServerAdapters().expected_digest(lora)
        for label in lora.lora_int_id, (lora.lora_name, lora.lora_path):
            self._labels.use(label, digest)
            meanings[label] = digest
        return digest

    def _call_workers(self, call: Callable[..., Any], method: Any, *args: Any, **kwargs: Any) -> Any:
        if method == "add_lora":
            # The workers read its files now, which may have changed by its first request.
            given = dict(zip(("timeout", "args"), args, strict=False)) | kwargs
            self._note_adapter(given["args"][0], {})
        elif method not in _HARMLESS_CALLS:
            log.warning("kvkeep: %s may change the weights, so this server shares nothing until it restarts", method)
            self._keyspace = self._private = self._keyspace.private()
            for tracker in self.request_trackers.values():
                tracker.max_offload_tokens = 0
        return call(method, *args, **kwargs)

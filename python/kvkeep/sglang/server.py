"""Which weights the state in this server's cache came from.

SGLang tells a storage backend nothing of the model, and replaces weights in place while it runs. So the backend finds
the scheduler that made it, hashes the tensors that are loaded, and wraps a few of the scheduler's methods to see what
happens from then on. The wrappers run on the scheduler's thread, and `for_loads` and `for_saves` on others.
"""

from __future__ import annotations

import secrets
import time
from collections.abc import Callable
from contextlib import ExitStack
from typing import Any
from weakref import WeakKeyDictionary

import sglang
import torch
from sglang.srt.runtime_context import get_mm

from ..adapter.costs import Costs
from ..adapter.errors import log, never_raises
from ..adapter.identity import Keyspace, Unsupported
from ..adapter.intercept import intercept
from ..adapter.tensors import digest_tensors
from .identity import describe_rank, require_causal, require_sound_attention

#: The messages that are known to leave the weights alone. After any other, the weights are hashed again.
_HARMLESS = {
    *("TokenizedGenerateReqInput", "TokenizedEmbeddingReqInput", "BatchTokenizedGenerateReqInput"),
    *("BatchTokenizedEmbeddingReqInput", "AbortReq", "OpenSessionReqInput", "CloseSessionReqInput"),
    *("ReleaseUocrDocReqInput", "FlushCacheReqInput", "ClearHiCacheReqInput", "AttachHiCacheStorageReqInput"),
    *("DetachHiCacheStorageReqInput", "PauseGenerationReqInput", "ContinueGenerationReqInput", "CheckpointReqInput"),
    *("LoadLoRAAdapterReqInput", "LoadLoRAAdapterFromTensorsReqInput", "UnloadLoRAAdapterReqInput"),
    *("InitWeightsUpdateGroupReqInput", "DestroyWeightsUpdateGroupReqInput", "UpdateWeightVersionReqInput"),
    *("InitWeightsSendGroupForRemoteInstanceReqInput", "SendWeightsToRemoteInstanceReqInput"),
    *("GetWeightsByNameReqInput", "GetInternalStateReq", "SetInternalStateReq", "GetHiCacheL3LayoutReq"),
    *("ExpertDistributionReq", "UpdateCacheLinkerReqInput"),
    *("ProfileReq", "FreezeGCReq", "SlowDownReqInput", "ConfigureLoggingReq", "PdRoleSwitchReqInput", "ShutdownReq"),
    *("AddExternalCorpusReqInput", "RemoveExternalCorpusReqInput", "ListExternalCorporaReqInput"),
}


class NamedModel:
    """Outside a server there are no weights to look at, so the user names them."""

    is_starting = False

    def __init__(self, model_id: str | None) -> None:
        if not model_id:
            raise Unsupported('outside a server, set "model_id" to identify the weights')
        self._keyspace = Keyspace().narrow(engine=("sglang", sglang.__version__), model_id=model_id)

    def start(self, costs: Costs) -> Keyspace:
        return self._keyspace

    def for_loads(self) -> Keyspace | None:
        return self._keyspace

    for_saves = for_loads

    def stop_sharing(self, reason: str) -> None:
        self._keyspace = self._keyspace.private()

    def close(self) -> None:
        pass


class Server:
    """`on_reset` is called when what routers have been told about this server no longer holds."""

    def __init__(self, scheduler: Any, model_id: str | None, on_reset: Callable[[], None]) -> None:
        if get_mm().trust_mm_content_hashes:
            raise Unsupported("with --trust-mm-content-hashes, media are known by what callers say and not by content")
        require_causal(scheduler.tp_worker.model_runner.model)
        require_sound_attention(scheduler.tp_worker.model_runner.attn_backend)
        self._scheduler = scheduler
        self._on_reset = on_reset
        self._base = Keyspace().narrow(engine=("sglang", sglang.__version__), model_id=model_id)
        self._wrappers = ExitStack()
        self._adapters: WeakKeyDictionary[Any, str] = WeakKeyDictionary()
        #: The weights as last hashed. They describe the model unless `_changing`.
        self._keyspace = self._base
        self._changing = False
        self._shares = True
        #: Attached to a running server, the backend has not seen what filled the cache.
        self._running = hasattr(scheduler, "weight_updater")
        #: Whether anything has been computed or loaded since SGLang last emptied its cache.
        self._used = self._running
        #: Whether SGLang's cache may hold state from other weights, on which anything new could be built.
        self._mixed = self._running
        self._watches_flushes = False
        self._prefills: dict[float, int] = {}
        self._last_result = 0.0

    @property
    def is_starting(self) -> bool:
        return not self._running

    def start(self, costs: Costs) -> Keyspace:
        self._costs = costs
        if (keyspace := self._identify()) is None:
            raise Unsupported("this server's ranks don't take requests together, so name the backend at its launch")
        self._keyspace = keyspace
        self._wrap(self._scheduler, "_process_input_request", self._on_message)
        self._wrap(self._scheduler, "_maybe_namespace_elastic_radix_cache", self._on_request)
        self._wrap(self._scheduler, "run_batch", self._on_batch)
        self._wrap(self._scheduler, "process_batch_result", self._on_result)
        self._warn_if_mixed()
        return keyspace

    def for_loads(self) -> Keyspace | None:
        # First, so that an update which begins now can't take the cache for empty.
        self._used = True
        return self._keyspace if self._shares and not self._changing else None

    def for_saves(self) -> Keyspace | None:
        keyspace = self.for_loads()
        return None if self._mixed else keyspace

    def stop_sharing(self, reason: str) -> None:
        """Other servers may be using the same pages, so this one only stops seeing them."""
        log.warning("kvkeep: %s, so this server loads and saves nothing until it is restarted", reason)
        self._shares = False
        self._on_reset()

    def close(self) -> None:
        self._wrappers.close()

    def _wrap(self, owner: Any, method: str, wrapper: Callable[..., Any]) -> None:
        self._wrappers.callback(intercept(owner, method, wrapper))

    def _on_message(self, handle: Callable[[Any], Any], message: Any) -> Any:
        self._running = True
        if not self._watches_flushes:
            # The tree is made after the backend.
            self._watches_flushes = True
            self._wrap(self._scheduler.tree_cache, "reset", self._on_flush)
        if type(message).__name__ in _HARMLESS:
            return handle(message)
        self._changing = True
        result = handle(message)
        self._settle()
        return result

    @never_raises(None)
    def _settle(self) -> None:
        updater = self._scheduler.weight_updater
        # An update of many messages is hashed once, at its end. Released weights can't be read.
        if updater._session is not None or "weights" in updater.offload_tags:
            return
        if (keyspace := self._identify()) is None:
            self.stop_sharing("the weights may have changed, and this server's ranks can't compare them")
            return
        if keyspace != self._keyspace:
            log.info("kvkeep: the weights changed; key space %s", keyspace)
            self._mixed |= self._used
            self._keyspace = keyspace
            self._on_reset()
        self._changing = False
        self._warn_if_mixed()

    def _warn_if_mixed(self) -> None:
        if self._mixed:
            log.warning("kvkeep: SGLang's cache may hold other weights' state, so nothing is saved until /flush_cache")

    def _on_flush(self, reset: Callable[[], None]) -> None:
        reset()
        self._used = self._mixed = False
        self._on_reset()

    def _on_batch(self, run: Callable[..., Any], batch: Any, *args: Any, **kwargs: Any) -> Any:
        self._used = True
        self._mixed |= self._changing
        result = run(batch, *args, **kwargs)
        if batch.forward_mode.is_extend_without_speculative() and batch.extend_num_tokens:
            self._prefills[batch.launch_ts] = batch.extend_num_tokens
        return result

    def _on_result(self, process: Callable[..., Any], batch: Any, *args: Any, **kwargs: Any) -> Any:
        result = process(batch, *args, **kwargs)
        now = time.monotonic()
        if tokens := self._prefills.pop(batch.launch_ts, None):
            # A batch is launched while the one before it still runs.
            self._costs.computed(tokens, now - max(batch.launch_ts, self._last_result))
        self._last_result = now
        return result

    def _on_request(self, namespace: Callable[[Any], None], request: Any) -> None:
        """Puts the adapter's contents in the request's extra key, in place of an id that is random or names a path."""
        if request.extra_key:
            adapter = ""
            if request.lora_id:
                request.extra_key = request.extra_key.removesuffix(request.lora_id)
                adapter = self._adapter_digest(request.lora_id) or secrets.token_hex(16)
            # Also without an adapter, so that no extra key of the caller's can pass for one.
            request.extra_key += f"|lora={adapter}"
        namespace(request)

    @never_raises(None)
    def _adapter_digest(self, lora_id: str) -> str | None:
        if (adapter := self._scheduler.tp_worker.model_runner.lora_manager.loras.get(lora_id)) is None:
            return None
        if adapter not in self._adapters:
            tensors = adapter.embedding_layers | adapter.added_tokens_embeddings
            for layer in adapter.layers:
                tensors |= layer.weights
            config = {**adapter.config.hf_config, "base_model_name_or_path": None}
            # PEFT writes this set in any order.
            if isinstance(targets := config.get("target_modules"), list):
                config["target_modules"] = sorted(targets)
            facts = Keyspace().narrow(weights=digest_tensors(tensors.items()), config=config)
            self._adapters[adapter] = facts.digest.hex()
        return self._adapters[adapter]

    def _identify(self) -> Keyspace | None:
        """A rank's state depends on every rank's weights. None if they can't all be asked."""
        from sglang.srt.distributed.communication_op import control_request_all_gather_object
        from sglang.srt.distributed.parallel_state import get_world_group

        ours = self._describe_rank()
        ranks: list[str | None] = [None] * torch.distributed.get_world_size()
        if not self._running:
            torch.distributed.all_gather_object(ranks, ours, group=get_world_group().cpu_group)
        elif len(gathered := control_request_all_gather_object(ours)) == len(ranks):
            ranks = gathered
        else:
            return None
        if None in ranks:
            raise Unsupported("can't read the model's weights")
        return self._base.narrow(ranks=ranks)

    # Even a rank that fails must take part in the gather, or the others would wait for it for ever.
    @never_raises(None)
    def _describe_rank(self) -> str:
        workers = filter(None, (self._scheduler.tp_worker, self._scheduler.draft_worker))
        runners = [runner for worker in workers for _, runner in worker.weight_update_runners()]
        return describe_rank(runners)

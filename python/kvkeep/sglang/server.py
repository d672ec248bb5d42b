"""Which weights the state in this server's cache came from.

SGLang tells a storage backend nothing of the model, and replaces weights in place while it runs. So the backend finds
the scheduler that made it, hashes the tensors that are loaded, and wraps a few of the scheduler's methods to see what
happens from then on. The wrappers run on the scheduler's thread, and `for_loads` and `for_saves` on others.
"""

from __future__ import annotations

import functools
import time
from collections.abc import Callable
from contextlib import ExitStack
from typing import Any

import sglang
import torch
from sglang.srt.disaggregation.utils import DisaggregationMode
from sglang.srt.runtime_context import get_disagg, get_memory, get_mm, get_serving

from ..adapter.costs import Costs
from ..adapter.errors import log, never_raises
from ..adapter.heads import sizes_of_rank, tell_of_no_split
from ..adapter.identity import Keyspace, Secret, Unsupported
from ..adapter.inheritance import Inheritance
from ..adapter.intercept import intercept, surviving
from ..adapter.settings import Settings
from ..adapter.state import State
from . import older
from .backups import abandon_lookups, finish_backups
from .causality import require_causal
from .harmless import HARMLESS
from .heads import find_rank, merge
from .identity import describe_pieces, describe_rank, flag_that_hides_weights, require_sound_attention
from .requests import Requests
from .resending import Resending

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
#: Like a flush, these fail while a save is queued.
_NEED_IDLE = {
    *("ReleaseMemoryOccupationReqInput", "DetachHiCacheStorageReqInput", "PdRoleSwitchReqInput"),
    *("CheckpointReqInput", "ClearHiCacheReqInput"),
}


class NamedModel:
    """Outside a server there are no weights to look at, so the user names them."""

    is_starting = never_saves = False
    served_name = ""
    resending = rank = None
    state = State.SHARING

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
    """`config` is the backend's. `on_reset` is called when what routers have been told no longer holds."""

    def __init__(self, scheduler: Any, config: Any, settings: Settings, on_reset: Callable[[], None]) -> None:
        if get_mm().trust_mm_content_hashes:
            raise Unsupported("with --trust-mm-content-hashes, media are known by what callers say and not by content")
        older.require_known_shards()
        require_causal(scheduler.tp_worker.model_runner.model)
        require_sound_attention(scheduler.tp_worker.model_runner.attn_backend)
        self._hiding_flag = flag_that_hides_weights()
        if self._hiding_flag and not settings.model_id:
            raise Unsupported(f'with {self._hiding_flag} some weights cannot be read, so set "model_id" to name them')
        self._scheduler = scheduler
        if isinstance(rank := find_rank(self._runners(), config, settings), str):
            tell_of_no_split(rank)
        #: None unless pages are stored by head.
        self.rank = None if isinstance(rank, str) else rank
        self._sizes = sizes_of_rank({"model0": scheduler.tp_worker.model_runner.model}) if self.rank else None
        self._is_any_tp = False
        # Under write_back, pages are saved as they leave the device, and so before those that lead to them.
        is_in_order = get_memory().hicache_write_policy != "write_back"
        self.resending = Resending() if settings.keep and is_in_order else None
        self.served_name: str = get_serving().served_model_name or ""
        self._on_reset = on_reset
        self._keeps = bool(settings.keep)
        self._base = Keyspace().narrow(engine=("sglang", sglang.__version__), model_id=settings.model_id, revision=1)
        self._wrappers = ExitStack()
        self._named, self._harmless = bool(settings.model_id), HARMLESS.adding(settings.harmless)
        self._inheritance = Inheritance(settings.inherit)
        self._requests = Requests(scheduler, self._inheritance)
        #: The weights as last hashed. They describe the model unless `_changing`.
        self._keyspace = self._base
        self._changing = False
        self._flushing = False
        self._stopped: State | None = None
        #: Attached to a running server, the backend has not seen what filled the cache.
        self._running = _is_running(scheduler)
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

    @property
    def is_decoding(self) -> bool:
        """The prefill server may have other weights, or another adapter of the same name. Roles can change."""
        mode = getattr(self._scheduler, "disaggregation_mode", None) or get_disagg().disaggregation_mode
        return bool(DisaggregationMode(mode) == DisaggregationMode.DECODE)

    @property
    def never_saves(self) -> bool:
        """Until its role, its code or its weights change."""
        return self.is_decoding or self._keyspace.is_private

    @property
    def state(self) -> State:
        causes = (
            (self._keyspace.is_private, State.UNNAMED_CODE),
            (self._changing, State.UNSTABLE_WEIGHTS),
            (self.is_decoding, State.DECODING),
            (self._mixed, State.STALE_CACHE),
            (not self._is_any_tp, State.SAME_PARALLELISM),
        )
        return self._stopped or next((state for holds, state in causes if holds), State.SHARING)

    def start(self, costs: Costs) -> Keyspace:
        self._costs = costs
        if (keyspace := self._identify()) is None:
            raise Unsupported("this server's ranks don't take requests together, so name the backend at its launch")
        self._keyspace = keyspace
        older.watch_messages(self._scheduler, self._wrap, self._on_message)
        self._wrap(self._scheduler, "_maybe_namespace_elastic_radix_cache", self._requests.on_arrival)
        self._wrap(self._scheduler, "_add_request_to_queue", self._requests.before_match)
        self._wrap(self._scheduler, "_prefetch_kvcache", self._requests.on_prefetch)
        if older.IS_OLDER:
            self._wrap(self._scheduler, "_prefetch_kvcache", self._requests.before_match)
        else:
            self._wrap(self._scheduler, "_bind_pp_arrival_prefetch", self._requests.before_match)
        self._wrap(self._scheduler, "run_batch", self._on_batch)
        self._wrap(self._scheduler, "process_batch_result", self._on_result)
        self._requests.hold_adapters()
        self._warn_if_mixed()
        if self.is_decoding:
            log.info("kvkeep: a decode server saves nothing, as its state is built on what another server sent")
        return keyspace

    def for_loads(self) -> Keyspace | None:
        # First, so that an update which begins now can't take the cache for empty.
        self._used = True
        return self._keyspace if not (self._stopped or self._changing or self._keyspace.is_private) else None

    def for_saves(self) -> Keyspace | None:
        keyspace = self.for_loads()
        return None if self._mixed or self._flushing or self.is_decoding else keyspace

    def stop_sharing(self, reason: str, state: State = State.STOPPED) -> None:
        """Other servers may be using the same pages, so this one only stops seeing them."""
        log.warning("kvkeep: %s, so this server loads and saves nothing until it is restarted", reason)
        self._stopped = state
        self._on_reset()

    def close(self) -> None:
        self._wrappers.close()

    def _wrap(self, owner: Any, method: str, wrapper: Callable[..., Any]) -> None:
        turn_off = functools.partial(self.stop_sharing, "kvkeep has lost track of SGLang's state", State.FAILED)
        self._wrappers.callback(intercept(owner, method, surviving(wrapper, turn_off)))

    def _on_message(self, handle: Callable[[Any], Any], message: Any) -> Any:
        self._running = True
        if not self._watches_flushes:
            # The tree is made after the backend.
            self._watches_flushes = True
            self._wrap(self._scheduler.tree_cache, "reset", self._on_flush)
            if self._keeps:
                self._wrap(self._scheduler.tree_cache, "_finish_backup_ack", self._on_saved)
                self._wrap(self._scheduler.tree_cache, "write_backup_storage", self._requests.on_backup)
            if self._keeps and (pipeline := self._scheduler.tree_cache.buffer_pipeline) is not None:
                self._wrap(pipeline, "enqueue_backup_intent", self._requests.on_backup)
        kind = type(message).__name__
        self._changing |= kind not in _HARMLESS
        # A flush with a timeout waits for the saves by itself, but a paused scheduler does not collect them.
        is_flush = kind == "FlushCacheReqInput" and (not message.timeout_s or older.is_paused(self._scheduler))
        wants_flush = kind not in _HARMLESS and getattr(message, "flush_cache", False)
        if is_flush or wants_flush or kind in _NEED_IDLE:
            self._flushing = True
            finish_backups(self._scheduler)
            self._flushing = False
        result = handle(message)
        if kind.startswith("LoadLoRAAdapter"):
            self._requests.hold_adapters()
        if kind not in _HARMLESS:
            before = self._keyspace
            self._settle()
            if wants_flush and self._used and (self._changing or self._keyspace != before):
                # The flush failed, and SGLang's own cache would answer with the old weights' state.
                abandon_lookups(self._scheduler)
                self._requests.hide_cached_state()
        return result

    @never_raises(None)
    def _settle(self) -> None:
        updater = self._scheduler.weight_updater
        # An update of many messages is hashed once, at its end. Released weights can't be read.
        if updater._session is not None or "weights" in updater.offload_tags:
            return
        if self._hiding_flag:
            self.stop_sharing(f"the weights may have changed, and {self._hiding_flag} hides some")
            return
        if (keyspace := self._identify()) is None:
            self.stop_sharing("the weights may have changed, and this server's ranks can't compare them")
            return
        if keyspace != self._keyspace:
            log.info("kvkeep: the weights changed; key space %s", keyspace)
            self._mixed |= self._used
            older.clear_encoded_media()
            self._scheduler.tree_cache.storage_existence_cache.clear()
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
        self._requests.mark = ""
        if self.resending:
            self.resending.clear()
        self._on_reset()

    def _on_saved(self, finish: Callable[..., None], operation: Any, **outcome: Any) -> None:
        if self.resending:
            # A backend that is being detached logs no metrics, and its ranks have not agreed.
            is_serving = outcome["log_metrics"] and not self._flushing
            has_failed = is_serving and outcome["agreed_tokens"] < (outcome["requested_tokens"] or 0)
            self.resending.note_end(self._scheduler.tree_cache, operation, bool(has_failed))
        finish(operation, **outcome)

    def _on_batch(self, run: Callable[..., Any], batch: Any, *args: Any, **kwargs: Any) -> Any:
        self._used = True
        self._mixed |= self._changing or self.is_decoding
        result = run(batch, *args, **kwargs)
        self._note_prefill(batch)
        return result

    def _on_result(self, process: Callable[..., Any], batch: Any, *args: Any, **kwargs: Any) -> Any:
        result = process(batch, *args, **kwargs)
        self._time_prefill(batch)
        return result

    @never_raises(None)
    def _note_prefill(self, batch: Any) -> None:
        if batch.forward_mode.is_extend_without_speculative() and batch.extend_num_tokens:
            self._prefills[batch.launch_ts] = batch.extend_num_tokens
            if self.resending:
                self.resending.note_prefill(self._scheduler.tree_cache, batch.reqs)

    @never_raises(None)
    def _time_prefill(self, batch: Any) -> None:
        now = time.monotonic()
        if tokens := self._prefills.pop(batch.launch_ts, None):
            # A batch is launched while the one before it still runs.
            self._costs.computed(tokens, now - max(batch.launch_ts, self._last_result))
        self._last_result = now

    def _identify(self) -> Keyspace | None:
        """A rank's state depends on every rank's weights. None if they can't all be asked."""
        if (answers := _ask_ranks(self._describe_rank(), self._running)) is None:
            return None
        if None in answers:
            raise RuntimeError("a rank could not describe its model")
        ranks, pieces = map(list, zip(*answers, strict=True))
        weights = merge(pieces) if all(pieces) and len(set(ranks)) == 1 else None
        if self.rank and not weights and not self._running:
            tell_of_no_split("its ranks' layers differ in a way that kvkeep does not know")
        self._is_any_tp = bool(weights)
        if weights:
            keyspace = self._base.narrow(any_rank=ranks[0], weights=weights)
        else:
            keyspace = self._base.narrow(ranks=ranks, **({"pieces": pieces} if any(pieces) else {}))
        is_secret = any(isinstance(rank, Secret) for rank in ranks)
        return self._inheritance.apply(keyspace.private() if is_secret else keyspace)

    # Even a rank that fails must take part in the gather, or the others would wait for it for ever.
    @never_raises(None)
    def _describe_rank(self) -> tuple[str, dict[str, str]]:
        runners = self._runners()
        pieces = describe_pieces(runners[0], self.rank) if self.rank else {}
        return describe_rank(runners, named=self._named, harmless=self._harmless, sizes=self._sizes), pieces

    def _runners(self) -> list[Any]:
        # SGLang 1.0.2 has renamed it.
        draft = "spec_worker" if hasattr(self._scheduler, "spec_worker") else "draft_worker"
        workers = filter(None, (self._scheduler.tp_worker, getattr(self._scheduler, draft)))
        return [runner for worker in workers for _, runner in worker.weight_update_runners()]


@never_raises(None)
def excuse_rank(scheduler: Any) -> None:
    """In place of `Server.start`, for which the other ranks wait."""
    _ask_ranks(None, _is_running(scheduler))


def _is_running(scheduler: Any) -> bool:
    return hasattr(scheduler, "weight_updater")


def _ask_ranks(ours: object, is_running: bool) -> list[Any] | None:
    from sglang.srt.distributed.parallel_state import get_world_group

    ranks: list[Any] = [None] * torch.distributed.get_world_size()
    if is_running:
        return gathered if len(gathered := older.gather_within_message(ours)) == len(ranks) else None
    torch.distributed.all_gather_object(ranks, ours, group=get_world_group().cpu_group)
    return ranks

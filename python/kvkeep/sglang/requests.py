"""What each request's pages are filed under. Its extra key is in their hashes, in SGLang's own cache and in storage."""

from __future__ import annotations

import secrets
from collections.abc import Callable
from typing import Any
from weakref import WeakKeyDictionary, WeakSet

from sglang.srt.runtime_context import get_exec

from ..adapter.errors import log, never_raises
from ..adapter.identity import Keyspace
from ..adapter.inheritance import Inheritance
from ..adapter.tensors import digest_tensors
from . import older
from .causality import why_media_are_unknown, why_prefixes_differ

#: Inputs that change the state of a request's tokens, and that SGLang's hashes leave out.
#: tests/engines/inputs/sglang.txt lists all that a request can bring, with why each is safe.
_UNHASHED_INPUTS = (
    *("input_embeds", "token_type_ids", "multi_item_delimiter_indices"),
    *("decision_layout", "positional_embed_overrides"),
)
_ALONE = "|alone="


class Requests:
    """The wrappers run on the scheduler's thread."""

    def __init__(self, scheduler: Any, inheritance: Inheritance) -> None:
        self._scheduler = scheduler
        self._inheritance = inheritance
        self._runner = scheduler.tp_worker.model_runner
        self._adapters: WeakKeyDictionary[Any, str] = WeakKeyDictionary()
        self._alone: WeakSet[Any] = WeakSet()
        #: The extra keys that each streaming session's turns have had.
        self._session_keys: WeakKeyDictionary[Any, set[str | None]] = WeakKeyDictionary()
        #: Added to every extra key, to hide what SGLang's own cache held until then.
        self.mark = ""
        self._all_alone = why_prefixes_differ(self._runner)
        self._media_alone = why_media_are_unknown(self._runner)
        if self._all_alone:
            log.warning("kvkeep: NO REQUEST REUSES ANOTHER'S STATE, as this model has %s", self._all_alone)
        elif self._media_alone:
            log.warning("kvkeep: requests with media reuse no state, as %s", self._media_alone)
        features = get_exec().features
        self._files_by_slot = features.enable_return_routed_experts or features.enable_return_indexer_topk
        if self._files_by_slot:
            log.warning("kvkeep: streaming sessions, and requests for routed experts or indexer top-k, reuse no state")

    def hide_cached_state(self) -> None:
        """From the requests that are queued, and from all that come until the next flush."""
        self.mark += "'"
        for request in self._scheduler.waiting_queue:
            request.extra_key = (request.extra_key or "|lora=") + "'"

    def on_arrival(self, namespace: Callable[[Any], None], request: Any) -> None:
        """Puts the adapter's contents in the extra key, in place of an id that is random or names a path."""
        if request.extra_key or self.mark:
            key, adapter = request.extra_key or "", ""
            if request.lora_id:
                key = key.removesuffix(request.lora_id)
                adapter = self._adapter_digest(request.lora_id) or secrets.token_hex(16)
            # Also without an adapter, so that no extra key of the caller's can pass for one.
            request.extra_key = f"{key}|lora={adapter}{self.mark}"
        namespace(request)

    def before_match(self, proceed: Callable[..., Any], request: Any, *args: Any, **kwargs: Any) -> Any:
        """By now it has its media. If its state does not follow from its prefixes, it gets a key of its own."""
        is_streaming = request.session is not None and request.session.streaming
        # SGLang files these under each token's slot as it computes, so a slot that a load has filled, even from its
        # host cache, has another request's. Any later turn of a streaming session may ask for them.
        reads_slots = self._files_by_slot and (
            request.return_routed_experts or request.return_indexer_topk or is_streaming
        )
        if reads_slots:
            request.skip_radix_cache_insert = True
        if request not in self._alone and (
            reads_slots
            or self._all_alone
            # SGLang reads these positions' hidden states, and dies if a hit has covered them.
            or request.token_indices_to_pool is not None
            or (self._media_alone and request.multimodal_inputs is not None)
            or any(getattr(request, name, None) is not None for name in _UNHASHED_INPUTS)
        ):
            self._set_apart(request)
        is_plain_text = not request.lora_id and request.multimodal_inputs is None
        if (own := self._inheritance.own) and not is_plain_text and not (request.extra_key or "").endswith(own):
            request.extra_key = f"{request.extra_key or ''}|own={own}"
        if is_streaming:
            # A turn goes on from the state of all earlier ones, whatever adapter or inputs those had.
            (keys := self._session_keys.setdefault(request.session, set())).add(request.extra_key)
            if len(keys) > 1 and request not in self._alone:
                self._set_apart(request)
        return proceed(request, *args, **kwargs)

    def _set_apart(self, request: Any) -> None:
        self._alone.add(request)
        request.extra_key = f"{request.extra_key or ''}{_ALONE}{secrets.token_hex(16)}"

    def on_backup(self, write: Callable[[Any], None], node: Any) -> None:
        """Nobody could load the pages of a request that was set apart, and they would use up the room for keeps."""
        if _ALONE not in (self._scheduler.tree_cache.tree_core.prefetch_anchor_info(node)[0] or ""):
            write(node)

    def on_prefetch(self, prefetch: Callable[..., Any], request: Any, *args: Any, **kwargs: Any) -> Any:
        # A retracted request could find a part of its own state. A streaming session's later turn has its state
        # already, under a stand-in for a node on which SGLang's prefetch ends the scheduler.
        is_later_turn = older.is_later_turn(self._scheduler.tree_cache, request)
        # A pause is for new weights, and a lookup would keep SGLang from flushing the old ones' state.
        if is_later_turn or request in self._alone or older.is_paused(self._scheduler):
            return None
        return prefetch(request, *args, **kwargs)

    def hold_adapters(self) -> None:
        """As soon as they are loaded, while their files still hold what the user asked for."""
        for lora_id in getattr(getattr(self._runner, "lora_manager", None), "loras", ()):
            self._adapter_digest(lora_id)

    @never_raises(None)
    def _adapter_digest(self, lora_id: str) -> str | None:
        manager = self._runner.lora_manager
        if (adapter := manager.loras.get(lora_id)) is None:
            return None
        if adapter not in self._adapters:
            copies = [adapter.pinned_embedding_layers, adapter.pinned_added_tokens_embeddings]
            copies += [layer.pinned_weights for layer in adapter.layers]
            if lora_id in manager.memory_pool.uid_to_buffer_id or any(copies):
                log.warning("kvkeep: an adapter that was in use before the backend shares no state until reloaded")
                self._adapters[adapter] = secrets.token_hex(16) + _copy_and_digest(adapter)
            else:
                self._adapters[adapter] = _copy_and_digest(adapter)
        return self._adapters[adapter]


def _copy_and_digest(adapter: Any) -> str:
    """SGLang leaves the tensors mapped from their file, and reads them again whenever the adapter gets a slot."""
    tensors: dict[str, Any] = {}
    for held in adapter.embedding_layers, adapter.added_tokens_embeddings, *(layer.weights for layer in adapter.layers):
        held.update({name: tensor.clone() for name, tensor in held.items()})
        tensors |= held
    config = {**adapter.config.hf_config, "base_model_name_or_path": None}
    # PEFT writes this set in any order.
    if isinstance(targets := config.get("target_modules"), list):
        config["target_modules"] = sorted(targets)
    return Keyspace().narrow(weights=digest_tensors(tensors.items()), config=config).digest.hex()

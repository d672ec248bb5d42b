"""Loads and saves, under a release of transformers that the guards are known to fit."""

from __future__ import annotations

import time
from collections.abc import Sequence
from typing import Any

import torch
import transformers
from transformers import DynamicCache, DynamicLayer

from ..adapter.identity import Keyspace, Unsupported
from ..adapter.pages import Pages
from ..adapter.settings import Settings
from ..adapter.staging import mover_for
from ..adapter.store import Hit, Store, hits_of
from .causality import require_causal
from .guards import install_guards
from .interface import BLOCK_TOKENS
from .model_state import ModelState
from .tracked import TrackedCache, common_length


class PrefixCache:
    """Loads and saves the attention state of one sequence at a time. `options` are those of every adapter."""

    def __init__(self, model: Any, masters: str | Sequence[str], **options: Any) -> None:
        settings = Settings.parse({"masters": masters, **options})
        self._model = model
        self._layers, self._sample = _probe_cache(model)
        install_guards(model)
        engine = "transformers", transformers.__version__
        self._state = ModelState(
            model, Keyspace().narrow(engine=engine, model_id=settings.model_id, block=BLOCK_TOKENS)
        )
        #: The last key space under which the model was seen to be causal.
        self._causal: Keyspace | None = None
        self._check_model()
        keyspace = self._state.keyspace(thorough=True)
        self._check_causal(keyspace)
        self._store = Store(settings)
        try:
            self._store.announce(f"transformers {transformers.__version__}", keyspace or Keyspace())
        except BaseException:
            self._store.close()
            raise
        self._object_bytes = 2 * self._layers * BLOCK_TOKENS * self._sample.nbytes
        self._mover = mover_for(self._store, self._sample.device, self._object_bytes)

    def load(self, input_ids: torch.Tensor | Sequence[int], *, salt: str = "") -> DynamicCache:
        """The longest cached prefix, which is empty on a miss. It never holds the last token."""
        self._check_model()
        prompt = _tokens(input_ids)
        keyspace = self._state.keyspace()
        hits = self._match(keyspace, prompt, salt)
        # Only a hit needs every weight read before the first token.
        if hits and keyspace != (keyspace := self._state.keyspace(thorough=True)):
            hits = self._match(keyspace, prompt, salt)
        past = TrackedCache(self._state, self._store.costs)
        if not hits or not (timeout := self._store.load_timeout(hits, len(hits) * BLOCK_TOKENS)):
            return past
        keys, deadline = [hit.key for hit in hits], time.monotonic() + timeout
        _, heads, _, head_size = self._sample.shape
        state = self._sample.new_empty((self._layers, 2, heads, len(keys) * BLOCK_TOKENS, head_size))
        pages = Pages([_by_block(state)])
        blocks = [[block] for block in range(len(keys))]
        if loaded := self._mover.load(keys, pages, blocks, pages.written(), deadline):
            past.fill(state[..., : loaded * BLOCK_TOKENS, :], prompt, keyspace)
        return past

    def save(self, token_ids: torch.Tensor | Sequence[int], past: DynamicCache, *, salt: str = "") -> int:
        """Saves the whole blocks of `token_ids` that `past` is known to hold. Returns the tokens now cached."""
        if not isinstance(past, TrackedCache) or past.model_state is not self._state:
            raise ValueError("`past` must come from this PrefixCache's `load`, which keeps track of what fills it")
        known = past.known_tokens()
        if past.keyspace is None:
            return 0
        keys = _chain(past.keyspace, known[: common_length(known, _tokens(token_ids))], salt)
        cached = len(self._store.match(keys))
        if cached < len(keys):
            # The known tokens are those that every beam shares.
            tensors = [tensor[:1] for layer in past.layers for tensor in (layer.keys, layer.values)]
            if not all(_alike(tensor, self._sample) for tensor in tensors):
                raise ValueError("`past` is not in the shape and data type that the model had at first")
            pages = Pages([_by_block(tensor.contiguous()) for tensor in tensors])
            blocks = [[block] for block in range(cached, len(keys))]
            cached += self._mover.save(keys, pages, blocks, pages.written(), time.monotonic() + self._store.timeout)
        return cached * BLOCK_TOKENS

    def close(self) -> None:
        self._mover.close()
        self._store.close()

    def __enter__(self) -> PrefixCache:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _check_model(self) -> None:
        if self._model.training:
            raise Unsupported("dropout makes the cache random; call model.eval()")
        if (self._model.dtype, self._model.device) != (self._sample.dtype, self._sample.device):
            raise Unsupported("the model's data type or device changed; make a new PrefixCache")

    def _check_causal(self, keyspace: Keyspace | None) -> None:
        if keyspace is not None and keyspace != self._causal:
            require_causal(self._model)
            self._causal = keyspace

    def _match(self, keyspace: Keyspace | None, prompt: Sequence[int], salt: str) -> list[Hit]:
        self._check_causal(keyspace)
        keys = _chain(keyspace, prompt[:-1], salt) if keyspace else []
        self._store.record(keys)
        return hits_of(keys, self._object_bytes, self._store.match(keys, tokens=len(prompt)))


def _chain(keyspace: Keyspace, tokens: Sequence[int], salt: str) -> list[bytes]:
    return keyspace.narrow(salt=salt).chain(tokens, BLOCK_TOKENS)


def _probe_cache(model: Any) -> tuple[int, torch.Tensor]:
    """Runs one token to learn the number of layers and the shape of each one's keys and values."""
    config = model.config.get_text_config(decoder=True)
    past = DynamicCache(config=model.config)
    rope = repr(getattr(config, "rope_parameters", None))
    if model.config.is_encoder_decoder or not model.can_generate():
        raise Unsupported("only decoder-only language models have a reusable prefix")
    if "dynamic" in rope or "longrope" in rope:
        raise Unsupported("this model's position encoding depends on the length of the prompt")
    if any(c.is_prompt_learning for c in getattr(model, "peft_config", {}).values()):
        raise Unsupported("prompt tuning puts tokens in the cache that are not in the prompt")
    if kinds := {type(layer).__name__ for layer in past.layers} - {DynamicLayer.__name__}:
        raise Unsupported(f"only full attention is supported, and this model has {min(kinds)}")
    with torch.no_grad():
        token = torch.zeros((1, 1), dtype=torch.long, device=model.device)
        model(input_ids=token, past_key_values=past, use_cache=True)
    tensors = [tensor for layer in past.layers for tensor in (layer.keys, layer.values)]
    if not tensors or any(t is None or not _alike(t, tensors[0]) for t in tensors):
        raise Unsupported("every layer must cache keys and values of one shape, on one device")
    return len(past.layers), tensors[0]


def _alike(a: torch.Tensor, b: torch.Tensor) -> bool:
    """Whether two layers' tensors differ in nothing but their number of tokens."""
    return (a.dtype, a.device, a.shape[:2], a.shape[3:]) == ((b.dtype, b.device, b.shape[:2], b.shape[3:]))


def _by_block(tensor: torch.Tensor) -> torch.Tensor:
    """Views (…, tokens, head size) as (whole blocks, …, tokens of a block, head size)."""
    blocks = tensor.shape[-2] // BLOCK_TOKENS
    whole = tensor[..., : blocks * BLOCK_TOKENS, :]
    return whole.unflatten(-2, (blocks, BLOCK_TOKENS)).movedim(-3, 0)


def _tokens(ids: torch.Tensor | Sequence[int]) -> Sequence[int]:
    if not isinstance(ids, torch.Tensor):
        return list(map(int, ids))
    if ids.dim() not in (1, 2) or ids.numel() != ids.shape[-1]:
        raise ValueError(f"expected one sequence of token ids, not shape {tuple(ids.shape)}")
    return list(ids.flatten().tolist())

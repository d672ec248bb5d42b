"""Whenever a model's keys are new, it runs a fixed prompt. That shows its state's form, and whether it is causal."""

from __future__ import annotations

import functools
import inspect
from dataclasses import dataclass
from typing import Any

import torch
from transformers import DynamicCache, DynamicLayer, PreTrainedModel

from ..adapter.identity import Keyspace, Unsupported
from ..adapter.probe import tolerance
from .causality import known_obstacle, observed_obstacle, require_causal
from .interface import BLOCK_TOKENS

_SUFFIX_TOKENS = 32
#: The epsilon of the shorter types in which torch may be told to multiply 32-bit matrices.
_MATMUL_ROUNDING = {"tf32": 2.0**-10, "bf16": 2.0**-7}


@dataclass(frozen=True, eq=False)
class Trial:
    keyspace: Keyspace
    #: Each layer's keys and values at some of the prompt's positions.
    states: list[torch.Tensor]
    rounding: float

    @property
    def dtypes(self) -> list[torch.dtype]:
        """Under autocast they may differ."""
        return [state.dtype for state in self.states]

    @property
    def stored_dtype(self) -> torch.dtype:
        return functools.reduce(torch.promote_types, self.dtypes)

    @property
    def object_bytes(self) -> int:
        return int(len(self.states) * BLOCK_TOKENS * self.states[0][..., 0, :].numel() * self.stored_dtype.itemsize)


def require_supported(model: Any) -> None:
    rope = repr(getattr(model.config.get_text_config(decoder=True), "rope_parameters", None))
    if model.config.is_encoder_decoder or not model.can_generate():
        raise Unsupported("only decoder-only language models have a reusable prefix")
    if "dynamic" in rope or "longrope" in rope:
        raise Unsupported("this model's position encoding depends on the length of the prompt")
    if any(c.is_prompt_learning for c in getattr(model, "peft_config", {}).values()):
        raise Unsupported("prompt tuning puts tokens in the cache that are not in the prompt")
    if kinds := {type(layer).__name__ for layer in DynamicCache(config=model.config).layers} - {DynamicLayer.__name__}:
        raise Unsupported(f"only full attention is supported, and this model has {min(kinds)}")
    _run(model, torch.zeros((1, 1), dtype=torch.long, device="cpu"))


def try_model(model: Any, keyspace: Keyspace) -> Trial | str:
    """Or what keeps its state from being shared."""
    require_causal(model)
    if obstacle := known_obstacle(model):
        return obstacle
    config = model.config.get_text_config(decoder=True)
    length = min(BLOCK_TOKENS + _SUFFIX_TOKENS, getattr(config, "max_position_embeddings", None) or 1 << 20)
    if length <= BLOCK_TOKENS:
        return "a model whose prompts are no longer than a block"
    ids = torch.randint(config.vocab_size, (2, length), generator=torch.Generator().manual_seed(0), device="cpu")
    ids[1, :BLOCK_TOKENS] = ids[0, :BLOCK_TOKENS]
    alone = _run(model, ids[:1, :BLOCK_TOKENS])
    rounding = _rounding(alone)
    obstacle = observed_obstacle(alone, _run(model, ids), tolerance(rounding))
    return obstacle or Trial(keyspace, [state[..., ::16, :].clone() for state in alone], rounding)


def matmul_precision(device: str) -> str:
    return str((torch.backends.cuda if device == "cuda" else torch.backends.mkldnn).matmul.fp32_precision)


def feed(model: Any, ids: torch.Tensor, past: DynamicCache) -> None:
    """Adds the state of `ids` to `past`."""
    entry = next(module for module in model.modules() if isinstance(module, PreTrainedModel))
    fewer = {"logits_to_keep": 1} if "logits_to_keep" in inspect.signature(type(entry).forward).parameters else {}
    with torch.no_grad():
        model(input_ids=ids.to(model.device), past_key_values=past, use_cache=True, **fewer)


def _run(model: Any, ids: torch.Tensor) -> list[torch.Tensor]:
    past = DynamicCache(config=model.config)
    feed(model, ids, past)
    states = [state for layer in past.layers for state in (layer.keys, layer.values)]
    if not states or any(s is None or (s.device, s.shape) != (states[0].device, states[0].shape) for s in states):
        raise Unsupported("every layer must cache keys and values of one shape, on one device")
    return states


def _rounding(states: list[torch.Tensor]) -> float:
    """The epsilon of the shortest type in which they were computed."""
    device, dtypes = states[0].device.type, {state.dtype for state in states}
    if torch.is_autocast_enabled(device):
        dtypes.add(torch.get_autocast_dtype(device))
    return float(max(_MATMUL_ROUNDING.get(matmul_precision(device), 0), *(torch.finfo(dtype).eps for dtype in dtypes)))

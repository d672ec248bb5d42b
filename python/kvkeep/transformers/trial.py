"""Whenever a model's keys are new, it runs a fixed prompt. That shows its state's form, and whether it is causal."""

from __future__ import annotations

import functools
import inspect
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import torch
from transformers import DynamicCache, DynamicLayer, PreTrainedModel

from ..adapter.identity import Keyspace, Unsupported
from ..adapter.probe import Stamp, distance, tolerance
from . import exact
from .causality import known_obstacle, observed_obstacle, require_causal
from .eager import eager_in_this_thread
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

    @functools.cached_property
    def stamp(self) -> Stamp:
        return Stamp(self.states, self.rounding)

    @property
    def object_bytes(self) -> int:
        values = len(self.states) * BLOCK_TOKENS * self.states[0][..., 0, :].numel()
        return int(values * self.stored_dtype.itemsize + self.stamp.values.nbytes)


class _Result(NamedTuple):
    states: list[torch.Tensor]
    #: Of the first row's last tokens.
    logits: torch.Tensor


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


def try_model(model: Any, keyspace: Keyspace, is_named: bool) -> Trial | str:
    """Or what keeps its state from being shared."""
    require_causal(model)
    if obstacle := known_obstacle(model):
        return obstacle
    config = model.config.get_text_config(decoder=True)
    length = min(BLOCK_TOKENS + _SUFFIX_TOKENS, getattr(config, "max_position_embeddings", None) or 1 << 20)
    if length <= BLOCK_TOKENS:
        return "a model whose prompts are no longer than a block"
    ids = torch.randint(config.vocab_size, (2, length), generator=torch.Generator().manual_seed(0), device="cpu")
    # Some models leave pad tokens out as they count positions, even those that no mask hides.
    if isinstance(pad := getattr(config, "pad_token_id", None), int) and 0 <= pad < config.vocab_size:
        ids[0, 1] = pad
    ids[1, :BLOCK_TOKENS] = ids[0, :BLOCK_TOKENS]
    alone = _run(model, ids[:1, :BLOCK_TOKENS]).states
    rounding = _rounding(alone)
    pair, limit = _run(model, ids), tolerance(rounding)
    obstacle = observed_obstacle(alone, pair.states, limit) or _obstacle_to_resuming(model, ids[:1], pair, limit)
    # A trial in 32 bits is close enough, and a `model_id` vouches for what can't be checked.
    must_run = not is_named and rounding > torch.finfo(torch.float32).eps
    obstacle = obstacle or _slight_obstacle(model, ids[:1], must_run)
    return obstacle or Trial(keyspace, [state[..., ::16, :].clone() for state in alone], rounding)


def _slight_obstacle(model: Any, ids: torch.Tensor, must_run: bool) -> str | None:
    """A dependence on later tokens that is within the tolerance."""
    try:
        if exact.is_causal(model, ids, BLOCK_TOKENS):
            return None
    except Exception as error:
        return f"no `model_id`, and a model that can't be checked in 64 bits ({error!r:.200})" if must_run else None
    return "a model that is not causal: a prefix's state depends slightly on what follows it"


def _obstacle_to_resuming(model: Any, ids: torch.Tensor, whole: _Result, limit: float) -> str | None:
    """A call may go on from a prefix, and may spell out its positions and mask as `generate` does, or not."""
    # Qwen's vision models would shift the positions by their last image. The guards see when they do.
    for is_spelt_out in [True] if any(hasattr(part, "rope_deltas") for part in model.modules()) else [False, True]:
        try:
            resumed = _run(model, ids, [BLOCK_TOKENS], is_spelt_out)
        except Exception as error:
            return f"a model that can't go on from a prefix ({type(error).__name__})"
        # Only the logits show what the last layer's attention did.
        if distance(resumed.logits, whole.logits).median() > limit:
            return "a model whose output depends on where a call starts"
        for parts, rows in zip(resumed.states, whole.states, strict=True):
            apart = distance(*(state[0].transpose(0, 1).flatten(1) for state in (parts, rows)))
            # A token here and there may go to another expert.
            if max(apart[:BLOCK_TOKENS].median(), apart[BLOCK_TOKENS:].median()) > limit:
                return "a model whose state depends on where a call starts, or on whether it is given its positions"
    return None


def matmul_precision(device: str) -> str:
    return str((torch.backends.cuda if device == "cuda" else torch.backends.mkldnn).matmul.fp32_precision)


def feed(model: Any, ids: torch.Tensor, past: DynamicCache, is_spelt_out: bool = False, logits: int = 1) -> Any:
    """Adds the state of `ids` to `past`. If it `is_spelt_out`, the model is given their positions and a mask."""
    entry = next(module for module in model.modules() if isinstance(module, PreTrainedModel))
    options: dict[str, object] = {"logits_to_keep": logits}
    if is_spelt_out:
        positions = torch.arange(past.get_seq_length() + ids.shape[1], device=model.device).expand(len(ids), -1)
        options |= {"position_ids": positions[:, -ids.shape[1] :], "attention_mask": torch.ones_like(positions)}
    taken = {name: options[name] for name in inspect.signature(type(entry).forward).parameters if name in options}
    with torch.no_grad():
        return model(input_ids=ids.to(model.device), past_key_values=past, use_cache=True, **taken)


def _run(model: Any, ids: torch.Tensor, cuts: Sequence[int] = (), is_spelt_out: bool = False) -> _Result:
    past = DynamicCache(config=model.config)
    # These shapes would use up the few recompilations that torch allows a compiled model.
    with eager_in_this_thread():
        for part in ids.tensor_split(list(cuts), dim=1):
            output = feed(model, part, past, is_spelt_out, _SUFFIX_TOKENS)
    states = [state for layer in past.layers for state in (layer.keys, layer.values)]
    if not states or any(s is None or (s.device, s.shape) != (states[0].device, states[0].shape) for s in states):
        raise Unsupported("every layer must cache keys and values of one shape, on one device")
    # Some models rule tokens out with an infinite logit.
    return _Result(states, output[0][0, -_SUFFIX_TOKENS:].float().clamp(-1e4, 1e4))


def _rounding(states: list[torch.Tensor]) -> float:
    """The epsilon of the shortest type in which they were computed."""
    device, dtypes = states[0].device.type, {state.dtype for state in states}
    if torch.is_autocast_enabled(device):
        dtypes.add(torch.get_autocast_dtype(device))
    return float(max(_MATMUL_ROUNDING.get(matmul_precision(device), 0), *(torch.finfo(dtype).eps for dtype in dtypes)))

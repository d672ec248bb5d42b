"""Whenever a model's keys are new, it runs a fixed prompt. That shows its state's form, and whether it is causal."""

from __future__ import annotations

import contextlib
import functools
import inspect
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import torch
from transformers import DynamicCache, DynamicLayer, PreTrainedModel

from ..adapter.identity import Keyspace, Unsupported
from ..adapter.probe import Stamp, distance, tolerance
from .causality import has_experts, has_own_layers, known_obstacle, observed_obstacle, require_causal
from .eager import eager_in_this_thread
from .interface import BLOCK_TOKENS
from .wide import rounding_once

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
    # Some models leave pad tokens out as they count positions, even those that no mask hides.
    if isinstance(pad := getattr(config, "pad_token_id", None), int) and 0 <= pad < config.vocab_size:
        ids[0, 1] = pad
    ids[1, :BLOCK_TOKENS] = ids[0, :BLOCK_TOKENS]
    alone = _run(model, ids[:1, :BLOCK_TOKENS]).states
    rounding = _rounding(alone)
    pair, limit = _run(model, ids), tolerance(rounding)
    obstacle = observed_obstacle(alone, pair.states, limit) or _obstacle_to_resuming(model, ids[:1], pair, limit)
    obstacle = obstacle or _slight_obstacle(model, ids) or _obstacle_in_length(model, ids[:1], limit)
    return obstacle or Trial(keyspace, [state[..., ::16, :].clone() for state in alone], rounding)


def _slight_obstacle(model: Any, ids: torch.Tensor) -> str | None:
    """A dependence on later tokens that is within the tolerance. Two calls of one shape round a prefix alike."""

    def prefix(row: int) -> torch.Tensor:
        return torch.stack([state[..., :BLOCK_TOKENS, :] for state in _run(model, ids[row : row + 1]).states])

    if torch.equal(first := prefix(0), prefix(1)):
        return None
    # But each expert's tokens make a call of their own, and some kernels never round alike.
    may_be_rounding = has_experts(model) or not torch.equal(first, prefix(0))
    if may_be_rounding and not _has_gradient_from_later(model, ids[:1]):
        return None
    return "a model that is not causal: a prefix's state depends slightly on what follows it"


def _obstacle_in_length(model: Any, ids: torch.Tensor, limit: float) -> str | None:
    """Calls of two lengths round differently, which in 16 bits hides a slight dependence on the length."""
    strict = tolerance(torch.finfo(torch.float32).eps)
    # The kernel for experts has no form in 64 bits. Many of a GPU's bypass torch, and would round as before.
    if limit <= strict or model.device.type != "cpu" or has_experts(model):
        return None
    # transformers' own MPT would fail by rounding alone, since it shifts its bias by the length.
    if not has_own_layers(model):
        return None
    with contextlib.suppress(Exception):
        pairs = zip(_exact_prefix(model, ids[:, :BLOCK_TOKENS]), _exact_prefix(model, ids), strict=True)
        if any(distance(*pair).median() > strict for pair in pairs):
            return "a model that is not causal: a prefix's state depends slightly on the length of the call"
    return None


def _exact_prefix(model: Any, ids: torch.Tensor) -> list[torch.Tensor]:
    """Leaves out the logits, whose weights would take much memory in 64 bits."""
    past = DynamicCache(config=model.config)
    with eager_in_this_thread(), torch.no_grad(), rounding_once():
        model.get_decoder()(input_ids=ids, past_key_values=past, use_cache=True)
    states = (state for layer in past.layers for state in (layer.keys, layer.values))
    return [state[0, :, :BLOCK_TOKENS].transpose(0, 1).flatten(1) for state in states]


def _has_gradient_from_later(model: Any, ids: torch.Tensor) -> bool:
    """Rounding has no gradient. False for a model that can't compute one."""
    with contextlib.suppress(Exception), eager_in_this_thread(), torch.inference_mode(False), torch.enable_grad():
        inputs = model.get_input_embeddings()(ids.to(model.device, copy=True)).detach().requires_grad_()
        model(inputs_embeds=inputs.clone(), past_key_values=(past := DynamicCache(config=model.config)), use_cache=True)
        size = past.layers[-1].values[..., :BLOCK_TOKENS, :].float().square().sum()
        return bool((torch.autograd.grad(size, inputs)[0][:, BLOCK_TOKENS:].abs() > 0).any())
    return False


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

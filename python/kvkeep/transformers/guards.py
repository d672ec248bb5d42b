"""Watches the calls that are given a `TrackedCache`. All others pass straight through.

A call is plain if its state depends on nothing but its tokens. Any input that isn't known to be harmless makes it not
so. Only what plain calls compute can be saved, and only a plain call may build on a loaded prefix. `generate` has the
whole prompt, so there a prefix that doesn't fit is dropped. `forward` may not, and then refuses.
"""

from __future__ import annotations

import inspect
import time
from collections.abc import Callable, Mapping
from typing import Any, TypeVar, cast

import torch
from transformers import GenerationConfig

from ..adapter.code import package_of
from ..adapter.identity import Unsupported
from .interface import BLOCK_TOKENS, PrefixMismatch
from .tracked import TrackedCache, common_length
from .wrappers import Guarded, guard_class, guard_instance

#: These choose what a call returns.
_HARMLESS = {"use_cache", "return_dict", "logits_to_keep", "labels"}
#: So do these, but they ask for something from each token of the prompt.
_PER_TOKEN_OUTPUTS = ("output_attentions", "output_hidden_states", "output_router_logits")
_POSITIONS = ("position_ids", "cache_position")
#: The arguments by which `generate` runs a caller's code between its steps.
_CALLBACKS = ("logits_processor", "stopping_criteria", "streamer", "prefix_allowed_tokens_fn", "custom_generate")
#: What `generate` keeps for itself, besides its named parameters and the fields of `GenerationConfig`.
_GENERATE_ONLY = {"tokenizer", "assistant_tokenizer", "trust_remote_code", *vars(GenerationConfig())}

F = TypeVar("F", bound=Callable[..., Any])


def _outside_compiler(function: F) -> F:
    """A compiled `forward` has its guard inside, and the compiler must not trace the guard's look at the model."""
    return cast(F, torch.compiler.disable(function))


def install_guards(entries: list[Any]) -> None:
    """They hold no state and stay for good, since a cache may outlive its `PrefixCache`."""
    restore_guards(entries)
    for module in entries:
        guard_instance(module, "forward", _forward)
        guard_instance(module, "generate", _generate)


def restore_guards(entries: list[Any]) -> None:
    """A patch on a class takes the guard's place."""
    for module in entries:
        guard_class(type(module), "forward", _forward)
        guard_class(type(module), "generate", _generate)


def _generate(module: Any, generate: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
    past = _tracked(args, kwargs)
    if past is None or past.in_generate:
        return generate(*args, **kwargs)
    given = _by_name(generate, args, kwargs)
    settings = _generation_settings(module, given)
    if settings.get("use_cache") is False:
        # `generate` would feed the whole text at each step, on top of what the cache holds.
        past.reset()
        return generate(*args, **{name: value for name, value in kwargs.items() if value is not past})
    restore_guards(past.model_state.entries)
    past.verify()
    fits = _check_model(past, module)
    if past.prompt is not None:
        own = _GENERATE_ONLY.union(inspect.signature(generate).parameters)
        inputs = {name: value for name, value in given.items() if name not in own}
        inputs.setdefault("input_ids", given.get("inputs"))
        per_token = any(map(settings.get, _PER_TOKEN_OUTPUTS))
        _fit_to_generate(past, inputs, fits and not per_token and not _masks_padding(inputs, settings))
        if not fits:
            # The cache is empty now, and starts again with the model as it is.
            fits = _check_model(past, module)
    used_prefix, known = past.prompt is not None, len(past.known_tokens())
    past.in_generate, past.is_undisturbed = True, fits and not _calls_back(module, given)
    try:
        output = generate(*args, **kwargs)
    finally:
        past.verify()
        past.in_generate = past.is_undisturbed = False
        past.seal()
        unchanged = _confirm_model(past, known)
    if used_prefix and not unchanged:
        raise PrefixMismatch("a model that changed since `load`")
    return output


def _generation_settings(module: Any, given: Mapping[str, Any]) -> dict[str, Any]:
    """The call's arguments come before its configuration, and that before the model's."""
    configs = filter(None, (module.generation_config, given.get("generation_config")))
    return {name: value for config in configs for name, value in vars(config).items() if value is not None} | {**given}


def _masks_padding(inputs: Mapping[str, Any], settings: Mapping[str, Any]) -> bool:
    """Given no mask, `generate` makes one that hides the pad token, unless that also ends a text."""
    ids, pad, end = inputs["input_ids"], settings.get("pad_token_id"), settings.get("eos_token_id", [])
    if ids is None or pad is None or "attention_mask" in inputs:
        return False
    pads = torch.as_tensor(pad, device=ids.device)
    return bool(torch.isin(ids, pads).any() and not torch.isin(torch.as_tensor(end, device=ids.device), pads).any())


def _calls_back(module: Any, given: Mapping[str, Any]) -> bool:
    """Whether code that could write to the cache or the model runs between the steps of `generate`."""
    values = [given[name] for name in _CALLBACKS if name in given]
    callbacks = [item for value in values for item in (value if isinstance(value, list) else [value])]
    is_patched = not isinstance(vars(module).get("forward"), (Guarded, type(None)))
    is_hooked = bool(module._forward_hooks or module._forward_pre_hooks)
    return is_patched or is_hooked or any(package_of(type(callback)) != "transformers" for callback in callbacks)


def _fit_to_generate(past: TrackedCache, inputs: dict[str, Any], usable: bool) -> None:
    """Keeps only as much of the loaded prefix as this call would compute itself."""
    ids, mask, loaded = inputs["input_ids"], inputs.get("attention_mask"), past.get_seq_length()
    if ids is not None and mask is not None and mask.shape[-1] == loaded + ids.shape[-1]:
        # Only the new tokens were passed, so the call can't do without the prefix.
        if not usable:
            raise PrefixMismatch("a changed or hooked model, or outputs for each token")
    elif not usable or _obstacle(inputs, start=0):
        past.reset()
    else:
        prompt = _shared_tokens(ids)
        past.keep(min(common_length(prompt, past.known_tokens()), ids.shape[-1] - 1))
        past.prompt = past.prompt and prompt


def _forward(module: Any, forward: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
    past = _tracked(args, kwargs)
    if past is None:
        return forward(*args, **kwargs)
    if past.in_forward:
        _check_inner_call(past, forward, args, kwargs)
        return forward(*args, **kwargs)
    args, kwargs, finish = _begin_forward(past, module, forward, args, kwargs)
    past.in_forward = True
    try:
        output = forward(*args, **kwargs)
    except BaseException:
        # Some layers have been updated and others not.
        past.forget()
        raise
    finally:
        past.in_forward = False
    finish()
    return output


@_outside_compiler
def _begin_forward(
    past: TrackedCache, module: Any, forward: Callable[..., Any], args: tuple[Any, ...], kwargs: dict[str, Any]
) -> tuple[tuple[Any, ...], dict[str, Any], Callable[[], None]]:
    """The arguments for the call, and what to do once it has succeeded."""
    inputs = _by_name(forward, args, kwargs)
    if past.is_undisturbed:
        fits = _is_ours(past, module)
    else:
        matters = len(past.verify()) == past.get_seq_length() or past.prompt is not None
        fits = matters and _check_model(past, module)
    if past.prompt is not None:
        args, kwargs = (), _fit_to_forward(past, inputs, fits, _wants_each_token(module, inputs))
        inputs = kwargs
    start, known, used_prefix = past.get_seq_length(), len(past.known_tokens()), past.prompt is not None
    obstacle = _obstacle(inputs, start)
    if obstacle:
        past.model_state.warn(obstacle)
    tokens = _shared_tokens(inputs["input_ids"]) if fits and not obstacle and known == start else []
    began = time.monotonic()

    def finish() -> None:
        past.prompt = None
        grown = not tokens or all(
            layer.get_seq_length() == start + inputs["input_ids"].shape[-1] for layer in past.layers
        )
        # Timing means waiting for the device. All prompts that could hit are timed, or short ones are never declined.
        if len(tokens) >= BLOCK_TOKENS:
            if module.device.type == "cuda":
                torch.cuda.synchronize(module.device)
            past.costs.computed(inputs["input_ids"].numel(), time.monotonic() - began)
        past.seal(tokens if grown and past.trial else ())
        if not past.is_undisturbed and (used_prefix or tokens) and not _confirm_model(past, known) and used_prefix:
            raise PrefixMismatch("a model that changed since `load`")

    return args, kwargs, _outside_compiler(finish)


def _wants_each_token(module: Any, inputs: Mapping[str, Any]) -> bool:
    configs = module.config, module.config.get_text_config(decoder=True)
    return any(inputs.get(name, getattr(config, name, False)) for name in _PER_TOKEN_OUTPUTS for config in configs)


def _fit_to_forward(past: TrackedCache, inputs: dict[str, Any], fits: bool, per_token: bool) -> dict[str, Any]:
    """The inputs of the first call after a hit. It must go on where the prefix ends, or start the prompt again."""
    ids, prompt, loaded = inputs.get("input_ids"), past.prompt or (), past.get_seq_length()
    if ids is None:
        raise PrefixMismatch("no `input_ids`")
    start = _start(inputs, list(prompt), loaded)
    if start is None:
        raise PrefixMismatch("other tokens or positions than those that it was loaded for")
    obstacle = _obstacle(inputs, start) if fits else "a changed or hooked model"
    if start == 0:
        # Assisted decoding feeds the prompt again, and wants only the last logits.
        wanted = inputs.get("logits_to_keep")
        if obstacle or per_token or type(wanted) is not int:
            wanted = 0
        if not 0 < wanted <= ids.shape[-1] - loaded or inputs.get("labels") is not None:
            past.reset()
            return inputs
        inputs |= {name: inputs[name][..., loaded:] for name in ("input_ids", *_POSITIONS) if name in inputs}
    elif obstacle:
        raise PrefixMismatch(obstacle)
    if len(past.layers[0].keys) == 1 and len(ids) > 1:
        past.batch_repeat_interleave(len(ids))
    return inputs


def _start(inputs: Mapping[str, Any], prompt: list[int], loaded: int) -> int | None:
    """Where in `prompt` the call's tokens start: at 0 or at `loaded`. None if at neither, or if it can't be told."""
    ids, mask = inputs["input_ids"], inputs.get("attention_mask")
    count, rows = ids.shape[-1], ids.tolist()
    starts = {s for s in (0, loaded) if all(row[: len(prompt) - s] == prompt[s : s + count] for row in rows)}
    if "position_ids" in inputs:
        starts &= {int(inputs["position_ids"].flatten()[0])}
    elif isinstance(mask, torch.Tensor):
        starts &= {mask.shape[-1] - count}
    elif len(starts) > 1:
        starts &= {len(prompt) - count}
    return min(starts, default=None)


@_outside_compiler
def _check_inner_call(past: TrackedCache, forward: Callable[..., Any], args: tuple[Any, ...], kwargs: Any) -> None:
    """A model may make up its own positions, as one that has seen an image does."""
    inputs = _by_name(forward, args, kwargs)
    if "position_ids" in inputs and not _counts_from(inputs["position_ids"], past.get_seq_length()):
        if past.prompt is not None:
            raise PrefixMismatch("positions that the model shifted")
        past.trial = None


def _obstacle(inputs: Mapping[str, Any], start: int) -> str | None:
    """What keeps a call that begins at position `start` from being plain."""
    ids = inputs.get("input_ids")
    if not isinstance(ids, torch.Tensor) or ids.dim() != 2:
        return "no `input_ids`"
    for name, value in inputs.items():
        if name == "attention_mask":
            shape = (len(ids), start + ids.shape[1])
            plain = isinstance(value, torch.Tensor) and value.shape == shape and bool((value == 1).all())
        elif name in _POSITIONS:
            plain = value.shape[-1] == ids.shape[1] and _counts_from(value, start)
        elif name == "mm_token_type_ids":
            plain = not value.any()
        else:
            plain = name in (*_HARMLESS, *_PER_TOKEN_OUTPUTS, "input_ids") or isinstance(value, TrackedCache)
        if not plain and not (isinstance(value, Mapping) and not value):
            return f"its own `{name}`"
    return None


def _check_model(past: TrackedCache, module: Any) -> bool:
    """Whether `module`, as it is now, computed what `past` holds. An empty cache fits any model that can be known."""
    state, is_ours = past.model_state, _is_ours(past, module)
    if past.get_seq_length():
        return is_ours and past.trial is not None and state.keyspace() == past.trial.keyspace
    try:
        past.trial = state.trial() if is_ours else None
    except Unsupported as error:
        state.warn(f"a model that `load` would refuse ({error})")
        past.trial = None
    return past.trial is not None


def _confirm_model(past: TrackedCache, known: int) -> bool:
    """After a call, when it delays no token, reads the weights. If they changed, what the call added is not known."""
    if past.trial is None or past.model_state.keyspace(thorough=True) == past.trial.keyspace:
        return True
    past.forget(known)
    return False


def _is_ours(past: TrackedCache, module: Any) -> bool:
    return any(module is entry for entry in past.model_state.entries)


def _counts_from(positions: torch.Tensor, start: int) -> bool:
    return bool((positions == torch.arange(start, start + positions.shape[-1], device=positions.device)).all())


def _shared_tokens(ids: torch.Tensor) -> list[int]:
    """The tokens that all rows start with."""
    first, *others = ids.tolist()
    return list(first[: min((common_length(first, row) for row in others), default=len(first))])


def _tracked(args: tuple[Any, ...], kwargs: Mapping[str, Any]) -> TrackedCache | None:
    return next((value for value in (*args, *kwargs.values()) if isinstance(value, TrackedCache)), None)


def _by_name(method: Callable[..., Any], args: tuple[Any, ...], kwargs: Mapping[str, Any]) -> dict[str, Any]:
    named = dict(zip(inspect.signature(method).parameters, args, strict=False)) if args else {}
    return {name: value for name, value in (named | dict(kwargs)).items() if value is not None}

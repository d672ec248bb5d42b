"""Watches the calls that are given a `TrackedCache`. All others pass straight through.

A call is plain if its state depends on nothing but its tokens. Any input that isn't known to be harmless makes it not
so. Only what plain calls compute can be saved, and only a plain call may build on a loaded prefix.

Any code may run inside `generate`, so all is decided at a forward pass, by the model and the inputs that it really has.
`generate` is shown an empty cache, and feeds the whole prompt. Each pass then takes what fits it from the loaded
prefix. A check costs more than decoding a token, so the passes after the prompt go unchecked, and their state is
never saved.
"""

from __future__ import annotations

import inspect
import time
from collections.abc import Callable, Mapping
from typing import Any, TypeVar, cast

import torch

from ..adapter.errors import warn_once
from ..adapter.identity import Unsupported
from . import threads
from .eager import eager_in_this_thread, is_one_graph
from .interface import BLOCK_TOKENS, PrefixMismatch
from .solitude import Solitude
from .tracked import TrackedCache, common_length
from .wrappers import Guarded, guard_class, guard_instance

#: These choose what a call returns.
_HARMLESS = {"use_cache", "return_dict", "logits_to_keep", "labels"}
#: So do these, but they ask for something from each token of the prompt.
_PER_TOKEN_OUTPUTS = ("output_attentions", "output_hidden_states", "output_router_logits")
_POSITIONS = ("position_ids", "cache_position")
_PER_TOKEN_INPUTS = ("input_ids", "mm_token_type_ids", *_POSITIONS)

F = TypeVar("F", bound=Callable[..., Any])


def _outside_compiler(function: F) -> F:
    """A compiled `forward` has its guard inside, and the compiler must not trace the guard's look at the model."""
    return cast(F, torch.compiler.disable(function))


_look_for_others = _outside_compiler(threads.look_for_others)


def install_guards(entries: list[Any]) -> None:
    """They hold no state and stay for good, since a cache may outlive its `PrefixCache`."""
    restore_guards(entries)
    for module in entries:
        guard_instance(module, "forward", _forward)
        guard_instance(module, "generate", _generate)


def restore_guards(entries: list[Any]) -> None:
    """A patch on a class takes the guard's place."""
    threads.guard_switches(entries[0])
    for module in entries:
        guard_class(type(module), "forward", _forward)
        guard_class(type(module), "generate", _generate)


def spare_whole_graphs(model: Any, entries: list[Any]) -> None:
    """The guards break a graph. So where the compiler allows no break, a call with a cache of ours runs without it."""
    for module in model.modules():
        for name in "forward", "_compiled_call_impl":
            method: Any = vars(module).get(name)
            guard, inner = (method.guard, method.method) if isinstance(method, Guarded) else (None, method)
            if guard is not _eagerly and is_one_graph(inner) and any(part in entries for part in module.modules()):
                setattr(module, name, Guarded(_eagerly, module, method))


def _eagerly(module: Any, call: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
    if _tracked(args, kwargs) is None:
        return call(*args, **kwargs)
    with eager_in_this_thread():
        return call(*args, **kwargs)


def _generate(module: Any, generate: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
    past = _tracked(args, kwargs)
    if past is None:
        return generate(*args, **kwargs)
    given = _by_name(generate, args, kwargs)
    ids, mask = given.get("input_ids", given.get("inputs")), given.get("attention_mask")
    count, length = (value.shape[-1] if isinstance(value, torch.Tensor) else 0 for value in (ids, mask))
    if isinstance(embeddings := given.get("inputs_embeds"), torch.Tensor):
        count = embeddings.shape[-2]
    has_only_new_tokens = count and length == past.get_seq_length() + count
    if not _uses_cache(module, given.get("generation_config"), kwargs):
        if past.get_seq_length() and (has_only_new_tokens or _is_tail(past, ids, count)):
            raise PrefixMismatch("only the tokens after it, and `use_cache` off")
        # `generate` would feed the whole text at each step, on top of what the cache holds.
        return generate(*args, **{name: value for name, value in kwargs.items() if value is not past})
    restore_guards(past.model_state.entries)
    if past.prompt is not None and not has_only_new_tokens:
        past.set_aside()
    outer_end, past.prompt_end = past.prompt_end, max(count, length, past.get_seq_length() + 1)
    try:
        return generate(*args, **kwargs)
    finally:
        past.prompt_end = outer_end
        past.put_back()


def _uses_cache(module: Any, config: Any, kwargs: Mapping[str, Any]) -> bool:
    """The call's argument comes first, even if it is None, then its configuration, and then the model's."""
    choices = (getattr(source, "use_cache", None) for source in (config, module.generation_config))
    return bool(kwargs.get("use_cache", next((choice for choice in choices if choice is not None), True)))


def _forward(module: Any, forward: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
    past = _tracked(args, kwargs)
    if past is None:
        # A call without a cache of ours must stay one graph.
        if not torch.compiler.is_compiling():
            _look_for_others(module)
        return forward(*args, **kwargs)
    if past.in_forward:
        _check_inner_call(past, forward, args, kwargs)
        return forward(*args, **kwargs)
    try:
        args, kwargs, finish = _begin_forward(past, module, forward, args, kwargs)
        output = forward(*args, **kwargs)
    except BaseException:
        if past.in_forward:
            # Some layers have been updated and others not.
            past.forget()
        raise
    finally:
        _end_forward(past)
    finish()
    return output


@_outside_compiler
def _end_forward(past: TrackedCache) -> None:
    past.in_forward = False
    threads.unwatch(past)
    if past.prompt_end is None or past.reserve is None:
        past.put_back()


@_outside_compiler
def _begin_forward(
    past: TrackedCache, module: Any, forward: Callable[..., Any], args: tuple[Any, ...], kwargs: dict[str, Any]
) -> tuple[tuple[Any, ...], dict[str, Any], Callable[[], None]]:
    """The arguments for the call, and what to do once it has succeeded."""
    threads.look_for_others(module)
    inputs, held = _by_name(forward, args, kwargs), past.get_seq_length()
    is_all_known = len(past.known_tokens()) == held and len(past.verify()) == held
    is_decoding = past.prompt_end is not None and held >= past.prompt_end
    is_checked = past.prompt is not None or (is_all_known and not is_decoding)
    if is_checked:
        threads.watch(past)
    fits = is_checked and _check_model(past, module)
    if past.prompt is not None:
        _fit_to_forward(past, inputs, fits)
        args, kwargs = (), inputs
    if past.reserve is not None:
        _draw_on_reserve(past, past.reserve, module, inputs, fits)
        args, kwargs = (), inputs
    start, used_prefix = past.get_seq_length(), past.prompt is not None
    obstacle = _obstacle(inputs, start)
    if obstacle:
        past.model_state.warn(obstacle)
    is_plain = not obstacle and past.plain_length == start
    tokens = _shared_tokens(inputs["input_ids"]) if fits and is_plain else []
    solitude = Solitude() if tokens and not past.model_state.is_named else None
    past.in_forward, began = True, time.monotonic()

    def finish() -> None:
        past.prompt = None
        grown = is_plain and all(
            layer.get_seq_length() == start + inputs["input_ids"].shape[-1] for layer in past.layers
        )
        # Timing means waiting for the device. All prompts that could hit are timed, or short ones are never declined.
        if len(tokens) >= BLOCK_TOKENS:
            if module.device.type == "cuda":
                torch.cuda.synchronize(module.device)
            past.costs.computed(inputs["input_ids"].numel(), time.monotonic() - began)
        is_confirmed = bool(used_prefix or tokens) and _confirm_model(past)
        past.seal(tokens if tokens and grown and is_confirmed and _is_sound(past, start, solitude) else ())
        if grown and not is_checked:
            past.plain_length = past.get_seq_length()
        if used_prefix and not is_confirmed:
            raise PrefixMismatch("a model that changed since `load`")

    return args, kwargs, _outside_compiler(finish)


def _wants_each_token(module: Any, inputs: Mapping[str, Any]) -> bool:
    configs = module.config, module.config.get_text_config(decoder=True)
    return any(inputs.get(name, getattr(config, name, False)) for name in _PER_TOKEN_OUTPUTS for config in configs)


def _fit_to_forward(past: TrackedCache, inputs: Mapping[str, Any], fits: bool) -> None:
    """The first call after a hit must go on where the prefix ends, or start the prompt again."""
    ids = inputs.get("input_ids")
    if ids is None:
        raise PrefixMismatch("no `input_ids`")
    start = _start(inputs, list(past.prompt or ()), past.get_seq_length())
    if start is None:
        raise PrefixMismatch("other tokens or positions than those that it was loaded for")
    if start == 0:
        past.set_aside()
    elif obstacle := _obstacle(inputs, start) if fits else "a changed or hooked model":
        raise PrefixMismatch(obstacle)
    elif len(past.layers[0].keys) == 1 and len(ids) > 1:
        past.batch_repeat_interleave(len(ids))


def _draw_on_reserve(
    past: TrackedCache, reserve: TrackedCache, module: Any, inputs: dict[str, Any], fits: bool
) -> None:
    """Moves as much of the loaded prefix into `past` as this pass would compute itself, and cuts it from `inputs`."""
    start, past.reserve = past.get_seq_length(), None
    if not start and _goes_on_from(inputs, reserve.get_seq_length()):
        raise PrefixMismatch("only the tokens after it, through a wrapper of `generate`")
    if not start and _is_tail(reserve, inputs.get("input_ids"), past.prompt_end):
        raise PrefixMismatch("only the tokens after it, without the whole prompt's `attention_mask`")
    if not fits or _obstacle(inputs, start) or _wants_each_token(module, inputs) or "labels" in inputs:
        return
    if past.trial is None or reserve.trial is None or past.trial.keyspace != reserve.trial.keyspace:
        return
    ids = inputs["input_ids"]
    end = start + ids.shape[-1]
    agreed = common_length(past.known_tokens() + _shared_tokens(ids), reserve.known_tokens())
    length = min(agreed, _first_logit(past, module, inputs, end))
    if length > start:
        past.take(reserve, length, rows=len(ids))
        past.prompt = reserve.prompt
        inputs |= {name: inputs[name][..., length - end :] for name in _PER_TOKEN_INPUTS if name in inputs}
    if agreed == end < (past.prompt_end or 0):
        # The prompt comes in chunks.
        past.reserve = reserve


def _goes_on_from(inputs: Mapping[str, Any], position: int) -> bool:
    ids, mask, positions = (inputs.get(name) for name in ("input_ids", "attention_mask", "position_ids"))
    if positions is not None:
        return _counts_from(positions, position)
    return ids is not None and isinstance(mask, torch.Tensor) and mask.shape[-1] == position + ids.shape[-1]


def _is_tail(reserve: TrackedCache, ids: torch.Tensor | None, prompt_end: int | None) -> bool:
    """Whether a pass from position 0 is given the tokens that follow the loaded prefix, as if they were the prompt."""
    tokens, prompt = [] if ids is None else ids[0].tolist(), list(reserve.prompt or ())
    tail = prompt[reserve.get_seq_length() :]
    if ids is None:
        # Of embeddings, only the number is known.
        return bool(tail) and prompt_end == len(tail)
    if not 0 < common_length(tokens, tail) == min(len(tokens), len(tail)):
        return False
    # In a prompt that repeats itself, only their number tells.
    return common_length(tokens, prompt) < min(len(tokens), reserve.get_seq_length()) or prompt_end == len(tail)


def _first_logit(past: TrackedCache, module: Any, inputs: Mapping[str, Any], end: int) -> int:
    """The first position whose logits are wanted, of a pass that ends at `end`."""
    if "logits_to_keep" not in inspect.signature(module.forward).parameters:
        # It may ignore that argument. `generate` takes its first token from the prompt's last.
        return min(end, past.prompt_end or 0) - 1
    wanted = inputs.get("logits_to_keep")
    return end - wanted if type(wanted) is int and wanted > 0 else 0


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
    if past.is_patched():
        state.warn("a cache whose layers or methods were replaced")
        is_ours = False
    if past.get_seq_length():
        return is_ours and past.trial is not None and state.look() == past.trial.keyspace
    try:
        past.trial = state.trial() if is_ours else None
    except Unsupported as error:
        state.warn(f"a model that `load` would refuse ({error})")
        past.trial = None
    return past.trial is not None


def _confirm_model(past: TrackedCache) -> bool:
    """After a pass, reads the weights. Whether the model is still that of `past`, and no thread saw it otherwise."""
    if past.trial is None or past.seen_by_others - {past.trial.keyspace}:
        return False
    return past.model_state.look(thorough=True) == past.trial.keyspace


def _is_sound(past: TrackedCache, start: int, solitude: Solitude | None) -> bool:
    """Whether what a pass has added from `start` on may be saved. With a `model_id` there is no `solitude`."""
    if solitude and (past.model_state.is_shared or not solitude.has_lasted()):
        warn_once(
            "state is not saved if it was computed beside another running thread, under a tracer or profiler, or from "
            'weights in shared memory, since the model may have been edited meanwhile. Set "model_id" if it never is'
        )
        return False
    # A mask's zero does not cancel a later token's NaN, and a quantised layer may then round it to a number.
    if not torch.stack([tensor[..., start:, :].isfinite().all() for tensor in past.tensors()]).all():
        warn_once("state that holds a NaN is not saved")
        return False
    return True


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

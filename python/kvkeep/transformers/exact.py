"""Checks in 64 bits that a prefix's state depends neither on later tokens nor on the length of the call.

Calls of two lengths round differently, which in 16 bits hides a dependence of a few percent. So a twin of the model,
which shares its weights, computes a prefix alone and with more tokens. Each weight is widened only as it is used.
"""

from __future__ import annotations

import contextlib
import copy
from collections.abc import Iterator
from typing import Any

import torch
from torch.utils._python_dispatch import TorchDispatchMode, _pop_mode, _push_mode
from torch.utils._pytree import tree_map
from transformers import DynamicCache, PreTrainedModel

from .eager import eager_in_this_thread

#: Well above the rounding of 64 bits, and below that of 32.
_TOLERANCE = 1e-9
_WIDER = dict.fromkeys([torch.float16, torch.bfloat16, torch.float32], torch.float64)
_WIDER[torch.complex64] = torch.complex128
#: These only pick values, from a table that may be much of the model.
_PICKING = (torch.ops.aten.embedding.default, torch.ops.aten.index.Tensor, torch.ops.aten.index_select.default)


def is_causal(model: Any, ids: torch.Tensor, prefix: int) -> bool:
    """For the first `prefix` of one row of `ids`. Raises whatever keeps the model from running in 64 bits."""
    twin = _twin(model)
    pairs = zip(_states(twin, ids[:, :prefix], prefix), _states(twin, ids, prefix), strict=True)
    return all(((alone - more).norm(dim=-1) <= _TOLERANCE * alone.norm(dim=-1)).all() for alone, more in pairs)


def _twin(model: Any) -> Any:
    """A pass may leave tables of its own type in the modules, and other threads may be running the model."""
    model = next(module for module in model.modules() if isinstance(module, PreTrainedModel))
    twin = copy.deepcopy(model, {id(tensor): tensor for tensor in (*model.parameters(), *model.buffers())})
    for module in twin.modules():
        # A compiled `forward` is still bound to the original.
        vars(module).pop("forward", None)
        if isinstance(module, PreTrainedModel):
            # The fused kernels have no form in 64 bits.
            module.config._experts_implementation = "eager"
            if any(kind in str(module.config._attn_implementation) for kind in ("flash", "flex")):
                module.config._attn_implementation = "eager"
    if (head := twin.get_output_embeddings()) is not None:
        head.register_forward_pre_hook(_stop)
    return twin


class _ReachedTheHead(Exception):
    """The logits are not needed, and their weights would take much memory in 64 bits."""


def _stop(*args: object) -> None:
    raise _ReachedTheHead


def _states(twin: Any, ids: torch.Tensor, prefix: int) -> list[torch.Tensor]:
    """Each layer's keys and values, with a row for each of the first `prefix` positions."""
    past = DynamicCache(config=twin.config)
    with contextlib.suppress(_ReachedTheHead), _in_64_bits(twin.device.type):
        twin(input_ids=ids.to(twin.device), past_key_values=past, use_cache=True)
    states = (state for layer in past.layers for state in (layer.keys, layer.values))
    return [state[0, :, :prefix].transpose(0, 1).flatten(1) for state in states]


@contextlib.contextmanager
def _in_64_bits(device: str) -> Iterator[None]:
    with eager_in_this_thread(), torch.inference_mode(False), torch.no_grad(), torch.autocast(device, enabled=False):
        # To enter the mode would set flags that the compiler reads in all threads.
        _push_mode(_Widening())
        try:
            yield
        finally:
            _pop_mode()


class _Widening(TorchDispatchMode):  # type: ignore[misc]
    def __torch_dispatch__(self, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        kwargs = kwargs or {}
        if function.is_view:
            return function(*args, **kwargs)
        if function._schema.is_mutable and getattr(kwargs.get("out", args[0]), "dtype", None) in _WIDER:
            raise NotImplementedError(f"{function} writes to a shorter type")
        if function not in _PICKING:
            args, kwargs = tree_map(_widen, (args, kwargs))
        return tree_map(_widen, function(*args, **kwargs))


def _widen(value: Any) -> Any:
    if isinstance(value, torch.Tensor):
        return value.to(_WIDER.get(value.dtype, value.dtype))
    return _WIDER.get(value, value) if isinstance(value, torch.dtype) else value

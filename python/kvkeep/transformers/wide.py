"""Computes each of one thread's calls to torch in 64 bits, and rounds once. The order of a sum then leaves no trace.

Each result has its usual type, as a model may keep one.
"""

from __future__ import annotations

import contextlib
from collections.abc import Iterator
from typing import Any

import torch
from torch.utils._python_dispatch import TorchDispatchMode, _pop_mode, _push_mode
from torch.utils._pytree import tree_leaves, tree_map

_SHORT = (torch.float16, torch.bfloat16, torch.float32)


@contextlib.contextmanager
def rounding_once() -> Iterator[None]:
    """A call that has no form in 64 bits raises."""
    # To enter the mode would set flags that the compiler reads in all threads.
    _push_mode(_Wide())
    try:
        yield
    finally:
        _pop_mode()


class _Wide(TorchDispatchMode):  # type: ignore[misc]
    def __torch_dispatch__(self, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if function.namespace != "aten":
            raise NotImplementedError(function)
        kwargs = kwargs or {}
        # An embedding only picks values, from a table that may be much of the model.
        is_exact = function.is_view or function is torch.ops.aten.embedding.default
        if is_exact or not any(map(_is_short, tree_leaves((args, kwargs)))):
            return function(*args, **kwargs)
        wide = function(*tree_map(_wide_copy, args), **tree_map(_wide_copy, kwargs))

        def rounded(usual: Any, exact: Any) -> Any:
            if not _is_short(usual):
                return usual
            return (usual if function._schema.is_mutable else torch.empty_like(usual)).copy_(exact)

        return tree_map(rounded, function(*args, **kwargs), wide)


def _is_short(value: object) -> bool:
    return isinstance(value, torch.Tensor) and value.dtype in _SHORT


def _wide_copy(value: Any) -> Any:
    if isinstance(value, torch.Tensor):
        return value.double() if _is_short(value) else value.clone()
    return torch.float64 if isinstance(value, torch.dtype) and value in _SHORT else value

"""A pass beside which another thread ran may have met a change that was undone before the check after it.

So its tokens are computed again before they are saved, while `hold` keeps the other threads still. That can't stop
another process, or a thread within C. So the pass reads each tensor from a copy, which must have the right checksum.
"""

from __future__ import annotations

import contextlib
from collections.abc import Callable, Iterator
from typing import Any

import torch
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_map_only

from ..adapter.tensors import checksum_each
from .eager import eager_in_this_thread
from .interface import PrefixMismatch
from .model_state import Snapshot
from .tracked import TrackedCache

#: A layer of experts reads two or three tensors once for each expert.
_KEPT_COPIES = 3


class _Copies(TorchFunctionMode):  # type: ignore[misc]
    def __init__(self, past: TrackedCache, snapshot: Snapshot) -> None:
        super().__init__()
        self._past = past
        self._checksums = snapshot
        self._copies: dict[int, torch.Tensor] = {}

    def __torch_function__(self, function: Callable[..., Any], types: Any, args: Any = (), kwargs: Any = None) -> Any:
        name = getattr(function, "__name__", "")
        # An attribute such as a shape reads no values, and an address would outlive its copy.
        is_about = name == "data_ptr" or (name == "__get__" and not isinstance(function(*args), torch.Tensor))
        if self._past.in_forward and not is_about:
            args, kwargs = tree_map_only(torch.Tensor, self._copy, (args, kwargs))
        return function(*args, **kwargs or {})

    def _copy(self, tensor: torch.Tensor) -> torch.Tensor:
        if id(tensor) not in self._checksums:
            if isinstance(tensor, torch.nn.Parameter) and tensor.numel():
                raise PrefixMismatch("a parameter that was replaced")
            return tensor
        if (copy := self._copies.pop(id(tensor), None)) is None:
            copy = tensor.clone()
            if checksum_each([copy]) != [self._checksums[id(tensor)][1]]:
                raise PrefixMismatch("a tensor that was written to")
        self._copies = dict([*self._copies.items(), (id(tensor), copy)][-_KEPT_COPIES:])
        return copy


@contextlib.contextmanager
def on_copies(past: TrackedCache, snapshot: Snapshot) -> Iterator[None]:
    """For a pass into `past`, which raises `PrefixMismatch` if it would read other values than the snapshot's."""
    with eager_in_this_thread(), _Copies(past, snapshot):
        yield

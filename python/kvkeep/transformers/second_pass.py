"""A pass beside which another thread ran may have met a change that was undone before the check after it.

So its tokens are computed again before they are saved. That pass reads each of the model's tensors from a copy of its
own, which must have the right checksum. Settings and code can't be copied, so they are looked at again between its
calls to torch, and must not have been written to by its end. Unless it ran alone, it must also agree with the first.
"""

from __future__ import annotations

import contextlib
import time
from collections.abc import Callable, Iterator
from typing import Any

import torch
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_map_only

from ..adapter.probe import distance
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
        self._checksums, self._readings = snapshot
        self._next_look = self._look_s = 0.0
        self._copies: dict[int, torch.Tensor] = {}

    def __torch_function__(self, function: Callable[..., Any], types: Any, args: Any = (), kwargs: Any = None) -> Any:
        name = getattr(function, "__name__", "")
        # An attribute such as a shape reads no values, and an address would outlive its copy.
        is_about = name == "data_ptr" or (name == "__get__" and not isinstance(function(*args), torch.Tensor))
        if self._past.in_forward and not is_about:
            self._look()
            args, kwargs = tree_map_only(torch.Tensor, self._copy, (args, kwargs))
        return function(*args, **kwargs or {})

    def _look(self) -> None:
        """A look takes longer the more modules there are, as does the pass. So looks get about half of its time."""
        if (began := time.thread_time()) >= self._next_look:
            if self._readings.have_changed():
                raise PrefixMismatch("a setting or a function that was changed")
            # One look may have been slow only as it collected garbage.
            earlier, self._look_s = self._look_s, time.thread_time() - began
            self._next_look = began + self._look_s + min(earlier, self._look_s)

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
    if snapshot.readings.were_written():
        raise PrefixMismatch("a setting or a function that was changed and restored")


def agreed_length(first: TrackedCache, second: TrackedCache, start: int, end: int, tolerance: float) -> int:
    """The first position from `start` on at which their states differ, or else `end`."""
    for pair in zip(first.tensors(), second.tensors(), strict=True):
        one, other = (tensor[0, :, start:end].transpose(0, 1).flatten(1) for tensor in pair)
        if len(apart := (distance(one, other) > tolerance).nonzero()) and (end := start + int(apart[0])) == start:
            break
    return end

"""A cache that knows where its state came from."""

from __future__ import annotations

import copy
import weakref
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager, nullcontext
from typing import Any

import torch
from transformers import DynamicCache, DynamicLayer

from ..adapter.costs import Costs
from ..adapter.identity import Keyspace
from ..adapter.tensors import checksum_tensors, write_count
from .blocks import Verdicts
from .interface import PrefixMismatch
from .model_state import ModelState
from .trial import Trial


def _keeping_track(name: str) -> Callable[..., None]:
    """One of `Cache`'s methods that drop positions or rearrange rows. With a patch, it might also change values."""

    def method(self: TrackedCache, *args: Any, **kwargs: Any) -> None:
        before = self.known_part()
        getattr(DynamicCache, name)(self, *args, **kwargs)
        tokens = before.verify()[: self.get_seq_length()]
        end, pairs = len(tokens), zip(self.tensors(), before.tensors(), strict=False)
        if all((new[:, :, :end] == old[:, :, :end]).all() for new, old in pairs if end):
            self._start_over(tokens, min(self.plain_length, self.get_seq_length()))
        else:
            self._start_over(())
        self.prompt = self.prompt if self._tokens else None

    return method


class TrackedCache(DynamicCache):  # type: ignore[misc]
    """In every row, its first positions hold the state of `known_tokens` alone: at default positions, with nothing
    masked and no other input, from the model of `trial`. Nothing is known of the positions after them.
    """

    def __init__(self, model_state: ModelState, costs: Costs) -> None:
        super().__init__(config=model_state.model.config)
        self.model_state = model_state
        self.costs = costs
        self.trial: Trial | None = None
        #: What the prefix was loaded for, until a call has been found to fit it.
        self.prompt: Sequence[int] | None = None
        #: The loaded prefix, while it is set aside for a call that is fed the whole prompt.
        self.reserve: TrackedCache | None = None
        #: How many positions plain calls have filled. Those after `known_tokens` were not checked.
        self.plain_length = 0
        #: While `generate` runs, the position at which it begins to decode.
        self.prompt_end: int | None = None
        self.in_forward = False
        self.verdicts: Verdicts = {}
        #: Of the last checked pass: its thread's autocast, and the model as other threads found it meanwhile.
        self.autocast: Callable[[], AbstractContextManager[object]] = nullcontext
        self.seen_by_others: set[Keyspace | None] = set()
        self._set_aside: TrackedCache | None = None
        self._tokens: list[int] = []
        self._checksum = ""
        self.layers: list[Any]
        self.seal()

    def fill(self, state: torch.Tensor, prompt: Sequence[int], trial: Trial) -> None:
        """Takes (layers, keys and values, heads, tokens, head size) for the first tokens of `prompt`."""
        parts = [part[None].to(dtype) for part, dtype in zip(state.flatten(0, 1), trial.dtypes, strict=True)]
        self._hold(parts)
        self.trial, self.prompt = trial, prompt
        self._start_over(prompt[: state.shape[-2]])

    def take(self, source: TrackedCache, length: int, rows: int = 1) -> None:
        """Holds views of the first `length` known positions of `source`, which has been verified, and nothing else."""
        tokens, parts = source._tokens[:length], [t[:1, :, :length].expand(rows, -1, -1, -1) for t in source.tensors()]
        self._hold(parts)
        self.trial = source.trial
        self._start_over(tokens)

    def known_part(self) -> TrackedCache:
        part = TrackedCache(self.model_state, self.costs)
        if length := len(self.verify()):
            part.take(self, length)
        return part

    def set_aside(self) -> None:
        """Moves the loaded prefix to `reserve`."""
        if self._has_patched_layers():
            raise PrefixMismatch("layers that were replaced or patched after `load`")
        reserve = self.known_part()
        reserve.prompt = self.prompt
        self.reset()
        self.reserve = self._set_aside = reserve if reserve.known_tokens() else None

    def put_back(self) -> None:
        """Call it as the call ends for which the prefix was set aside. If that has computed nothing, it is undone."""
        prefix, self.reserve, self._set_aside = self._set_aside, None, None
        if prefix is not None and not self.get_seq_length():
            self.take(prefix, prefix.get_seq_length())
            self.prompt = prefix.prompt

    def is_patched(self) -> bool:
        """Whether other code than transformers' own would fill it."""
        has_own = any(_runs_code(value) for value in vars(self).values() if value is not self.autocast)
        return has_own or type(self) is not TrackedCache or _methods() != _METHODS or self._has_patched_layers()

    def _has_patched_layers(self) -> bool:
        return type(self.layers) is not list or any(
            type(layer) is not DynamicLayer or any(map(_runs_code, vars(layer).values())) for layer in self.layers
        )

    def verify(self) -> list[int]:
        """`known_tokens`, after reading their state. torch counts no write through `.data`, or in inference mode."""
        if self.known_tokens() and self._checksum != self._sum():
            self.forget()
        return self._tokens

    def known_tokens(self) -> list[int]:
        """None are known any more once a tensor has been replaced or written to by other code."""
        tensors = self.tensors()
        if len(tensors) != len(self._seals) or any(
            reference() is not tensor or count != write_count(tensor)
            for tensor, (reference, count) in zip(tensors, self._seals, strict=True)
        ):
            self.forget()
        return self._tokens

    def forget(self) -> None:
        self._tokens, self.plain_length = [], 0

    def seal(self, new_tokens: Sequence[int] = ()) -> None:
        """Vouches for the tensors as they are now. The sum covers only known positions, so it outlasts their growth."""
        self._seals = [(weakref.ref(tensor), write_count(tensor)) for tensor in self.tensors()]
        if new_tokens:
            self._tokens += new_tokens
            self._checksum, self.plain_length = self._sum(), len(self._tokens)

    def _start_over(self, tokens: Sequence[int], plain_length: int = 0) -> None:
        self.forget()
        self.seal(tokens)
        self.plain_length = max(self.plain_length, plain_length)

    def _hold(self, parts: Sequence[torch.Tensor]) -> None:
        for layer, keys, values in zip(self.layers, parts[::2], parts[1::2], strict=True):
            # `update` would copy the whole prefix once more.
            layer.lazy_initialization(keys, values)
            layer.keys, layer.values = keys, values

    def reset(self) -> None:
        """Some releases of transformers would fill the positions with zeros, and keep them."""
        self.layers = [DynamicLayer() for _ in self.layers]
        self.prompt = self.reserve = None
        self._start_over(())

    def update(self, *args: Any, **kwargs: Any) -> Any:
        if not self.in_forward:
            if self.prompt is not None:
                raise PrefixMismatch("another model, or a part of this one")
            self.forget()
        return super().update(*args, **kwargs)

    crop = _keeping_track("crop")
    reorder_cache = _keeping_track("reorder_cache")
    batch_repeat_interleave = _keeping_track("batch_repeat_interleave")
    batch_select_indices = _keeping_track("batch_select_indices")

    def __deepcopy__(self, memo: dict[int, Any]) -> TrackedCache:
        twin = TrackedCache(self.model_state, self.costs)
        twin.layers, twin.trial, twin.prompt = copy.deepcopy(self.layers, memo), self.trial, self.prompt
        twin._start_over(self.verify(), self.plain_length)
        twin.autocast, twin.verdicts = self.autocast, dict(self.verdicts)
        return twin

    def __reduce__(self) -> tuple[Any, ...]:
        """Pickled, it is a plain cache."""
        return DynamicCache, (), {**vars(DynamicCache(config=self.model_state.model.config)), "layers": self.layers}

    def _sum(self) -> str:
        return checksum_tensors(("", tensor[..., : len(self._tokens), :]) for tensor in self.tensors())

    def tensors(self) -> list[torch.Tensor]:
        return [tensor for layer in self.layers for tensor in (layer.keys, layer.values) if tensor is not None]


def _runs_code(value: object) -> bool:
    return callable(value) or (isinstance(value, torch.Tensor) and type(value) is not torch.Tensor)


def _methods() -> dict[str, object]:
    """All that the class adds to `DynamicCache`, which the keys cover. `copy` leaves its own list there."""
    return {**vars(TrackedCache), "__bases__": TrackedCache.__bases__, "__slotnames__": None}


_METHODS = _methods()


def common_length(a: Sequence[int], b: Sequence[int]) -> int:
    return next((i for i, (x, y) in enumerate(zip(a, b, strict=False)) if x != y), min(len(a), len(b)))

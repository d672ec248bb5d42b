"""A cache that knows where its state came from."""

from __future__ import annotations

import copy
import weakref
from collections.abc import Callable, Sequence
from typing import Any

import torch
from transformers import DynamicCache, DynamicLayer

from ..adapter.costs import Costs
from ..adapter.tensors import checksum_tensors
from .interface import PrefixMismatch
from .model_state import ModelState, write_count
from .trial import Trial


def _keeping_track(name: str) -> Callable[..., None]:
    """One of `Cache`'s methods that drop positions or rearrange rows, and change no value."""

    def method(self: TrackedCache, *args: Any, **kwargs: Any) -> None:
        self.verify()
        getattr(DynamicCache, name)(self, *args, **kwargs)
        del self._tokens[self.get_seq_length() :]
        self.prompt = self.prompt if self._tokens else None
        self.seal()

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
        #: Set by the guards while the model runs.
        self.in_generate = self.in_forward = False
        #: Whether `generate` runs, and none of the caller's code does between its steps.
        self.is_undisturbed = False
        self._tokens: list[int] = []
        self.layers: list[Any]
        self.seal()

    def fill(self, state: torch.Tensor, prompt: Sequence[int], trial: Trial) -> None:
        """Takes (layers, keys and values, heads, tokens, head size) for the first tokens of `prompt`."""
        parts = [part[None].to(dtype) for part, dtype in zip(state.flatten(0, 1), trial.dtypes, strict=True)]
        for layer, keys, values in zip(self.layers, parts[::2], parts[1::2], strict=True):
            # `update` would copy the whole prefix once more.
            layer.lazy_initialization(keys, values)
            layer.keys, layer.values = keys, values
        self.trial, self.prompt, self._tokens = trial, prompt, list(prompt[: state.shape[-2]])
        self.seal()

    def verify(self) -> list[int]:
        """`known_tokens`, after reading every value. torch counts no write through `.data`, or in inference mode."""
        if self.known_tokens() and self._checksum is not None and self._checksum != self._sum():
            self._tokens = []
        return self._tokens

    def known_tokens(self) -> list[int]:
        """None are known any more once a tensor has been replaced or written to by other code."""
        tensors = self.tensors()
        if len(tensors) != len(self._seals) or any(
            reference() is not tensor or count != write_count(tensor)
            for tensor, (reference, count) in zip(tensors, self._seals, strict=True)
        ):
            self._tokens = []
        return self._tokens

    def forget(self, length: int = 0) -> None:
        """Nothing is known past `length` positions."""
        del self._tokens[length:]

    def seal(self, new_tokens: Sequence[int] = ()) -> None:
        """Vouches for the tensors as they are now."""
        self._tokens += new_tokens
        self._seals = [(weakref.ref(tensor), write_count(tensor)) for tensor in self.tensors()]
        self._checksum = self._sum() if self._tokens and not self.is_undisturbed else None

    def reset(self) -> None:
        """Some releases of transformers would fill the positions with zeros, and keep them."""
        self.layers = [DynamicLayer() for _ in self.layers]
        self.prompt, self._tokens = None, []
        self.seal()

    def keep(self, length: int) -> None:
        if not length:
            self.reset()
        elif length < self.get_seq_length():
            self.crop(length - self.get_seq_length())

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
        twin.seal(self.verify())
        return twin

    def __reduce__(self) -> tuple[Any, ...]:
        """Pickled, it is a plain cache."""
        return DynamicCache, (), {**vars(DynamicCache(config=self.model_state.model.config)), "layers": self.layers}

    def _sum(self) -> str:
        return checksum_tensors(("", tensor) for tensor in self.tensors())

    def tensors(self) -> list[torch.Tensor]:
        return [tensor for layer in self.layers for tensor in (layer.keys, layer.values) if tensor is not None]


def common_length(a: Sequence[int], b: Sequence[int]) -> int:
    return next((i for i, (x, y) in enumerate(zip(a, b, strict=False)) if x != y), min(len(a), len(b)))

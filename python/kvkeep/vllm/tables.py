"""The tensors besides parameters from which a model computes, such as RoPE's table and MLA's derived matrices.

Nothing tells them from scratch space but who writes to them. So a change counts unless only steps can have made it. In
a program's own process that is never known, and only the scratch space that is listed here is left out. The same goes
for the kernels that a layer holds, some of which vLLM picks only as it runs.

What a step wrote may be derived from the model as it was then. So once the model has changed, the keys also cover that
earlier model, until the tensor is written again.
"""

from __future__ import annotations

import enum
import fnmatch
import functools
import hashlib
from collections.abc import Iterable, Iterator
from typing import Any

import torch

from ..adapter.errors import never_raises
from ..adapter.tensors import checksum_tensors, digest_tensors
from .engine import models_of
from .lora import SLOTS

_SCRATCH = (
    *("*kv_cache*", "*buffer*", "*_buf", "*workspace*", "*scratch*", "*hidden_states", "*topk_indices"),
    *("mrope_positions", "per_layer_embeddings", "per_layer_inputs", "deepstack_input_embeds"),
    *SLOTS,
)
#: The objects to which a layer leaves its work.
_HELPERS = ("impl", "quant_method")


class Tables:
    def __init__(self, worker: Any, kv_cache: Iterable[torch.Tensor]) -> None:
        self._worker = worker
        self._kv_cache = {tensor.untyped_storage().data_ptr() for tensor in kv_cache}
        #: Checksums: of what the first key space stands for, and of what was last seen.
        self._first: dict[str, str | None] = {}
        self._seen: dict[str, str | None] = {}
        #: The digest of each tensor that anything but a step changed, added or removed, as that left it.
        self._changes: dict[str, str] = {}
        #: Digests of the whole model: at the first inspection, at the last, and when a step last wrote each tensor.
        self._first_model = self._model = ""
        self._origins: dict[str, str] = {}
        #: Equal servers may start with different ones, as when one finds the compiler's cache.
        self._first_kernels: set[str] = set()

    def tensors(self) -> dict[str, torch.Tensor]:
        return {
            f"{path}.{name}": value
            for prefix, model in models_of(self._worker).items()
            for path, module in model.named_modules(prefix=prefix)
            for name, value in (vars(module) | module._buffers).items()
            if self._is_table(name, value)
        }

    def _is_table(self, name: str, value: Any) -> bool:
        return (
            type(value) is torch.Tensor
            and value.layout == torch.strided
            and not value.is_meta
            and value.untyped_storage().data_ptr() not in self._kv_cache
            and not any(fnmatch.fnmatchcase(name, pattern) for pattern in _SCRATCH)
        )

    def _values(self) -> dict[str, torch.Tensor]:
        """As the kernels get them, and with the attention layers' settings, which no module holds itself."""
        # RoPE's table may be in 32 bits until a step casts it.
        tensors = {
            name: tensor.to(self._worker.model_config.dtype) if name.endswith(".cos_sin_cache") else tensor
            for name, tensor in self.tensors().items()
        }
        settings = {
            f"{path}.impl.{name}": value if self._is_table(name, value) else _as_tensor(value)
            for prefix, model in models_of(self._worker).items()
            for path, module in model.named_modules(prefix=prefix)
            for name, value in getattr(vars(module).get("impl"), "__dict__", {}).items()
            if self._is_table(name, value) or _is_setting(value)
        }
        changed_kernels = sorted(self._first_kernels.symmetric_difference(self._kernels()))
        return tensors | settings | {"kernels": _as_tensor(_digest(changed_kernels))}

    def _kernels(self) -> Iterator[str]:
        """All that can be called, of what each module and its helpers hold."""
        for prefix, model in models_of(self._worker).items():
            for path, module in model.named_modules(prefix=prefix):
                helpers = {f"{path}.{name}": vars(module)[name] for name in _HELPERS if name in vars(module)}
                for place, owner in {path: module, **helpers}.items():
                    fields = {"__class__": type(owner), **getattr(owner, "__dict__", {})}
                    yield from (f"{place}.{name} {_kernel_name(it)}" for name, it in fields.items() if callable(it))

    @never_raises(None)
    def accept_changes(self, is_start: bool) -> None:
        """Only the engine's start or its steps have run since these were last seen."""
        if is_start:
            self._first_kernels = set(self._kernels())
        # Steps don't write to what a checkpoint holds, and a thread that receives weights may.
        models = {} if is_start else models_of(self._worker)
        saved = {name for prefix, model in models.items() for name in model.state_dict(prefix=f"{prefix}.")}
        stepped = {name: now for name, now in self._compare(self._values()).items() if name not in saved}
        self._seen |= stepped
        self._origins = {name: origin for name, origin in self._origins.items() if name not in stepped}
        origin = _digest([self._model, *earlier]) if (earlier := self._earlier_models()) else self._model
        # What a step makes of a changed model, as when it casts RoPE's table, is still that change.
        if origin == self._first_model and not self._changes:
            self._first |= stepped
        if not is_start:
            self._origins |= {name: origin for name, now in stepped.items() if now is not None}

    def digest_changes(self, rest: object) -> str | None:
        """None if there are none. `rest` describes all of the model but these tensors."""
        tensors = self._values()
        for name, now in self._compare(tensors).items():
            if now == self._first.get(name):
                self._changes.pop(name, None)
            else:
                self._changes[name] = digest_tensors([(name, tensors.get(name, torch.empty(0)))])
            self._seen[name] = now
            self._origins.pop(name, None)
        changes = sorted(self._changes.values())
        self._model = _digest([rest, changes])
        self._first_model = self._first_model or self._model
        return _digest(causes) if (causes := changes + self._earlier_models()) else None

    def _earlier_models(self) -> list[str]:
        return sorted(set(self._origins.values()) - {self._model})

    def _compare(self, tensors: dict[str, torch.Tensor]) -> dict[str, str | None]:
        """The checksum of each that is not as it was last seen, or None for one that has gone."""
        checksums = {name: checksum_tensors([(name, tensor)]) for name, tensor in tensors.items()}
        return {name: now for name in self._seen | checksums if (now := checksums.get(name)) != self._seen.get(name)}


def _is_setting(value: object) -> bool:
    if isinstance(value, (list, tuple)):
        return all(map(_is_setting, value))
    return value is None or isinstance(value, (int, float, str, enum.Enum, torch.dtype))


def _kernel_name(kernel: object) -> object:
    """The same in every process."""
    if isinstance(kernel, functools.partial):
        arguments = (*enumerate(kernel.args), *kernel.keywords.items())
        return _kernel_name(kernel.func), [(name, value) for name, value in arguments if _is_setting(value)]
    names = (getattr(kernel, field, None) for field in ("__module__", "__qualname__", "__name__"))
    return type(kernel).__qualname__, [name for name in names if isinstance(name, str)]


def _as_tensor(setting: object) -> torch.Tensor:
    return torch.tensor(list(repr(setting).encode()), dtype=torch.uint8, device="cpu")


def _digest(value: object) -> str:
    return hashlib.sha256(repr(value).encode()).hexdigest()

"""The tensors besides parameters from which a model computes, such as RoPE's table and MLA's derived matrices.

Nothing tells them from scratch space but who writes to them. So a change counts unless only steps can have made it. In
a program's own process that is never known, and only the scratch space that is listed here is left out.
"""

from __future__ import annotations

import fnmatch
import hashlib
from collections.abc import Iterable
from typing import Any

import torch

from ..adapter.errors import never_raises
from ..adapter.tensors import checksum_tensors, digest_tensors
from .engine import models_of

_SCRATCH = (
    *("*kv_cache*", "*buffer*", "*_buf", "*workspace*", "*scratch*", "*hidden_states", "*topk_indices"),
    *("mrope_positions", "per_layer_embeddings", "per_layer_inputs", "deepstack_input_embeds"),
    # The slots into which adapters are copied.
    *("*_stacked", "adapter_enabled", "full_module_enabled"),
)


class Tables:
    def __init__(self, worker: Any, kv_cache: Iterable[torch.Tensor]) -> None:
        self._worker = worker
        self._kv_cache = {tensor.untyped_storage().data_ptr() for tensor in kv_cache}
        #: Checksums: of what the first key space stands for, and of what was last seen.
        self._first: dict[str, str | None] = {}
        self._seen: dict[str, str | None] = {}
        #: The digest of each tensor that anything but a step changed, added or removed, as that left it.
        self._changes: dict[str, str] = {}

    def tensors(self) -> dict[str, torch.Tensor]:
        return {
            f"{path}.{name}": value
            for prefix, model in models_of(self._worker).items()
            for path, module in model.named_modules(prefix=prefix)
            for name, value in (vars(module) | module._buffers).items()
            if type(value) is torch.Tensor
            and value.layout == torch.strided
            and not value.is_meta
            and value.untyped_storage().data_ptr() not in self._kv_cache
            and not any(fnmatch.fnmatchcase(name, pattern) for pattern in _SCRATCH)
        }

    @never_raises(None)
    def accept_changes(self, is_start: bool) -> None:
        """Only the engine's start or its steps have run since these were last seen."""
        # Steps don't write to what a checkpoint holds, and a thread that receives weights may.
        models = {} if is_start else models_of(self._worker)
        saved = {name for prefix, model in models.items() for name in model.state_dict(prefix=f"{prefix}.")}
        stepped = {name: now for name, now in self._compare(self.tensors()).items() if name not in saved}
        self._seen |= stepped
        # What a step makes of a changed tensor, as when it casts RoPE's table, is still that change.
        self._first |= {name: now for name, now in stepped.items() if name not in self._changes}

    def digest_changes(self) -> str | None:
        """None if there are none."""
        tensors = self.tensors()
        for name, now in self._compare(tensors).items():
            if now == self._first.get(name):
                self._changes.pop(name, None)
            else:
                self._changes[name] = digest_tensors([(name, tensors.get(name, torch.empty(0)))])
            self._seen[name] = now
        return hashlib.sha256("".join(sorted(self._changes.values())).encode()).hexdigest() if self._changes else None

    def _compare(self, tensors: dict[str, torch.Tensor]) -> dict[str, str | None]:
        """The checksum of each that is not as it was last seen, or None for one that has gone."""
        checksums = {name: checksum_tensors([(name, tensor)]) for name, tensor in tensors.items()}
        return {name: now for name in self._seen | checksums if (now := checksums.get(name)) != self._seen.get(name)}

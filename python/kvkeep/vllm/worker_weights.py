"""One worker's models, compared with what they were at the start."""

from __future__ import annotations

import contextlib
import sys
import time
from collections.abc import Callable, Iterable
from typing import Any

import torch

from ..adapter.errors import log, never_raises
from ..adapter.facts import BuiltModelFacts
from ..adapter.heads import without
from ..adapter.identity import Secret, Unsupported
from ..adapter.intercept import intercept, surviving
from ..adapter.places import vllm_places
from ..adapter.tensors import checksum_tensors, digest_tensors
from ..adapter.weights import TouchedWeights
from .checkpoints import Checkpoints, checkpoints, other_sources
from .engine import is_embedded, models_of
from .harmless import HARMLESS
from .identity import describe_models
from .messages import Weights
from .shared_memory import is_shared, watch_cuda_handles
from .tables import Tables

_Kernels = dict[str, list[object]]


def digest_weights(worker: Any) -> str | None:
    """Runs in each worker. None if some of the weights are out of sight."""
    if _hiding_kernels(worker):
        return None
    states = (model.state_dict(prefix=f"{name}.") for name, model in models_of(worker).items())
    return digest_tensors(pair for state in states for pair in state.items() if isinstance(pair[1], torch.Tensor))


class WorkerWeights:
    def __init__(
        self,
        worker: Any,
        model_id: str | None,
        kv_cache: Iterable[torch.Tensor],
        harmless: list[str],
        on_bug: Callable[[], None] = lambda: None,
    ) -> None:
        self._harmless = HARMLESS.adding(harmless)
        self._worker = worker
        self._model_id = model_id
        #: The user's program holds the engine in its own process, so it can write to this worker and leave no trace.
        self._is_embedded = is_embedded()
        self._patches: tuple[int, dict[str, str]] | None = None
        #: From `sizes_of_rank`, if the keys are to leave them out.
        self.sizes: dict[str, str] = {}
        watch_cuda_handles()
        self.tables = Tables(worker, kv_cache)
        self._first_checksum = self._checksum = checksum_tensors(self._parameters())
        self._digest: str | None = None
        self._kernels = _hiding_kernels(worker)
        self._hidden: Checkpoints | str | None = None
        if self._kernels:
            intercept(worker, "reload_weights", surviving(self._reload, on_bug))

    def inspect(self) -> Weights:
        return self._inspect() or Weights((None, None), None, None, is_unstable=True)

    @never_raises(None)
    def _inspect(self) -> Weights:
        tensors = self._parameters()
        if (checksum := checksum_tensors(tensors)) != self._checksum:
            self._digest = None if checksum == self._first_checksum else digest_tensors(tensors)
            self._checksum = checksum
        if any(self._take_replaced_kernels()):
            self._hidden = Secret.draw()
        if shared := next(
            (name for name, tensor in (*tensors, *self.tables.tensors().items()) if is_shared(tensor)), None
        ):
            log.warning("kvkeep: nothing is cached while another process can write to %s", shared)
        modules = None
        if self._worker is not None:
            facts = describe_models(self._worker.vllm_config, models_of(self._worker), self._model_id, self._harmless)
            facts.check_origin(type(self._worker))
            if self._is_embedded:
                facts.note_users_code("a program that holds the engine in its own process")
            facts.add_runner("runner", self._worker.model_runner, ["vllm"])
            self._add_patches(facts)
            facts.values = without(facts.values, self.sizes)
            modules = facts.digest_or_secret("worker")
        tables = self.tables.digest_changes(rest=(self._digest, self._hidden, modules))
        return Weights((self._digest, tables), self._hidden, modules, is_unstable=shared is not None)

    def _add_patches(self, facts: BuiltModelFacts) -> None:
        """The search takes most of an inspection. With only vLLM's own code here, it holds until the next import."""
        if self._patches and self._patches[0] == len(sys.modules):
            facts.values |= self._patches[1]
            return
        before = set(facts.values)
        is_alone = facts.add_patches(["vllm"]) and not (self._model_id or facts.unknown or facts.tensors)
        found = {path: text for path, text in facts.values.items() if path not in before}
        self._patches = (len(sys.modules), found) if is_alone else None

    def _parameters(self) -> list[tuple[str, torch.Tensor]]:
        return [pair for name, model in models_of(self._worker).items() for pair in model.named_parameters(name)]

    def _take_replaced_kernels(self) -> list[bool]:
        """For each layer whose weights are out of sight, whether they have been replaced since this was last asked."""
        before, self._kernels = self._kernels, _hiding_kernels(self._worker)
        return [
            list(map(id, before.get(name, ()))) != list(map(id, self._kernels.get(name, ())))
            for name in before | self._kernels
        ]

    def _reload(self, reload: Callable[..., Any], *args: Any, **kwargs: Any) -> Any:
        """Weights that are out of sight are known by the files from which all of them were last read."""
        self._take_replaced_kernels()
        self._hidden, began = Secret.draw(), time.time()
        given = dict(zip(("weights_iterator", "weights_path", "is_checkpoint_format"), args, strict=False)) | kwargs
        config = self._worker.vllm_config
        places = vllm_places(config, given.get("weights_path"))
        result = reload(*args, **kwargs)
        is_from_files = given.get("weights_iterator") is None and given.get("is_checkpoint_format", True)
        if all(self._take_replaced_kernels()) and is_from_files:
            with contextlib.suppress(Unsupported, TouchedWeights):
                # vLLM has put the path that it read into its configuration.
                files = checkpoints(config, self._model_id, other_sources(self._worker), places, began)
                self._hidden = files if all(digest for digest, _ in files) else self._hidden
        return result


def _hiding_kernels(worker: Any) -> _Kernels:
    """CPU kernels pack a layer's weight into a closure of their own, and leave an empty parameter behind."""
    return {
        path: kernels
        for prefix, model in models_of(worker).items()
        for path, module in model.named_modules(prefix=prefix)
        if any(not parameter.numel() for parameter in module.parameters(recurse=False))
        if (kernels := [value for value in vars(module).values() if callable(value)])
    }

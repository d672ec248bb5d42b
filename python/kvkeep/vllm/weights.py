"""Keys follow the weights that are in the workers' memory.

At the start those are the checkpoint's. Whatever changes them later is a call from the engine to its workers, so after
any call that is not known to be harmless, each worker looks at its tensors. Until all have answered, nothing is looked
up or saved. Every key covers every worker's weights, as one stage's state depends on the stages before it.
"""

from __future__ import annotations

import contextlib
import copy
import secrets
import time
from collections.abc import Callable
from typing import Any

import torch

from ..adapter.identity import Keyspace, Unsupported
from ..adapter.intercept import intercept
from ..adapter.tensors import checksum_tensors, digest_tensors
from .identity import checkpoint, model_keyspace
from .messages import Inspection

HARMLESS_CALLS = {
    *("execute_model", "sample_tokens", "take_draft_token_ids", "execute_dummy_batch", "check_health", "list_loras"),
    *("synchronize_device", "reset_mm_cache", "reset_encoder_cache", "set_kv_cache_reclaimable", "flush_aux_output"),
}


class WorkerWeights:
    """One worker's models, compared with what they were at the start."""

    def __init__(self, worker: Any) -> None:
        self._worker = worker
        self._first_checksum = self._checksum = checksum_tensors(self._parameters())
        self._digest: str | None = None
        self._kernels = self._hiding_kernels()
        self._hidden_reloads = 0

    def inspect(self) -> tuple[str | None, int]:
        """`Inspection.changed_weights` and `Inspection.hidden_reloads`."""
        if (checksum := checksum_tensors(self._parameters())) != self._checksum:
            self._checksum = checksum
            self._digest = None if checksum == self._first_checksum else digest_tensors(self._parameters())
        kernels, self._kernels = self._kernels, self._hiding_kernels()
        self._hidden_reloads += list(map(id, kernels)) != list(map(id, self._kernels))
        return self._digest, self._hidden_reloads

    def _models(self) -> dict[str, Any]:
        if self._worker is None:
            return {}
        models = {"model": self._worker.get_model(), "draft": self._worker.get_draft_model()}
        return {name: model for name, model in models.items() if model is not None}

    def _parameters(self) -> list[tuple[str, torch.Tensor]]:
        return [pair for name, model in self._models().items() for pair in model.named_parameters(name)]

    def _hiding_kernels(self) -> list[object]:
        """CPU kernels pack a layer's weight into a closure of their own, and leave an empty parameter behind."""
        return [
            value
            for model in self._models().values()
            for module in model.modules()
            if any(not parameter.numel() for parameter in module.parameters(recurse=False))
            for value in vars(module).values()
            if callable(value)
        ]


class ServerWeights:
    """The scheduler's side. `keyspace` and `workers` are to be used only while `settled`."""

    def __init__(self, config: Any, model_id: str | None, executor: Any, on_encoder_reset: Callable[[], None]) -> None:
        self.worker_count: int = config.parallel_config.world_size
        self.workers: dict[int, Inspection] = {}
        self._config = config
        self._model_id = model_id
        self._on_encoder_reset = on_encoder_reset
        self._checkpoint = checkpoint(config, config.model_config, model_id)
        self.keyspace = self._first_keyspace = model_keyspace(config, self._checkpoint, model_id)
        self._suspect = True
        self._awaited = 0
        self._model = config.model_config.model
        #: When the last suspect call began, if it loaded the checkpoint at `_model`.
        self._reloaded_at: float | None = None
        #: Names the weights that kernels keep out of sight. None while they are the first checkpoint's.
        self._hidden: object = None
        if executor is not None:
            intercept(executor, "collective_rpc", self._call_workers)

    @property
    def settled(self) -> bool:
        return not self._suspect and not self._awaited

    @property
    def needs_step(self) -> bool:
        """Whether the engine should step although it has no request."""
        return bool(self._awaited) or not self.workers

    def suspect(self) -> None:
        self._suspect = True

    def start_inspection(self) -> bool:
        """Whether this step should ask the workers."""
        asked, self._suspect = self._suspect, False
        self._awaited += asked * self.worker_count
        return asked

    def update(self, inspections: list[Inspection]) -> None:
        self._awaited -= len(inspections)
        if any(new.hidden_reloads != self.workers.get(new.rank, new).hidden_reloads for new in inspections):
            self._hidden = self._identify_hidden()
        self.workers = dict(sorted((self.workers | {new.rank: new for new in inspections}).items()))
        self.keyspace = self._first_keyspace.narrow(
            workers=[(worker.shard.digest, worker.changed_weights) for worker in self.workers.values()],
            hidden=self._hidden,
        )

    def shards(self, group: int) -> list[Keyspace]:
        """One for each object that a chunk of this group has."""
        return list(dict.fromkeys(worker.shard for worker in self.workers.values() if group in worker.block_bytes))

    def _call_workers(self, call: Callable[..., Any], method: Any, *args: Any, **kwargs: Any) -> Any:
        if method == "reset_encoder_cache":
            self._on_encoder_reset()
        if isinstance(method, str) and method in HARMLESS_CALLS:
            return call(method, *args, **kwargs)
        self._suspect, self._reloaded_at = True, None
        began = time.time()
        result = call(method, *args, **kwargs)
        given = dict(zip(("timeout", "args", "kwargs"), args, strict=False)) | kwargs
        if method == "reload_weights" and not given.get("args") and set(given.get("kwargs") or ()) <= {"weights_path"}:
            self._model = (given.get("kwargs") or {}).get("weights_path") or self._model
            self._reloaded_at = began
        return result

    def _identify_hidden(self) -> object:
        """By the files from which they were reloaded. Failing that, they are like no other server's."""
        if self._reloaded_at is not None:
            model = copy.copy(self._config.model_config)
            model.model, model.model_weights = self._model, ""
            with contextlib.suppress(Unsupported):
                files = checkpoint(self._config, model, None, self._reloaded_at)
                return None if (files[0], self._model_id) == self._checkpoint else files
        return secrets.token_hex(16)

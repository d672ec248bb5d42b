"""Keys follow the weights that are in the workers' memory.

At the start those are the checkpoint's. Whatever changes them later is a call from the engine to its workers, so after
any call that is not known to be harmless, each worker looks at its tensors and modules. Until all have answered,
nothing is looked up or saved. Every key covers every worker's weights, as one stage's state depends on the stages
before it.
"""

from __future__ import annotations

import contextlib
import copy
import secrets
import time
from collections.abc import Callable
from typing import Any

import torch

from ..adapter.errors import log
from ..adapter.identity import Keyspace, Unsupported
from ..adapter.intercept import intercept
from ..adapter.tensors import checksum_tensors, digest_tensors
from ..adapter.weights import TouchedWeights
from .identity import checkpoint, checkpoints, describe_models, model_keyspace
from .messages import Inspection

HARMLESS_CALLS = {
    *("execute_model", "sample_tokens", "take_draft_token_ids", "execute_dummy_batch", "check_health", "list_loras"),
    *("synchronize_device", "reset_mm_cache", "reset_encoder_cache", "set_kv_cache_reclaimable", "flush_aux_output"),
}


def identify_weights(config: Any, model_id: str | None, executor: Any) -> list[object]:
    """The weights that the workers have just loaded: by their files, or failing that by their tensors."""
    try:
        return checkpoints(config, model_id)
    except TouchedWeights as reason:
        digests = executor.collective_rpc(_digest_weights) if executor is not None else [None]
        if None in digests:
            log.warning("kvkeep: %s, so this server shares no state with others until it restarts", reason)
            return [secrets.token_hex(16)]
        log.warning("kvkeep: %s, so this server shares only with others that know the weights by their tensors", reason)
        return [digests, model_id]


def _digest_weights(worker: Any) -> str | None:
    """Runs in each worker. None if some of the weights are out of sight."""
    if _hiding_kernels(worker):
        return None
    states = (model.state_dict(prefix=f"{name}.") for name, model in _models(worker).items())
    return digest_tensors(pair for state in states for pair in state.items() if isinstance(pair[1], torch.Tensor))


def digest_modules(worker: Any) -> str:
    """Runs in each worker."""
    return describe_models(worker.vllm_config, _models(worker)).digest_or_secret("worker")


class WorkerWeights:
    """One worker's models, compared with what they were at the start."""

    def __init__(self, worker: Any) -> None:
        self._worker = worker
        self._first_checksum = self._checksum = checksum_tensors(self._parameters())
        self._digest: str | None = None
        self._kernels = _hiding_kernels(worker)
        self._hidden_reloads = 0

    def inspect(self) -> tuple[str | None, int, str | None]:
        """`Inspection.changed_weights`, `Inspection.hidden_reloads` and `Inspection.modules`."""
        if (checksum := checksum_tensors(self._parameters())) != self._checksum:
            self._checksum = checksum
            self._digest = None if checksum == self._first_checksum else digest_tensors(self._parameters())
        kernels, self._kernels = self._kernels, _hiding_kernels(self._worker)
        self._hidden_reloads += list(map(id, kernels)) != list(map(id, self._kernels))
        return self._digest, self._hidden_reloads, self._worker and digest_modules(self._worker)

    def _parameters(self) -> list[tuple[str, torch.Tensor]]:
        return [pair for name, model in _models(self._worker).items() for pair in model.named_parameters(name)]


def _models(worker: Any) -> dict[str, Any]:
    if worker is None:
        return {}
    models = {"model": worker.get_model(), "draft": worker.get_draft_model()}
    return {name: model for name, model in models.items() if model is not None}


def _hiding_kernels(worker: Any) -> list[object]:
    """CPU kernels pack a layer's weight into a closure of their own, and leave an empty parameter behind."""
    return [
        value
        for model in _models(worker).values()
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
        self._first_weights = identify_weights(config, model_id, executor)
        self.keyspace = self._first_keyspace = model_keyspace(config, self._first_weights)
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
            workers=[(worker.shard.digest, worker.changed_weights, worker.modules) for worker in self.workers.values()],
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
            with contextlib.suppress(Unsupported, TouchedWeights):
                files = checkpoint(self._config, model, None, self._reloaded_at)
                return None if (files[0], self._model_id) == self._first_weights[0] else files
        return secrets.token_hex(16)

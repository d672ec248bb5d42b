"""A LoRA adapter counts by the files that the workers read, and not by its name, id or path."""

from __future__ import annotations

import functools
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import torch
from vllm.lora.utils import get_adapter_absolute_path

from ..adapter.errors import log
from ..adapter.intercept import intercept
from ..adapter.weights import UnknownWeights, digest_files


class WorkerAdapters:
    """Notes what each adapter's files held at the moment when this worker read them."""

    def __init__(self, worker: Any) -> None:
        self._manager = getattr(worker and worker.model_runner, "lora_manager", None)
        self._digests: dict[int, str | None] = {}
        self._reported: dict[int, str | None] = {}
        if self._manager is not None:
            intercept(self._manager, "_load_adapter", self._load)

    def differs(self, number: int, digest: str | None) -> bool:
        return self._digests.get(number, digest) != digest

    def take_changes(self) -> dict[int, str | None] | None:
        """All the adapters in memory, unless they are the same as last time."""
        if self._manager is None:
            return None
        held = {number: self._digests.get(number) for number in self._manager.list_adapters()}
        if held == self._reported:
            return None
        self._reported = held
        return held

    def _load(self, load: Callable[[Any], Any], lora: Any) -> Any:
        folder = Path(get_adapter_absolute_path(lora.lora_path))
        before = _digest(folder, lora)
        adapter = load(lora)
        _copy_out_of_files(adapter)
        digest = self._digests[lora.lora_int_id] = before if before == _digest(folder, lora) else None
        if digest is None:
            log.warning("kvkeep: not caching LoRA adapter %r, whose files are missing or changing", lora.lora_name)
        return adapter


class ServerAdapters:
    def __init__(self) -> None:
        self._held: dict[int, dict[int, str | None]] = {}

    def update(self, held: dict[int, dict[int, str | None]]) -> None:
        self._held |= held

    def held_digests(self) -> dict[int, str | None]:
        return {number: self._held_digest(number) for held in self._held.values() for number in held}

    def expected_digest(self, lora: Any) -> str | None:
        """That of the adapter with which a new request will run, or None if it must stay out of the cache."""
        if any(lora.lora_int_id in held for held in self._held.values()) and not lora.load_inplace:
            return self._held_digest(lora.lora_int_id)
        return _digest(Path(lora.lora_path).expanduser(), lora)

    def _held_digest(self, number: int) -> str | None:
        digests = {held.get(number) for held in self._held.values()}
        return digests.pop() if len(digests) == 1 else None


def _copy_out_of_files(adapter: Any) -> None:
    """Unless vLLM has pinned or converted them, the tensors map the file, and would change if it were overwritten."""
    for weights in *adapter.loras.values(), *adapter.modules_to_save.values():
        for name, value in vars(weights).items():
            if isinstance(value, torch.Tensor) and not value.is_pinned():
                setattr(weights, name, value.clone())


def _digest(folder: Path, lora: Any) -> str | None:
    try:
        stats = ((file.name, file.stat()) for file in sorted(folder.iterdir()))
        version = tuple((name, stat.st_ino, stat.st_size, stat.st_ctime_ns) for name, stat in stats)
        return f"{_digest_version(folder, version)}/{lora.is_3d_lora_weight}"
    except (UnknownWeights, OSError, ValueError):
        return None


@functools.lru_cache(4096)
def _digest_version(folder: Path, version: object) -> str:
    return digest_files(folder, unchanged_since=time.time())

"""A LoRA adapter counts by the files that the workers read, and not by its name, id or path."""

from __future__ import annotations

import fnmatch
import functools
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import torch
from vllm.lora.utils import get_adapter_absolute_path

from ..adapter.errors import log, never_raises
from ..adapter.intercept import intercept, surviving
from ..adapter.tensors import checksum_tensors
from ..adapter.weights import UnknownWeights, digest_files

#: The attributes of a layer into which vLLM copies the adapters that it runs.
SLOTS = ("*_stacked", "lora_a_stacked_2d", "adapter_enabled", "full_module_enabled")


class WorkerAdapters:
    """Notes what each adapter's files held at the moment when this worker read them.

    That names the adapter for as long as only vLLM has written to its tensors, and to the slots.
    """

    def __init__(self, worker: Any, on_bug: Callable[[], None]) -> None:
        self._manager = getattr(worker and worker.model_runner, "lora_manager", None)
        self._digests: dict[int, str | None] = {}
        self._reported: dict[int, str | None] = {}
        #: Checksums, as vLLM left them: of each adapter's own tensors, and of all the slots.
        self._checksums: dict[int, str | None] = {}
        self._slots: str | None = None
        self._last_read: tuple[Any, str | None] = None, None
        if self._manager is not None:
            self._store = self._manager._adapter_manager
            intercept(self._manager, "_load_adapter", surviving(self._load, on_bug))
            intercept(self._store, "_add_adapter", surviving(self._add, on_bug))
            intercept(self._store, "activate_adapter", surviving(self._activate, on_bug))

    def inspect(self) -> None:
        if self._manager is not None:
            self._check_slots()
            for number, adapter in self._store.list_adapters().items():
                self._check_tensors(number, adapter)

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
        digest = before if before == _digest(folder, lora) else None
        self._last_read = adapter, digest
        if digest is None:
            log.warning("kvkeep: not caching LoRA adapter %r, whose files are missing or changing", lora.lora_name)
        return adapter

    def _add(self, add: Callable[[Any], None], adapter: Any) -> None:
        """vLLM packs and scales the tensors here. A call can add an adapter that came from no file."""
        (read, digest), self._last_read = self._last_read, (None, None)
        self._digests[adapter.id] = digest if adapter is read else None
        add(adapter)
        self._checksums[adapter.id] = _sum_adapter(adapter)

    def _activate(self, activate: Callable[[int], bool], lora_id: int) -> bool:
        if lora_id in self._store._active_adapters:
            return activate(lora_id)
        self._check_slots()
        self._check_tensors(lora_id, self._store.list_adapters().get(lora_id))
        result = activate(lora_id)
        self._slots = _sum_slots(self._store)
        return result

    def _check_slots(self) -> None:
        active = [number for number in self._store.lora_index_to_id if self._digests.get(number)]
        if active and (self._slots is None or self._slots != _sum_slots(self._store)):
            for number in active:
                self._disown(number)

    def _check_tensors(self, number: int, adapter: Any) -> None:
        checksum = self._checksums.get(number)
        if adapter and self._digests.get(number) and (checksum is None or checksum != _sum_adapter(adapter)):
            self._disown(number)

    def _disown(self, number: int) -> None:
        log.warning(
            "kvkeep: not caching LoRA adapter %d until it is loaded again, as it may have been written to", number
        )
        self._digests[number] = None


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


@never_raises(None)
def _sum_adapter(adapter: Any) -> str:
    parts = (*adapter.loras.values(), *adapter.modules_to_save.values())
    return checksum_tensors(("", tensor) for part in parts for tensor in _tensors_in(list(vars(part).values())))


@never_raises(None)
def _sum_slots(store: Any) -> str:
    slots = [
        value
        for layer in store.modules.values()
        for module in layer.modules()
        for name, value in (vars(module) | module._buffers).items()
        if any(fnmatch.fnmatchcase(name, pattern) for pattern in SLOTS)
    ]
    # A layer of experts also lists a view of its slots for each expert.
    storages = {tensor.untyped_storage().data_ptr(): tensor for tensor in _tensors_in(slots)}
    wholes = (t.new_empty(0, dtype=torch.uint8).set_(t.untyped_storage()) for t in storages.values())
    return checksum_tensors(("", whole) for whole in wholes)


def _tensors_in(value: object) -> Iterator[torch.Tensor]:
    if isinstance(value, torch.Tensor):
        yield value
    elif isinstance(value, (list, tuple)):
        for item in value:
            yield from _tensors_in(item)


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

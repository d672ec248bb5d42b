"""What the local cache holds, and with `announce_saves` the cluster, in vLLM's own KV events.

A prompt is announced when its request has ended. A fair weight for a router to give a medium is the share of the
prefill that a hit saves: 1 minus the time to load a token over the time to compute it.
"""

from __future__ import annotations

from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

import msgspec
import psutil
from vllm.distributed.kv_events import MEDIUM_CPU, MEDIUM_STORAGE, BlockRemoved

from ..adapter.errors import never_raises
from ..adapter.residency import Block, Residency
from ..adapter.saved_blocks import SavedBlocks
from ..adapter.store import Store
from .groups import Group

#: The fields of `BlockStored` that have an entry for each block. Older releases lack the last.
_BY_BLOCK = ("block_hashes", "extra_keys", "lookahead_token_ids")

#: Gives each chunk's keys. It is called on another thread.
_Keys = Callable[[], Sequence[Sequence[bytes]]]


class Events:
    @classmethod
    def if_wanted(cls, store: Store, manager: Any) -> Events | None:
        is_wanted = store.settings.local_cache or store.settings.announce_saves
        return cls(store, manager) if is_wanted and manager.block_pool.enable_kv_cache_events else None

    def __init__(self, store: Store, manager: Any) -> None:
        self._manager = manager
        #: By medium, with the locality. Dynamo drops what is remote, so that of the cluster is left open.
        self._places: dict[str, tuple[Residency, str | None]] = {}
        if store.settings.announce_saves:
            self._places[MEDIUM_STORAGE] = SavedBlocks(store), None
        if folder := store.settings.local_cache:
            # Routers keep one set for a medium, and the cluster has all that a local drive does.
            medium = MEDIUM_CPU if _is_in_memory(Path(folder).resolve()) else MEDIUM_STORAGE
            self._places.setdefault(medium, (Residency(store), "LOCAL"))

    @property
    def is_busy(self) -> bool:
        return any(place.is_busy for place, _ in self._places.values())

    @never_raises(None)
    def offer(self, request: Any, group: Group, chunks: int, keys: _Keys, cluster: int) -> None:
        """Call it when the saves of the request's first `chunks` have ended. Routers match only on full attention."""
        pool, blocks = self._manager.block_pool, group.chunk_tokens // group.block_tokens
        if not (chunks := min(chunks, len(request.block_hashes) * pool.hash_block_size // group.chunk_tokens)):
            return
        # vLLM describes the blocks as it does its own, so that a router gives both the same names.
        pool.emit_cached_block_events(request, chunks * blocks, group.block_tokens, group.number)
        event, kind = pool.kv_event_queue.pop(), self._manager.kv_cache_event_metadata[group.number][0]

        def describe(medium: str, locality: str | None) -> Iterator[Block]:
            whole = msgspec.structs.replace(event, medium=medium, locality=locality, kv_cache_spec_kind=kind)
            for chunk, objects in enumerate(keys()[:chunks]):
                stored = _part(whole, chunk * blocks, (chunk + 1) * blocks)
                yield Block(objects, stored, BlockRemoved(stored.block_hashes, medium, group.number, locality), cluster)

        for medium, (place, locality) in self._places.items():
            place.offer(describe(medium, locality))

    def withdraw_all(self) -> None:
        for place, _ in self._places.values():
            place.withdraw_all()

    def take(self) -> list[object]:
        return [event for place, _ in self._places.values() for event in place.take()]

    def close(self) -> None:
        for place, _ in self._places.values():
            place.close()


def _part(event: Any, start: int, end: int) -> Any:
    """The same event for some of its blocks."""
    return msgspec.structs.replace(
        event,
        parent_block_hash=event.block_hashes[start - 1] if start else None,
        token_ids=event.token_ids[start * event.block_size : end * event.block_size],
        **{name: entries[start:end] for name in _BY_BLOCK if (entries := getattr(event, name, None))},
    )


def _is_in_memory(folder: Path) -> bool:
    kinds = {Path(mount.mountpoint): mount.fstype for mount in psutil.disk_partitions(all=True)}
    return next((kinds[place] for place in (folder, *folder.parents) if place in kinds), "") in ("tmpfs", "ramfs")

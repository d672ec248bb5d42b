"""What the local cache holds, in vLLM's own KV events.

A prompt is announced when its request has ended. A fair weight for a router to give a medium is the share of the
prefill that a hit saves: 1 minus the time to load a token over the time to compute it.
"""

from __future__ import annotations

from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec
import psutil
from vllm.distributed.kv_events import MEDIUM_CPU, MEDIUM_STORAGE, BlockRemoved

from ..adapter.errors import never_raises
from ..adapter.residency import Block, Residency
from ..adapter.store import Store
from .groups import Group
from .lookup import Lookup

#: The fields of `BlockStored` that have an entry for each block. Older releases lack the last.
_BY_BLOCK = ("block_hashes", "extra_keys", "lookahead_token_ids")


class Events(Residency):
    def __init__(self, store: Store, folder: str, manager: Any, groups: list[Group]) -> None:
        super().__init__(store)
        self._manager = manager
        # Routers match prefixes on full attention.
        self._groups = [group for group in groups if group.is_full]
        self._medium = MEDIUM_CPU if _is_in_memory(Path(folder).resolve()) else MEDIUM_STORAGE

    @never_raises(None)
    def offer_request(self, request: Any, lookup: Lookup) -> None:
        """Call it when the saves of the chunks that `lookup` names have ended."""
        pool = self._manager.block_pool
        for group in self._groups:
            chunks = min(len(lookup.names), len(request.block_hashes) * pool.hash_block_size // group.chunk_tokens)
            if chunks:
                # vLLM describes the blocks as it does its own, so that a router gives both the same names.
                pool.emit_cached_block_events(request, chunks * group.object_blocks, group.block_tokens, group.number)
                kind = self._manager.kv_cache_event_metadata[group.number][0]
                changes = {"medium": self._medium, "locality": "LOCAL", "kv_cache_spec_kind": kind}
                whole = msgspec.structs.replace(pool.kv_event_queue.pop(), **changes)
                self.offer(self._chunks(whole, lookup, group, chunks))

    def _chunks(self, whole: Any, lookup: Lookup, group: Group, chunks: int) -> Iterator[Block]:
        for chunk, keys in enumerate(lookup.keys(group.number, range(chunks))):
            stored = _part(whole, chunk * group.object_blocks, (chunk + 1) * group.object_blocks)
            removed = BlockRemoved(stored.block_hashes, self._medium, group.number, locality="LOCAL")
            yield Block(keys, stored, removed, lookup.route.target)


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

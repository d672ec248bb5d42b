"""What the local cache holds, in SGLang's own KV events. SGLang publishes a page once every rank has reported it."""

from __future__ import annotations

from collections.abc import Iterable, Sequence
from typing import Any

import msgspec
from sglang.srt.disaggregation.kv_events import BlockRemoved, StorageMedium
from sglang.srt.mem_cache.hicache_storage import HiCacheStorageConfig
from sglang.srt.runtime_context import get_observability

from ..adapter.residency import Block
from .older import IS_OLDER


def can_publish(config: HiCacheStorageConfig) -> bool:
    return bool(get_observability().kv_events_config) and config.pp_size == config.dcp_size == 1 and not IS_OLDER


def shard_of(config: HiCacheStorageConfig) -> tuple[int, int]:
    """This rank's number, and how many must hold a page. Ranks that hold the same bytes leave it to the first."""
    count = 1 if config.is_rank_replicated else config.tp_size * config.attn_cp_size
    return config.attn_cp_rank * config.tp_size + config.tp_rank, count


def describe_pages(names: Sequence[str], keys: Iterable[Sequence[bytes]], extra_info: Any, cluster: int) -> list[Block]:
    """The pages of a load or a save for which SGLang has supplied an event. `keys` has each page's."""
    events = ((extra_info and extra_info.extra_info) or {}).get("kv_event_metadata") or {}
    # `DISK` even for a folder in memory: SGLang's host pool has the other medium, and its events would cancel ours.
    # No owner is named, since routers skip the events of one that they don't know.
    medium = StorageMedium.DISK
    return [
        Block(
            parts,
            msgspec.structs.replace(event, medium=medium),
            BlockRemoved(list(event.block_hashes), medium),
            cluster,
        )
        for name, parts in zip(names, keys, strict=False)
        if (event := events.get(name))
    ]

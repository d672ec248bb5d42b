"""One of SGLang's host pools: attention pages, a sliding window, Mamba states, an indexer's keys or a draft's pages."""

from __future__ import annotations

from collections.abc import Sequence
from typing import Any

import torch
from sglang.srt.mem_cache.hicache_storage import HiCacheStorageConfig, PoolName, l3_page_span
from sglang.srt.mem_cache.pool_host.mha import MHATokenToKVPoolHost

from .. import Buffer, Span
from ..adapter.identity import Keyspace, Unsupported

_SHAPE = (
    *("layout", "dtype", "page_size", "start_layer", "end_layer", "layer_num", "head_num", "head_dim", "v_head_dim"),
    *("kv_cache_dim", "temporal_dtype", "conv_dtype", "temporal_state_shape", "conv_state_shapes"),
)


class Pool:
    def __init__(self, name: str, host: Any, config: HiCacheStorageConfig, served_name: str) -> None:
        self._host = host
        self.page_tokens: int = l3_page_span(host)
        try:
            first_page = host.get_page_buffer_meta(torch.arange(self.page_tokens))
        except (AttributeError, NotImplementedError, ValueError) as error:
            raise Unsupported(f"can't address the pages of SGLang's {name} pool: {error}") from error
        if first_page is None:
            raise Unsupported(f"SGLang's {name} pool ({type(host).__name__}) holds no pages of its own")
        self._sizes = list(first_page[1])
        self.page_bytes: int = sum(self._sizes)
        # As in SGLang's `should_backup`: where the first rank saves for all, these pools still differ by rank.
        is_draft = name in (PoolName.DRAFT, PoolName.DRAFT_SWA)
        sharded = name == PoolName.MAMBA or (is_draft and isinstance(host, MHATokenToKVPoolHost))
        facts = Keyspace().narrow(
            pool=(name, type(host).__name__, self.page_tokens, self._sizes),
            shape=[getattr(host, field, None) for field in _SHAPE],
            # SGLang starts this with the served name, which is the model's path by default.
            format=(config.model_name or "").removeprefix(served_name),
            tp=(None if config.is_rank_replicated and not sharded else config.tp_rank, config.tp_size),
            pp=(config.pp_rank, config.pp_size),
            cp=(config.attn_cp_rank, config.attn_cp_size),
            dcp=(config.dcp_rank, config.dcp_size),
        )
        self._facts = facts.digest.hex()

    def keys(self, model: Keyspace, names: Sequence[str]) -> list[bytes]:
        return [model.key(self._facts + name) for name in names]

    def pages(self, count: int, indices: torch.Tensor) -> list[Buffer]:
        """The memory of the `count` pages that these token slots make up."""
        if len(indices) != count * self.page_tokens:
            raise ValueError(f"{len(indices)} token slots for {count} pages")
        addresses, sizes = self._host.get_page_buffer_meta(indices)
        if list(sizes) != self._sizes * count:
            raise ValueError("the pool's pages are not all shaped like its first")
        spans, each = list(map(Span, addresses, sizes)), len(self._sizes)
        return [spans[page * each : (page + 1) * each] for page in range(count)]

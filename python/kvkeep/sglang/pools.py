"""One of SGLang's host pools: attention pages, a sliding window, Mamba states, an indexer's keys or a draft's pages."""

from __future__ import annotations

import ctypes
from collections.abc import Sequence
from typing import Any

import torch
from sglang.srt.mem_cache.hicache_storage import HiCacheStorageConfig, PoolName
from sglang.srt.mem_cache.pool_host.mamba import MambaPoolHost
from sglang.srt.mem_cache.pool_host.mha import MHATokenToKVPoolHost
from sglang.srt.mem_cache.pool_host.mla import MLATokenToKVPoolHost

from .. import Buffer, Span
from ..adapter.errors import warn_once
from ..adapter.identity import Keyspace, Unsupported
from ..adapter.tensors import peak
from .older import page_tokens

_SHAPE = (
    *("layout", "dtype", "page_size", "start_layer", "end_layer", "layer_num", "head_num", "head_dim", "v_head_dim"),
    *("kv_cache_dim", "temporal_dtype", "conv_dtype", "temporal_state_shape", "conv_state_shapes"),
)
_FP8 = (torch.float8_e4m3fn, torch.float8_e4m3fnuz, torch.float8_e5m2)


class Pool:
    def __init__(self, name: str, host: Any, config: HiCacheStorageConfig, served_name: str, kv_type: Any) -> None:
        """`kv_type` is that of the model's KV cache, if it is known. SGLang keeps one of 8 bits as bytes."""
        self._host = host
        self.page_tokens: int = page_tokens(host)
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
        self._types = _float_types(host, len(self._sizes), None if is_draft else kv_type)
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

    def count_sound(self, indices: torch.Tensor) -> int:
        """The pages before the first NaN. It may come from a later token, as a mask's zero does not cancel one."""
        count, each = len(indices) // self.page_tokens, len(self._types)
        for number, (address, size) in enumerate(
            zip(*self._host.get_page_buffer_meta(indices), strict=True) if each else ()
        ):
            values = torch.frombuffer((ctypes.c_char * size).from_address(address), dtype=self._types[number % each])
            if peak(values).isnan():
                warn_once("state that holds a NaN is not saved")
                return number // each
        return count


def _float_types(host: Any, parts: int, kv_type: Any) -> list[torch.dtype]:
    """That of each part of a page. There are none if its values may be packed with their scales."""
    if isinstance(host, MambaPoolHost):
        return [host.temporal_dtype, *[host.conv_dtype] * len(host.conv_buffer)][-parts:]
    if isinstance(host, (MHATokenToKVPoolHost, MLATokenToKVPoolHost)) and host.dtype.itemsize > 1:
        return [host.dtype] * parts
    is_plain_mla = type(host) is MLATokenToKVPoolHost and host.kv_cache_dim == host.kv_lora_rank + host.qk_rope_head_dim
    return [kv_type] * parts if kv_type in _FP8 and (is_plain_mla or type(host) is MHATokenToKVPoolHost) else []

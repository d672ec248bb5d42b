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
from ..adapter.heads import Split
from ..adapter.identity import Keyspace, Unsupported
from ..adapter.tensors import peak
from .heads import Rank
from .older import page_tokens

_SHAPE = (
    *("layout", "dtype", "page_size", "start_layer", "end_layer", "layer_num", "head_num", "head_dim", "v_head_dim"),
    *("kv_cache_dim", "temporal_dtype", "conv_dtype", "temporal_state_shape", "conv_state_shapes"),
)
_FP8 = (torch.float8_e4m3fn, torch.float8_e4m3fnuz, torch.float8_e5m2)


class Pool:
    def __init__(
        self, name: str, host: Any, config: HiCacheStorageConfig, served_name: str, kv_type: Any, rank: Rank | None
    ) -> None:
        """`kv_type` is that of the model's KV cache, if it is known. SGLang keeps one of 8 bits as bytes.

        With a `rank`, attention's pages are stored by head.
        """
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
        is_replicated = config.is_rank_replicated and not sharded
        split = _find_split(host, rank, is_replicated)
        each = len(split.parts) if split else 1
        shape = {field: getattr(host, field, None) for field in _SHAPE}
        if each > 1:
            shape["head_num"] = host.head_num // each

        def describe(tp: tuple[object, int], cp_rank: int, dcp_rank: int) -> str:
            return (
                Keyspace()
                .narrow(
                    pool=(name, type(host).__name__, self.page_tokens, [size // each for size in self._sizes]),
                    shape=list(shape.values()),
                    # SGLang starts this with the served name, which is the model's path by default.
                    format=(config.model_name or "").removeprefix(served_name),
                    tp=tp,
                    pp=(config.pp_rank, config.pp_size),
                    cp=(cp_rank, config.attn_cp_size),
                    dcp=(dcp_rank, config.dcp_size),
                )
                .digest.hex()
            )

        first: tuple[object, int]
        places: Sequence[tuple[object, int]]
        if split:
            first, *places = ((f"part {part}", split.count) for part in (0, *split.parts))
        else:
            first, *places = ((None if is_replicated else it, config.tp_size) for it in (0, config.tp_rank))
        #: The facts of each object that this rank makes of a page, and of the first that any rank of its stage does.
        self._parts = [describe(place, config.attn_cp_rank, config.dcp_rank) for place in places]
        self._lead = describe(first, 0, 0)
        self.part_bytes = self.page_bytes // each

    def chains(self, model: Keyspace, names: Sequence[str]) -> list[list[bytes]]:
        """For each part, the keys of these pages."""
        return [[model.key(part + name) for name in names] for part in self._parts]

    def lead_keys(self, model: Keyspace, names: Sequence[str]) -> list[bytes]:
        return [model.key(self._lead + name) for name in names]

    def pages(self, count: int, indices: torch.Tensor) -> list[list[Buffer]]:
        """For each part, its memory in the `count` pages that these token slots make up."""
        if len(indices) != count * self.page_tokens:
            raise ValueError(f"{len(indices)} token slots for {count} pages")
        addresses, sizes = self._host.get_page_buffer_meta(indices)
        if list(sizes) != self._sizes * count:
            raise ValueError("the pool's pages are not all shaped like its first")
        parts, each = len(self._parts), len(self._sizes)
        runs = [(address, size // parts) for address, size in zip(addresses, sizes, strict=True)]
        by_part = ([Span(address + part * size, size) for address, size in runs] for part in range(parts))
        return [[spans[page * each : (page + 1) * each] for page in range(count)] for spans in by_part]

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


def _find_split(host: Any, rank: Rank | None, is_replicated: bool) -> Split | None:
    """Under `page_head`, a page's keys are one run of memory, in the order of the heads, and so are its values."""
    if rank is None:
        return None
    if is_replicated:
        return Split.of(1, rank.ranks, rank.number)
    is_by_head = type(host) is MHATokenToKVPoolHost and host.layout == "page_head"
    is_as_projected = is_by_head and host.head_num == max(1, rank.heads // rank.ranks)
    return Split.of(rank.heads, rank.ranks, rank.number) if is_as_projected else None

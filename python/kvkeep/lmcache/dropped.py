"""Keeps blocks that vLLM has dropped out of LMCache's stores.

A hit in vLLM's own cache has the null block before its last window. LMCache leaves out only chunks that are null
throughout, and would store the null block's bytes for the rest.
"""

from __future__ import annotations

from collections.abc import Sequence
from typing import Any

_NULL_BLOCK = 0


def trim_store(store: Any, groups: Sequence[Any], chunk_tokens: int) -> bool:
    """Moves its start past the last chunk that lacks a block which a hit would need. Returns whether any is left.

    `groups` are vLLM's managers of the KV cache groups.
    """
    chunks, first = (store.end - store.start) // chunk_tokens, 0
    for group, table in zip(groups, store.block_ids, strict=True):
        for chunk in range(first, chunks if _NULL_BLOCK in table else 0):
            start, blocks = store.start + chunk * chunk_tokens, _part(table, chunks, chunk, chunk + 1)
            # After a hit of a whole prompt, vLLM computes its last token again.
            unneeded = max(0, group.get_num_skipped_tokens(start + chunk_tokens - 1) - start) // group.block_size
            if _NULL_BLOCK in blocks[unneeded:]:
                first = chunk + 1
    store.block_ids = [_part(table, chunks, first, chunks) for table in store.block_ids]
    store.start += first * chunk_tokens
    return bool(first < chunks)


def _part(table: list[int], chunks: int, first: int, end: int) -> list[int]:
    return table[first * len(table) // chunks : end * len(table) // chunks]

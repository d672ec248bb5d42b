"""How a prompt's state is cut into objects.

A chunk is a fixed run of tokens. vLLM keeps layers of one kind in a KV cache group, and each worker stores one object
for each group and chunk. To resume after a chunk, full attention needs every chunk before it, a sliding window needs
the last few, and a Mamba layer needs only the state at its end. A ring buffer holds the tokens that have yet to be
compressed, of which a block's end has none, so it is not stored.
"""

from __future__ import annotations

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

from ..adapter.identity import Unsupported
from ..adapter.pages import DISCARD
from .engine import layer_specs

#: 16 MiB for an 8B model on one GPU and 2 MiB on eight. A GPU's 16-token blocks are too small.
CHUNK_TOKENS = 128
#: vLLM's block table has this where a group has dropped, or never kept, a block.
_NULL_BLOCK = 0
#: Subclasses are left out, since each has rules of its own.
MANAGERS = ("FullAttentionManager", "SlidingWindowManager", "ChunkedLocalAttentionManager", "MambaManager")
RING_MANAGER = "CircularBufferManager"
#: A chunk of DeepSeek V4's windows is about this many times as large as its compressed attention.
_COMPRESSED_STRIDE = 16


@dataclass(frozen=True)
class Group:
    number: int
    block_tokens: int
    chunk_tokens: int
    #: How many leading tokens this group no longer needs once so many have been computed.
    skipped_tokens: Callable[[int], int]
    #: An object is the last so many blocks of its chunk: all of them, unless the window is shorter than a chunk.
    object_blocks: int
    is_full: bool
    is_recurrent: bool
    #: The most blocks that a request holds at once, if this group frees them as it goes.
    block_limit: int | None
    #: Within a prompt, it is saved for resuming after every so many chunks.
    stride: int = 1

    def most_blocks(self, resumed_tokens: int, tokens: int, guessed_tokens: int) -> int:
        """A bound on the blocks of a prompt of `tokens` that resumes after `resumed_tokens`, until its first output."""
        end = (tokens + 2 * guessed_tokens) // self.block_tokens + 1
        blocks = end - self.skipped_tokens(resumed_tokens) // self.block_tokens
        # A recurrent layer also keeps a state for each guess, and a checkpoint.
        return min(blocks, self.block_limit or blocks) + self.is_recurrent * (guessed_tokens + 1)

    def first_chunk_needed(self, chunks: int) -> int:
        """To resume after `chunks`."""
        return self.skipped_tokens(chunks * self.chunk_tokens) // self.chunk_tokens

    def is_worth_saving(self, chunk: int, prompt_chunks: int, shared_chunks: int) -> bool:
        """Requests resume where an earlier prompt ended, or where it left the `shared_chunks` of another."""
        ends = shared_chunks, (chunk // self.stride + 1) * self.stride, max(prompt_chunks, chunk + 1)
        return self.stride == 1 or any(self.first_chunk_needed(end) <= chunk < end for end in ends)

    def source(self, table: Sequence[int], chunk: int) -> list[int] | None:
        """The blocks of a chunk's object in a request's block `table`, or None if vLLM has dropped one."""
        blocks = [table[position] for position in self._positions(chunk)]
        return None if _NULL_BLOCK in blocks else blocks

    def targets(self, table: Sequence[int], local_tokens: int, chunks: int) -> dict[int, list[int]]:
        """Where to load each object, for a request that has `local_tokens` and is to resume after `chunks`."""
        first = max(local_tokens, self.skipped_tokens(chunks * self.chunk_tokens)) // self.block_tokens
        # The first object may begin with blocks that other requests are reading, or that are out of the window.
        targets = {
            chunk: [table[position] if position >= first else DISCARD for position in self._positions(chunk)]
            for chunk in range(first * self.block_tokens // self.chunk_tokens, chunks)
        }
        needed = list(table[first : chunks * self.chunk_tokens // self.block_tokens])
        if _NULL_BLOCK in needed or needed != [b for blocks in targets.values() for b in blocks if b != DISCARD]:
            raise RuntimeError(f"the objects of group {self.number} don't cover the blocks that vLLM allocated")
        return targets

    def _positions(self, chunk: int) -> range:
        end = (chunk + 1) * self.chunk_tokens // self.block_tokens
        return range(end - self.object_blocks, end)


def describe_groups(cache: Any, managers: Sequence[Any]) -> list[Group]:
    """Reads the groups off the managers that allocate their blocks, which are the authority on what each one needs."""
    kinds = [type(manager).__name__ for manager in managers]
    if not kinds:
        raise Unsupported("this model has no KV cache")
    for number, (kind, group) in enumerate(zip(kinds, cache.kv_cache_groups, strict=True)):
        is_known = kind in MANAGERS if number in cache.prefix_cacheable_group_ids else kind == RING_MANAGER
        if not is_known or group.host_resident:
            raise Unsupported(f"the KV cache of {group.layer_names[0]}, kept by vLLM's {kind}, is not supported")
    step = math.lcm(*(manager.block_size for manager in managers))
    # vLLM chooses the blocks at which it keeps a recurrent state, so each block must end a chunk.
    chunk = step if "MambaManager" in kinds else step * max(1, CHUNK_TOKENS // step)
    specs = [spec for group in cache.kv_cache_groups for spec in layer_specs(group).values()]
    stride = _COMPRESSED_STRIDE if any(spec.tokens_per_state > 1 for spec in specs) else 1

    def describe(number: int, manager: Any) -> Group:
        block, skipped = manager.block_size, manager.get_num_skipped_tokens
        most_needed = max(end // block - skipped(end) // block for end in range(chunk, (chunk + 1) * chunk, chunk))
        is_full, is_recurrent = kinds[number] == "FullAttentionManager", kinds[number] == "MambaManager"
        object_blocks, limit = max(1, min(most_needed, chunk // block)), manager.max_admission_blocks_per_request
        return Group(
            number, block, chunk, skipped, object_blocks, is_full, is_recurrent, limit, 1 if is_full else stride
        )

    return [describe(number, manager) for number, manager in enumerate(managers) if kinds[number] != RING_MANAGER]

"""Starts a load only if every request that is parked for one could still run.

A parked request holds blocks and can't be preempted. vLLM sets too few aside for the rest of its prompt, and none for
sliding windows. So parked requests could fill the KV cache, and each wait for ever for blocks that the others hold.
"""

from __future__ import annotations

from collections.abc import Iterable, Iterator
from typing import Any

from .groups import Group


class Room:
    def __init__(self, manager: Any, groups: list[Group], guessed_tokens: int) -> None:
        # One block stands for those that a group has dropped.
        self._blocks = manager.block_pool.num_gpu_blocks - 1
        #: Each group that is not described takes at least a block, and a ring buffer no more.
        self._other_blocks = len(manager.coordinator.single_type_managers) - len(groups)
        self._groups = groups
        self._guessed_tokens = guessed_tokens
        self._parked: dict[str, int] = {}
        self._has_refused = False

    def __len__(self) -> int:
        return len(self._parked)

    def __iter__(self) -> Iterator[str]:
        return iter(self._parked)

    def fits(self, loaded_tokens: int, tokens: int) -> bool:
        """Whether a prompt of `tokens` may be parked until it can resume after `loaded_tokens`."""
        needed = sum(self._parked.values()) + self._most_blocks(loaded_tokens, tokens)
        # vLLM asks in the order of its queue. Later requests must not keep an earlier one out.
        self._has_refused |= bool(self._parked) and needed > self._blocks
        return not self._has_refused

    def park(self, request_id: str, loaded_tokens: int, tokens: int) -> None:
        self._parked[request_id] = self._most_blocks(loaded_tokens, tokens)

    def leave(self, request_id: str) -> None:
        self._parked.pop(request_id, None)

    def end_step(self, scheduled: Iterable[str]) -> None:
        for request_id in self._parked.keys() & scheduled if self._parked else ():
            self.leave(request_id)
        self._has_refused = False

    def _most_blocks(self, loaded_tokens: int, tokens: int) -> int:
        blocks = (group.most_blocks(loaded_tokens, tokens, self._guessed_tokens) for group in self._groups)
        return sum(blocks, self._other_blocks)

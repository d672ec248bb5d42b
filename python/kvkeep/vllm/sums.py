"""A full block does not change until vLLM gives it out again. So its checksum shows a write that torch did not count.

Each is taken as the step that fills its block ends. A save is dropped unless all of its request's blocks still match.
This is for a program that holds the engine, and only on the CPU, since on a GPU each step would wait for its sums.

A quantised model can round a NaN to a number, so `Numbers` would not see one that had spread. On the CPU, a block that
is given out with a NaN or an infinity in it therefore matches nothing, whoever holds the engine.
"""

from __future__ import annotations

from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any

from ..adapter.errors import never_raises, warn_once
from ..adapter.intercept import intercept
from ..adapter.pages import Pages
from ..adapter.tensors import checksum_tensors
from .groups import Group
from .messages import Block, Plan
from .tracked import Tracked

_SPOILT = "no checksum"


class FullBlocks:
    """The scheduler's side."""

    def __init__(self, pool: Any, groups: Sequence[Group], has_sums: bool) -> None:
        self._has_sums = has_sums
        # A recurrent layer's state is written in place.
        self._groups = [group for group in groups if not group.is_recurrent]
        self._given_out: list[int] = []
        intercept(pool, "get_new_blocks", self._give_out)

    def note_step(self, plan: Plan, requests: Mapping[str, Tracked], step: Any) -> None:
        plan.given_out, self._given_out = self._given_out, []
        for request_id, scheduled in step.num_scheduled_tokens.items():
            if tracked := requests.get(request_id):
                # Scheduled tokens may include guesses.
                end = min(tracked.request.num_computed_tokens + scheduled, tracked.request.num_tokens)
                tables = step.kv_connector_block_state.get_block_ids(request_id)
                plan.filled += self.between(tables, tracked.summed_tokens, end) if self._has_sums else ()
                tracked.summed_tokens = end

    def between(self, tables: Sequence[Sequence[int]], start: int, end: int) -> list[Block]:
        """Those that the tokens from `start` to `end` complete. Block 0 stands for one that has been dropped."""
        return [
            (group.number, block)
            for group in self._groups
            for block in tables[group.number][start // group.block_tokens : end // group.block_tokens]
            if block
        ]

    def _give_out(self, get_new_blocks: Callable[..., Any], *args: Any, **kwargs: Any) -> Any:
        blocks = get_new_blocks(*args, **kwargs)
        self._given_out += (block.block_id for block in blocks)
        return blocks


class Sums:
    """The worker's side."""

    def __init__(self, pages: Mapping[int, Pages]) -> None:
        self._pages = pages
        self._sums: dict[int, str] = {}
        self._filled: list[Block] = []

    def begin_step(self, plan: Plan, is_clean: Callable[[int], bool] | None) -> None:
        for block in plan.given_out:
            self._sums.pop(block, None)
            if is_clean and not is_clean(block):
                self._sums[block] = _SPOILT
        self._filled, plan.given_out, plan.filled = plan.filled, [], []

    def abandon_step(self) -> None:
        self._filled = []

    @never_raises(None)
    def end_step(self) -> None:
        filled, self._filled = self._filled, []
        for group, block in filled:
            if group in self._pages and block not in self._sums:
                self._sums[block] = self._sum(group, block)

    @never_raises(False)
    def match(self, blocks: Iterable[Block]) -> bool:
        if any(block in self._sums and self._sums[block] != self._sum(group, block) for group, block in blocks):
            warn_once("nothing is saved on top of a block that the program has written to, or that held a stale NaN")
            return False
        return True

    def _sum(self, group: int, block: int) -> str:
        return checksum_tensors(("", tensor[block]) for tensor in self._pages[group].tensors)

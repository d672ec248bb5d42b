"""A full block does not change until vLLM gives it out again. So its checksum shows a write that torch did not count.

Each is taken as the step that fills its block ends. A save is dropped unless all of its request's blocks still match.
One that leaves a window is compared in the last step that reads it. If it differs, the blocks after it match nothing.
This is for a program that holds the engine, and only on the CPU, since on a GPU each step would wait for its sums.

Quantised layers can round a NaN to a number, so `Numbers` would not see one that had spread. It spreads to all of a
step's tokens from any block that they reach. So on the CPU, if a step leaves a NaN or an infinity in one of those,
they all match nothing, and nor do the blocks that follow them. That holds whoever has the engine.

The scheduler hears of such blocks and takes them out of vLLM's prefix cache, so that their tokens are computed again.
"""

from __future__ import annotations

from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import Any

from ..adapter.errors import never_raises, warn_once
from ..adapter.intercept import intercept
from ..adapter.pages import Pages
from ..adapter.tensors import checksum_tensors
from .groups import Group
from .messages import Block, Dependence, Plan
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
                is_first, tracked.summed_tokens = not tracked.summed_tokens, end
                start = tracked.request.num_computed_tokens
                plan.leaving += self._leaving(tables, start, start + scheduled) if self._has_sums else ()
                # One token spreads to no other, but may be the first in its block.
                if is_first or scheduled > 1 or any(start % group.block_tokens == 0 for group in self._groups):
                    # A sound load may follow spoilt blocks from vLLM's own cache.
                    before = self.between(tables, 0 if is_first else start - 1, start, with_last=True) if start else []
                    plan.written.append((before, self.between(tables, start, start + scheduled, with_last=True)))

    def between(self, tables: Sequence[Sequence[int]], start: int, end: int, with_last: bool = False) -> list[Block]:
        """Those that the tokens from `start` to `end` complete, or `with_last` reach. Block 0 stands for none."""
        blocks: list[Block] = []
        for group in self._groups:
            full, rest = divmod(end, group.block_tokens)
            table = tables[group.number][start // group.block_tokens : full + bool(with_last and rest)]
            blocks += ((group.number, block) for block in table if block)
        return blocks

    def _leaving(self, tables: Sequence[Sequence[int]], start: int, end: int) -> Iterator[Dependence]:
        for group in self._groups:
            first, kept = (group.skipped_tokens(tokens) // group.block_tokens for tokens in (start, end))
            if blocks := [(group.number, block) for block in tables[group.number][first:kept] if block]:
                yield blocks, self.between(tables, first * group.block_tokens, end, with_last=True)

    def _give_out(self, get_new_blocks: Callable[..., Any], *args: Any, **kwargs: Any) -> Any:
        blocks = get_new_blocks(*args, **kwargs)
        self._given_out += (block.block_id for block in blocks)
        return blocks


class Sums:
    """The worker's side."""

    def __init__(self, pages: Mapping[int, Pages], is_clean: Callable[[int, int], bool]) -> None:
        self._pages = pages
        self._is_clean = is_clean
        self._sums: dict[int, str] = {}
        self._filled: list[Block] = []
        self._written: list[Dependence] = []
        self._leaving: list[Dependence] = []
        self._unreported: set[int] = set()

    def begin_step(self, plan: Plan) -> None:
        for block in plan.given_out:
            self._sums.pop(block, None)
        self._filled, self._written, self._leaving = plan.filled, plan.written, plan.leaving
        plan.given_out, plan.filled, plan.written, plan.leaving = [], [], [], []

    def abandon_step(self) -> None:
        self._filled, self._written, self._leaving = [], [], []

    @never_raises(None)
    def end_step(self) -> None:
        filled, written, leaving = self._filled, self._written, self._leaving
        self.abandon_step()
        for before, blocks in leaving:
            if not self.match(before):
                self._spoil(blocks)
        for before, blocks in written:
            # One that was not full when it was reported has come into vLLM's prefix cache since.
            spoilt = [it for it in before if self._sums.get(it[1]) == _SPOILT]
            if spoilt or not all(self._is_clean(*block) for block in blocks):
                self._spoil(spoilt + blocks)
        for group, block in filled:
            if group in self._pages and block not in self._sums:
                self._sums[block] = self._sum(group, block)

    def take_spoilt(self) -> set[int]:
        spoilt, self._unreported = self._unreported, set()
        return spoilt

    @never_raises(False)
    def match(self, blocks: Iterable[Block]) -> bool:
        noted = (it for it in blocks if it[0] in self._pages and it[1] in self._sums)
        if any(self._sums[block] != self._sum(group, block) for group, block in noted):
            warn_once(
                "nothing is saved on top of a block that the program has written to, or that a NaN may have spoilt, "
                "until it leaves vLLM's prefix cache or that is reset"
            )
            return False
        return True

    def _spoil(self, blocks: Iterable[Block]) -> None:
        for _, block in blocks:
            self._sums[block] = _SPOILT
            self._unreported.add(block)

    def _sum(self, group: int, block: int) -> str:
        return checksum_tensors(("", tensor[block]) for tensor in self._pages[group].tensors)

"""Marks the blocks that a NaN may have spoilt, in a model whose quantised layers can round one to a number.

`Numbers` would not see such a NaN. It spreads to all of a step's tokens from any block that they reach. So if a step
leaves a NaN or an infinity in one of those, they are all marked, and so are the blocks that follow them. Nothing is
saved on top of a marked block. This runs only on the CPU, since on a GPU each step would wait for its marks.

The scheduler hears of such blocks and takes them out of vLLM's prefix cache, so that their tokens are computed again.
"""

from __future__ import annotations

from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any

from ..adapter.errors import warn_once
from ..adapter.intercept import Watch
from .groups import Group
from .messages import Block, Dependence, Plan
from .tracked import Tracked


class WrittenBlocks:
    """The scheduler's side."""

    def __init__(self, pool: Any, groups: Sequence[Group], watch: Watch) -> None:
        # A recurrent layer's state is written in place.
        self._groups = [group for group in groups if not group.is_recurrent]
        self._given_out: list[int] = []
        watch(pool, "get_new_blocks", self._give_out)

    def note_step(self, plan: Plan, requests: Mapping[str, Tracked], step: Any) -> None:
        plan.given_out, self._given_out = self._given_out, []
        for request_id, scheduled in step.num_scheduled_tokens.items():
            if tracked := requests.get(request_id):
                start, is_first = tracked.request.num_computed_tokens, not tracked.scanned_tokens
                # Scheduled tokens may include guesses.
                tracked.scanned_tokens = min(start + scheduled, tracked.request.num_tokens)
                # One token spreads to no other, but may be the first in its block.
                if is_first or scheduled > 1 or any(start % group.block_tokens == 0 for group in self._groups):
                    tables = step.kv_connector_block_state.get_block_ids(request_id)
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

    def _give_out(self, get_new_blocks: Callable[..., Any], *args: Any, **kwargs: Any) -> Any:
        blocks = get_new_blocks(*args, **kwargs)
        self._given_out += (block.block_id for block in blocks)
        return blocks


class Marks:
    """The worker's side."""

    def __init__(self, is_clean: Callable[[int, int], bool]) -> None:
        self._is_clean = is_clean
        self._marked: set[int] = set()
        self._written: list[Dependence] = []
        self._unreported: set[int] = set()

    def begin_step(self, plan: Plan) -> None:
        self._marked.difference_update(plan.given_out)
        self._written, plan.given_out, plan.written = plan.written, [], []

    def abandon_step(self) -> None:
        self._written = []

    def end_step(self) -> None:
        written, self._written = self._written, []
        for before, blocks in written:
            # One that was not full when it was reported has come into vLLM's prefix cache since.
            spoilt = {block for _, block in before} & self._marked
            if spoilt or not all(self._is_clean(*block) for block in blocks):
                spoilt.update(block for _, block in blocks)
                self._marked |= spoilt
                self._unreported |= spoilt

    def take_spoilt(self) -> set[int]:
        spoilt, self._unreported = self._unreported, set()
        return spoilt

    def are_sound(self, blocks: Iterable[Block]) -> bool:
        if not (is_sound := self._marked.isdisjoint(block for _, block in blocks)):
            warn_once("nothing is saved on top of a block that a NaN may have spoilt, until it leaves vLLM's cache")
        return is_sound

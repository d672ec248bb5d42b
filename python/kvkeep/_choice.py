"""Where to load and save one prompt."""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass
from typing import Generic, TypeVar

from kvkeep._types import RawChoice

C = TypeVar("C")


@dataclass(frozen=True, slots=True)
class Choice(Generic[C]):
    """Two clients of one group each, or in a `Completion` their numbers. With one group, the counts are `None`."""

    source: C
    """The group to load from."""
    target: C
    """The group to save in. A save with `keep` or `pin` never moves, so this client sends one to the source's group."""
    held: int | None
    """How many leading blocks the target has. It is a hint: if the load was shorter, save from where that ended."""
    matched: int | None
    """How many leading blocks the source has."""


def to_choice(chosen: RawChoice, handle: Callable[[int, int], C]) -> Choice[C]:
    """`handle` gives the target's client for a source and a target."""
    source, matched, target, held = chosen or (0, None, 0, None)
    client = handle(source, source)
    return Choice(client, client if target == source else handle(source, target), held, matched)

"""No list of facts is complete, so the keys also cover what the model does: its state for a fixed prompt.

That state's last bits differ between machines. So the first server leaves its own in the cluster as a note, and those
whose state is within a few roundings of the note put the note's digest in their keys. Any other server, and one that
can't read the note, leaves one of its own beside it. Either way a key names a state that is close to that of everyone
who uses it, whatever becomes of the note.

A note that is lost orphans all that was saved under it. So none is replaced by another, a server looks under each that
is close, and it puts back the one that it saves under. A note is pinned, has no time to live, has two copies where
there are two hosts, and is kept for as long as any of its blocks is.
"""

from __future__ import annotations

import hashlib
import itertools
import math
import time
from collections.abc import Sequence

import torch

from .identity import Keyspace
from .store import Store

_ROUNDINGS = 8
#: In 32 bits, sums in another order differ by more than a few roundings.
_LEAST_TOLERANCE = 1e-4
#: Of each tensor. A note for 128 layers then takes 256 KiB.
_SAMPLED_VALUES = 256
#: Servers that went separate ways in an outage, or as the note was evicted, are together again after this long.
_REFRESH_S = 30.0
#: Of one model. One more is needed each time that all who hold a note, on disk or in memory, have left.
_MOST_NOTES = 32


def tolerance(rounding: float) -> float:
    """How far apart, relative to their size, two computations of one state may be. `rounding` is the type's epsilon."""
    return max(_ROUNDINGS * rounding, _LEAST_TOLERANCE)


def distance(one: torch.Tensor, other: torch.Tensor) -> torch.Tensor:
    """Relative to their size, along the last dimension. It is infinite where either is not a number."""
    one, other = one.float(), other.float()
    size = one.norm(dim=-1).clamp(min=torch.finfo(torch.float32).tiny)
    return ((one - other).norm(dim=-1) / size).nan_to_num(math.inf)


class Reference:
    """`states` are this model's tensors for the fixed prompt. Any thread may ask for the key spaces."""

    def __init__(self, store: Store, keyspace: Keyspace, states: Sequence[torch.Tensor], rounding: float) -> None:
        self._store = store
        self._base = keyspace
        self._ours = torch.stack([_sample(state) for state in states])
        self._tolerance = tolerance(rounding)
        self._note: bytes = self._ours.numpy().tobytes()
        self._keys = [keyspace.key(f"probe {number}") for number in range(_MOST_NOTES)]
        #: The close notes that were last read, by key and in the keys' order.
        self._notes: dict[bytes, bytes] = {}
        self._keyspaces = [self._narrow(self._note)]
        self._next_refresh = -math.inf

    def keyspaces(self) -> list[Keyspace]:
        """Blocks may be in any of them, and new ones go to the first."""
        if time.monotonic() >= self._next_refresh and self._store.available:
            self._refresh()
        return self._keyspaces

    def keep(self, keyspace: Keyspace, seconds: float) -> bool:
        """Whether servers of this model will look in `keyspace` for so long."""
        self._refresh()
        keys = [key for key, note in self._notes.items() if self._narrow(note) == keyspace]
        return any(self._store.keep([key], seconds) for key in keys)

    def _refresh(self) -> None:
        self._next_refresh = time.monotonic() + _REFRESH_S
        stored = list(itertools.compress(self._keys, self._store.exists(self._keys)))
        for key, note in list(self._notes.items())[:1]:
            if key not in stored:
                self._store.put_note(key, note)
                stored.append(key)
        read = {key: self._store.read_note(key) or self._notes.get(key, b"") for key in self._keys if key in stored}
        self._notes = {key: note for key, note in read.items() if self._is_close(note)} or self._add_note(stored)
        self._keyspaces = list(dict.fromkeys(map(self._narrow, self._notes.values() or [self._note])))

    def _add_note(self, stored: list[bytes]) -> dict[bytes, bytes]:
        """Under the first key that is known to be free. A put would replace a note whose disks are only away."""
        for key in self._keys:
            if key in stored or (note := self._store.read_note(key)) is None:
                continue
            if not note:
                self._store.put_note(key, self._note)
                note = self._store.read_note(key) or b""
            return {key: note} if self._is_close(note) else {}
        return {}

    def _narrow(self, note: bytes) -> Keyspace:
        return self._base.narrow(probe=hashlib.sha256(note).hexdigest())

    def _is_close(self, note: bytes) -> bool:
        if len(note) != len(self._note):
            return False
        theirs = torch.frombuffer(bytearray(note), dtype=torch.float32).view_as(self._ours)
        return bool((distance(self._ours, theirs) <= self._tolerance).all())


def _sample(state: torch.Tensor) -> torch.Tensor:
    draw = torch.Generator().manual_seed(0)
    places = torch.randint(state.numel(), (_SAMPLED_VALUES,), generator=draw, device="cpu")
    return state.detach().flatten()[places.to(state.device)].float().cpu()

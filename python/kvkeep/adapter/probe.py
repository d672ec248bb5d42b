"""No list of facts is complete, so the keys also cover what the model does: its state for a fixed prompt.

That state's last bits differ between machines. So the first server leaves its own in the cluster as a note, and those
whose state is within a few roundings of the note put the note's digest in their keys. Any other server, and one that
can't read the note, puts in the digest of its own. Either way a key names a state that is close to that of everyone who
uses it, whatever becomes of the note.

A new note would orphan all that was saved under the old one. So the note has no time to live, is pinned, has two copies
where there are two hosts, and is kept for as long as any block is.
"""

from __future__ import annotations

import hashlib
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


def tolerance(rounding: float) -> float:
    """How far apart, relative to their size, two computations of one state may be. `rounding` is the type's epsilon."""
    return max(_ROUNDINGS * rounding, _LEAST_TOLERANCE)


def distance(one: torch.Tensor, other: torch.Tensor) -> torch.Tensor:
    """Relative to their size, along the last dimension. It is infinite where either is not a number."""
    one, other = one.float(), other.float()
    size = one.norm(dim=-1).clamp(min=torch.finfo(torch.float32).tiny)
    return ((one - other).norm(dim=-1) / size).nan_to_num(math.inf)


class Reference:
    """`states` are this model's tensors for the fixed prompt. Any thread may ask for the key space."""

    def __init__(self, store: Store, keyspace: Keyspace, states: Sequence[torch.Tensor], rounding: float) -> None:
        self._store = store
        self._base = keyspace
        self._ours = torch.stack([_sample(state) for state in states])
        self._tolerance = tolerance(rounding)
        self._note: bytes = self._ours.numpy().tobytes()
        self._keyspace = self._narrow()
        self._next_refresh = -math.inf

    def keyspace(self) -> Keyspace:
        if time.monotonic() >= self._next_refresh and self._store.available:
            self._refresh()
        return self._keyspace

    def keep(self, keyspace: Keyspace, seconds: float) -> bool:
        """Whether this model's keys will be in `keyspace` for so long."""
        return self._refresh() and self._keyspace == keyspace and self._store.keep([self._base.key("probe")], seconds)

    def _refresh(self) -> bool:
        """Returns whether the note could be read."""
        self._next_refresh = time.monotonic() + _REFRESH_S
        if self._is_close(note := self._store.first_note(self._base.key("probe"), self._note)):
            self._note = note
            self._keyspace = self._narrow()
        return bool(note)

    def _narrow(self) -> Keyspace:
        return self._base.narrow(probe=hashlib.sha256(self._note).hexdigest())

    def _is_close(self, note: bytes) -> bool:
        if len(note) != len(self._note):
            return False
        theirs = torch.frombuffer(bytearray(note), dtype=torch.float32).view_as(self._ours)
        return bool((distance(self._ours, theirs) <= self._tolerance).all())


def _sample(state: torch.Tensor) -> torch.Tensor:
    draw = torch.Generator().manual_seed(0)
    places = torch.randint(state.numel(), (_SAMPLED_VALUES,), generator=draw, device="cpu")
    return state.detach().flatten()[places.to(state.device)].float().cpu()

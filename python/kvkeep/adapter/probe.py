"""No list of facts is complete, so each block also says what its model does: its state for a fixed prompt.

That state's last bits differ between machines, so it can't be in the keys that they share. Instead a sample of it, the
stamp, is stored within each block, and a server uses only blocks whose stamp is within a few roundings of its own.
So whether a block can be loaded depends on no other object, and on nothing that a server remembers.
"""

from __future__ import annotations

import hashlib
import math
from collections.abc import Sequence

import torch

_ROUNDINGS = 8
#: In 32 bits, sums in another order differ by more than a few roundings.
_LEAST_TOLERANCE = 1e-4
#: Of each tensor. A layer with 8 heads of 128 values in 16 bits then takes 0.4% more room.
_SAMPLED_VALUES = 256


def tolerance(rounding: float) -> float:
    """How far apart, relative to their size, two computations of one state may be. `rounding` is the type's epsilon."""
    return max(_ROUNDINGS * rounding, _LEAST_TOLERANCE)


def distance(one: torch.Tensor, other: torch.Tensor) -> torch.Tensor:
    """Relative to their size, along the last dimension. It is infinite where either is not a number."""
    one, other = one.float(), other.float()
    size = one.norm(dim=-1).clamp(min=torch.finfo(torch.float32).tiny)
    return ((one - other).norm(dim=-1) / size).nan_to_num(math.inf)


class Stamp:
    """`states` are this model's tensors for the fixed prompt."""

    def __init__(self, states: Sequence[torch.Tensor], rounding: float) -> None:
        self.values = torch.stack([_sample(state) for state in states])
        #: Equal only for servers that agree to the last bit.
        self.digest = hashlib.sha256(self.values.cpu().numpy().tobytes()).hexdigest()
        self._tolerance = tolerance(rounding)

    def count_close(self, stamps: torch.Tensor) -> int:
        """How many of these blocks' stamps, from the first on, are close to this one."""
        is_close = (distance(self.values, stamps) <= self._tolerance).all(dim=-1)
        return [*is_close.tolist(), False].index(False)


def _sample(state: torch.Tensor) -> torch.Tensor:
    draw = torch.Generator().manual_seed(0)
    places = torch.randint(state.numel(), (_SAMPLED_VALUES,), generator=draw, device="cpu")
    return state.detach().flatten()[places.to(state.device)].float()

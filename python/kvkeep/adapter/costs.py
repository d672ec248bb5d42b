"""Load or recompute. A request waits for the cluster no longer than recomputing would take, by measured rates."""

from __future__ import annotations

import threading
from bisect import bisect_right
from collections import Counter
from collections.abc import Mapping, Sequence
from typing import TypeAlias

from .. import Origin
from .settings import Settings

#: Added to every deadline, so that a late thread or a new connection costs a short prompt no hit.
GRACE_S = 0.025
#: What a measurement's weight is multiplied by when the next one arrives.
_DECAY = 0.8
#: How many lengths of a prefix are compared.
_MOST_WEIGHED = 16

#: Bytes, by where they come from.
Sizes: TypeAlias = Counter[Origin]


class Ratio:
    """The ratio of two decaying sums, in which a large measurement counts for more than a small one."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._sums = (0.0, 0.0)

    def add(self, numerator: float, denominator: float, age: float = 1) -> None:
        """`age` is how many measurements' worth older the earlier ones become."""
        with self._lock:
            self._sums = (self._sums[0] * _DECAY**age + numerator, self._sums[1] * _DECAY**age + denominator)

    def get(self) -> float | None:
        numerator, denominator = self._sums
        return numerator / denominator if denominator else None


class Costs:
    """Until the engine's prefill has been measured, and wherever the user set a timeout, the timeouts decide."""

    def __init__(self, settings: Settings) -> None:
        self._settings = settings
        self._seconds_per_token = Ratio()
        self._seconds_per_byte = {origin: Ratio() for origin in Origin}
        self._hit_share = Ratio()
        self._lookup_seconds = (0.0, 0.0)

    def computed(self, tokens: int, seconds: float) -> None:
        """The engine took `seconds` over a prefill of `tokens`."""
        self._seconds_per_token.add(seconds, tokens)

    def loaded(self, sizes: Sizes, seconds: float) -> None:
        """Measures the load's farthest origin. The nearer ones are taken to have kept their rates."""
        farthest = max(sizes)
        nearer = sum(self.load_seconds(origin, size) for origin, size in sizes.items() if origin != farthest)
        # The farthest origin is taken to be no quicker than the load as a whole.
        seconds = max(seconds - nearer, seconds * sizes[farthest] / max(sizes.total(), 1))
        # A load that brought nothing shows only that a byte takes at least this long.
        # One long load must outweigh all the quick ones before it, or a link that has slowed would cost many more.
        self._seconds_per_byte[farthest].add(seconds, max(sizes[farthest], 1), age=1 + seconds / GRACE_S)

    def load_seconds(self, origin: Origin, size: int) -> float:
        """0 until that origin has been measured."""
        return size * (self._seconds_per_byte[origin].get() or 0)

    def looked_up(self, asked: int, found: int, seconds: float) -> None:
        self._hit_share.add(found, asked)
        self._lookup_seconds = (self._lookup_seconds[1], seconds)

    def lookup_wait(self, tokens: int) -> float:
        """How long a prompt of `tokens` should wait for its lookup: what a lookup saves on average.

        It is 0 if the last two lookups took longer. They still run, so their answers keep this up to date.
        """
        per_token = self._seconds_per_token.get()
        if per_token is None or "lookup_timeout" in self._settings.given:
            return self._settings.lookup_timeout
        wait = min(GRACE_S + (self._hit_share.get() or 0) * tokens * per_token, self._settings.lookup_timeout)
        return wait if min(self._lookup_seconds) < wait else 0.0

    def load_timeout(self, tokens: int, wait: float = 0) -> float:
        """The seconds that a load which saves `tokens` may take, if its request can't run for `wait` anyway."""
        per_token = self._seconds_per_token.get()
        if per_token is None or "timeout" in self._settings.given:
            return self._settings.timeout
        return min(GRACE_S + wait + tokens * per_token, self._settings.timeout)

    def recompute_rate(self, size: int, timeout: float) -> float | None:
        """The rate behind a `load_timeout`, for a load of `size` bytes. Another process may have measured it."""
        return None if "timeout" in self._settings.given else size / timeout

    def best_load(self, loads: Mapping[int, Sizes], queued: Sizes, wait: float = 0) -> int | None:
        """Of `loads`, by the tokens that each saves, the one that gains the most time. None if none gains any.

        A load waits only behind the `queued` bytes of its own origins. The longest is taken if it is nearly as good.
        """
        per_token, longest = self._seconds_per_token.get(), max(loads)
        if per_token is None or "timeout" in self._settings.given:
            return longest
        gains: dict[int | None, float] = {None: 0}
        for tokens, sizes in loads.items():
            seconds = sum(self.load_seconds(origin, size + queued[origin]) for origin, size in sizes.items())
            if seconds <= self.load_timeout(tokens, wait):
                gains[tokens] = tokens * per_token - max(0, seconds - wait) + GRACE_S * (tokens == longest)
        return max(gains, key=gains.__getitem__)


def sizes_of(origins: Sequence[Origin], object_bytes: int) -> Sizes:
    return +Counter({origin: origins.count(origin) * object_bytes for origin in Origin})


def local_head(origins: Sequence[Origin]) -> int:
    """How many leading objects the local cache holds."""
    return [*origins, Origin.NODE].index(Origin.NODE)


def ends_to_weigh(ends: Sequence[int], local_end: int) -> set[int]:
    """A few of the rising `ends` of a prefix: the last, others evenly spaced, and the last up to `local_end`."""
    return {*ends[:: -1 - len(ends) // _MOST_WEIGHED], *ends[: bisect_right(ends, local_end)][-1:]}

"""Load or recompute. A request waits for the cluster no longer than recomputing would take, by measured rates."""

from __future__ import annotations

import threading

from .settings import Settings

#: Added to every deadline, so that a late thread or a new connection costs a short prompt no hit.
GRACE_S = 0.025
#: What a measurement's weight is multiplied by when the next one arrives.
_DECAY = 0.8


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
        self._seconds_per_byte = Ratio()
        self._hit_share = Ratio()
        self._lookup_seconds = (0.0, 0.0)

    def computed(self, tokens: int, seconds: float) -> None:
        """The engine took `seconds` over a prefill of `tokens`."""
        self._seconds_per_token.add(seconds, tokens)

    def loaded(self, size: float, seconds: float) -> None:
        # A load that brought nothing shows only that a byte takes at least this long.
        # One long load must outweigh all the quick ones before it, or a link that has slowed would cost many more.
        self._seconds_per_byte.add(seconds, max(size, 1), age=1 + seconds / GRACE_S)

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

    def load_timeout(self, tokens: int, size: float) -> float | None:
        """The seconds that a load which saves `tokens` may take, or None if it would not be done by then.

        `size` is its bytes, and those of the loads ahead of it.
        """
        per_token = self._seconds_per_token.get()
        if per_token is None or "timeout" in self._settings.given:
            return self._settings.timeout
        timeout = min(GRACE_S + tokens * per_token, self._settings.timeout)
        return timeout if size * (self._seconds_per_byte.get() or 0) <= timeout else None

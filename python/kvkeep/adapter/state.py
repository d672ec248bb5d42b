"""Whether a server is caching and sharing, and why not, as the gauge `<the engine's prefix>kvkeep_state`."""

from __future__ import annotations

from collections.abc import Sequence
from enum import Enum
from typing import Any

GAUGE = "kvkeep_state"
MEANING = "1 for the cache's present state and the reason for it, and 0 for all the others."
LABELS = ("state", "reason")


class State(Enum):
    """Each value holds the gauge's labels. docs/engines/README.md says what to do about each."""

    SHARING = "sharing", "none"
    SAME_PARALLELISM = "sharing", "only_at_equal_parallelism"
    ALONE = "alone", "unidentified_weights"
    STALE_CACHE = "loading", "stale_engine_cache"
    DECODING = "loading", "decode_server"
    STARTING = "off", "starting"
    UNREACHABLE = "off", "masters_unreachable"
    UNTESTED = "off", "untested_release"
    UNSUPPORTED = "off", "unsupported_setup"
    UNNAMED_CODE = "off", "unidentified_code"
    UNSTABLE_WEIGHTS = "off", "unstable_weights"
    STOPPED = "off", "restart_needed"
    FAILED = "off", "internal_error"

    def __init__(self, state: str, reason: str) -> None:
        self.is_off = state == "off"

    def given_masters(self, are_available: bool) -> State:
        return self if are_available or self.is_off else State.UNREACHABLE

    def show(self, gauge: Any, labels: Sequence[object] = ()) -> None:
        """`gauge` is a Prometheus family, with these `labels` before `LABELS`."""
        for state in State:
            gauge.labels(*labels, *state.value).set(state is self)

"""An engine dies of what its plug-in raises, so a bug of ours is logged, counted and survived."""

from __future__ import annotations

import functools
import logging
from collections.abc import Callable
from typing import ParamSpec, TypeVar

from .counters import counters

log = logging.getLogger("kvkeep")

#: Starts the log line. The tests fail on it, so that a bug can't pass for a miss.
INTERNAL_ERROR = "kvkeep: internal error"

P = ParamSpec("P")
T = TypeVar("T")
F = TypeVar("F")


@functools.cache
def warn_once(message: str) -> None:
    """For a cause that requests can repeat. `message` must hold nothing of theirs."""
    log.warning("kvkeep: %s", message)


def never_raises(fallback: F) -> Callable[[Callable[P, T]], Callable[P, T | F]]:
    """Returns `fallback` in place of an exception. Faults in the cluster never come this way."""

    def decorate(function: Callable[P, T]) -> Callable[P, T | F]:
        @functools.wraps(function)
        def guarded(*args: P.args, **kwargs: P.kwargs) -> T | F:
            try:
                return function(*args, **kwargs)
            except Exception:
                counters.add(internal_errors=1)
                log.exception("%s in %s; going on without it", INTERNAL_ERROR, function.__qualname__)
                return fallback

        return guarded

    return decorate

"""An engine dies of what its plug-in raises, so a bug of ours is logged, counted and survived."""

from __future__ import annotations

import contextlib
import functools
import logging
from collections.abc import Callable, Iterator
from typing import ParamSpec, TypeVar

from .._errors import Error
from .counters import counters
from .identity import Unsupported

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


def report_bug(outcome: str) -> None:
    """Call it while the exception is being handled."""
    counters.add(internal_errors=1)
    log.exception("%s %s", INTERNAL_ERROR, outcome)


@contextlib.contextmanager
def or_without_cache(turn_off: Callable[[], None] = lambda: None) -> Iterator[None]:
    """For an adapter's start. Only a refusal or a mistake in the options stops the engine, as its operator must act."""
    try:
        yield
    except (Unsupported, Error):
        raise
    except Exception:
        report_bug("in the set-up; RUNNING WITHOUT THE CACHE")
        turn_off()


def never_raises(fallback: F) -> Callable[[Callable[P, T]], Callable[P, T | F]]:
    """Returns `fallback` in place of an exception. Faults in the cluster never come this way."""

    def decorate(function: Callable[P, T]) -> Callable[P, T | F]:
        @functools.wraps(function)
        def guarded(*args: P.args, **kwargs: P.kwargs) -> T | F:
            try:
                return function(*args, **kwargs)
            except Exception:
                report_bug(f"in {guarded.__qualname__}; going on without it")
                return fallback

        return guarded

    return decorate

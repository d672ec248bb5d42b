"""Python shuts every pool down when the main thread returns, although other threads may go on serving."""

from __future__ import annotations

from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import ParamSpec, TypeVar

P = ParamSpec("P")
T = TypeVar("T")


class Threads(ThreadPoolExecutor):
    """Once it has been shut down, the caller does the work."""

    def submit(self, function: Callable[P, T], /, *args: P.args, **kwargs: P.kwargs) -> Future[T]:
        try:
            return super().submit(function, *args, **kwargs)
        except RuntimeError as error:
            # If it only failed to start a thread, the work is in its queue.
            if "shutdown" not in str(error):
                raise
        done: Future[T] = Future()
        done.set_result(function(*args, **kwargs))
        return done

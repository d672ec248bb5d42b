"""Python shuts every pool down when the main thread returns, although other threads may go on serving."""

from __future__ import annotations

import threading
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import ParamSpec, TypeVar

P = ParamSpec("P")
T = TypeVar("T")

#: The threads that are doing kvkeep's own work just now, and so run none of the user's code.
AT_OUR_WORK: list[int] = []


def _run_as_ours(function: Callable[..., T], /, *args: object, **kwargs: object) -> T:
    AT_OUR_WORK.append(thread := threading.get_ident())
    try:
        return function(*args, **kwargs)
    finally:
        AT_OUR_WORK.remove(thread)


class Threads(ThreadPoolExecutor):
    """Once it has been shut down, the caller does the work."""

    def submit(self, function: Callable[P, T], /, *args: P.args, **kwargs: P.kwargs) -> Future[T]:
        try:
            return super().submit(_run_as_ours, function, *args, **kwargs)
        except RuntimeError as error:
            # If it only failed to start a thread, the work is in its queue.
            if "shutdown" not in str(error):
                raise
        done: Future[T] = Future()
        done.set_result(function(*args, **kwargs))
        return done

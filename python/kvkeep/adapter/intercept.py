"""An engine hands its plug-in neither the model nor the scheduler, but it makes the plug-in from within them."""

from __future__ import annotations

import inspect
from collections.abc import Callable
from typing import Any

from .errors import report_bug

#: Takes what `intercept` does.
Watch = Callable[[Any, str, Callable[..., Any]], object]


def find_caller(class_name: str, variable: str = "self") -> Any:
    """The nearest object of that class whose method is running, or that a caller holds as `variable`, or None."""
    frame = inspect.currentframe()
    while frame := frame and frame.f_back:
        owner = frame.f_locals.get(variable)
        if any(kind.__name__ == class_name for kind in type(owner).__mro__):
            return owner
    return None


def intercept(owner: Any, method: str, wrapper: Callable[..., Any]) -> Callable[[], None]:
    """`owner.method(…)` is `wrapper(the original, …)`, until the function that this returns is called."""
    original = getattr(owner, method)
    setattr(owner, method, lambda *args, **kwargs: wrapper(original, *args, **kwargs))
    return lambda: setattr(owner, method, original)


def surviving(wrapper: Callable[..., Any], turn_off: Callable[[], None]) -> Callable[..., Any]:
    """For `intercept`. After a bug in `wrapper` the original still runs once, and from then on runs alone."""
    has_failed = False

    def guarded(original: Callable[..., Any], *args: Any, **kwargs: Any) -> Any:
        nonlocal has_failed
        calls, results = [], []

        def call(*args: Any, **kwargs: Any) -> Any:
            calls.append(original)
            results.append(original(*args, **kwargs))
            return results[-1]

        try:
            return call(*args, **kwargs) if has_failed else wrapper(call, *args, **kwargs)
        except Exception:
            if len(results) < len(calls):
                # The error is the engine's own.
                raise
            has_failed = True
            report_bug(f"in {wrapper.__qualname__}; RUNNING WITHOUT THE CACHE")
            turn_off()
        return results[-1] if results else original(*args, **kwargs)

    return guarded

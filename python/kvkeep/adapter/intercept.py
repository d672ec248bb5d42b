"""An engine hands its plug-in neither the model nor the scheduler, but it makes the plug-in from within them."""

from __future__ import annotations

import inspect
from collections.abc import Callable
from typing import Any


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

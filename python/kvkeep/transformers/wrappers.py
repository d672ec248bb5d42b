"""Puts a guard around a model's method, and leaves the model as it was for copying, pickling and patching."""

from __future__ import annotations

import functools
import operator
import types
from collections.abc import Callable
from typing import Any

import torch

#: It is given the module, the bound method, and the call's arguments.
Guard = Callable[..., Any]


class Guarded:
    """Around a method that other code has put on one instance. Pickled or deeply copied, it is that method."""

    def __init__(self, guard: Guard, module: Any, method: Callable[..., Any]) -> None:
        functools.update_wrapper(self, method, updated=())
        self.guard = guard
        self.method: Callable[..., Any] = method.method if isinstance(method, Guarded) else method
        self._call = functools.partial(guard, module, method)

    def __call__(self, *args: Any, **kwargs: Any) -> Any:
        return self._call(*args, **kwargs)

    def __reduce__(self) -> tuple[Any, ...]:
        return operator.getitem, ([self.method], 0)


def guard_instance(module: Any, name: str, guard: Guard) -> None:
    method = vars(module).get(name)
    if method is not None and not isinstance(method, Guarded):
        setattr(module, name, Guarded(guard, module, method))


def unguarded(method: Any) -> Any:
    """The function within one of `guard_class`'s guards. Anything else is its own."""
    is_guard = isinstance(method, types.FunctionType) and method.__globals__ is globals()
    return getattr(method, "__wrapped__", method) if is_guard else method


def guard_class(kind: type, name: str, guard: Guard) -> None:
    """In the class that defines the method, so that a later patch there takes effect."""
    owner = next((base for base in kind.__mro__ if name in vars(base)), torch.nn.Module)
    method: Any = vars(owner).get(name)
    is_function = isinstance(method, (types.FunctionType, functools.partialmethod))
    if owner is torch.nn.Module or not is_function or unguarded(method) is not method:
        return
    function = getattr(owner, name)

    def guarded(self: Any, /, *args: Any, **kwargs: Any) -> Any:
        # torch's compiler would look a bound method up by its name again, and find the guard.
        return guard(self, functools.partial(function, self), *args, **kwargs)

    # The compiler counts its recompilations by code object.
    guarded.__code__ = guarded.__code__.replace()
    setattr(owner, name, functools.update_wrapper(guarded, function))

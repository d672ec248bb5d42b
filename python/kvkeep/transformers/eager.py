"""Turns torch's compiler off for one thread. `torch.compiler.set_stance` would do so for all, in mid-call."""

from __future__ import annotations

import contextlib
import threading
import types
from collections.abc import Iterator
from typing import Any

from torch._dynamo.eval_frame import DynamoStance

from ..adapter.code import closure_of

_eager_threads: list[int] = []


def _get_stance(holder: Any) -> Any:
    return "force_eager" if threading.get_ident() in _eager_threads else vars(holder)["stance"]


def _set_stance(holder: Any, stance: str) -> None:
    vars(holder)["stance"] = stance


@contextlib.contextmanager
def eager_in_this_thread() -> Iterator[None]:
    # It stays for good, and gives other threads whatever stance the program has set.
    if not isinstance(vars(DynamoStance).get("stance"), property):
        DynamoStance.stance = property(_get_stance, _set_stance)
    _eager_threads.append(threading.get_ident())
    try:
        yield
    finally:
        _eager_threads.remove(threading.get_ident())


def is_one_graph(function: object) -> bool:
    """Whether `torch.compile` has made it with `fullgraph=True`."""
    context = closure_of(function).get("self") if isinstance(function, types.FunctionType) else None
    return bool(getattr(context, "fullgraph", False))

"""Turns torch's compiler off for one thread. `torch.compiler.set_stance` would do so for all, in mid-call."""

from __future__ import annotations

import contextlib
import threading
from collections.abc import Iterator
from typing import Any

from torch._dynamo.eval_frame import DynamoStance

_eager_threads: set[int] = set()


def _get_stance(holder: Any) -> Any:
    return "force_eager" if threading.get_ident() in _eager_threads else vars(holder)["stance"]


def _set_stance(holder: Any, stance: str) -> None:
    vars(holder)["stance"] = stance


@contextlib.contextmanager
def eager_in_this_thread() -> Iterator[None]:
    # It stays for good, and gives other threads whatever stance the program has set.
    if not isinstance(vars(DynamoStance).get("stance"), property):
        DynamoStance.stance = property(_get_stance, _set_stance)
    _eager_threads.add(threading.get_ident())
    try:
        yield
    finally:
        _eager_threads.discard(threading.get_ident())

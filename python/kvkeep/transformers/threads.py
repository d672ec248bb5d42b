"""A thread may change the model and restore it, all within one pass of another thread.

The checks before and after that pass would agree. So whoever runs the model first looks at it for the passes under
way, and whoever switches one of PEFT's layers tells them.
"""

from __future__ import annotations

import functools
import threading
from collections.abc import Callable
from typing import Any

import torch

from .tracked import TrackedCache
from .wrappers import guard_class

_SWITCHES = ("enable_adapters", "set_adapter", "merge", "unmerge")

#: The caches whose checked passes are under way, by id, with their threads.
_watched: dict[int, tuple[TrackedCache, int]] = {}


def watch(past: TrackedCache) -> None:
    device = past.model_state.model.device.type
    # Autocast is in the keys, and each thread has its own.
    dtype, enabled = torch.get_autocast_dtype(device), torch.is_autocast_enabled(device)
    past.autocast = functools.partial(torch.autocast, device, dtype, enabled)
    past.seen_by_others = set()
    _watched[id(past)] = past, threading.get_ident()


def unwatch(past: TrackedCache) -> None:
    _watched.pop(id(past), None)


def look_for_others(module: Any) -> None:
    for past in _of_others():
        if module in past.model_state.entries:
            with past.autocast():
                past.seen_by_others.add(past.model_state.look(thorough=True))


def guard_switches(model: Any) -> None:
    for kind in set(map(type, model.modules())):
        if hasattr(kind, "merged_adapters"):
            for name in _SWITCHES:
                guard_class(kind, name, _switch)


def _switch(layer: Any, method: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
    before = _choice(layer)
    try:
        return method(*args, **kwargs)
    finally:
        if _choice(layer) != before:
            for past in _of_others():
                if None not in past.seen_by_others and layer in past.model_state.model.modules():
                    past.seen_by_others.add(None)


def _choice(layer: Any) -> object:
    return layer.disable_adapters, list(layer.active_adapters), list(layer.merged_adapters)


def _of_others() -> list[TrackedCache]:
    return [past for past, thread in _watched.copy().values() if thread != threading.get_ident()]

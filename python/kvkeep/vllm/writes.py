"""Shows whether a program that holds the engine has written to the KV cache between two steps.

torch counts the writes to a tensor and its views, but none through `.data`. Those within a step may be vLLM's.
"""

from __future__ import annotations

from collections.abc import Callable, Iterable
from threading import Lock
from typing import Any

import torch

from ..adapter.errors import warn_once
from ..adapter.intercept import intercept
from ..adapter.tensors import write_count
from .calls import STEPS


class Writes:
    def __init__(self, worker: Any, tensors: Iterable[torch.Tensor]) -> None:
        self._tensors = list(tensors)
        self._lock = Lock()
        #: None within a step.
        self._counts: list[int] | None = None
        self._was_written = False
        for method in STEPS:
            if hasattr(worker, method):
                intercept(worker, method, self._step)

    def have_happened(self) -> bool:
        """Since `forget`. Any thread may ask."""
        with self._lock:
            if self._counts not in (None, self._count()):
                self._was_written = True
                warn_once("the program has written to vLLM's KV cache, so nothing that it then held is saved")
            return self._was_written

    def forget(self) -> None:
        with self._lock:
            self._was_written, self._counts = False, self._counts and self._count()

    def _step(self, step: Callable[..., Any], *args: Any, **kwargs: Any) -> Any:
        self.have_happened()
        with self._lock:
            self._counts = None
        try:
            return step(*args, **kwargs)
        finally:
            self._counts = self._count()

    def _count(self) -> list[int]:
        return list(map(write_count, self._tensors))

"""Ends the workers' transfers before the engine does anything to the KV cache but step.

Within steps, a transfer's blocks are safe because it holds a reference to them. Everything else that the engine does to
a worker's memory, such as sleeping or lending it to a weight update, is a call to that worker. So every call waits for
the transfers first, unless it is known to leave the KV cache alone. A call that a new release adds is safe by default.

A program can also call a worker or its allocator directly. `before_cache_loss` covers the calls that unmap memory.
"""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

from vllm.device_allocator.cumem import CuMemAllocator

from ..adapter.identity import Keyspace
from ..adapter.intercept import intercept
from ..adapter.settings import Settings
from .calls import OWN_PREFIX, leaves_cache_alone


def finish_method(settings: Settings) -> str:
    """The name under which vLLM's worker has `Worker.finish`."""
    return f"{OWN_PREFIX}finish_{Keyspace().narrow(masters=settings.masters, tenant=settings.tenant)}"


def before_cache_loss(worker: Any, prepare: Callable[[], None]) -> None:
    """The worker's side. Calls `prepare` before the worker gives up its KV cache's contents, whoever asks it to."""

    def prepared(call: Callable[..., Any], *args: Any, **kwargs: Any) -> Any:
        prepare()
        return call(*args, **kwargs)

    for method in "sleep", "discard":
        intercept(worker, method, prepared)
        intercept(CuMemAllocator, method, prepared)


class Barrier:
    """The scheduler's side. It calls `method` of each worker, with the number of the last step.

    Make it before anything else that watches `executor`, which then does not see those calls.
    """

    def __init__(self, executor: Any, method: str) -> None:
        self._call_workers = executor.collective_rpc
        self._method = method
        self._last_step = 0
        self._has_transfers = False
        intercept(executor, "collective_rpc", self._before_call)

    def next_step(self, starts_transfers: bool) -> int:
        """Numbers the plan that is about to be sent."""
        self._last_step += 1
        self._has_transfers |= starts_transfers
        return self._last_step

    def wait(self) -> None:
        """Returns once no worker touches the blocks of any plan so far, which the transfers' deadlines bound."""
        if self._has_transfers:
            self._call_workers(self._method, args=(self._last_step,))
            self._has_transfers = False

    def _before_call(self, call: Callable[..., Any], method: Any, *args: Any, **kwargs: Any) -> Any:
        if not leaves_cache_alone(method):
            self.wait()
        return call(method, *args, **kwargs)

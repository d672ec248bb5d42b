"""A connector that meets a bug of its own as vLLM starts becomes `Uncached`, in the scheduler and in every worker.

vLLM starts the workers' connectors first. So the scheduler's asks whether one of those has failed, and tells them if it
fails itself. Otherwise one side would wait for ever for the other.
"""

from __future__ import annotations

import functools
from collections.abc import Callable
from typing import Any, TypeVar, cast

from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorBase_V1, KVConnectorRole

from ..adapter.errors import log, or_without_cache
from ..adapter.intercept import find_caller
from .calls import OWN_PREFIX
from .uncached import Uncached

#: The attribute of vLLM's worker, and of its engine, that lists their connectors. Both make them in the same order.
_CONNECTORS = f"{OWN_PREFIX}connectors"

F = TypeVar("F", bound=Callable[..., None])


def makes_connector(init: F) -> F:
    """For `__init__`."""

    @functools.wraps(init)
    def guarded(self: Any, vllm_config: Any, role: KVConnectorRole, kv_cache_config: Any) -> None:
        KVConnectorBase_V1.__init__(self, vllm_config, role, kv_cache_config)
        owner = find_caller("WorkerBase" if role == KVConnectorRole.WORKER else "EngineCore")
        siblings = vars(owner).setdefault(_CONNECTORS, []) if owner else []
        self._kvkeep_number = len(siblings)
        siblings.append(self)
        if role == KVConnectorRole.SCHEDULER and any(_call_workers(_has_failed)):
            log.error("kvkeep: RUNNING WITHOUT THE CACHE, as a worker's connector could not start")
            _turn_off(self)
        else:
            starts_connector(init)(self, vllm_config, role, kv_cache_config)

    return cast(F, guarded)


def starts_connector(method: F) -> F:
    """For the other methods that vLLM calls before it serves."""

    @functools.wraps(method)
    def guarded(self: Any, *args: Any, **kwargs: Any) -> None:
        with or_without_cache(lambda: _turn_off(self)):
            method(self, *args, **kwargs)

    return cast(F, guarded)


def _turn_off(connector: Any) -> None:
    if connector.role == KVConnectorRole.SCHEDULER:
        _call_workers(_turn_off_worker, connector._kvkeep_number)
    else:
        connector._kvkeep_has_failed = True
    _stand_down(connector)


def _call_workers(function: Callable[..., Any], *args: object) -> list[Any]:
    engine = find_caller("EngineCore")
    # The class's own method, as a sibling's watch would take this call for one that changes the weights.
    executor = engine and engine.model_executor
    return type(executor).collective_rpc(executor, function, args=args) if executor else []


def _has_failed(worker: Any) -> bool:
    return any(hasattr(connector, "_kvkeep_has_failed") for connector in getattr(worker, _CONNECTORS, ()))


def _turn_off_worker(worker: Any, number: int) -> None:
    for connector in getattr(worker, _CONNECTORS, ()):
        if connector._kvkeep_number == number:
            _stand_down(connector)


def _stand_down(connector: Any) -> None:
    if not isinstance(connector, Uncached):
        connector.__class__ = getattr(connector, "stand_in", Uncached)

"""Stands in for a connector under a release that it is not tested with. It uses only vLLM's connector interface."""

from __future__ import annotations

import functools
import importlib
from typing import Any, ClassVar

from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorBase_V1

from ..adapter.errors import log, or_without_cache
from ..adapter.releases import OPTION, Release
from .uncached import Uncached, Untested


class StandIn(Uncached):
    """If the user asks to try the releases, vLLM gets the real connector instead."""

    releases: ClassVar[tuple[Release, ...]]
    #: The module whose class of the same name is the real connector. It is imported only if it is wanted.
    real_module: ClassVar[str]
    option: ClassVar[str] = OPTION

    def __new__(cls, vllm_config: Any, role: Any, kv_cache_config: Any) -> Any:
        options = vllm_config.kv_transfer_config.kv_connector_extra_config
        verdicts = [release.admit(options, cls.option) for release in cls.releases]
        return cls.real()(vllm_config, role, kv_cache_config) if all(verdicts) else super().__new__(cls)

    @classmethod
    @functools.cache
    def real(cls) -> Any:
        with or_without_cache():
            try:
                return getattr(importlib.import_module(cls.real_module), cls.__name__)
            except ImportError as error:
                log.error("kvkeep: RUNNING WITHOUT THE CACHE, as these releases don't fit together: %s", error)
        return Untested if issubclass(cls, Untested) else Uncached

    @classmethod
    def build_kv_connector_stats(cls, data: dict[str, Any] | None = None) -> Any:
        """Only the real connector reports any."""
        return cls.real().build_kv_connector_stats(data) if data else None

    @classmethod
    def _is_tried(cls, config: Any) -> bool:
        """`config` is vLLM's whole configuration, or its part for KV transfers."""
        options = getattr(getattr(config, "kv_transfer_config", config), "kv_connector_extra_config", {})
        return all(release.is_allowed(options, cls.option) for release in cls.releases)


def _forward_if_tried(name: str) -> Any:
    def method(cls: type[StandIn], *args: Any, **kwargs: Any) -> Any:
        is_tried = any(map(cls._is_tried, [*args, *kwargs.values()]))
        return getattr(cls.real() if is_tried else super(StandIn, cls), name)(*args, **kwargs)

    return classmethod(method)


# vLLM asks the class for its metrics, its layout and how it reaches the KV cache before it makes a connector.
for _name, _member in vars(KVConnectorBase_V1).items():
    if isinstance(_member, classmethod) and _name not in vars(StandIn):
        setattr(StandIn, _name, _forward_if_tried(_name))

"""kvkeep as a tier of vLLM's own offloading: `"kv_connector": "OffloadingConnector"` in the module `kvkeep.vllm`.

vLLM copies chunks between the GPU and a cache in host memory, and the tier moves them between that and the cluster.
`--kv-offloading-size` gives any connector this name, so it turns `KvkeepConnector` into the tier.
"""

from __future__ import annotations

import importlib
from dataclasses import replace
from typing import Any

from vllm.distributed.kv_transfer.kv_connector.v1 import offloading_connector

from ...adapter.errors import or_without_cache
from ..engine import RELEASE
from ..uncached import Untested
from .options import without_kvkeep

_TESTED = ("0.31.0", "0.32.0", "0.33.0", "0.34.0", "0.35.0", "0.36.0")
TIER_RELEASE = replace(RELEASE, engine="the offloading of vLLM", tested=_TESTED)


def _real() -> Any:
    with or_without_cache():
        return importlib.import_module(f"{__name__}.connector").OffloadingConnector
    return None


class OffloadingConnector(offloading_connector.OffloadingConnector):  # type: ignore[misc]
    """vLLM's offloading alone, for a release that is not tested, unless the user asks to try that."""

    def __new__(cls, vllm_config: Any, role: Any, kv_cache_config: Any) -> Any:
        if TIER_RELEASE.admit(vllm_config.kv_transfer_config.kv_connector_extra_config) and (real := _real()):
            return real(vllm_config, role, kv_cache_config)
        return offloading_connector.OffloadingConnector(without_kvkeep(vllm_config), role, kv_cache_config)

    @classmethod
    def build_prom_metrics(cls, vllm_config: Any, *args: Any, **kwargs: Any) -> Any:
        if TIER_RELEASE.is_allowed(vllm_config.kv_transfer_config.kv_connector_extra_config) and (real := _real()):
            return real.build_prom_metrics(vllm_config, *args, **kwargs)
        # This shows that the release is untested.
        Untested.build_prom_metrics(vllm_config, *args, **kwargs)
        return super().build_prom_metrics(without_kvkeep(vllm_config), *args, **kwargs)

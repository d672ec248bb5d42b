"""Our connector from vLLM to LMCache: `"kv_connector": "LMCacheConnector"` in this module."""

from dataclasses import replace

from ..vllm.engine import RELEASE
from ..vllm.untested import StandIn
from . import installed_release


class LMCacheConnector(StandIn):
    releases = (replace(RELEASE, engine="LMCache under vLLM", tested=("0.32.0",)), installed_release())
    real_module = "kvkeep.lmcache.salted"
    option = "kvkeep.try_release"


if all(release.is_tested for release in LMCacheConnector.releases):
    LMCacheConnector = LMCacheConnector.real()  # type: ignore[misc]

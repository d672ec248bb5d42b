"""Our connector from vLLM to LMCache: `"kv_connector": "LMCacheConnector"` in this module."""

from typing import TYPE_CHECKING

from ..vllm.engine import RELEASE
from . import installed_release

_RELEASES = (RELEASE, installed_release())

# Under other releases, the real connector's imports could fail.
if TYPE_CHECKING or all(release.is_tested for release in _RELEASES):
    from .salted import LMCacheConnector
else:
    from ..vllm.untested import StandIn

    class LMCacheConnector(StandIn):
        releases = _RELEASES
        real_module = "kvkeep.lmcache.salted"
        option = "kvkeep.try_release"


__all__ = ["LMCacheConnector"]

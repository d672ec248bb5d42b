"""The vLLM connector: `"kv_connector": "KvkeepConnector", "kv_connector_module_path": "kvkeep.vllm"`.

vLLM makes one in its scheduler and one in each worker.
"""

from .engine import RELEASE
from .uncached import Untested
from .untested import StandIn


class KvkeepConnector(StandIn, Untested):
    releases = (RELEASE,)
    real_module = "kvkeep.vllm.connector"


# Under another release, the real connector's imports could fail.
if RELEASE.is_tested:
    KvkeepConnector = KvkeepConnector.real()  # type: ignore[misc]


def __getattr__(name: str) -> object:
    """`OffloadingConnector` is imported only if it is wanted, since it brings all of vLLM's offloading."""
    if name != "OffloadingConnector":
        raise AttributeError(name)
    from .tier import OffloadingConnector

    return OffloadingConnector


__all__ = ["KvkeepConnector"]

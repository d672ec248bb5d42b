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

__all__ = ["KvkeepConnector"]

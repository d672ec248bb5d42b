"""The vLLM connector: `"kv_connector": "KvkeepConnector", "kv_connector_module_path": "kvkeep.vllm"`.

vLLM makes one in its scheduler and one in each worker.
"""

from typing import TYPE_CHECKING

from .engine import RELEASE

# Under another release, the real connector's imports could fail.
if TYPE_CHECKING or RELEASE.is_tested:
    from .connector import KvkeepConnector
else:
    from .untested import StandIn

    class KvkeepConnector(StandIn):
        releases = (RELEASE,)
        real_module = "kvkeep.vllm.connector"


__all__ = ["KvkeepConnector"]

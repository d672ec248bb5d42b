"""The vLLM connector: `"kv_connector": "KvkeepConnector", "kv_connector_module_path": "kvkeep.vllm"`.

vLLM makes one in its scheduler and one in each worker.
"""

# This comes first, so that another release is refused by name before an import can fail.
from . import engine as engine
from .connector import KvkeepConnector

__all__ = ["KvkeepConnector"]

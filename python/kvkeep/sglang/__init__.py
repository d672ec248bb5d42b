"""SGLang's HiCache storage backend: `"module_path": "kvkeep.sglang", "class_name": "KvkeepStorage"`."""

from .untested import KvkeepStorage

__all__ = ["KvkeepStorage"]

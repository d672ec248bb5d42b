"""SGLang's HiCache storage backend: `"module_path": "kvkeep.sglang", "class_name": "KvkeepStorage"`."""

from typing import TYPE_CHECKING

from .untested import RELEASE

# Under another release, the real backend's imports could fail.
if TYPE_CHECKING or RELEASE.is_tested:
    from .storage import KvkeepStorage
else:
    from .untested import KvkeepStorage

__all__ = ["KvkeepStorage"]

"""In LMCache's server: keeps a copy that its worker has given up from being stored, or from touching vLLM's blocks."""

from __future__ import annotations

import functools
from collections.abc import Callable
from typing import Any

from lmcache.lmcache_native import TransferDirection
from lmcache.v1.multiprocess.modules.engine_driven_transfer import EngineDrivenTransferModule
from lmcache.v1.multiprocess.modules.lmcache_driven_transfer import LMCacheDrivenTransferModule
from lmcache.v1.multiprocess.modules.management import ManagementModule
from lmcache.v1.platform.base.cache_context import BaseCacheContext

from ..adapter.errors import log
from ..adapter.intercept import find_caller, intercept
from . import permits


@functools.cache
def guard_copies() -> None:
    """Call it before the server builds its modules. It is never undone, since workers rely on it."""
    intercept(BaseCacheContext, "transfer_object_group", _copy)
    intercept(LMCacheDrivenTransferModule, "store_with_chunk_mask", _store)
    intercept(ManagementModule, "__init__", _announce)
    intercept(EngineDrivenTransferModule, "__init__", _share_no_memory)


def _permit(key: Any) -> Any:
    """None for LMCache's own connector."""
    return (key.request_configs or {}).get(permits.PERMIT_HINT)


def _copy(copy: Callable[..., None], context: Any, *args: Any, direction: Any, **kwargs: Any) -> None:
    """LMCache fails the whole store or load if this raises."""
    if (permit := _permit(find_caller("IPCCacheServerKey", "key"))) is None:
        return copy(context, *args, direction=direction, **kwargs)
    with permits.reading(permit) if direction == TransferDirection.D2H else permits.writing(permit):
        try:
            return copy(context, *args, direction=direction, **kwargs)
        finally:
            context.stream.synchronize()


def _store(store: Callable[..., Any], module: Any, key: Any, *args: Any) -> Any:
    """A store that fails later keeps its memory, and others from storing its chunks, until LMCache's locks expire."""
    if (permit := _permit(key)) is not None and not permits.stands(permit):
        return b"", False, []
    return store(module, key, *args)


def _announce(init: Callable[..., None], module: Any, *args: Any, **kwargs: Any) -> None:
    init(module, *args, **kwargs)
    module._experimental += (permits.feature(),)


def _share_no_memory(init: Callable[..., None], module: Any, *args: Any, **kwargs: Any) -> None:
    """When a worker leaves, LMCache stores the shared memory that it had set aside for that worker, written or not."""
    init(module, *args, **kwargs)
    if module._shm_pool_info["shm_name"]:
        log.warning("kvkeep: --shm-name is not used for copies, as LMCache could store memory that no one has written")
        module._shm_pool_info = {"shm_name": "", "pool_size": 0}

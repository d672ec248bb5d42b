"""A backend that finds nothing, and discards what it is given. It uses only SGLang's storage interface."""

from __future__ import annotations

from collections.abc import Sequence
from typing import Any

from sglang.srt.mem_cache import hicache_storage as hicache

from ..adapter.errors import never_raises
from ..adapter.state import State
from .metrics import publish


class Uncached(hicache.HiCacheStorage):  # type: ignore[misc]
    """A save that failed would make SGLang warn of every page."""

    state = State.UNTESTED

    def __init__(self, storage_config: Any, *args: Any, **kwargs: Any) -> None:
        # Otherwise SGLang would copy every page for it.
        storage_config.extra_config["interface_v1"] = 1

    def batch_exists(self, *args: Any, **kwargs: Any) -> int:
        return 0

    def batch_exists_v2(self, *args: Any, **kwargs: Any) -> Any:
        return hicache.PoolTransferResult.empty()

    def batch_get_v1(self, keys: Sequence[str], *args: Any, **kwargs: Any) -> list[bool]:
        return [False] * len(keys)

    def batch_set_v1(self, keys: Sequence[str], *args: Any, **kwargs: Any) -> list[bool]:
        return [True] * len(keys)

    def batch_get_v2(self, transfers: Sequence[Any], *args: Any, **kwargs: Any) -> dict[str, list[bool]]:
        return {transfer.name: self.batch_get_v1(transfer.keys or ()) for transfer in transfers}

    def batch_set_v2(self, transfers: Sequence[Any], *args: Any, **kwargs: Any) -> dict[str, list[bool]]:
        return {transfer.name: self.batch_set_v1(transfer.keys or ()) for transfer in transfers}

    @never_raises(None)
    def get_stats(self) -> None:
        publish(self.state)

    def _do_nothing(self, *args: Any, **kwargs: Any) -> None:
        pass

    get = set = batch_get = batch_set = exists = clear = close = _do_nothing

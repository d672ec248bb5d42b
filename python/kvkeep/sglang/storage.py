"""The backend. Pages move straight between the host pools and the network.

SGLang's page hashes cover tokens, media, the salt and the request's extra key. `server` adds the weights,
`requests` the LoRA adapter, and `pools` the shape of a page and the rank that holds it.
"""

from __future__ import annotations

import functools
import itertools
import time
from collections.abc import Sequence
from contextlib import ExitStack
from dataclasses import replace
from typing import Any, TypeVar

import sglang
import torch
from sglang.srt.mem_cache import hicache_storage as hicache
from sglang.srt.mem_cache.memory_pool_host import LogicalHostPool

from ..adapter.counters import counters
from ..adapter.errors import log, never_raises, or_without_cache
from ..adapter.identity import Keyspace, Unsupported
from ..adapter.intercept import find_caller
from ..adapter.residency import Residency
from ..adapter.saved_blocks import SavedBlocks
from ..adapter.settings import Settings
from ..adapter.state import State
from ..adapter.store import SaveOptions, Store
from . import older
from .backups import LONGEST_CALL_S
from .events import can_publish, describe_pages, shard_of
from .identity import why_not_cached
from .logs import shorten_hashes
from .metrics import publish
from .pools import Pool
from .routes import Lead, Routes
from .server import NamedModel, Server, excuse_rank
from .uncached import Uncached

#: The entries of the extra configuration that SGLang itself reads.
_SGLANG_OPTIONS = ("backend_name", "module_path", "class_name", "interface_v1")
_KV = "kv"

T = TypeVar("T")


class KvkeepStorage(hicache.HiCacheStorage):  # type: ignore[misc]
    #: Beside an MLA model, whose first rank saves for all, each rank saves its own share of a draft's heads.
    rank_keyed_mha_drafts = True
    publishes_kv_events = False

    def __init__(self, storage_config: hicache.HiCacheStorageConfig, kwargs: object = None) -> None:
        options = storage_config.extra_config
        settings = Settings.parse({k: v for k, v in options.items() if k not in _SGLANG_OPTIONS})
        settings = replace(settings, lookup_timeout=min(settings.lookup_timeout, LONGEST_CALL_S))
        older.complete(storage_config, settings)
        if storage_config.unified_suffixes or storage_config.unified_pool_plans:
            raise Unsupported("the unified key scheme is not supported")
        if storage_config.kv_sharded_store:
            raise Unsupported("a KV cache that is sharded by page is not supported")
        # SGLang reads this after making the backend, and without it copies every page once more.
        options["interface_v1"] = 1
        self._config = storage_config
        self._pools: dict[str, Pool] = {}
        self._first_pool: Pool | None = None
        self._events: list[object] = []
        self._parts = ExitStack()
        #: SGLang's scheduler, until this rank has compared its model with the others'.
        self._unannounced = scheduler = find_caller("Scheduler")
        with or_without_cache(self._turn_off), ExitStack() as on_failure:
            on_failure.callback(self.close)
            self._start(scheduler, settings)
            on_failure.pop_all()

    def _start(self, scheduler: Any, settings: Settings) -> None:
        runner = scheduler and scheduler.tp_worker.model_runner
        if reason := runner and why_not_cached(runner, settings.experimental):
            log.error("kvkeep: RUNNING WITHOUT THE CACHE, as %s", reason)
            self._turn_off(State.UNSUPPORTED)
            return
        shorten_hashes()
        self._kv_type = runner and runner.kv_cache_dtype
        self._model = (
            Server(scheduler, self._config, settings, self._withdraw) if scheduler else NamedModel(settings.model_id)
        )
        self._store = Store(settings, runner.gpu_id if runner else self._config.tp_rank)
        self._parts.callback(self._store.close)
        self._routes = Routes(self._store)
        self._residency = (SavedBlocks if settings.announce_saves else Residency)(self._store)
        self._parts.callback(self._residency.close)
        self._parts.callback(self._model.close)
        if (settings.local_cache or settings.announce_saves) and self._model.is_starting and can_publish(self._config):
            self.publishes_kv_events = True
            self.kv_event_shard, self.kv_event_shard_count = shard_of(self._config)
        self._unannounced = None
        keyspace = self._model.start(self._store.costs)
        self._store.announce(f"SGLang {sglang.__version__}", keyspace, self._model.served_name)

    def _turn_off(self, state: State = State.FAILED) -> None:
        if self._unannounced:
            excuse_rank(self._unannounced)
        self.close()
        self.__class__, self.state = Uncached, state

    def register_mem_pool_host(self, mem_pool_host: Any) -> None:
        super().register_mem_pool_host(mem_pool_host)
        self.register_mem_host_pool_v2(mem_pool_host, _KV)

    def register_mem_host_pool_v2(self, host_pool: Any, host_pool_name: str) -> None:
        with or_without_cache(self._turn_off):
            if host_pool_name == _KV and isinstance(host_pool, LogicalHostPool):
                # It only numbers the pages, whose bytes are all in other pools.
                self._store.settings.require_experimental("DeepSeek V4's compressed pools")
            else:
                if older.IS_OLDER and host_pool_name == "swa":
                    self._store.settings.require_experimental("sliding windows under SGLang 0.5")
                name, model = str(host_pool_name), self._model.served_name
                self._pools[host_pool_name] = Pool(
                    name, host_pool, self._config, model, self._kv_type, self._model.rank
                )

    def batch_exists(self, keys: list[str], extra_info: Any = None) -> int:
        return self._match([_KV], keys, extra_info)

    def batch_exists_v2(
        self, keys: list[str], pool_transfers: Sequence[Any] | None = None, extra_info: Any = None
    ) -> hicache.PoolTransferResult:
        """The prefixes that every pool can restore. A window or a state is saved only where a request ended."""
        found = self._match([_KV, *(t.name for t in pool_transfers or () if _is_prefix(t))], keys, extra_info)
        lengths, longest = set(range(1, found + 1)), {_KV: found}
        for transfer in pool_transfers or ():
            restorable = self._restorable(transfer, keys[:found]) if found else ()
            lengths.intersection_update(restorable)
            longest[transfer.name] = max(restorable, default=0)
        return hicache.PoolTransferResult(max(lengths, default=0), longest if found else {}, sorted(lengths))

    def batch_get_v1(self, keys: list[str], host_indices: torch.Tensor, extra_info: Any = None) -> list[bool]:
        return _leading(self._load(hicache.PoolTransfer(_KV, host_indices, keys=keys), extra_info), keys)

    def batch_set_v1(self, keys: list[str], host_indices: torch.Tensor, extra_info: Any = None) -> list[bool]:
        return _leading(self._save(hicache.PoolTransfer(_KV, host_indices, keys=keys), extra_info), keys)

    def batch_get_v2(self, transfers: Sequence[Any], extra_info: Any = None) -> dict[str, list[bool]]:
        return {t.name: _leading(self._load(t, extra_info), t.keys) for t in transfers}

    def batch_set_v2(self, transfers: Sequence[Any], extra_info: Any = None) -> dict[str, list[bool]]:
        return {t.name: _leading(self._save(t, extra_info), t.keys) for t in transfers}

    def exists(self, key: str) -> bool:
        return self.batch_exists([key]) == 1

    def clear(self) -> None:
        self._model.stop_sharing("the storage was cleared")

    @never_raises(None)
    def get_stats(self) -> None:
        publish(self._model.state.given_masters(self._store.is_any_available))

    def pending_kv_events(self) -> int:
        self._events += self._residency.take()
        return len(self._events)

    def take_kv_events(self) -> list[object]:
        events, self._events = self._events, []
        return events

    def close(self) -> None:
        self._parts.close()

    def _copying_call(self, *args: object, **kwargs: object) -> None:
        raise NotImplementedError("kvkeep offers only the zero-copy calls")

    # Abstract in the base class, but never called once `interface_v1` is set.
    get = set = batch_get = batch_set = _copying_call

    @never_raises(0)
    def _match(self, pool_names: list[str], names: list[str], extra_info: Any) -> int:
        """How many pages are worth loading from these pools, of which the first that has any stands for all."""
        pools = [self._pools[name] for name in pool_names if name != _KV or name in self._pools]
        if not pools or (keyspace := self._model.for_loads()) is None:
            return 0
        self._first_pool = first = pools[0]
        self._store.show_keyspace(keyspace)
        page_bytes = sum(pool.page_bytes for pool in pools)
        if self._store.settings.trace:
            keys, shards = first.chains(keyspace, [*_earlier(extra_info), *names])[0], shard_of(self._config)[1]
            self._store.record(keys, first.page_tokens, page_bytes * shards * self._config.pp_size)
        store, chains = self._routes.for_lookup(names, self._lead(keyspace)), first.chains(keyspace, names)
        found = store.worth_loading(chains[0], page_bytes, first.page_tokens, len(chains))
        return sum(itertools.takewhile(bool, _whole_pages(store, chains[1:], found))) if chains[1:] else found

    def _lead(self, keyspace: Keyspace) -> Lead:
        """The first pool that holds bytes is the same on every rank."""
        return functools.partial(next(iter(self._pools.values())).lead_keys, keyspace)

    @never_raises(())
    def _restorable(self, transfer: Any, names: list[str]) -> Sequence[int]:
        """The lengths, in pages, of the prefixes of `names` for which this pool has what it needs."""
        if (keyspace := self._model.for_loads()) is None:
            return ()
        needed = {
            hicache.PoolHitPolicy.ALL_PAGES: len(names),
            hicache.PoolHitPolicy.TRAILING_PAGES: max(1, len(transfer.keys or ())),
        }[transfer.hit_policy]
        store, lengths, run = self._routes.for_load(names, self._lead(keyspace)), [], 0
        for length, present in enumerate(
            _whole_pages(store, self._pools[transfer.name].chains(keyspace, names), len(names)), 1
        ):
            run = run + 1 if present else 0
            if run >= min(needed, length):
                lengths.append(length)
        return lengths

    @never_raises(0)
    def _load(self, transfer: Any, extra_info: Any) -> int:
        if not (names := transfer.keys) or (keyspace := self._model.for_loads()) is None:
            return 0
        if transfer.name == _KV and _KV not in self._pools:
            return len(names)
        pool, timeout = self._pools[transfer.name], self._store.timeout
        # A window or a state is worth the whole prefix before it, which has been loaded by now.
        if _is_prefix(transfer):
            timeout = self._store.costs.load_timeout(len(names) * pool.page_tokens)
        chains, deadline = pool.chains(keyspace, names), time.monotonic() + min(timeout, LONGEST_CALL_S)
        store, parts = self._routes.for_load(names, self._lead(keyspace)), pool.pages(len(names), transfer.host_indices)
        loaded = store.load(_by_page(chains), _by_page(parts), deadline) // len(chains)
        self._offer(store, pool, names[:loaded], chains, extra_info)
        return loaded

    @never_raises(0)
    def _save(self, transfer: Any, extra_info: Any) -> int:
        names = transfer.keys or []
        if not names or (transfer.name == _KV and _KV not in self._pools):
            return len(names)
        if (keyspace := self._model.for_saves()) is None:
            counters.add(dropped_saves=len(names))
            # SGLang warns of each save that fails, which here would be all of them.
            return len(names) if self._model.never_saves else 0
        pool, deadline = self._pools[transfer.name], time.monotonic() + min(self._store.timeout, LONGEST_CALL_S)
        # A window or a state is of use without the earlier ones, so it must not be evicted as their tail.
        earlier = _earlier(extra_info) if _is_prefix(transfer) else []
        # A keep covers only the keys that it is given.
        skipped = 0 if self._store.settings.keep else max(0, len(earlier) - 1)
        route = self._routes.for_save(extra_info and extra_info.prefix_keys, names, self._lead(keyspace))
        heads = pool.chains(keyspace, earlier) if self._store.has_groups else []
        # A copy that can't end in time must leave some for the new pages, which then stay with the source.
        halfway = (time.monotonic() + deadline) / 2
        is_brought = all(self._routes.bring(head, pool.part_bytes, route.target, halfway) for head in heads)
        store = self._store.of(route.target if is_brought else route.source)
        heads, parts = pool.chains(keyspace, earlier[skipped:]), pool.pages(len(names), transfer.host_indices)
        may_resend = transfer.name == _KV and self._model.resending and not self._model.resending.has(names)
        if may_resend and any(map(store.has_gap, heads)):
            return 0
        if unsound := len(names) - pool.count_sound(transfer.host_indices):
            counters.add(dropped_saves=unsound * len(parts))
            if not (names := names[:-unsound]):
                return 0
        # No such key is stored. It is the same for every rank and pool that saves up to this page.
        options = SaveOptions(skipped, beside=[keyspace.key(names[-1])], key_space=str(keyspace))
        chains = pool.chains(keyspace, names)
        saved = min(
            store.save(head + chain, pages[: len(names)], deadline, options)
            for head, chain, pages in zip(heads, chains, parts, strict=True)
        )
        self._offer(store, pool, names[:saved], chains, extra_info)
        return saved

    def _offer(self, store: Store, pool: Pool, names: list[str], chains: list[list[bytes]], extra_info: Any) -> None:
        # Routers match prefixes on full attention.
        if pool is self._pools.get(_KV, self._first_pool) and (
            pages := describe_pages(names, zip(*chains, strict=True), extra_info, store.cluster)
        ):
            self._residency.offer(pages)

    def _withdraw(self) -> None:
        if self.publishes_kv_events:
            self._residency.withdraw_all()


def _is_prefix(transfer: Any) -> bool:
    """Whether a hit needs every page of its pool, and not only a last window or state."""
    return bool(transfer.hit_policy == hicache.PoolHitPolicy.ALL_PAGES)


def _earlier(extra_info: Any) -> list[str]:
    return (extra_info and extra_info.prefix_keys) or []


def _leading(count: int, keys: list[str] | None) -> list[bool]:
    return [page < count for page in range(len(keys or ()))]


def _by_page(parts: Sequence[Sequence[T]]) -> list[T]:
    return [item for page in zip(*parts, strict=True) for item in page]


def _whole_pages(store: Store, chains: list[list[bytes]], count: int) -> list[bool]:
    """For each of the first `count` pages, whether all of these parts have it."""
    present = store.exists(_by_page([chain[:count] for chain in chains]))
    return [all(present[at : at + len(chains)]) for at in range(0, len(present), len(chains))]

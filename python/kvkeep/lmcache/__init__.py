"""LMCache's `native_plugin` L2 adapter.

Every submission completes exactly once, with a result for each key: LMCache takes a success without them to mean that
everything was loaded.
"""

from __future__ import annotations

import functools
import importlib.metadata
import itertools
import sys
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from typing import Any

from .. import Completion, Origin, Result, Status
from ..adapter.costs import Sizes
from ..adapter.counters import SERIES, counters
from ..adapter.errors import log, never_raises, or_without_cache
from ..adapter.identity import Keyspace, Unsupported
from ..adapter.intercept import find_caller
from ..adapter.releases import Release
from ..adapter.settings import Settings
from ..adapter.store import LEAST_KEEP_S, Hit, Store, stored
from .borrowed import BorrowedChunks
from .prefill import PrefillHints
from .salts import PrefetchSalts, is_marked, key_space_of, without_path

__all__ = ["Connector"]


#: More keys than are looked up and not yet loaded at any moment.
_MOST_REMEMBERED_KEYS = 1 << 16
#: A put whose keep is declined does not say whether it was stored. For so long after one, puts ask for none.
_PLAIN_S = 60.0
#: The server's settings that decide what an object holds, with their defaults.
_CUTS = {"_separate_object_groups": False, "_full_sw_kv": False, "_null_block_id": 0}

_Origins = list[Origin | None]
_Submit = Callable[[list[bytes]], int]
#: Counts what happened, and tells whether the call succeeded and which keys LMCache should count as done.
_Judge = Callable[[list[Result], _Origins], tuple[bool, list[bool]]]


class _Batch:
    """One call of LMCache's, which ends with the last of the calls to the cluster that carry its keys."""

    def __init__(self, keys: int, judge: _Judge) -> None:
        self._judge = judge
        self._results = [Result(Status.UNAVAILABLE)] * keys
        self._origins: _Origins = [None] * keys
        self._error: object = None
        #: By each call's id, the places of its keys in the batch.
        self.calls: dict[int, Sequence[int]] = {}
        self.id = 0

    def take(self, done: Completion) -> bool:
        """Whether that was the last call."""
        for place, result, origin in zip(self.calls.pop(done.id), done.results, done.origins, strict=False):
            self._results[place], self._origins[place] = result, origin
        self._error = self._error or done.error
        return not self.calls

    def report(self) -> tuple[int, bool, str, list[bool]]:
        ok, each = never_raises((False, [False] * len(self._results)))(self._judge)(self._results, self._origins)
        cause = self._error or next((it.cause for it in self._results if it.cause), "kvkeep could not serve the keys")
        return self.id, ok, "" if ok else str(cause), each


class Connector:
    """Takes the options of every adapter.

    LMCache's keys hold the model's name, rank, group, chunk hash and salt. kvkeep's connector puts the rest into
    those. Any other key is a miss and is not saved, but in LMCache's own tools, if `any_connector` is set.
    """

    def __init__(self, masters: str | Sequence[str] = (), *, any_connector: bool = False, **options: Any) -> None:
        if not isinstance(any_connector, bool):
            raise Unsupported(f'"any_connector" must be true or false, not {any_connector!r}')
        settings = Settings.parse({"masters": masters, **options})
        if not settings.model_id:
            raise Unsupported(
                "LMCache's keys leave out the weights' revision, quantisation and KV data type. "
                'Set "model_id" to a name for them, such as "llama-3.1-8b@0e9e39f/bf16/vllm"'
            )
        release = installed_release() if "lmcache" in sys.modules else None
        is_admitted = release is None or release.admit(options)
        #: Whether it runs inside an LMCache whose parts it may wrap.
        self._hosted = release is not None and is_admitted
        engine = f"LMCache {release.version}" if release else "no LMCache"
        self._keyspace = Keyspace().narrow(engine="lmcache", model_id=settings.model_id, encoding=_encoding())
        self._settings = settings
        is_in_server = find_caller("MPCacheServerContext") is not None
        self._takes_any_key = any_connector and not is_in_server
        self._has_warned = False
        self._plain_until = 0.0
        self._store = Store(settings)
        try:
            if is_admitted:
                self._store.announce(engine, self._keyspace, is_proxy=not self._takes_any_key)
            else:
                self._store.turn_off()
        except BaseException:
            self._store.close()
            raise
        self._queue = self._store.client.queue()
        with or_without_cache(self._turn_off):
            self._wrap_lmcache(is_in_server)
        self._loading: dict[object, Sizes] = {}
        #: Where lookups found the keys that have not been loaded since.
        self._origins: dict[str, Origin] = {}
        self._lock = threading.Lock()
        self._pending: dict[int, _Batch] = {}

    def event_fd(self) -> int:
        return self._queue.fileno()

    def submit_batch_get(self, keys: Sequence[str], buffers: Sequence[memoryview]) -> int:
        if not self._takes(keys):
            return self._decline(keys)
        hits = [
            Hit(self._key(key), buffer.nbytes, self._origins.pop(key, Origin.NODE))
            for key, buffer in zip(keys, buffers, strict=False)
        ]
        tokens, sizes = self._hints.tokens(keys), sum((Counter({hit.origin: hit.size}) for hit in hits), Sizes())
        if self._store.choose_load({tokens: sizes}, hits, sum(list(self._loading.values()), Sizes())) is None:
            return self._decline(keys)
        timing, timeout = ExitStack(), self._store.costs.load_timeout(tokens)
        arrived = timing.enter_context(self._store.load_clock.timing())
        self._loading[timing] = sizes

        def judge(results: list[Result], origins: _Origins) -> tuple[bool, list[bool]]:
            del self._loading[timing]
            with timing:
                for result, origin in zip(results, origins, strict=True):
                    arrived[origin or Origin.NODE] += result.size
            # An object that is shorter than its buffer is not the chunk that LMCache expects.
            done = [r.status is Status.HIT and r.size == hit.size for r, hit in zip(results, hits, strict=False)]
            counters.add(loaded_objects=sum(done), failed_loads=len(keys) - sum(done))
            return _answered(results), done

        rate = self._store.costs.recompute_rate(sizes.total(), timeout)
        return self._submit(
            keys, lambda ours: self._queue.submit_get(ours, buffers, timeout=timeout, recompute_rate=rate), judge
        )

    def submit_batch_set(self, keys: Sequence[str], buffers: Sequence[memoryview]) -> int:
        sizes, life = [buffer.nbytes for buffer in buffers], self._store.life()

        def judge(results: list[Result], _: _Origins) -> tuple[bool, list[bool]]:
            done = [stored(result.status) for result in results]
            sent = sum(size for r, size in zip(results, sizes, strict=False) if r.status is Status.SAVED)
            counters.add(saved_objects=sum(done), saved_bytes=sent, dropped_saves=len(keys) - sum(done))
            if any(result.status is Status.DECLINED for result in results):
                self._plain_until = time.monotonic() + _PLAIN_S
            if self._settings.keep:
                new = [self._key(key) for key, r in zip(keys, results, strict=False) if r.status is Status.SAVED]
                self._store.keep_later([self._key(key) for key in itertools.compress(keys, done)], new, life)
            return all(done), done

        def submit(key_space: str | None, places: list[int], ours: list[bytes]) -> int:
            # As in `Store._put`.
            settings, values = self._settings, [buffers[place] for place in places]
            keep = LEAST_KEEP_S if settings.disk and settings.keep and time.monotonic() >= self._plain_until else None
            return self._queue.submit_put(
                ours, values, key_space=key_space, copies=settings.copies, ttl=settings.ttl, keep=keep
            )

        if not (keys and self._takes(keys) and self._store.takes_saves):
            return self._submit(keys, None, judge)
        # LMCache batches the chunks of all engines that have one model name, and a put names one key space.
        spaces = defaultdict(list)
        for place, key in enumerate(keys):
            spaces[key_space_of(key)].append(place)
        parts = [(places, functools.partial(submit, space, places)) for space, places in spaces.items()]
        return self._submit_parts(keys, parts, judge)

    def submit_batch_exists(self, keys: Sequence[str]) -> int:
        if not self._takes(keys):
            return self._decline(keys)
        began, wait = time.monotonic(), self._store.costs.lookup_wait(self._hints.tokens(keys))

        def judge(results: list[Result], origins: _Origins) -> tuple[bool, list[bool]]:
            found = [result.status is Status.HIT for result in results]
            if len(self._origins) > _MOST_REMEMBERED_KEYS:
                self._origins.clear()
            self._origins.update((key, origin) for key, origin in zip(keys, origins, strict=True) if origin)
            # LMCache ignores every key of a lookup that failed, so one key that is out of reach is only a miss.
            answered = _answered(results)
            if answered:
                self._store.costs.looked_up(len(keys), sum(found), time.monotonic() - began)
                counters.add(queried_objects=len(keys), hit_objects=sum(found))
                self._salts.count(keys, sum(found))
            else:
                # Asking again with no one waiting shows whether the masters are slow or gone.
                self._store.start_match([self._key(key) for key in keys])
            return answered, found

        def submit(ours: list[bytes]) -> int:
            self._store.record(ours, self._hints.tokens(keys) // max(1, len(keys)))
            return self._queue.submit_origins(ours, timeout=wait)

        return self._submit(keys, submit if wait and self._store.available else None, judge)

    def submit_batch_delete(self, keys: Sequence[str]) -> int:
        def judge(results: list[Result], _: _Origins) -> tuple[bool, list[bool]]:
            return _answered(results), [result.status is Status.REMOVED for result in results]

        return self._submit(keys, self._queue.submit_remove, judge)

    def drain_completions(self) -> list[tuple[int, bool, str, list[bool]]]:
        """(id, ok, error, one result a key)."""
        with self._lock:
            calls = self._queue.poll()
            ended = [batch for done in calls if (batch := self._pending.pop(done.id)).take(done)]
        for done in calls:
            self._borrowed.end(done.id)
        drained = [batch.report() for batch in ended]
        if self._hosted:
            _export_counters()
        return drained

    def close(self) -> None:
        self._salts.close()
        self._hints.close()
        self._queue.close()
        self._borrowed.close()
        self._store.close()

    def _wrap_lmcache(self, is_in_server: bool) -> None:
        if self._hosted and is_in_server:
            from .labels import shorten_salts
            from .server_copies import guard_copies

            guard_copies()
            shorten_salts()
        self._hints = PrefillHints(self._store.costs, self._hosted)
        self._salts = PrefetchSalts(self._store, self._keyspace, self._hosted)
        self._borrowed = BorrowedChunks(self._queue.cancel, self._hosted)

    def _turn_off(self) -> None:
        self._hosted = False
        self._store.turn_off()
        self._wrap_lmcache(is_in_server=False)

    def _key(self, key: str) -> bytes:
        return self._keyspace.key(without_path(key))

    def _takes(self, keys: Sequence[str]) -> bool:
        is_taken = self._takes_any_key or all(map(is_marked, keys))
        if not is_taken and not self._has_warned:
            self._has_warned = True
            log.error(
                "kvkeep: NOT CACHING for an engine that lacks kvkeep's connector, as LMCache's keys would give one "
                "LoRA adapter, or set of weights, another's state. Connect vLLM through kvkeep.lmcache.vllm. "
                '"any_connector": true works only in tools such as `lmcache bench l2`'
            )
        return is_taken

    def _decline(self, keys: Sequence[str]) -> int:
        return self._submit(keys, None, lambda *_: (True, [False] * len(keys)))

    def _submit(self, keys: Sequence[str], submit: _Submit | None, judge: _Judge) -> int:
        return self._submit_parts(keys, [(range(len(keys)), submit)], judge)

    def _submit_parts(
        self, keys: Sequence[str], parts: Sequence[tuple[Sequence[int], _Submit | None]], judge: _Judge
    ) -> int:
        """Each part is the places of some keys, and what submits those."""
        batch, ours = _Batch(len(keys), judge), [self._key(key) for key in keys]
        with self._lock:
            for places, submit in parts:
                part = [ours[place] for place in places]
                number = submit and never_raises(None)(self._borrowed.start)(functools.partial(submit, part))
                if number is None:
                    # LMCache still needs a completion, and only the queue can signal its descriptor.
                    number = self._queue.submit_exists([])
                self._pending[number], batch.calls[number], batch.id = batch, places, number
        return batch.id


def installed_release() -> Release:
    return Release("LMCache", importlib.metadata.version("lmcache"), tested=("0.5.7.post1",))


def _encoding() -> object:
    """What LMCache's keys leave out: how its server cuts chunks into objects, and the `serde` around this adapter."""
    server = find_caller("MPCacheServerContext")
    cuts = [getattr(server, name, default) for name, default in _CUTS.items()]
    serde = getattr(find_caller("L2AdapterConfigBase", "config"), "serde_config", None)
    return cuts, serde and (serde.type, {name: it for name, it in serde.kwargs.items() if name != "max_workers"})


def _answered(results: list[Result]) -> bool:
    return not results or any(result.status is not Status.UNAVAILABLE for result in results)


@never_raises(None)
def _export_counters() -> None:
    for name, amount in counters.take().items():
        _series()[name].add(amount)


@functools.cache
def _series() -> dict[str, Any]:
    """LMCache serves whatever OpenTelemetry's global provider is given."""
    from opentelemetry import metrics

    meter = metrics.get_meter("kvkeep")
    series = {name: meter.create_counter(f"lmcache.kvkeep_{name}", description=text) for name, text in SERIES.items()}
    # Prometheus sees no increase in a series that is born at 1, so it would miss the first failure.
    for counter in series.values():
        counter.add(0)
    return series

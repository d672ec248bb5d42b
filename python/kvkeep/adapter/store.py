"""The cluster as an engine may see it: once started, every fault in it is a miss, and no call raises.

An outage begins when a lookup gets no answer. Lookups are then skipped, while a thread tries the masters until they
answer. Saves wait out its first `timeout` seconds, and are then dropped. Each group of the cache has its own outages.
"""

from __future__ import annotations

import copy
import functools
import logging
import math
import os
import threading
import time
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from concurrent.futures import Future
from contextlib import contextmanager, suppress
from itertools import zip_longest
from typing import NamedTuple

from .. import Buffer, ClosedError, CredentialError, Load, Origin, RefusedError, Status, last_cause
from .._native import size_of
from .costs import Costs, Sizes, ends_to_weigh, local_head, sizes_of
from .counters import counters
from .errors import log, never_raises
from .identity import Keyspace, Unsupported
from .load_clock import LoadClock
from .retries import Retries
from .routes import Route
from .settings import Settings
from .threads import Threads
from .trace import Trace

_LOOKUP_THREADS = 8
#: How long the start waits for the masters, which covers an election.
_START_WAIT_S = 3.0
_PROBE_INTERVAL_S = 0.25
_WARNING_INTERVAL_S = 60.0
#: The most that is read to measure a link on which loads are being declined.
_SAMPLE_BYTES = 64 << 20
#: The share of the time that such reads may take.
_SAMPLE_SHARE = 0.1
#: The most that the masters take. The end of a path says the most.
_MODEL_NAME_BYTES = 200
#: The masters round a time to live down to whole seconds, and a keep up.
_ROUNDING_S = 2.0
LEAST_KEEP_S = 0.001
#: For how long a save's keep is asked for again, while its blocks or the masters are away.
_KEEP_PATIENCE_S = 600.0
#: In the masters' reasons for declining a keep, if asking again would only add to their load.
_LASTING_CAUSES = ("limit", "time to live", "not stored")
_REFUSALS = (CredentialError, RefusedError)


class Hit(NamedTuple):
    """An object that a lookup found."""

    key: bytes
    size: int
    origin: Origin


class SaveOptions(NamedTuple):
    """As `Client.save_prefix` takes them. The server's `ttl` applies too."""

    skipped: int = 0
    ttl: float | None = None
    beside: Sequence[bytes] = ()
    #: Whether its request will ask for a keep of its own.
    is_for_keep: bool = False
    #: The id under which `kvkeep status` counts the blocks. By default, that of the key space which was last shown.
    key_space: str | None = None


PLAIN_SAVE = SaveOptions()


class Life(NamedTuple):
    """A time to live, and a moment by `time.monotonic` before which it did not begin."""

    ttl: float | None
    began: float

    def fit(self, keep: float) -> float:
        """What to ask for now. A keep within the time to live counts from the save, though it is asked for later."""
        if self.ttl is None or keep > self.ttl:
            return keep
        return min(keep, max(self.began + self.ttl - time.monotonic() - _ROUNDING_S, LEAST_KEEP_S))


def hits_of(keys: Sequence[bytes], object_bytes: int, origins: Sequence[Origin]) -> Iterator[Hit]:
    """The leading `keys`, as `Store.match` found them."""
    return (Hit(key, object_bytes, origin) for key, origin in zip(keys, origins, strict=False))


class Store:
    """Prefix calls that report how many leading blocks succeeded. Any thread may call them.

    Once the masters fail to answer a lookup there is an outage: lookups are misses at once, and a thread asks the
    masters until they answer again. `rank` is as in `Settings.connect`. Its calls go to the first group, and those of
    the stores that `of` gives go to the others.
    """

    def __init__(self, settings: Settings, rank: int | None = 0) -> None:
        self.settings = settings
        self.timeout = settings.timeout
        self.costs = Costs(settings)
        self.load_clock = LoadClock(self.costs)
        self._trace = Trace(os.path.expanduser(settings.trace)) if settings.trace else None
        self.client = settings.connect(rank)
        self._threads = Threads(_LOOKUP_THREADS, "kvkeep-lookup")
        self._keep_threads = Threads(_LOOKUP_THREADS, "kvkeep-keep")
        self._closed = threading.Event()
        self._keep_retries = Retries(self._closed)
        self._lock = threading.Lock()
        self._has_tried = self._is_off = False
        self._start_cause: str | None = None
        self._outage_began: float | None = None
        self._next_warning = 0.0
        self._next_sample = 0.0
        #: The keys that others were found to be saving, each with the time by which that must have ended.
        self._busy: dict[bytes, float] = {}
        self._model = "unnamed"
        self._shown: Keyspace | None = None
        self.cluster = 0
        self._stores = {0: self}

    def of(self, cluster: int) -> Store:
        """The store of the group with this number. It shares this one's connections, threads and measurements."""
        if (store := self._stores.get(cluster)) is None:
            store = copy.copy(self)
            store.client, store.cluster = self.client.in_group(cluster), cluster
            store._outage_began, store._next_sample, store._busy = None, 0.0, {}
            store = self._stores.setdefault(cluster, store)
        return store

    @property
    def has_groups(self) -> bool:
        return len(self.client.groups) > 1

    @property
    def is_any_available(self) -> bool:
        return self.available or any(self.of(cluster).available for cluster in self.client.groups)

    @never_raises(Route())
    def choose(self, keys: Sequence[bytes], may_move: bool = True) -> Route:
        """For the prompt with these keys. It takes at most half of the time that its lookup has."""
        if not (keys and self.has_groups and self.is_any_available):
            return Route()
        deadline = time.monotonic() + (timeout := self.settings.lookup_timeout / 2)
        with self._surviving_refusal():
            choice = self.client.choose(keys, timeout=timeout)
            source = choice.source.group
            if time.monotonic() >= deadline and not self.of(source).available:
                # No group has answered, so later prompts need not wait for them.
                for cluster in self.client.groups:
                    self.of(cluster)._report_outage(f"no answer within {timeout:g} s")
            # Blocks that are kept must stay with the chain before them.
            return Route(source, choice.target.group if may_move and not self.settings.keep else source)
        return Route()

    def reach(self) -> None:
        """Waits briefly for the masters. Only a refused credential stops the start."""
        try:
            self._start_cause = self._probe(_START_WAIT_S)
        except CredentialError as error:
            raise Unsupported(f"the masters refuse this client: {error}") from error
        except RefusedError as error:
            # Engines and clusters are upgraded apart, so their wire versions may differ for a while.
            self._start_cause = str(error)
        self._has_tried = True
        if self._start_cause is not None:
            self._begin_outage(since=time.monotonic() - self.timeout)

    def turn_off(self) -> None:
        """An outage that never ends."""
        self._is_off, self._outage_began = True, -math.inf

    def announce(self, engine: str, keyspace: Keyspace, model: str | None = None, is_proxy: bool = False) -> None:
        """Logs the start-up line, after `reach` if that has not been called. `model` is its served name."""
        self._model = shown_name(model or self.settings.model_id or "")
        if not is_proxy:
            self.show_keyspace(keyspace)
        _show_info()
        if not self._has_tried:
            self.reach()
        cause = None if self.available else self._start_cause
        settings = self.settings
        facts = f"{engine}, tenant {settings.tenant!r}, key space {keyspace}"
        facts += f", local cache {settings.local_cache}" if settings.local_cache else ""
        facts += f", lending {settings.disk}" if settings.disk else ""
        masters = ",".join(settings.masters)
        if cause is None:
            log.info("kvkeep: reached the masters at %s; %s", masters, facts)
        else:
            log.warning(
                "kvkeep: can't reach %s (%s), so %snothing is cached until they answer; %s",
                masters,
                cause,
                self._place(),
                facts,
            )

    def show_keyspace(self, keyspace: Keyspace) -> None:
        """Has the cluster's status count this server under its present key space."""
        if keyspace != self._shown:
            self._shown = keyspace
            self.client.set_key_space(self._model, str(keyspace))

    @property
    def available(self) -> bool:
        """False during an outage."""
        return self._outage_began is None

    @property
    def takes_saves(self) -> bool:
        """A save can wait out a short outage, such as a failover."""
        began = self._outage_began
        return began is None or time.monotonic() - began < self.timeout

    def record(self, keys: Sequence[bytes], block_tokens: int = 0, block_bytes: int = 0) -> None:
        """Adds a prompt's whole chain to the trace, if one is being recorded."""
        if self._trace:
            self._trace.record(keys, block_tokens=block_tokens, block_bytes=block_bytes)

    def match(self, keys: Sequence[bytes], asked_at: float | None = None, readers: int = 0) -> list[Origin]:
        """Where each of the leading keys that are cached would be loaded from.

        Its lookup began at `asked_at`, by `time.monotonic`. A prompt's misses must count once in the hit rate, so only
        one match of it has `readers`: the number of workers that would load each object.
        """
        if not keys:
            return []
        asked_at = asked_at or time.monotonic()
        origins = self._ask_origins(keys, asked_at + self.settings.lookup_timeout, readers, prefix=True)
        found = list(filter(None, origins or ()))
        if origins is not None:
            self.costs.looked_up(len(keys), len(found), time.monotonic() - asked_at)
        counters.add(queried_objects=len(keys), hit_objects=len(found), failed_lookups=origins is None)
        return found

    def start_match(self, keys: Sequence[bytes], readers: int = 0) -> Future[list[Origin]]:
        return self._threads.submit(self.match, keys, time.monotonic(), readers)

    def worth_loading(self, keys: Sequence[bytes], object_bytes: int, object_tokens: int, parts: int = 1) -> int:
        """How many of a prompt's leading keys to load. It waits only as long as `Costs.lookup_wait` advises.

        Each key stands for so many `parts`, which have `object_bytes` together.
        """
        try:
            origins = self.start_match(keys, readers=parts).result(self.costs.lookup_wait(len(keys) * object_tokens))
        except TimeoutError:
            return 0
        ends = ends_to_weigh(range(1, len(origins) + 1), local_head(origins))
        loads = {end * object_tokens: sizes_of(origins[:end], object_bytes) for end in ends}
        return (
            (self.choose_load(loads, hits_of(keys, object_bytes // parts, origins)) or 0) // object_tokens
            if loads
            else 0
        )

    def origins(self, keys: Sequence[bytes], readers: int = 0) -> list[Origin | None]:
        """Where each key would be loaded from, for objects that form no prefix."""
        deadline = time.monotonic() + self.settings.lookup_timeout
        return self._ask_origins(keys, deadline, readers, prefix=False) or [None] * len(keys)

    def exists(self, keys: Sequence[bytes]) -> list[bool]:
        return [origin is not None for origin in self.origins(keys)]

    def start_exists(self, keys: Sequence[bytes]) -> Future[list[bool]]:
        return self._threads.submit(self.exists, keys)

    def choose_load(
        self, loads: Mapping[int, Sizes], hits: Iterable[Hit], queued: Sizes | None = None, wait: float = 0
    ) -> int | None:
        """As `Costs.best_load`. `hits` are the objects of the longest."""
        sizes, queued = loads[max(loads)], queued or Counter()
        if (tokens := self.costs.best_load(loads, queued, wait)) != max(loads):
            counters.add(declined_loads=1)
            # Nothing else would show that the slow origin has recovered.
            slowest = max(sizes, key=lambda origin: self.costs.load_seconds(origin, sizes[origin] + queued[origin]))
            with self._lock:
                if not queued[slowest] and time.monotonic() >= self._next_sample:
                    self._next_sample = float("inf")
                    self._threads.submit(self._sample, [hit for hit in hits if hit.origin is slowest])
        return tokens

    def exists_locally(self, keys: Sequence[bytes]) -> list[bool]:
        """Whether each key would be loaded from this machine's local cache."""
        if keys and self.available:
            with self._surviving_refusal():
                return self.client.exists_locally(keys)
        return [False] * len(keys)

    def mark(self, key: bytes, ttl: float) -> bool:
        """Stores one byte, as a sign to other servers. False if it was there already, or can't be stored."""
        if self.available:
            with self._surviving_refusal():
                # A put would renew the sign of a server that has died.
                if self.settings.renew_ttl and self.client.exists([key])[0]:
                    return False
                return self.client.put(key, b"\0", ttl=ttl) is Status.SAVED
        return False

    def replace_note(self, key: bytes, note: bytes) -> None:
        """Stores a few bytes for other servers."""
        with self._surviving_refusal():
            if self.client.get(key) != note:
                self.client.remove(key)
                self.client.put(key, note)

    def read_note(self, key: bytes) -> bytes | None:
        """Empty if there is none, and None if it can't be read."""
        if self.available:
            with self._surviving_refusal():
                note = self.client.get(key, timeout=self.settings.lookup_timeout)
                return note or (None if last_cause() else b"")
        return None

    def remove(self, key: bytes) -> None:
        with self._surviving_refusal():
            self.client.remove(key)

    def load(self, keys: Sequence[bytes], buffers: Sequence[Buffer], deadline: float) -> int:
        with self.open_load(keys, deadline, len(buffers) * size_of(buffers[0]) if buffers else 0) as load:
            return self.read(load, 0, buffers[: len(load)]) if load else 0

    @contextmanager
    def open_load(self, keys: Sequence[bytes], deadline: float, size: int) -> Iterator[Load | None]:
        """A load of about `size` bytes, which is then `read` in parts with no further lookup."""
        load = self._open_load(keys, deadline, size)
        counters.add(failed_loads=len(keys) - len(load or ()))
        try:
            yield load
        finally:
            if load is not None:
                with self._surviving_refusal():
                    load.close()

    @never_raises(None)
    def _open_load(self, keys: Sequence[bytes], deadline: float, size: int) -> Load | None:
        if (remaining := deadline - time.monotonic()) > 0:
            with self._surviving_refusal():
                rate = self.costs.recompute_rate(size, remaining)
                return self.client.open_load(keys, timeout=remaining, recompute_rate=rate, size=size)
        return None

    @never_raises(0)
    def read(self, load: Load, first: int, buffers: Sequence[Buffer]) -> int:
        origins: list[Origin] = []
        with self.load_clock.timing() as sizes, self._surviving_refusal():
            origins = load.read(first, buffers)
            for origin, buffer in zip_longest(origins, buffers):
                # What no nearer origin has is asked of a node.
                sizes[origin or Origin.NODE] += size_of(buffer) if origin else 0
        counters.add(loaded_objects=len(origins), failed_loads=len(buffers) - len(origins))
        return len(origins)

    @never_raises(0)
    def prefetch(self, keys: Sequence[bytes], deadline: float) -> int:
        """Brings a prefix into the local cache."""
        held = 0
        if (remaining := deadline - time.monotonic()) > 0 and self.available:
            with self._surviving_refusal():
                held = self.client.prefetch(keys, timeout=remaining)
        counters.add(prefetched_objects=held)
        return held

    @never_raises(0)
    def save(
        self, chain: Sequence[bytes], buffers: Sequence[Buffer], deadline: float, options: SaveOptions = PLAIN_SAVE
    ) -> int:
        """Saves the last `len(buffers)` blocks of `chain`. The server's own `keep` follows, and nobody waits for it."""
        life = self.life(options.ttl)
        statuses = self._put(chain, buffers, deadline, options._replace(ttl=life.ttl))
        if Status.UNAVAILABLE in statuses:
            self._warn("blocks are not being saved")
        kept = sum(map(stored, statuses))
        sent = sum(size_of(buffer) for buffer, status in zip(buffers, statuses, strict=False) if status is Status.SAVED)
        counters.add(saved_objects=kept, saved_bytes=sent, dropped_saves=len(buffers) - kept)
        count = next((i for i, status in enumerate(statuses) if not stored(status)), len(statuses))
        if count and self.settings.keep:
            first = len(chain) - len(buffers)
            by_key, now = dict(zip(chain[first:], statuses, strict=False)), time.monotonic()
            self.keep_later(chain[: first + count], [key for key in by_key if by_key[key] is Status.SAVED], life)
            with self._lock:
                self._busy = {key: end for key, end in self._busy.items() if end > now}
                self._busy |= {key: now + self.timeout for key in by_key if by_key[key] is Status.BUSY}
        return count

    def has_gap(self, keys: Sequence[bytes]) -> bool:
        """For a server with `keep`: whether one of these is neither stored nor on its way from another server."""
        busy, now = self._busy, time.monotonic()
        return not all(self.exists([key for key in keys if busy.get(key, 0) <= now])) and self.available

    def keep_later(self, chain: Sequence[bytes], new: list[bytes], life: Life) -> None:
        """Asks for the server's own `keep`, for a save that has added the `new` objects to `chain`."""
        self._keep_threads.submit(self._keep_saved, chain, new, life, time.monotonic())

    def life(self, ttl: float | None = None) -> Life:
        """Of blocks whose save begins now, with this `ttl` of their own."""
        return Life(min(filter(None, [ttl, self.settings.ttl]), default=None), time.monotonic())

    def keep(self, keys: Sequence[bytes], seconds: float) -> bool:
        """Whether none of these stored objects will be evicted for so long."""
        if not (is_kept := self._ask_to_keep(keys, seconds)):
            self._note_declined_keep()
        return is_kept

    def renew_keep(self, keys: Sequence[bytes]) -> None:
        """The server's own, for objects that it has used. It is no fault if one expires too soon for that."""
        if (seconds := self.settings.keep) and self.settings.ttl:
            self._ask_to_keep(keys, seconds)
        elif seconds:
            self.keep(keys, seconds)

    def close(self) -> None:
        self._keep_threads.shutdown()
        self._closed.set()
        self.client.close()
        self._threads.shutdown(cancel_futures=True)
        if self._trace:
            self._trace.close()

    def _put(
        self, chain: Sequence[bytes], buffers: Sequence[Buffer], deadline: float, options: SaveOptions
    ) -> list[Status]:
        """A lender's blocks go to the nodes only if they come with a keep, so they ask for the briefest."""

        def put(first: int, skipped: int, keep: float | None) -> list[Status]:
            if (remaining := deadline - time.monotonic()) > 0 and self.takes_saves:
                with self._surviving_refusal():
                    return self.client.save_prefix(
                        chain,
                        buffers[first:],
                        timeout=remaining,
                        copies=self.settings.copies,
                        ttl=options.ttl,
                        keep=keep,
                        skipped=skipped,
                        beside=options.beside,
                        key_space=options.key_space,
                    )
            return []

        if not (buffers and self.settings.disk and (self.settings.keep or options.is_for_keep)):
            return put(0, options.skipped, None)
        if Status.DECLINED in (statuses := put(0, 0, LEAST_KEEP_S)):
            # As a rule only the keep was declined, and it is this save that has stored them.
            again = put(first := statuses.index(Status.DECLINED), options.skipped, None)
            statuses[first:] = (Status.SAVED if status is Status.EXISTS else status for status in again)
        return statuses

    @never_raises(None)
    def _keep_saved(self, chain: Sequence[bytes], new: list[bytes], life: Life, asked_at: float) -> None:
        attempt = functools.partial(self._try_to_keep, chain, new, life)
        is_late = time.monotonic() > asked_at + self.timeout
        if (is_late or not attempt()) and not self._keep_retries.add(attempt):
            self._note_declined_keep()

    @never_raises(True)
    def _try_to_keep(self, chain: Sequence[bytes], new: list[bytes], life: Life) -> bool:
        """With the blocks before them, unless those are gone or have too little time left. False if it may yet work."""
        seconds = min(filter(None, [self.settings.keep, life.ttl]))
        if any(self._ask_to_keep(keys, life.fit(seconds)) for keys in (chain, new)):
            return True
        is_final = any(cause in (last_cause() or "") for cause in _LASTING_CAUSES)
        if has_ended := is_final or time.monotonic() - life.began > min(seconds, _KEEP_PATIENCE_S):
            self._note_declined_keep()
        return has_ended

    @never_raises(False)
    def _ask_to_keep(self, keys: Sequence[bytes], seconds: float) -> bool:
        """A prompt is saved in parts, by several ranks and threads. So one byte follows them all, and asks for this.

        It always has the same key, since a block with many children passes for a shared one, whose next
        turns may leave its rack.
        """
        statuses: list[Status] = []
        if keys and self.takes_saves:
            with self._surviving_refusal():
                statuses = self.client.save_prefix([*keys, Keyspace(keys[-1]).key("kept")], [b"\0"], keep=seconds)
        return not keys or statuses in ([Status.SAVED], [Status.EXISTS])

    def _note_declined_keep(self) -> None:
        counters.add(declined_keeps=1)
        self._warn("a keep was declined")

    def _warn(self, what: str) -> None:
        if self.available and time.monotonic() >= self._next_warning:
            self._next_warning = time.monotonic() + _WARNING_INTERVAL_S
            log.warning("kvkeep: %s: %s", what, last_cause())

    @never_raises(None)
    def _sample(self, hits: Sequence[Hit]) -> None:
        began = time.monotonic()
        try:
            hits = hits[: max(1, _SAMPLE_BYTES // max(hit.size for hit in hits))]
            self.load([hit.key for hit in hits], [bytearray(hit.size) for hit in hits], began + self.timeout)
        finally:
            self._next_sample = began + (time.monotonic() - began) / _SAMPLE_SHARE

    @never_raises(None)
    def _ask_origins(
        self, keys: Sequence[bytes], deadline: float, readers: int, *, prefix: bool
    ) -> list[Origin | None] | None:
        """None if the masters did not answer."""
        if keys and self.available and (remaining := deadline - time.monotonic()) > 0:
            with self._surviving_refusal():
                origins = self.client.origins(keys, prefix=prefix, readers=readers, timeout=remaining)
                if any(origins) or not self._went_unanswered(deadline):
                    return origins
        return None

    @contextmanager
    def _surviving_refusal(self) -> Iterator[None]:
        """A credential can be revoked while the engine runs, and a call can race with `close`."""
        try:
            with suppress(ClosedError):
                yield
        except _REFUSALS as error:
            self._report_outage(str(error))

    def _probe(self, timeout: float) -> str | None:
        """Why the masters did not answer, or None if they did."""
        self.client.origins([b"kvkeep probe"], readers=0, timeout=timeout)
        return last_cause()

    def _went_unanswered(self, deadline: float) -> bool:
        """Whether this thread's last lookup found nothing for want of an answer, which begins an outage."""
        if is_unanswered := bool(last_cause()) and time.monotonic() >= deadline:
            self._report_outage(f"no answer within {self.settings.lookup_timeout:g} s: {last_cause()}")
        return is_unanswered

    def _report_outage(self, cause: str) -> None:
        if self._begin_outage(since=time.monotonic()):
            log.warning("kvkeep: %snothing is cached until the masters answer again: %s", self._place(), cause)

    def _place(self) -> str:
        return f"in group {self.cluster}, " if self.has_groups else ""

    def _begin_outage(self, since: float) -> bool:
        with self._lock:
            if self._outage_began is not None:
                return False
            self._outage_began = since
        threading.Thread(target=self._await_masters, name="kvkeep-probe", daemon=True).start()
        return True

    def _await_masters(self) -> None:
        while not self._closed.is_set():
            with suppress(ClosedError, *_REFUSALS):
                if self._probe(self.settings.lookup_timeout) is None and not self._is_off:
                    self._outage_began = None
                    log.info("kvkeep: %sthe masters answer again", self._place())
                    return
            self._closed.wait(_PROBE_INTERVAL_S)


def shown_name(model: str) -> str:
    return "".join(filter(str.isprintable, model)).encode()[-_MODEL_NAME_BYTES:].decode(errors="ignore") or "unnamed"


def stored(status: Status) -> bool:
    """Whether the engine need not send this block again. BUSY means that a peer is sending it."""
    return status in (Status.SAVED, Status.EXISTS, Status.BUSY)


def _show_info() -> None:
    """Engines set up only their own loggers, and Python shows nothing below a warning from the rest."""
    if log.level == logging.NOTSET:
        log.setLevel(logging.INFO)
    if not log.hasHandlers():
        log.addHandler(logging.StreamHandler())

"""The blocking client."""

from __future__ import annotations

import copy
import os
from collections.abc import Iterable, Sequence
from typing import Self, cast

from kvkeep import _native
from kvkeep._arguments import ready
from kvkeep._choice import Choice, to_choice
from kvkeep._errors import ArgumentError, ConfigError
from kvkeep._load import Load
from kvkeep._native import Location, Prefix
from kvkeep._queue import Queue
from kvkeep._types import (
    Buffer,
    Key,
    Kind,
    Origin,
    RawAnswer,
    Request,
    Result,
    Status,
    hits,
    leading_hits,
    noted,
    statuses,
    to_origins,
    to_results,
)


class Client:
    """A handle on a cluster, for any number of threads. The cluster need not be up yet.

    A fault in the cluster is a status, and only a caller's mistake raises. Calls release the GIL. Each takes
    `timeout=`, the deadline of the whole call in seconds, and never touches its buffers after it returns.

    Args:
        masters: The cluster file's absolute path, or its lines, `ID@host:port,...`, joined by `;`. One line may also
            be a list. On loopback with no credentials, the addresses alone will do.
        tenant: Whose objects these are. Tenants never see each other's.
        timeout: The default deadline of a call.
        recompute_rate: How many bytes a second the caller could compute itself. A load then ends early rather than be
            slower than that, and a prefix keeps its head. Each load takes it too, and 0 there waits out the timeout.
        credentials: The tenant's file from `kvkeep credentials`. Defaults to `$KVKEEP_CREDENTIALS`.
        disk: A file to lend to the cluster. It takes this client's puts.
        disk_size: The file's size, in bytes or as text such as "16GB". Needed to create it.
        disk_group: The group that the lent disk belongs to for life: its line in the cluster file, from 0.
        listen: Where other clients read the lent disk and the local cache from. By default, any free port.
        advertise: How they reach `listen`, if not by that address.
        streams: How many reads run at once, and as many writes.
        local_cache: A folder, in memory or on a local drive, through which this machine's clients share objects.
        local_cache_size: The most that the folder holds for all of them, in bytes or as text.
        serve_peers: Whether the tenant's other workers may read the local cache, when a node is busy.
        rack: The label of this machine's rack. Near copies and peers are preferred. Defaults to `$KVKEEP_RACK`.
        encrypt: Bodies rest only encrypted, and only a caller that knows a key can read its body. Encrypted objects
            are a key space of their own, so clients that share objects must agree on this.
        renew_ttl: The `ttl` of this client's saves counts from the last use: its loads and saves start it again, for
            their blocks and all before them in their chain. Objects that were saved without this keep their hard limit.
    """

    def __init__(
        self,
        masters: str | os.PathLike[str] | Iterable[str],
        tenant: str = "default",
        timeout: float = 5.0,
        *,
        recompute_rate: float | None = None,
        credentials: str | os.PathLike[str] | None = None,
        disk: str | os.PathLike[str] | None = None,
        disk_size: int | str | None = None,
        disk_group: int = 0,
        listen: str | None = None,
        advertise: str | None = None,
        streams: int | None = None,
        local_cache: str | os.PathLike[str] | None = None,
        local_cache_size: int | str | None = None,
        serve_peers: bool = True,
        rack: str | None = None,
        encrypt: bool = False,
        renew_ttl: bool = False,
    ) -> None:
        if disk is None and disk_size is not None:
            raise ConfigError("disk_size describes a lent disk, so it needs disk=")
        if not _is_group(disk_group) or (disk is None and disk_group):
            raise ConfigError(f"disk_group must be a group's number, and needs disk=, but is {disk_group!r}")
        if disk is None and local_cache is None and (listen, advertise) != (None, None):
            raise ConfigError("listen and advertise say where a client serves, so they need disk= or local_cache=")
        for name, switch in (("serve_peers", serve_peers), ("encrypt", encrypt), ("renew_ttl", renew_ttl)):
            if not isinstance(switch, bool):
                raise ConfigError(f"{name} must be True or False, not {switch!r}")
        rack = os.environ.get("KVKEEP_RACK", "") if rack is None else rack
        if not isinstance(rack, str):
            raise ConfigError(f"rack must be text, not {rack!r}")
        addresses = [os.path.expanduser(masters)] if isinstance(masters, str | os.PathLike) else list(masters)
        credentials = credentials or os.environ.get("KVKEEP_CREDENTIALS") or None
        # Paths often come from an engine's JSON or YAML, where no shell has expanded them.
        credentials, disk, local_cache = (
            None if path is None else os.path.expanduser(path) for path in (credentials, disk, local_cache)
        )
        lent = None if disk is None else (disk, _size("disk_size", disk_size), disk_group, listen, advertise)
        local_size = _size("local_cache_size", local_cache_size)
        if (local_cache is None) != (local_size is None):
            raise ConfigError("local_cache and local_cache_size go together: give both or neither")
        local = None
        if local_cache is not None and local_size is not None:
            local = (local_cache, local_size, serve_peers, listen, advertise)
        streams = _positive("streams", streams)
        self._native = _native.Client(
            addresses, tenant, timeout, credentials, lent, streams, local, recompute_rate, rack, encrypt, renew_ttl
        )
        self._timeout = timeout

    @property
    def timeout(self) -> float:
        """The deadline of a call that names none, in seconds."""
        return self._timeout

    @property
    def group(self) -> int:
        """The group that its loads and saves go to. It means the same in every process with this cluster file."""
        return self._native.group()

    @property
    def groups(self) -> list[int]:
        """The groups that are neither pending nor retired, as of the cluster file's last reading."""
        return self._native.groups()

    def in_group(self, group: int) -> Self:
        """The same client, in the group on this line of the cluster file, from 0. Closing either closes both.

        Its calls are `UNAVAILABLE` while that line is missing, pending or retired. A remove still goes to every group.
        """
        if not _is_group(group):
            raise ArgumentError(f"a group is the number of a line in the cluster file, from 0, and not {group!r}")
        return self._target(group, group)

    def _target(self, source: int, target: int) -> Self:
        handle = copy.copy(self)
        handle._native = self._native.in_group(source, target)
        return handle

    def choose(self, keys: Sequence[Key], *, timeout: float | None = None) -> Choice[Self]:
        """Where to load and save the prompt with these keys. It does not count as a use.

        A group that is late or down is left out. With one group, no master is asked.
        """
        request = Request("choose", keys, (), timeout)
        chosen = self._native.choose(ready(request, self._timeout)) if len(self.groups) > 1 else None
        return to_choice(chosen, self._target)

    def _run(self, request: Request) -> list[Result]:
        return noted(to_results(self._native.run(ready(request, self._timeout))[0]))

    def _find(self, request: Request) -> tuple[list[RawAnswer], Location | None, Prefix | None]:
        found = self._native.run(ready(request, self._timeout))
        noted(to_results(found[0]))
        return found

    def put(
        self,
        key: Key,
        buffer: Buffer,
        *,
        timeout: float | None = None,
        copies: int = 1,
        ttl: float | None = None,
        pin: bool = False,
        keep: float | None = None,
        key_space: str | None = None,
    ) -> Status:
        """Stores an object: `SAVED`, `EXISTS`, `BUSY`, `DECLINED` or `UNAVAILABLE`.

        Each of the `copies` goes to a different host. `ttl` is in seconds. `pin` asks eviction to spare the object.
        With `keep`, it is `SAVED` or `EXISTS` only if it will not be evicted for that many seconds. Otherwise it is
        `DECLINED`, and `last_cause` says why.
        """
        return self.put_many(
            [key], [buffer], timeout=timeout, copies=copies, ttl=ttl, pin=pin, keep=keep, key_space=key_space
        )[0]

    def put_many(
        self,
        keys: Sequence[Key],
        buffers: Iterable[Buffer],
        *,
        timeout: float | None = None,
        copies: int = 1,
        ttl: float | None = None,
        pin: bool = False,
        keep: float | None = None,
        key_space: str | None = None,
    ) -> list[Status]:
        """As `put`, for each key."""
        return statuses(
            self._run(Request("put", keys, buffers, timeout, copies, ttl, pin, keep=keep, key_space=key_space))
        )

    def save_prefix(
        self,
        keys: Sequence[Key],
        buffers: Iterable[Buffer],
        *,
        timeout: float | None = None,
        copies: int = 1,
        ttl: float | None = None,
        pin: bool = False,
        keep: float | None = None,
        key_space: str | None = None,
        skipped: int = 0,
        beside: Sequence[Key] = (),
    ) -> list[Status]:
        """Stores the last blocks of the chain `keys`, and returns one status for each buffer.

        `pin` and `keep` cover the whole chain. Any other save may leave out `skipped` leading keys, but not the one
        before its first buffer. The blocks go to the rack of the last key of `beside`, a part of another chain.
        """
        return statuses(
            self._run(
                Request(
                    "save_prefix",
                    keys,
                    buffers,
                    timeout,
                    copies,
                    ttl,
                    pin,
                    skipped=skipped,
                    keep=keep,
                    key_space=key_space,
                    beside=beside,
                )
            )
        )

    def get(self, key: Key, *, timeout: float | None = None, recompute_rate: float | None = None) -> bytes | None:
        """The object, or `None` unless it is a hit."""
        answers, body = self._native.get(Request("locate", [key], (), timeout, recompute_rate=recompute_rate))
        noted(to_results(answers))
        return body

    def get_into(
        self, key: Key, buffer: Buffer, *, timeout: float | None = None, recompute_rate: float | None = None
    ) -> Result:
        """Reads an object into the start of `buffer`: `HIT`, `MISS` or `UNAVAILABLE`.

        Without a hit, the buffer may hold some of the object's bytes, and never another's.
        """
        return self.get_many_into([key], [buffer], timeout=timeout, recompute_rate=recompute_rate)[0]

    def get_many_into(
        self,
        keys: Sequence[Key],
        buffers: Iterable[Buffer],
        *,
        timeout: float | None = None,
        recompute_rate: float | None = None,
    ) -> list[Result]:
        """As `get_into`, for each key."""
        return self._run(Request("get", keys, buffers, timeout, recompute_rate=recompute_rate))

    def load_prefix(
        self,
        keys: Sequence[Key],
        buffers: Iterable[Buffer],
        *,
        timeout: float | None = None,
        recompute_rate: float | None = None,
    ) -> int:
        """How many leading buffers now hold their object. Each must be exactly its object's size."""
        return leading_hits(self._run(Request("load_prefix", keys, buffers, timeout, recompute_rate=recompute_rate)))

    def open_load(
        self, keys: Sequence[Key], *, timeout: float | None = None, recompute_rate: float | None = None, size: int = 0
    ) -> Load:
        """Begins a `load_prefix` whose buffers come a few at a time. `size` is about how many bytes they add up to."""
        request = Request("open_load", keys, (), timeout, recompute_rate=recompute_rate, size=size)
        return Load(self._native, cast(Prefix, self._find(request)[2]))

    def locate_prefix(
        self, keys: Sequence[Key], *, timeout: float | None = None, recompute_rate: float | None = None, size: int = 0
    ) -> Prefix:
        """As `open_load`, for a prefix that may be held. Each `read_prefix` looks its keys up again."""
        request = Request("locate_prefix", keys, (), timeout, recompute_rate=recompute_rate, size=size)
        return cast(Prefix, self._find(request)[2])

    def read_prefix(self, prefix: Prefix, first: int, buffers: Iterable[Buffer]) -> list[Origin]:
        """Reads the blocks from `first` on, by the deadline and the `recompute_rate` of `locate_prefix`.

        It returns where each came from, for the leading buffers that now hold their object.
        """
        answers, _, _ = self._find(Request("read_prefix", (), buffers, None, prefix=prefix, first=first))
        return list(filter(None, to_origins(answers)))

    def prefetch(self, keys: Sequence[Key], *, timeout: float | None = None) -> int:
        """Brings the longest cached prefix into the local cache. How many leading keys are then there."""
        return leading_hits(self._run(Request("prefetch", keys, (), timeout)))

    def origins(
        self, keys: Sequence[Key], *, prefix: bool = False, readers: int = 1, timeout: float | None = None
    ) -> list[Origin | None]:
        """Where each key would be loaded from. With `prefix`, `None` from the first gap on. It is not a use.

        In the cluster's hit rate, a miss counts once for each of the `readers` that would have loaded it.
        """
        kind: Kind = "prefix_origins" if prefix else "origins"
        return to_origins(self._find(Request(kind, keys, (), timeout, readers=readers))[0])

    def match_prefix(self, keys: Sequence[Key], *, timeout: float | None = None) -> int:
        """How many leading keys are cached: a hint for schedulers, which does not count as a use."""
        return leading_hits(self._run(Request("match_prefix", keys, (), timeout)))

    def exists(self, keys: Sequence[Key], *, timeout: float | None = None) -> list[bool]:
        """Whether each key is cached and can be read now. It does not count as a use."""
        return hits(self._run(Request("exists", keys, (), timeout)))

    def exists_locally(self, keys: Sequence[Key], *, timeout: float | None = None) -> list[bool]:
        """Whether each key is cached, and this machine's local cache holds its object. It does not count as a use."""
        return hits(self._run(Request("exists_locally", keys, (), timeout)))

    def locate(self, key: Key, *, timeout: float | None = None) -> Location | None:
        """The first half of a get."""
        return self._find(Request("locate", [key], (), timeout))[1]

    def read_into(
        self, location: Location, buffer: Buffer, *, timeout: float | None = None, recompute_rate: float | None = None
    ) -> Result:
        """Reads that very object if its key still holds it, and otherwise gives `MISS` or `UNAVAILABLE`."""
        request = Request("read_into", (), [buffer], timeout, recompute_rate=recompute_rate, location=location)
        return self._run(request)[0]

    def remove(self, key: Key, *, timeout: float | None = None) -> Status:
        """`REMOVED`, `MISS` or `UNAVAILABLE`. It goes to every group, and is `UNAVAILABLE` unless all have answered."""
        return self.remove_many([key], timeout=timeout)[0]

    def remove_many(self, keys: Sequence[Key], *, timeout: float | None = None) -> list[Status]:
        """As `remove`, for each key."""
        return statuses(self._run(Request("remove", keys, (), timeout)))

    def set_key_space(self, model: str, id: str) -> None:
        """Tells operators which model this worker serves. `id` should be equal for workers that make the same keys."""
        self._native.set_key_space(model, id)

    def count_key_space(self, model: str, id: str, found: int, missed: int) -> None:
        """As `set_key_space`, for a proxy that has looked blocks up for a worker. That is listed for ten minutes."""
        self._native.count_key_space(model, id, found, missed)

    def queue(self) -> Queue:
        """A new queue, for submitting calls and polling for their completions."""
        return Queue(self._native, self._timeout)

    def close(self) -> None:
        """Cancels the calls under way, closes the connections, and releases a lent disk."""
        self._native.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()


def _is_group(group: object) -> bool:
    return type(group) is int and 0 <= group < 2**32


def _size(name: str, size: int | str | None) -> int | None:
    try:
        count = _native.parse_size(size) if isinstance(size, str) else size
    except ValueError as error:
        raise ConfigError(f"{name}: {error}") from None
    return _positive(name, count)


def _positive(name: str, count: int | None) -> int | None:
    if count is not None and not (isinstance(count, int) and 0 < count < 2**63):
        raise ConfigError(f"{name} must be a positive int, not {count!r}")
    return count

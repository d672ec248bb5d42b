"""Saves that never make their caller wait."""

from __future__ import annotations

import logging
import math
import os
import threading
import time
from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple, Self

from kvkeep._client import Client
from kvkeep._errors import ClosedError, ForkedError
from kvkeep._native import copy_of, size_of
from kvkeep._queue import Completion, new_id
from kvkeep._types import Buffer, Key, Kind, Request, Status, noted

_log = logging.getLogger("kvkeep")

#: A signal's handler that waits for the saver takes the notice that the wait which it interrupted was about to need.
_LOOK_AGAIN_S = 0.1

OnDone = Callable[[list[Status]], object]


class _Save(NamedTuple):
    size: int
    blocks: int
    on_done: OnDone | None


class BackgroundSaver:
    """Starts saves and returns at once. Past `max_bytes` or `max_saves` under way, it sheds them instead.

    A save's buffers must stay unchanged until its `on_done` is called, unless it was given `copy=True`. Callbacks run
    on the saver's thread. `timeout`, `copies`, `ttl` and `pin` are those of `Client.put`, for every save. So is `keep`,
    unless a save has its own. A save with a `group` goes there. In a callback, `last_cause` speaks of that save.

    `flush` and `close` wait for the saves under way, also in a signal's handler. In a callback they return at once.
    """

    def __init__(
        self,
        client: Client,
        *,
        max_bytes: int = 1 << 30,
        max_saves: int = 256,
        timeout: float | None = None,
        copies: int = 1,
        ttl: float | None = None,
        pin: bool = False,
        keep: float | None = None,
    ) -> None:
        self.shed = 0
        """How many saves were turned away."""
        self._queue = client.queue()
        self._max_bytes, self._max_saves = max_bytes, max_saves
        self._options = (timeout, copies, ttl, pin)
        self._keep = keep
        self._saves: dict[int, _Save] = {}
        #: The saves that `_start` has yet to submit. It holds the lock, so whoever else sees one here has got in by a
        #: signal's handler on its thread, and must not wait for it.
        self._starting: set[int] = set()
        self._bytes = 0
        self._closed = self._has_ended = False
        self._process = os.getpid()
        # Entered directly: a signal's exception in a condition's own `__enter__` would leave it locked.
        self._lock = threading.RLock()
        self._changed = threading.Condition(self._lock)
        self._thread = threading.Thread(target=self._collect, name="kvkeep-saver", daemon=True)
        self._thread.start()

    @property
    def pending_bytes(self) -> int:
        return self._bytes

    def save_prefix(
        self,
        keys: Sequence[Key],
        buffers: Iterable[Buffer],
        *,
        on_done: OnDone | None = None,
        copy: bool = False,
        keep: float | None = None,
        group: int | None = None,
    ) -> bool:
        """Starts a `Client.save_prefix`. False if it was shed, and then `on_done` is never called."""
        return self._start("save_prefix", keys, buffers, on_done, copy, keep, group)

    def put_many(
        self,
        keys: Sequence[Key],
        buffers: Iterable[Buffer],
        *,
        on_done: OnDone | None = None,
        copy: bool = False,
        keep: float | None = None,
        group: int | None = None,
    ) -> bool:
        """Starts a `Client.put_many`. False if it was shed, and then `on_done` is never called."""
        return self._start("put", keys, buffers, on_done, copy, keep, group)

    def _start(
        self,
        kind: Kind,
        keys: Sequence[Key],
        buffers: Iterable[Buffer],
        on_done: OnDone | None,
        copy: bool,
        keep: float | None,
        group: int | None,
    ) -> bool:
        self._check_process()
        if copy and not isinstance(buffers, list | tuple):
            # It may yield each block in the same buffer. A list is copied only once it is sure not to be shed.
            buffers, copy = map(copy_of, buffers), False
        buffers = list(buffers)
        id, save = new_id(), _Save(sum(map(size_of, buffers)), len(buffers), on_done)
        keep = self._keep if keep is None else keep
        # An iterator's buffers are copied as it is submitted.
        request = Request(kind, keys, iter(buffers) if copy else buffers, *self._options, keep=keep, group=group)
        try:
            with self._lock:
                if self._closed:
                    raise ClosedError("the saver is closed")
                if self._bytes + save.size > self._max_bytes or len(self._saves) >= self._max_saves:
                    self.shed += 1
                    return False
                self._starting.add(id)
                self._saves[id] = save
                self._bytes += save.size
                self._changed.notify_all()
                self._queue._submit(request, id)
                self._starting.discard(id)
                # A handler has closed the saver meanwhile, and no one is left to report this save.
                if self._has_ended and id in self._saves:
                    raise ClosedError("the saver is closed")
            return True
        except BaseException:
            # It may be a signal's, after the save began.
            self._queue._native.forget(id)
            self._strike(id)
            raise

    def _check_process(self) -> None:
        if os.getpid() != self._process:
            raise ForkedError("this saver was made before a fork: make a new one in the child process")

    def _strike(self, id: int) -> None:
        with self._lock:
            self._starting.discard(id)
            if id in self._saves:
                self._bytes -= self._saves[id].size
                del self._saves[id]
                self._changed.notify_all()

    def _is_idle(self) -> bool:
        return self._saves.keys() <= self._starting

    def _collect(self) -> None:
        while True:
            with self._lock:
                self._changed.wait_for(lambda: self._saves or self._closed)
                if self._closed and self._is_idle():
                    self._has_ended = True
                    self._changed.notify_all()
                    return
            for completion in self._queue.poll(None):
                self._finish(completion)

    def _finish(self, completion: Completion) -> None:
        with self._lock:
            save = self._saves.get(completion.id)
        try:
            if completion.error:
                _log.warning("a background save failed: %s", completion.error)
            if save and save.on_done:
                noted(completion.results)
                save.on_done(completion.statuses or [Status.UNAVAILABLE] * save.blocks)
        except BaseException:
            _log.exception("a background save's callback raised")
        self._strike(completion.id)

    def _wait_for(self, condition: Callable[[], bool], timeout: float | None = None) -> bool:
        deadline = time.monotonic() + (math.inf if timeout is None else timeout)
        with self._lock:
            while not condition():
                if (remaining := deadline - time.monotonic()) <= 0:
                    return False
                self._changed.wait(min(remaining, _LOOK_AGAIN_S))
            return True

    def flush(self, timeout: float | None = None) -> bool:
        """Waits until no save is under way. False if some are after `timeout` seconds, and at once in a callback."""
        self._check_process()
        return threading.current_thread() is not self._thread and self._wait_for(self._is_idle, timeout)

    def close(self, timeout: float | None = None) -> None:
        """Lets the saves under way finish, and cancels those that outlast `timeout`. The `Client` stays open.

        In a callback it returns at once, and cancels none.
        """
        if os.getpid() != self._process:
            return
        with self._lock:
            self._closed = True
            self._changed.notify_all()
        if threading.current_thread() is self._thread:
            return
        self.flush(timeout)
        self._queue.close()
        # A handler's thread may hold the lock already. Waiting gives it up, as `join` would not.
        self._wait_for(lambda: self._has_ended)
        # The thread has only to return, but a handler may have interrupted a `join`, which holds the thread's lock.
        self._thread.join(1)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

"""Submit and poll.

A signal's handler may raise after any native call, and as any function begins, but not as a Python function returns.
So each step that changes the queue stands in a `try` that undoes it, and only `return`s follow.
"""

from __future__ import annotations

import itertools
import math
import time
from collections.abc import Callable, Iterable, Sequence
from typing import Self

from kvkeep import _native
from kvkeep._arguments import ready
from kvkeep._choice import Choice, to_choice
from kvkeep._errors import ClosedError, Error
from kvkeep._load import Load
from kvkeep._types import (
    Buffer,
    Key,
    RawAnswer,
    RawChoice,
    Request,
    Status,
    leading_hits,
    statuses,
    to_origins,
    to_results,
)

_SIGNAL_PERIOD_S = 0.1

new_id = itertools.count(1).__next__


class Completion:
    """The end of a submitted call. Its buffers are the caller's again."""

    __slots__ = ("_chosen", "error", "id", "load", "origins", "results")

    def __init__(
        self, id: int, answers: list[RawAnswer], error: Error | None, chosen: RawChoice = None, load: Load | None = None
    ) -> None:
        self.id, self._chosen = id, chosen
        self.results = to_results(answers)
        """One for each buffer, or for each key of a call without buffers. Empty if there is an error."""
        self.origins = to_origins(answers)
        """For each hit of a read, where its bytes came from. For `submit_origins`, where they would."""
        self.error = error
        """A mistake that came to light after submission, such as a buffer that is too small."""
        self.load = load
        """What `submit_open_load` began, unless there is an error."""

    @property
    def statuses(self) -> list[Status]:
        return statuses(self.results)

    @property
    def count(self) -> int:
        """How many leading results are hits."""
        return leading_hits(self.results)

    @property
    def choice(self) -> Choice[int]:
        """What a `submit_choose` found, with each group as its number."""
        return to_choice(self._chosen, lambda _, target: target)

    def __repr__(self) -> str:
        return f"Completion(id={self.id}, results={self.results}, error={self.error!r})"


class Queue:
    """Calls that return an id at once, and later exactly one `Completion`. Made by `Client.queue`.

    Each `submit_` method means what the `Client` method of its name does. Any thread may submit, poll and cancel.
    With `group`, a call goes to that group in place of the client's, so one queue serves them all.

    If a signal's exception, such as `KeyboardInterrupt`, comes out of `poll`, the completions are still there. A
    `submit_` call that raises leaves nothing running.
    """

    def __init__(self, client: _native.Client, timeout: float) -> None:
        self._client, self._timeout = client, timeout
        self._native = _native.Queue(client)
        self._closed = False

    def _submit(self, request: Request, id: int | None = None) -> int:
        if self._closed:
            raise ClosedError("the queue is closed")
        id = id or new_id()
        try:
            self._native.submit(id, ready(request, self._timeout))
            return id
        except BaseException:
            self._native.forget(id)
            raise

    def _load_of(self, call: _native.Call) -> Load | None:
        prefix = call.prefix
        return None if prefix is None else Load(self._client, prefix)

    def _take(self, each: Callable[[Completion], object] | None = None) -> list[Completion]:
        """If this raises, the completions are still to be taken, even those that `each` has seen."""
        taken: list[_native.Call] = []
        try:
            self._native.take(taken)
            completions = [Completion(call.id, *call.outcome(), call.chosen(), self._load_of(call)) for call in taken]
            if each:
                for completion in completions:
                    each(completion)
            return completions
        except BaseException:
            self._native.put_back(taken)
            raise

    def submit_get(
        self,
        keys: Sequence[Key],
        buffers: Iterable[Buffer],
        *,
        timeout: float | None = None,
        recompute_rate: float | None = None,
        group: int | None = None,
    ) -> int:
        return self._submit(Request("get", keys, buffers, timeout, recompute_rate=recompute_rate, group=group))

    def submit_load_prefix(
        self,
        keys: Sequence[Key],
        buffers: Iterable[Buffer],
        *,
        timeout: float | None = None,
        recompute_rate: float | None = None,
        group: int | None = None,
    ) -> int:
        return self._submit(Request("load_prefix", keys, buffers, timeout, recompute_rate=recompute_rate, group=group))

    def submit_open_load(
        self,
        keys: Sequence[Key],
        *,
        timeout: float | None = None,
        recompute_rate: float | None = None,
        size: int = 0,
        group: int | None = None,
    ) -> int:
        return self._submit(
            Request("open_load", keys, (), timeout, recompute_rate=recompute_rate, size=size, group=group)
        )

    def submit_read(self, load: Load, first: int, buffers: Iterable[Buffer]) -> int:
        """As `Load.read`."""
        return self._submit(load._request(first, buffers))

    def submit_put(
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
        group: int | None = None,
    ) -> int:
        return self._submit(
            Request("put", keys, buffers, timeout, copies, ttl, pin, keep=keep, key_space=key_space, group=group)
        )

    def submit_save_prefix(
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
        group: int | None = None,
    ) -> int:
        return self._submit(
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
                group=group,
            )
        )

    def submit_exists(self, keys: Sequence[Key], *, timeout: float | None = None, group: int | None = None) -> int:
        return self._submit(Request("exists", keys, (), timeout, group=group))

    def submit_match_prefix(
        self, keys: Sequence[Key], *, timeout: float | None = None, group: int | None = None
    ) -> int:
        return self._submit(Request("match_prefix", keys, (), timeout, group=group))

    def submit_origins(
        self, keys: Sequence[Key], *, prefix: bool = False, timeout: float | None = None, group: int | None = None
    ) -> int:
        return self._submit(Request("prefix_origins" if prefix else "origins", keys, (), timeout, group=group))

    def submit_prefetch(self, keys: Sequence[Key], *, timeout: float | None = None, group: int | None = None) -> int:
        return self._submit(Request("prefetch", keys, (), timeout, group=group))

    def submit_choose(self, keys: Sequence[Key], *, timeout: float | None = None) -> int:
        return self._submit(Request("choose", keys, (), timeout))

    def submit_remove(self, keys: Sequence[Key], *, timeout: float | None = None) -> int:
        return self._submit(Request("remove", keys, (), timeout))

    def fileno(self) -> int:
        """A descriptor that is readable exactly while completions wait. Only `poll` should read it."""
        return self._native.fileno()

    def poll(self, timeout: float | None = 0.0) -> list[Completion]:
        """The completions that have arrived, after waiting up to `timeout` for the first. `None` waits for ever."""
        left = math.inf if timeout is None else timeout
        deadline = time.monotonic() + left
        while True:
            self._native.wait(min(left, _SIGNAL_PERIOD_S))
            if completions := self._take():
                return completions
            if (left := deadline - time.monotonic()) <= 0 or self._closed:
                return []

    def cancel(self, id: int) -> None:
        """Ends a call now, with what it has so far. It still completes, but no longer touches its buffers."""
        self._native.cancel(id)

    def __len__(self) -> int:
        """The calls whose completion has not been polled."""
        return len(self._native)

    def __bool__(self) -> bool:
        return True

    def close(self) -> None:
        """Cancels every call, and refuses new ones. Their completions can still be polled."""
        self._closed = True
        self._native.cancel_all()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

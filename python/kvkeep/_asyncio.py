"""The client's calls as coroutines."""

from __future__ import annotations

import asyncio
import time
from collections.abc import Iterable, Sequence
from typing import Self, cast
from weakref import WeakSet

from kvkeep._choice import Choice, to_choice
from kvkeep._client import Client
from kvkeep._errors import BufferSizeError, ClosedError
from kvkeep._load import Load
from kvkeep._queue import Completion, Queue, new_id
from kvkeep._types import Buffer, Key, Origin, Request, Result, Status, hits, leading_hits, noted, statuses


class _LoopCalls:
    """The calls of one event loop. Those that a closed loop left behind are then no concern of the next."""

    def __init__(self, loop: asyncio.AbstractEventLoop, queue: Queue) -> None:
        self.loop, self._queue = loop, queue
        self._waiting: dict[int, asyncio.Future[Completion]] = {}

    def _deliver(self, completion: Completion) -> None:
        future = self._waiting.get(completion.id)
        if future is not None and not future.done():
            future.set_result(completion)

    async def run(self, request: Request) -> Completion:
        id, descriptor = new_id(), self._queue.fileno()
        future: asyncio.Future[Completion] = self.loop.create_future()
        try:
            self._waiting[id] = future
            if len(self._waiting) == 1:
                self.loop.add_reader(descriptor, self._queue._take, self._deliver)
            self._queue._submit(request, id)
            return await future
        finally:
            del self._waiting[id]
            self._queue._native.forget(id)
            if not self._waiting:
                self.loop.remove_reader(descriptor)


class AsyncClient:
    """The calls of a `Client`, awaitable, on one event loop at a time and with no thread of its own.

    Cancelling a task cancels its call. Once the task has seen `CancelledError`, nothing touches its buffers.
    """

    def __init__(self, client: Client) -> None:
        self._client = client
        self._calls: _LoopCalls | None = None
        self._queues: WeakSet[Queue] = WeakSet()
        self._closed = False
        #: The client whose queues this one uses, if it was made for a group.
        self._root: AsyncClient | None = None
        self._keeps_in = client.group

    @property
    def group(self) -> int:
        return self._client.group

    @property
    def groups(self) -> list[int]:
        return self._client.groups

    def in_group(self, group: int) -> AsyncClient:
        number = self._client.in_group(group).group
        return self._target(number, number)

    def _target(self, source: int, target: int) -> AsyncClient:
        handle = AsyncClient(self._client._target(source, target))
        handle._root, handle._keeps_in = self._root or self, source
        return handle

    async def choose(self, keys: Sequence[Key], *, timeout: float | None = None) -> Choice[AsyncClient]:
        request = Request("choose", keys, (), timeout)
        return to_choice((await self._complete(request))._chosen if len(self.groups) > 1 else None, self._target)

    async def _run(self, request: Request) -> list[Result]:
        return noted((await self._complete(request)).results)

    async def _complete(self, request: Request) -> Completion:
        if self._root:
            stays = request.keep is not None or request.pin
            return await self._root._complete(request._replace(group=self._keeps_in if stays else self.group))
        if self._closed:
            raise ClosedError("the client is closed")
        loop = asyncio.get_running_loop()
        if self._calls is None or self._calls.loop is not loop:
            self._queues.add(queue := self._client.queue())
            self._calls = _LoopCalls(loop, queue)
        completion = await self._calls.run(request)
        if completion.error:
            raise completion.error
        return completion

    async def put(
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
        return (
            await self.put_many(
                [key], [buffer], timeout=timeout, copies=copies, ttl=ttl, pin=pin, keep=keep, key_space=key_space
            )
        )[0]

    async def put_many(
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
        return statuses(
            await self._run(Request("put", keys, buffers, timeout, copies, ttl, pin, keep=keep, key_space=key_space))
        )

    async def save_prefix(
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
        return statuses(
            await self._run(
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

    async def get(self, key: Key, *, timeout: float | None = None, recompute_rate: float | None = None) -> bytes | None:
        deadline = time.monotonic() + (self._client.timeout if timeout is None else timeout)
        while True:
            [found] = await self._run(Request("sizes", [key], (), timeout, recompute_rate=recompute_rate))
            if found.status is not Status.HIT:
                return None
            buffer = bytearray(found.size)
            try:
                left = max(0.0, deadline - time.monotonic())
                read = await self.get_into(key, buffer, timeout=left, recompute_rate=recompute_rate)
                return bytes(memoryview(buffer)[: read.size]) if read.status is Status.HIT else None
            except BufferSizeError:
                # A larger object has taken the key, which may never have been empty.
                timeout = max(0.0, deadline - time.monotonic())

    async def get_into(
        self, key: Key, buffer: Buffer, *, timeout: float | None = None, recompute_rate: float | None = None
    ) -> Result:
        return (await self.get_many_into([key], [buffer], timeout=timeout, recompute_rate=recompute_rate))[0]

    async def get_many_into(
        self,
        keys: Sequence[Key],
        buffers: Iterable[Buffer],
        *,
        timeout: float | None = None,
        recompute_rate: float | None = None,
    ) -> list[Result]:
        return await self._run(Request("get", keys, buffers, timeout, recompute_rate=recompute_rate))

    async def load_prefix(
        self,
        keys: Sequence[Key],
        buffers: Iterable[Buffer],
        *,
        timeout: float | None = None,
        recompute_rate: float | None = None,
    ) -> int:
        return leading_hits(
            await self._run(Request("load_prefix", keys, buffers, timeout, recompute_rate=recompute_rate))
        )

    async def open_load(
        self, keys: Sequence[Key], *, timeout: float | None = None, recompute_rate: float | None = None, size: int = 0
    ) -> Load:
        request = Request("open_load", keys, (), timeout, recompute_rate=recompute_rate, size=size)
        opened = await self._complete(request)
        noted(opened.results)
        return cast(Load, opened.load)

    async def read(self, load: Load, first: int, buffers: Iterable[Buffer]) -> list[Origin]:
        """As `Load.read`."""
        read = await self._complete(load._request(first, buffers))
        noted(read.results)
        return list(filter(None, read.origins))

    async def match_prefix(self, keys: Sequence[Key], *, timeout: float | None = None) -> int:
        return leading_hits(await self._run(Request("match_prefix", keys, (), timeout)))

    async def prefetch(self, keys: Sequence[Key], *, timeout: float | None = None) -> int:
        return leading_hits(await self._run(Request("prefetch", keys, (), timeout)))

    async def exists(self, keys: Sequence[Key], *, timeout: float | None = None) -> list[bool]:
        return hits(await self._run(Request("exists", keys, (), timeout)))

    async def remove(self, key: Key, *, timeout: float | None = None) -> Status:
        return (await self.remove_many([key], timeout=timeout))[0]

    async def remove_many(self, keys: Sequence[Key], *, timeout: float | None = None) -> list[Status]:
        return statuses(await self._run(Request("remove", keys, (), timeout)))

    def close(self) -> None:
        """Cancels the calls under way. The `Client` stays open."""
        if self._root:
            return self._root.close()
        self._closed = True
        for queue in self._queues:
            queue.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        self.close()

"""LMCache's adapter in vLLM's worker, with one rule: a copy that is reported as ended no longer uses its blocks.
A load that the server is still writing is reported as stranded too, and the scheduler then sets its blocks aside.

LMCache's own reports every copy as ended once a heartbeat fails, and otherwise waits for minutes or for good. Here a
copy is given up when a heartbeat fails or its reply is overdue. If the server makes the copies, giving up withdraws a
permit. If the worker does, it makes them within the step, and only messages are left behind.
"""

from __future__ import annotations

import dataclasses
import functools
import time
from collections.abc import Callable, Iterable
from typing import Any

from lmcache.integration.vllm.vllm_multi_process_adapter import LMCacheMPWorkerAdapter, get_experimental
from lmcache.v1.kv_layer_groups import KVLayerGroupsManager
from lmcache.v1.multiprocess.futures import MessagingFuture
from lmcache.v1.multiprocess.transfer_context.base import ContextClosedError
from lmcache.v1.multiprocess.transfer_context.worker_transfer import (
    EngineDrivenTransferContext,
    LMCacheDrivenTransferContext,
)

from ..adapter.errors import log
from ..adapter.intercept import intercept
from . import permits
from .messages import Strandings

_PATIENCE_HEARTBEATS = 3
_COPY_POLL_S = 0.001
_HEALTH_POLL_S = 0.1
_STAGES = ("prepare_store", "commit_store", "prepare_retrieve", "commit_retrieve")


def patience(adapter: Any) -> float:
    """How many seconds a worker's adapter, or the scheduler's, should wait for a reply."""
    return float(min(adapter._mq_timeout, _PATIENCE_HEARTBEATS * adapter._heartbeat_interval))


@dataclasses.dataclass
class _Copy:
    """One that the server makes. It stands in for LMCache's future."""

    request_id: str
    is_load: bool
    permit: permits.Permit
    reply: Any
    is_awaited: Callable[[], bool]
    on_refusal: Callable[[], None]
    succeeded: bool | None = None
    #: How many blocks have been set aside for it.
    stranded_blocks: int = 0

    def query(self) -> bool:
        """Whether its request need wait no longer."""
        return bool(self.stranded_blocks) or self.has_left_its_blocks()

    def has_left_its_blocks(self) -> bool:
        if self.succeeded is None:
            self.succeeded = self._outcome()
        return self.succeeded is not None and self.permit.withdraw()

    def result(self, timeout: float | None = None) -> bool:
        return bool(self.succeeded)

    def give_up(self) -> None:
        self.succeeded = bool(self.succeeded)
        self.permit.withdraw()

    def _outcome(self) -> bool | None:
        try:
            if self.reply.query():
                # A load also fails if its chunks have gone, but a store hardly for anything but an unknown worker.
                if not (succeeded := bool(self.reply.result())) and not self.is_load:
                    self.on_refusal()
                return succeeded
        except Exception as error:
            log.warning("kvkeep: a copy by LMCache's server failed: %r", error)
            return False
        return None if self.is_awaited() else False


class _Impatient:
    """LMCache's client for copies that the worker makes. A stage with no reply fails its copy."""

    def __init__(self, client: Any, start_waiting: Callable[[], Callable[[], bool]]) -> None:
        self._client = client
        self._start_waiting = start_waiting

    def __getattr__(self, name: str) -> Any:
        send = getattr(self._client, name)
        return functools.partial(self._ask, send) if name in _STAGES else send

    def _ask(self, send: Callable[..., Any], *args: Any) -> Any:
        reply, is_awaited = send(*args), self._start_waiting()
        while not reply.wait(_HEALTH_POLL_S) and is_awaited():
            pass
        if not reply.query() or reply.exception_ is not None:
            raise ContextClosedError
        return reply


class WorkerAdapter(LMCacheMPWorkerAdapter):  # type: ignore[misc]
    def __init__(self, spare_blocks: int, **options: Any) -> None:
        self._spare_blocks = spare_blocks
        self._copies: list[_Copy] = []
        self._may_copy = True
        self._strandings = Strandings()
        super().__init__(**options)

    @property
    def is_healthy(self) -> bool:
        """Otherwise LMCache starts no copy."""
        return self._may_copy and super().is_healthy

    def get_finished(self, finished_req_ids: set[str]) -> Any:
        for copy in self._copies:
            if not copy.query() and copy.succeeded is False:
                self._strand(copy)
        loading = {name: load for name, load in self.retrieve_futures.items() if not load[0].query()}
        for name in loading:
            del self.retrieve_futures[name]
        stored, loaded = super().get_finished(finished_req_ids)
        self.retrieve_futures.update(loading)
        # LMCache knows only of a request's last store, and of none once a heartbeat has failed.
        for copy in self._copies:
            if copy.request_id in stored:
                copy.give_up()
        copies, self._copies = self._copies, []
        for copy in copies:
            if not copy.has_left_its_blocks():
                self._copies.append(copy)
            elif copy.stranded_blocks:
                self._strandings.ended.append(copy.request_id)
        return stored, loaded

    def take_strandings(self) -> Strandings:
        news, self._strandings = self._strandings, Strandings()
        return news

    def handle_preemptions(self, need_flush_before_forward: bool) -> None:
        if need_flush_before_forward:
            _wait_for(copy for copy in self._copies if not copy.is_load)

    def finish_copies(self) -> None:
        """A server that stalls while it writes a load holds this up, until it runs on or its process ends."""
        _wait_for(self._copies)

    def shutdown(self) -> None:
        for copy in self._copies:
            copy.give_up()
        super().shutdown()

    def _strand(self, copy: _Copy) -> None:
        """Only if the longest request would still fit. One that did not would hold up all behind it."""
        _, blocks = self.retrieve_futures.get(copy.request_id, (None, ()))
        if 0 < (count := len(set(blocks))) <= self._spare_blocks - sum(it.stranded_blocks for it in self._copies):
            copy.stranded_blocks = count
            self._strandings.begun.append(copy.request_id)

    def _create_transfer_context(self, kv_caches: dict[str, Any]) -> Any:
        """Called at the start, and whenever the server is back."""
        context = super()._create_transfer_context(kv_caches)
        if not isinstance(context, LMCacheDrivenTransferContext):
            # On a GPU, LMCache's choice would read the blocks on a thread that first waits for the server.
            context.close()
            return EngineDrivenTransferContext(self.instance_id, _Impatient(self.req_client, self._start_waiting))
        # The server makes the same check, but leaves a worker that fails it without an answer.
        check, chunk_tokens = KVLayerGroupsManager._validate_block_chunk_size_config, self.lmcache_tokens_per_chunk
        for group in self.engine_group_infos:
            if tokens := group.tokens_per_block:
                check(group.engine_group_id, tokens, tokens, chunk_tokens, group.sw_size_tokens)
        self._may_copy = permits.feature() in get_experimental(self.req_client, self._mq_timeout)
        if not self._may_copy:
            log.error(
                "kvkeep: RUNNING WITHOUT THE CACHE, as LMCache's server could copy blocks that vLLM has reused. It "
                "needs this release's plug-in and vLLM's /dev/shm, or else use the engine_driven mode"
            )
        intercept(context, "submit_store", functools.partial(self._start_copy, False))
        intercept(context, "submit_retrieve", functools.partial(self._start_copy, True))
        return context

    def _start_copy(
        self, is_load: bool, submit: Callable[..., Any], request_id: str, key: Any, *args: Any, **kwargs: Any
    ) -> Any:
        try:
            permit = permits.Permit()
        except OSError as error:
            log.warning("kvkeep: a copy by LMCache's server is left out: %s", error)
            (failed := MessagingFuture()).set_result(False)
            return failed
        hints = (key.request_configs or {}) | {permits.PERMIT_HINT: permit.number}
        reply = submit(request_id, dataclasses.replace(key, request_configs=hints), *args, **kwargs)
        copy = _Copy(request_id, is_load, permit, reply, self._start_waiting(), self._register_again)
        self._copies.append(copy)
        return copy

    def _start_waiting(self) -> Callable[[], bool]:
        """Its result tells whether a reply that is asked for now is still worth waiting for."""
        deadline = time.monotonic() + patience(self)

        def is_awaited() -> bool:
            if self.is_healthy and time.monotonic() >= deadline:
                log.warning("kvkeep: LMCache's server has left a copy unanswered for %g s", patience(self))
                self._register_again()
            return self.is_healthy

        return is_awaited

    def _register_again(self) -> None:
        """At the next heartbeat. A server that has restarted between two fails neither, and knows no worker."""
        self._health_event.clear()


def _wait_for(copies: Iterable[_Copy]) -> None:
    for copy in copies:
        while not copy.has_left_its_blocks():
            time.sleep(_COPY_POLL_S)

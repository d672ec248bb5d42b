"""Tells a request how much of it is kept. vLLM would answer before its saves have ended, so its last output waits."""

from __future__ import annotations

from collections.abc import Callable
from concurrent.futures import Future
from typing import Any

from vllm.v1.engine import EngineCoreOutputs

from ..adapter.intercept import intercept


class KeepAnswers:
    def __init__(self, scheduler: Any, chunk_tokens: int) -> None:
        self._chunk_tokens = chunk_tokens
        #: By request that has ended in this step, how many of its chunks will be kept.
        self.awaited: dict[str, Future[int]] = {}
        #: Each last output, with its client.
        self.held: list[tuple[int, Any, Future[int]]] = []
        intercept(scheduler, "update_from_output", self._update)

    def _update(self, update: Callable[..., Any], *args: Any, **kwargs: Any) -> Any:
        by_client = update(*args, **kwargs)
        for client, batch in by_client.items() if self.awaited else ():
            self.held += [(client, it, kept) for it in batch.outputs if (kept := self.awaited.get(it.request_id))]
            batch.outputs = [output for output in batch.outputs if output.request_id not in self.awaited]
        self.awaited.clear()
        for client, output, kept in [entry for entry in self.held if entry[2].done()]:
            self.held = [entry for entry in self.held if entry[1] is not output]
            answer = {"kvkeep.kept_tokens": kept.result() * self._chunk_tokens}
            output.kv_transfer_params = (output.kv_transfer_params or {}) | answer
            by_client.setdefault(client, EngineCoreOutputs()).outputs.append(output)
        return by_client

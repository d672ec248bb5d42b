"""Tells a request how much of it is kept. vLLM would answer before its saves have ended, so its last output waits."""

from __future__ import annotations

from collections.abc import Callable
from concurrent.futures import Future
from itertools import accumulate
from typing import Any, NamedTuple

import numpy as np
from vllm.v1.engine import EngineCoreOutputs

from ..adapter.errors import warn_once
from ..adapter.intercept import Watch

#: What a batch holds beside its outputs. Anything else might go by position too.
_KNOWN_FIELDS = {
    *("engine_index", "outputs", "scheduler_stats", "timestamp", "utility_output", "finished_requests"),
    *("wave_complete", "start_wave", "weight_version", "packed_logprobs"),
}


class _Output(NamedTuple):
    output: Any
    #: Newer releases pack a batch's log-probabilities beside its outputs, by position. So they must move together.
    logprobs: Any


class KeepAnswers:
    def __init__(self, scheduler: Any, chunk_tokens: int, watch: Watch) -> None:
        self._chunk_tokens = chunk_tokens
        #: By request that has ended in this step, how many of its chunks will be kept.
        self.awaited: dict[str, Future[int]] = {}
        #: Each last output, with its client.
        self.held: list[tuple[int, _Output, Future[int]]] = []
        watch(scheduler, "update_from_output", self._update)

    def _update(self, update: Callable[..., Any], *args: Any, **kwargs: Any) -> Any:
        by_client = update(*args, **kwargs)
        if self.awaited and not _KNOWN_FIELDS.issuperset(EngineCoreOutputs.__struct_fields__):
            warn_once("replies have no kvkeep.kept_tokens, as this vLLM's outputs may not be safe to hold back")
            self.awaited.clear()
        for client, batch in by_client.items() if self.awaited else ():
            outputs = _unpack(batch)
            _pack(batch, [it for it in outputs if it.output.request_id not in self.awaited])
            self.held += [(client, it, kept) for it in outputs if (kept := self.awaited.get(it.output.request_id))]
        self.awaited.clear()
        for client, last, kept in [entry for entry in self.held if entry[2].done()]:
            self.held = [entry for entry in self.held if entry[1] is not last]
            answer = {"kvkeep.kept_tokens": kept.result() * self._chunk_tokens}
            last.output.kv_transfer_params = (last.output.kv_transfer_params or {}) | answer
            batch = by_client.setdefault(client, EngineCoreOutputs())
            _pack(batch, [*_unpack(batch), last])
        return by_client


def _unpack(batch: Any) -> list[_Output]:
    packed = getattr(batch, "packed_logprobs", None)
    return [_Output(output, packed and packed.slice_request(at)) for at, output in enumerate(batch.outputs)]


def _pack(batch: Any, outputs: list[_Output]) -> None:
    batch.outputs = [it.output for it in outputs]
    if parts := [it.logprobs for it in outputs if it.logprobs]:
        counts = [len(it.logprobs.sampled_token_ranks) if it.logprobs else 0 for it in outputs]
        batch.packed_logprobs = type(parts[0])(
            logprob_token_ids=_stack([part.logprob_token_ids for part in parts]),
            logprobs=_stack([part.logprobs for part in parts]),
            sampled_token_ranks=np.concatenate([part.sampled_token_ranks for part in parts]),
            cu_num_generated_tokens=list(accumulate(counts[:-1], initial=0)),
        )
    elif hasattr(batch, "packed_logprobs"):
        batch.packed_logprobs = None


def _stack(tables: list[Any]) -> Any:
    """A step's rows are as wide as any of its requests asked for, and each request reads only its own columns."""
    width = max(table.shape[1] for table in tables)
    return np.concatenate([np.pad(table, ((0, 0), (0, width - table.shape[1]))) for table in tables])

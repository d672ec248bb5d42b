"""Moves one worker's blocks on background threads.

Every transfer in a plan is reported exactly once, and only after its memory is left alone. The
scheduler bounds the queues: a transfer holds blocks, and there are only so many.
"""

from __future__ import annotations

import time
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

import torch
from vllm.v1.kv_cache_interface import iter_layer_specs

from ..adapter.identity import Keyspace, Unsupported
from ..adapter.pages import DISCARD, HostMover, Mover, Pages, stack_layers
from ..adapter.staging import mover_for
from ..adapter.store import Settings, Store, log
from .identity import worker_keyspace
from .messages import Plan, Saved, Transfer, blocks_per_chunk

_LOAD_THREADS = 16
_SAVE_THREADS = 4


class Worker:
    def __init__(self, config: Any, cache: Any, settings: Settings) -> None:
        self.keyspace = Keyspace()
        self._config = config
        self._cache = cache
        self._store = Store(settings)
        self._mover: Mover = HostMover(self._store)
        self._load_threads = ThreadPoolExecutor(_LOAD_THREADS, "kvkeep-load")
        self._save_threads = ThreadPoolExecutor(_SAVE_THREADS, "kvkeep-save")
        self._loads: dict[str, tuple[Transfer, Future[int]]] = {}
        self._saves: dict[int, Future[int]] = {}
        self._failed_blocks: set[int] = set()

    def register(self, tensors: dict[str, torch.Tensor]) -> None:
        self.keyspace = worker_keyspace(self._config, self._cache, tensors)
        self._pages = Pages(stack_layers(list(tensors.values()), self._cache.num_blocks))
        group = self._cache.kv_cache_groups[0]
        specs = iter_layer_specs(group.kv_cache_spec)
        if self._pages.page_bytes > len(tensors) * max(spec.page_size_bytes for spec in specs):
            raise Unsupported("the KV tensors hold more blocks than vLLM's configuration says")
        blocks = blocks_per_chunk(group.kv_cache_spec.block_size)
        self._mover = mover_for(self._store, self._pages.device, blocks * self._pages.page_bytes)

    def start_loads(self, plan: Plan) -> None:
        """Call it before the step is queued: loads follow all the GPU work that is queued by then."""
        for request_id, load in plan.loads.items():
            future = self._load_threads.submit(self._mover.load, *self._arguments(load))
            self._loads[request_id] = (load, future)
        plan.loads.clear()

    def start_saves(self, plan: Plan) -> None:
        """Call it once the step that fills these blocks has been queued."""
        for number, save in plan.saves.items():
            self._saves[number] = self._save_threads.submit(self._mover.save, *self._arguments(save))
        plan.saves.clear()

    def take_finished_loads(self) -> set[str]:
        finished = {request_id for request_id, (_, future) in self._loads.items() if future.done()}
        for request_id in finished:
            load, future = self._loads.pop(request_id)
            if lost := load.blocks[future.result() :]:
                log.warning("kvkeep: recomputing %d of %d chunks", len(lost), len(load.blocks))
                self._failed_blocks.update(block for chunk in lost for block in chunk)
        return finished

    def take_failed_blocks(self) -> set[int]:
        failed, self._failed_blocks = self._failed_blocks, set()
        return failed - {DISCARD}

    def take_finished_saves(self) -> Saved | None:
        finished = [number for number, future in self._saves.items() if future.done()]
        for number in finished:
            del self._saves[number]
        return Saved(finished) if finished else None

    def close(self) -> None:
        self._load_threads.shutdown(cancel_futures=True)
        self._save_threads.shutdown()
        self._mover.close()
        self._store.close()

    def _arguments(
        self, transfer: Transfer
    ) -> tuple[list[bytes], Pages, list[list[int]], torch.cuda.Event | None, float]:
        keys = [self.keyspace.key(name) for name in transfer.names]
        deadline = time.monotonic() + self._store.timeout
        return keys, self._pages, transfer.blocks, self._pages.written(), deadline

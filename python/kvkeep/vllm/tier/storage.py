"""The secondary tier, which moves chunks between vLLM's host cache and the cluster.

vLLM knows a chunk by a label that covers neither the weights nor the contents of adapters and media. So the tier notes
the key of whatever enters the host cache. A chunk is saved only under that key, and only for a request that has it too.
"""

from __future__ import annotations

import functools
import itertools
import time
from collections import Counter
from collections.abc import Callable, Iterable
from concurrent.futures import Future, ThreadPoolExecutor, wait
from typing import Any

import numpy
from vllm.distributed.kv_transfer.kv_connector.v1.offloading.metrics import OffloadingConnectorStats
from vllm.v1.kv_offload import base
from vllm.v1.kv_offload.base import (
    LookupResult,
    Medium,
    OffloadingCounterMetadata,
    OffloadingGaugeMetadata,
    OffloadPolicy,
)
from vllm.v1.kv_offload.tiering import base as tiering

from ...adapter.costs import Sizes, ends_to_weigh, local_head, sizes_of
from ...adapter.counters import SERIES, counters
from ...adapter.errors import never_raises
from ...adapter.state import GAUGE, LABELS, MEANING, State
from ...adapter.store import SaveOptions, Store, hits_of
from .prompts import Chunk, Chunks, Prompt

_LOOKUP_THREADS = 16
_LOAD_THREADS = 16
_SAVE_THREADS = 4
#: The scheduler stops this long for a lookup, which nearly always ends by then. Asking again would cost a whole step.
_LOOKUP_PAUSE_S = 0.003
#: vLLM 0.36 has a class of its own for a tier's wishes.
_Wishes = getattr(tiering, "SecondaryTierRequestContext", base.RequestOffloadingContext)

#: A chunk of a job, with vLLM's label for it and its row of the host cache.
_Item = tuple[Chunk, bytes, Any]


class HostKeys:
    """The key of each chunk in the host cache, by vLLM's label. None if its origin is unknown."""

    def __init__(self) -> None:
        self._labels: dict[int, bytes] = {}
        self._keys: dict[bytes, tuple[int, bytes | None]] = {}

    def note(self, label: bytes, row: int, key: bytes | None) -> None:
        """Call it when vLLM has given the label that row."""
        earlier = self._labels.get(row, b"")
        if self._keys.get(earlier, (None,))[0] == row:
            del self._keys[earlier]
        self._labels[row], self._keys[label] = label, (row, key)

    def get(self, label: bytes) -> bytes | None:
        return self._keys.get(label, (0, None))[1]


class KvkeepTier(tiering.SecondaryTierManager):  # type: ignore[misc]
    """vLLM calls it from the scheduler's thread. `Guard` gives it its `store`, `state` and `prompts`."""

    medium = Medium.STORAGE
    store: Store
    state: Callable[[], State]

    def __init__(self, *args: Any, **kwargs: Any) -> None:
        super().__init__(*args, **kwargs)
        self.spec = self._offloading_spec
        #: By request id. The others are not cached.
        self.prompts: dict[str, Prompt] = {}
        #: Those for which vLLM will ask no more saves.
        self.ended: list[Prompt] = []
        self.host_keys = HostKeys()
        self._shown: State | None = None
        self._lookup_threads = ThreadPoolExecutor(_LOOKUP_THREADS, "kvkeep-search")
        self._load_threads = ThreadPoolExecutor(_LOAD_THREADS, "kvkeep-load")
        self._save_threads = ThreadPoolExecutor(_SAVE_THREADS, "kvkeep-save")
        self._jobs: dict[int, Future[Any]] = {}
        self._loading: dict[int, Sizes] = {}

    def start_lookup(self, prompt: Prompt, will_load: bool, will_save: bool) -> None:
        chains = prompt.chains(prompt.tracked.request.num_tokens)
        prompt.found = self._lookup_threads.submit(prompt.search, self.store, chains, int(will_load), will_save)
        if not prompt.tracked.request.num_preemptions:
            group, keys = next(iter(chains.items()))
            self.store.record(keys, prompt.groups[group].chunk_tokens, self.block_size_bytes)

    def count(self, chunks: Chunks, tokens: int, most_tokens: int) -> Future[int]:
        """How many tokens a request could load. That counts as no use or miss."""
        chains = chunks.chains(tokens)
        search = functools.partial(chunks.search, self.store, chains, readers=0, may_move=False)
        return self._lookup_threads.submit(lambda: chunks.resumable_tokens(search(), most_tokens))

    def note_rows(self, labels: Iterable[bytes], rows: Iterable[int], context: Any) -> list[_Item]:
        """They are about to be filled for this request. Returns those that have a key."""
        prompt, items = self.prompts.get(context.req_id), []
        for label, row in zip(labels, map(int, rows), strict=True):
            self.host_keys.note(label, row, None)
            if prompt and (chunk := prompt.chunk_of(label, context)):
                self.host_keys.note(label, row, prompt.key(chunk))
                items.append((chunk, label, row))
        return items

    # vLLM's calls.

    def on_new_request(self, req_context: Any) -> Any:
        """vLLM then also offers the chunks that its host cache had, which the cluster may have lost."""
        return _Wishes(policy=OffloadPolicy.REQUEST_LEVEL)

    def on_request_finished(self, req_context: Any) -> None:
        if prompt := self.prompts.pop(req_context.req_id, None):
            self.ended.append(prompt)

    @never_raises(LookupResult.MISS)
    def lookup(self, key: bytes, req_context: Any) -> Any:
        prompt = self.prompts.get(req_context.req_id)
        if not prompt or prompt.has_failed_load or not (chunk := prompt.chunk_of(key, req_context)):
            return LookupResult.MISS
        if prompt.load_end is None:
            patience = self.store.costs.lookup_wait(prompt.tracked.request.num_tokens - prompt.tracked.local_tokens)
            wait([prompt.found], max(0, prompt.began + min(patience, _LOOKUP_PAUSE_S) - time.monotonic()))
            if not prompt.found.done() and time.monotonic() < prompt.began + patience:
                return LookupResult.RETRY
            prompt.load_end = self._weigh(prompt, chunk) if prompt.found.done() else 0
        is_hit = prompt.end_of(chunk) <= prompt.load_end and prompt.key(chunk) in prompt.found.result().origins
        return LookupResult.HIT if is_hit else LookupResult.MISS

    def submit_load(self, job_metadata: Any) -> None:
        job = job_metadata
        # vLLM 0.36 finds the rows only now, and there may be no room.
        labels = list(job.keys) if not hasattr(job, "materialize") or job.materialize() else []
        load = self._plan_load(job, labels) if labels else None

        def run() -> Any:
            loaded = (load and load()) or []
            is_whole = len(loaded) == len(labels)
            if not is_whole and prompt:
                prompt.has_failed_load = True
            size = len(loaded) * self.block_size_bytes
            return tiering.JobResult(job.job_id, is_whole, None if is_whole else loaded, transfer_bytes=size)

        prompt = self.prompts.get(job.req_context.req_id)
        self._jobs[job.job_id] = self._load_threads.submit(run)

    def submit_store(self, job_metadata: Any) -> None:
        job, save = job_metadata, self._plan_save(job_metadata)

        def run() -> Any:
            saved, wanted = save() if save else (0, 0)
            return tiering.JobResult(job.job_id, saved == wanted, transfer_bytes=saved * self.block_size_bytes)

        self._jobs[job.job_id] = self._save_threads.submit(run)
        if prompt := self.prompts.get(job.req_context.req_id):
            prompt.saves.append(self._jobs[job.job_id])

    def get_finished_jobs(self) -> list[Any]:
        ended = [number for number, job in self._jobs.items() if job.done()]
        for number in ended:
            self._loading.pop(number, None)
        # This process's own costs have had them.
        self.store.load_clock.take_totals()
        return [self._jobs.pop(number).result() for number in ended]

    def drain_jobs(self) -> None:
        wait(self._jobs.values())

    def shutdown(self) -> None:
        self._lookup_threads.shutdown(wait=False, cancel_futures=True)
        self._load_threads.shutdown()
        self._save_threads.shutdown()
        if hasattr(self, "store"):
            self.store.close()

    @classmethod
    def build_metric_definitions(cls, extra_config: dict[str, Any]) -> dict[str, Any]:
        series = {f"vllm:kvkeep_{name}": OffloadingCounterMetadata(meaning) for name, meaning in SERIES.items()}
        return series | {f"vllm:{GAUGE}": OffloadingGaugeMetadata(MEANING, LABELS)}

    def get_stats(self) -> Any:
        gained, earlier, self._shown = counters.take(), self._shown, self.state()
        if not gained and self._shown is earlier:
            return None
        stats = OffloadingConnectorStats()
        for state in State if self._shown is not earlier else ():
            stats.set_gauge(f"vllm:{GAUGE}", int(state is self._shown), state.value)
        # vLLM shows a series only once it has been given an amount.
        for name in SERIES:
            stats.increase_counter(f"vllm:kvkeep_{name}", gained.get(name, 0))
        return stats

    # Loads and saves.

    def _weigh(self, prompt: Prompt, first_miss: Chunk) -> int:
        """Up to which token loading is quicker than recomputing. A window can't be loaded only in part."""
        group, found = prompt.groups[first_miss.group], prompt.found.result()
        chain = prompt.chains(prompt.tracked.request.num_tokens)[first_miss.group][first_miss.number :]
        keys = list(itertools.takewhile(found.origins.__contains__, chain))
        if not (group.is_full and keys):
            return int(prompt.tracked.request.num_tokens)
        origins = [found.origins[key] for key in keys]
        full = (other for other in prompt.groups.values() if other.is_full)
        size = sum(self.block_size_bytes * group.chunk_tokens // other.chunk_tokens for other in full)
        ends = ends_to_weigh(range(1, len(keys) + 1), local_head(origins))
        loads = {end * group.chunk_tokens: sizes_of(origins[:end], size) for end in ends}
        hits, queued = hits_of(keys, self.block_size_bytes, origins), sum(self._loading.values(), Counter())
        tokens = self.store.of(found.route.source).choose_load(loads, hits, queued) or 0
        return first_miss.number * group.chunk_tokens + tokens

    @never_raises(None)
    def _plan_load(self, job: Any, labels: list[bytes]) -> Callable[[], list[bytes] | None] | None:
        """What it returns gives the labels that have arrived."""
        if not (items := self.note_rows(labels, job.chunk_ids, job.req_context)):
            return None
        prompt = self.prompts[job.req_context.req_id]
        # The windows go first, as the rest is of no use without them. Then each group's chain is read in one run.
        items.sort(key=lambda item: (prompt.groups[item[0].group].is_full, item[0]))
        keys, found = [prompt.key(chunk) for chunk, _, _ in items], prompt.found.result()
        origins = [found.origins[key] for key in keys if key in found.origins]
        self._loading[job.job_id] = sizes_of(origins, self.block_size_bytes)
        tokens = max(prompt.end_of(chunk) for chunk, _, _ in items) - prompt.tracked.local_tokens
        deadline = time.monotonic() + self.store.costs.load_timeout(tokens)

        @never_raises(None)
        def load() -> list[bytes]:
            count = self.store.of(found.route.source).load(keys, self._rows(items), deadline)
            return [label for _, label, _ in items[:count]]

        return load

    @never_raises(None)
    def _plan_save(self, job: Any) -> Callable[[], tuple[int, int]] | None:
        """What it returns gives how many chunks were saved, and how many the cluster lacked."""
        if not (prompt := self.prompts.get(job.req_context.req_id)):
            return None
        items: list[_Item] = sorted(
            (chunk, label, int(row))
            for label, row in zip(job.keys, job.chunk_ids, strict=True)
            if (chunk := prompt.chunk_of(label, job.req_context)) and self.host_keys.get(label) == prompt.key(chunk)
        )
        deadline = time.monotonic() + self.store.timeout

        @never_raises((0, len(items)))
        def save() -> tuple[int, int]:
            # After a failed load everything is offered again, which heals the store.
            stored = {} if prompt.has_failed_load else prompt.found.result().saved
            new = [item for item in items if prompt.key(item[0]) not in stored]
            runs = itertools.groupby(enumerate(new), lambda pair: (pair[1][0].group, pair[1][0].number - pair[0]))
            return sum(self._save_run(prompt, [item for _, item in run], deadline) for _, run in runs), len(new)

        return save

    def _save_run(self, prompt: Prompt, run: list[_Item], deadline: float) -> int:
        (group, first), end = run[0][0], run[-1][0].number + 1
        # The cluster keeps a chain's head for as long as its tail, which only full attention needs.
        # The server's keep covers only the chunks that are named.
        is_full = prompt.groups[group].is_full
        skipped = max(0, first - 1) if is_full and not self.store.settings.keep else 0
        chain = prompt.chain(group, skipped if is_full else first, end)
        store = self.store.of(prompt.found.result().route.target)
        options = SaveOptions(skipped, prompt.tracked.ttl, key_space=str(prompt.tracked.keyspace))
        return store.save(chain, self._rows(run), deadline, options)

    def _rows(self, items: list[_Item]) -> list[Any]:
        rows = numpy.asarray(self._primary_kv_view)
        return [rows[row] for _, _, row in items]

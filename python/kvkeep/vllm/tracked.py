"""What the scheduler's connector knows of one request, from its arrival until it ends or is preempted."""

from __future__ import annotations

from collections import Counter, defaultdict
from collections.abc import Callable, Collection
from concurrent.futures import Future
from dataclasses import dataclass, field
from typing import Any

from ..adapter.costs import Sizes
from ..adapter.identity import Keyspace
from ..adapter.routes import Route
from ..adapter.store import Life, SaveOptions
from .groups import Group
from .limits import most_loaded_tokens, most_saved_tokens, seconds
from .lookup import Found, Lookup
from .messages import Adapter, Transfer, object_keys
from .names import Names


@dataclass
class Tracked:
    request: Any
    preemptions: int
    #: The weights and the LoRA adapter that the names are for.
    keyspace: Keyspace
    adapter: str | None
    names: Names
    #: False for a request that stays out of the cache.
    is_named: bool
    lookup: Lookup | None = None

    is_admitted: bool = False
    #: What the request began with: tokens from vLLM's own cache, and then tokens from kvkeep.
    local_tokens: int = 0
    loaded_tokens: int = 0
    #: What all the connectors together load for it.
    external_tokens: int = 0
    #: The position of the first block whose state is not what its tokens name, until vLLM has a hash for it.
    foreign_block: int | None = None
    #: Its first step has shown that no later one can change where its state comes from.
    is_plain: bool = False

    may_load: bool = True
    #: The load that has been chosen: the chunks after which the request resumes, its bytes and its time.
    load_chunks: int = 0
    load_sizes: Sizes = field(default_factory=Counter)
    load_timeout: float = 0
    #: Where the request will resume if its load succeeds. 0 once it has resumed.
    awaited_tokens: int = 0
    #: The request for whose load this one waits, and the tokens that vLLM's own cache should then have for it.
    leader: Tracked | None = field(default=None, repr=False)
    expected_tokens: int = 0

    may_save: bool = True
    #: The workers have looked for NaNs in the blocks up to here.
    scanned_tokens: int = 0
    saves: list[Future[None]] = field(default_factory=list)
    #: That of the first of them.
    life: Life | None = None
    #: Objects that are waiting for room among the held blocks, or for the end of an outage.
    put_off_objects: int = 0
    _sent: defaultdict[int, set[int]] = field(default_factory=lambda: defaultdict(set))
    _found: Found | None = None
    _has_failed_load: bool = False
    _progress: tuple[int, bool] = (0, False)

    def __post_init__(self) -> None:
        self.most_loaded_tokens = most_loaded_tokens(self.request)
        self.most_saved_tokens = most_saved_tokens(self.request)
        self.ttl, self.keep = seconds(self.request, "ttl"), seconds(self.request, "keep")

    def savable_chunks(self, tokens: int) -> int:
        """Of the first `tokens`. Scheduled ones may include guesses, which `num_tokens` leaves out."""
        return self.names.count(min(tokens, self.request.num_tokens, self.most_saved_tokens))

    @property
    def has_foreign_load(self) -> bool:
        return self.external_tokens > self.loaded_tokens

    @property
    def found(self) -> Found | None:
        if self._found is None and self.lookup and self.lookup.found.done():
            self._found = self.lookup.found.result()
        return self._found

    @property
    def route(self) -> Route:
        return found.route if (found := self.found) else Route()

    @property
    def assumed_adapter(self) -> Adapter | None:
        lora = self.request.lora_request
        return (lora.lora_int_id, self.adapter) if lora else None

    def advance(self, chunks: int, scheduled_tokens: int) -> bool:
        """Notes that `chunks` are computed after this step. Returns whether there may be something new to save."""
        if self.awaited_tokens and scheduled_tokens:
            self._has_failed_load = self.request.num_computed_tokens < self.awaited_tokens
            self.awaited_tokens = 0
        earlier, self._progress = self._progress, (chunks, self.found is not None)
        return self._progress != earlier or bool(self.put_off_objects)

    def next_save_tokens(self, scheduled_tokens: int) -> int:
        """Until so many are computed there is nothing new to save, but for recurrent states. Ask after `gather`."""
        if self.may_save and (self.put_off_objects or self.awaited_tokens or not self._progress[1]):
            return 0
        return self.names.next_end(min(self.request.num_computed_tokens + scheduled_tokens, self.request.num_tokens))

    def saved(self, group: int) -> set[int]:
        """After a failed load everything is offered again, which heals the store."""
        found = None if self._has_failed_load else self.found
        return self._sent[group].union((found.held or found.stored)[group] if found else ())

    def unsaved(self, group: Group, chunks: int) -> list[int]:
        """Until the lookup says otherwise, what vLLM's own cache held is taken to be saved."""
        found, prompt = self.found, self.lookup.most if self.lookup else 0
        first, shared = (0, found.attention_chunks) if found else (self.local_tokens // group.chunk_tokens, 0)
        missing = sorted(set(range(first, chunks)) - self.saved(group.number))
        return [chunk for chunk in missing if group.is_worth_saving(chunk, prompt, shared)]

    def gather(
        self, objects: dict[tuple[int, int], list[int]], most_blocks: int, groups: list[Group], keeps: bool = False
    ) -> list[Transfer]:
        """Takes the earliest `objects`, by group and chunk, that fit `most_blocks`. Each unbroken run is a transfer."""
        transfers: list[Transfer] = []
        runs: dict[tuple[int, int], Transfer] = {}
        self.put_off_objects = len(objects)
        full = [group.number for group in groups if group.is_full]
        beside = self._first_link(objects, (full or [groups[0].number])[0])
        for (group, chunk), blocks in sorted(objects.items(), key=lambda item: item[0][1]):
            if (most_blocks := most_blocks - len(blocks)) < 0:
                break
            if (run := runs.pop((group, chunk), None)) is None:
                # The cluster keeps a chain's head for as long as its tail, which only full attention needs.
                # The server's keep covers only the chunks that are named.
                skipped = 0 if keeps or group not in full else max(0, chunk - 1)
                earlier = list(map(self.names.of, range(skipped, chunk))) if group in full else []
                options = SaveOptions(skipped, self.ttl, beside, bool(self.keep))
                run = Transfer(group, earlier, [], options)
                transfers.append(run)
            run.names.append(self.names.of(chunk))
            run.blocks.append(blocks)
            runs[group, chunk + 1] = run
            self._sent[group].add(chunk)
            self.put_off_objects -= 1
        return transfers

    def _first_link(self, objects: Collection[tuple[int, int]], group: int) -> list[bytes]:
        """Where a save begins in the first shard's chain of `group`. Its other chains go to the same rack."""
        if not objects or self.lookup is None:
            return []
        _, chunk = min(objects, key=lambda it: (it[0] != group, it[1]))
        names = [self.names.of(number) for number in range(max(0, chunk - 1), chunk + 1)]
        return object_keys(self.keyspace, self.lookup.shards[group][0], group, names)

    def after_saves(self, action: Callable[[], None]) -> None:
        if (running := next((save for save in self.saves if not save.done()), None)) is None:
            action()
        else:
            running.add_done_callback(lambda _: self.after_saves(action))

"""A prompt's blocks in the cluster. Each holds its tokens' state, and then the stamp of the model that computed it.

Workers with equal facts share one chain of keys for a prompt. If one finds a block there with a foreign stamp, it saves
that prompt in a chain of its own instead, whose keys cover its stamp. Every load looks at both.
"""

from __future__ import annotations

import contextlib
import threading
import time
from collections.abc import Sequence
from typing import NamedTuple

import torch

from ..adapter.errors import log
from ..adapter.identity import Keyspace
from ..adapter.pages import Pages
from ..adapter.staging import Mover, mover_for
from ..adapter.store import SaveOptions, Store
from .interface import BLOCK_TOKENS
from .trial import Trial

#: By the key of each block that one request has read or saved, whether its stamp was close.
Verdicts = dict[bytes, bool]


def shared_keyspace(trial: Trial) -> Keyspace:
    return trial.keyspace.narrow(dtypes=trial.dtypes)


class Chains(NamedTuple):
    shared: list[bytes]
    own: list[bytes]

    @classmethod
    def of(cls, trial: Trial, tokens: Sequence[int], salt: str) -> Chains:
        shared = shared_keyspace(trial).narrow(salt=salt).chain(tokens, BLOCK_TOKENS)
        return cls(shared, list(map(Keyspace().narrow(stamp=trial.stamp.digest).key, shared)))


class Blocks:
    def __init__(self, store: Store) -> None:
        self._store = store
        #: By the size of an object, which autocast may change.
        self._movers: dict[int, Mover] = {}
        self._lock = threading.Lock()
        self._has_warned = False

    def worth_loading(self, trial: Trial, chains: Chains) -> list[list[bytes]]:
        """The heads of those chains that have any."""
        store, size = self._store, trial.object_bytes
        store.show_keyspace(shared_keyspace(trial))
        store.record(chains.shared, BLOCK_TOKENS, size)
        deadline = time.monotonic() + store.costs.lookup_wait(len(chains.own) * BLOCK_TOKENS)
        has_own = store.start_exists(chains.own[:1])
        heads = [chains.shared[: store.worth_loading(chains.shared, size, BLOCK_TOKENS)]]
        with contextlib.suppress(TimeoutError):
            if any(has_own.result(deadline - time.monotonic())):
                heads.insert(0, chains.own[: store.worth_loading(chains.own, size, BLOCK_TOKENS)])
        return sorted(filter(None, heads), key=len, reverse=True)

    def read(self, trial: Trial, keys: list[bytes], verdicts: Verdicts, timeout: float) -> torch.Tensor:
        """The leading blocks that arrive with a close stamp, as (layers, keys and values, heads, tokens, head size)."""
        deadline = time.monotonic() + timeout
        _, heads, _, head_size = trial.states[0].shape
        shape = len(trial.states) // 2, 2, heads, len(keys) * BLOCK_TOKENS, head_size
        state = torch.empty(shape, dtype=trial.stored_dtype, device=trial.states[0].device)
        stamps = trial.stamp.values.new_empty((len(keys), *trial.stamp.values.shape))
        pages, blocks = Pages([_by_block(state), stamps]), [[block] for block in range(len(keys))]
        arrived = self.mover(trial).load(keys, pages, blocks, pages.written(), deadline)
        close = trial.stamp.count_close(stamps[:arrived])
        verdicts |= dict.fromkeys(keys[:close], True)
        if close < arrived:
            verdicts[keys[close]] = False
            self._warn_of_a_stranger()
        return state[..., : close * BLOCK_TOKENS, :]

    def place(self, trial: Trial, chains: Chains, verdicts: Verdicts, *, is_for_keep: bool) -> tuple[list[bytes], int]:
        """The chain to save in, and how many of its blocks are cached. For a keep, it reads their stamps first."""
        found = chains.shared[: len(self._store.match(chains.shared))]
        own = self._count(chains.own) if any(self._store.exists(chains.own[:1])) else 0
        if is_for_keep and (unread := [key for key in found if key not in verdicts]):
            self.read(trial, unread, verdicts, self._store.timeout)
        if own > len(found) or not all(verdicts.get(key, not own) for key in found):
            return chains.own, own
        return chains.shared, len(found)

    def write(
        self, trial: Trial, keys: list[bytes], cached: int, tensors: list[torch.Tensor], options: SaveOptions
    ) -> int:
        """Saves the blocks after the first `cached`, and returns how many are cached then."""
        if list(map(_form, tensors)) != list(map(_form, trial.states)):
            return cached
        states = [_by_block(tensor.to(trial.stored_dtype).contiguous()) for tensor in tensors]
        pages = Pages([*states, trial.stamp.values.repeat(len(keys), 1, 1)])
        blocks = [[block] for block in range(cached, len(keys))]
        deadline = time.monotonic() + self._store.timeout
        options = options._replace(key_space=str(shared_keyspace(trial)))
        cached += self.mover(trial).save(keys, pages, blocks, pages.written(), deadline, options)
        # That counts the blocks that another worker is still sending, and may fail to.
        return self._count(keys[:cached])

    def mover(self, trial: Trial) -> Mover:
        with self._lock:
            if (size := trial.object_bytes) not in self._movers:
                self._movers[size] = mover_for(self._store, trial.states[0].device, size)
            return self._movers[size]

    def close(self) -> None:
        for mover in self._movers.values():
            mover.close()

    def _count(self, keys: list[bytes]) -> int:
        return [*self._store.exists(keys), False].index(False)

    def _warn_of_a_stranger(self) -> None:
        if not self._has_warned:
            self._has_warned = True
            log.warning("kvkeep: another worker of this key space computes other state, so its blocks are not used")


def _form(state: torch.Tensor) -> object:
    """All but its number of tokens."""
    return state.dtype, state.device, state.shape[:2], state.shape[3:]


def _by_block(tensor: torch.Tensor) -> torch.Tensor:
    """Views (…, tokens, head size) as (whole blocks, …, tokens of a block, head size)."""
    blocks = tensor.shape[-2] // BLOCK_TOKENS
    whole = tensor[..., : blocks * BLOCK_TOKENS, :]
    return whole.unflatten(-2, (blocks, BLOCK_TOKENS)).movedim(-3, 0)

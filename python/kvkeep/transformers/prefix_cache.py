"""Loads and saves, under a release of transformers that the guards are known to fit."""

from __future__ import annotations

import contextlib
import threading
import time
from collections.abc import Iterator, Sequence
from typing import Any
from weakref import WeakKeyDictionary

import torch
import transformers
from transformers import DynamicCache

from ..adapter.identity import Keyspace, Unsupported
from ..adapter.pages import Pages
from ..adapter.probe import Reference, tolerance
from ..adapter.settings import Settings, mistaken_seconds
from ..adapter.staging import Mover, mover_for
from ..adapter.store import SaveOptions, Store
from .guards import install_guards, restore_guards, spare_whole_graphs
from .interface import BLOCK_TOKENS, PrefixMismatch
from .model_state import ModelState
from .second_pass import agreed_length, on_copies
from .tracked import TrackedCache, common_length
from .trial import Trial, feed, require_supported


class PrefixCache:
    """Loads and saves the attention state of one sequence at a time. `options` are those of every adapter."""

    def __init__(self, model: Any, masters: str | Sequence[str], **options: Any) -> None:
        settings = Settings.parse({"masters": masters, **options})
        self._model, self._first_form = model, (model.dtype, model.device)
        require_supported(model)
        engine = "transformers", transformers.__version__
        base = Keyspace().narrow(engine=engine, model_id=settings.model_id, block=BLOCK_TOKENS)
        self._state = ModelState(model, base, named=bool(settings.model_id), harmless=settings.harmless)
        self._references: WeakKeyDictionary[Trial, Reference] = WeakKeyDictionary()
        #: By the size of an object, which autocast may change.
        self._movers: dict[int, Mover] = {}
        self._lock = threading.Lock()
        install_guards(self._state.entries)
        spare_whole_graphs(model, self._state.entries)
        self._check_model()
        trial = self._state.trial(thorough=True)
        self._store = Store(settings)
        try:
            self._store.reach()
            keyspace = self._reference(trial).keyspaces()[0] if trial else Keyspace()
            self._store.announce(f"transformers {transformers.__version__}", keyspace, model.name_or_path)
            if trial:
                self._mover(trial)
        except BaseException:
            self._store.close()
            raise

    def load(self, input_ids: torch.Tensor | Sequence[int], *, salt: str = "") -> DynamicCache:
        """The longest cached prefix, which is empty on a miss. It never holds the last token."""
        _check_salt(salt)
        self._check_model()
        restore_guards(self._state.entries)
        spare_whole_graphs(self._model, self._state.entries)
        prompt = _tokens(input_ids)
        trial = self._state.trial()
        keys = self._match(trial, prompt, salt)
        # Only a hit needs every weight read before the first token.
        if keys and trial is not (trial := self._state.trial(thorough=True)):
            keys = self._match(trial, prompt, salt)
        past = TrackedCache(self._state, self._store.costs)
        if not trial or not keys:
            return past
        deadline = time.monotonic() + self._store.costs.load_timeout(len(keys) * BLOCK_TOKENS)
        _, heads, _, head_size = trial.states[0].shape
        shape = len(trial.states) // 2, 2, heads, len(keys) * BLOCK_TOKENS, head_size
        state = torch.empty(shape, dtype=trial.stored_dtype, device=trial.states[0].device)
        pages = Pages([_by_block(state)])
        blocks = [[block] for block in range(len(keys))]
        if loaded := self._mover(trial).load(keys, pages, blocks, pages.written(), deadline):
            past.fill(state[..., : loaded * BLOCK_TOKENS, :], prompt, trial)
        return past

    def save(
        self,
        token_ids: torch.Tensor | Sequence[int],
        past: DynamicCache,
        *,
        salt: str = "",
        ttl: float | None = None,
        keep: float | None = None,
    ) -> int:
        """Saves the whole blocks of `token_ids` that plain calls have put in `past`. Returns the tokens now cached.

        If this call's `keep` is declined, it returns 0.
        """
        _check_salt(salt)
        if mistake := mistaken_seconds("ttl", ttl) or mistaken_seconds("keep", keep):
            raise ValueError(mistake)
        if not isinstance(past, TrackedCache) or past.model_state is not self._state:
            raise ValueError("`past` must come from this PrefixCache's `load`, which keeps track of what fills it")
        known = past.verify()
        if (trial := past.trial) is None:
            return 0
        tokens = _tokens(token_ids)
        agreed = common_length(known, tokens)
        keyspace = self._keyspaces(trial)[0]
        keys = _chain(keyspace, tokens[: past.plain_length if 0 < agreed == len(known) else agreed], salt)
        cached, end = len(self._store.match(keys)), len(keys) * BLOCK_TOKENS
        if cached < len(keys) and agreed < end:
            past = self._recompute(past, trial, tokens[:end], cached * BLOCK_TOKENS, salt) or past
            keys = keys[: common_length(past.verify(), tokens) // BLOCK_TOKENS]
        if cached < len(keys) and past.sure_length < (end := len(keys) * BLOCK_TOKENS):
            past, end = self._make_sure(past, trial, tokens[:end], cached * BLOCK_TOKENS, salt)
            keys = keys[: end // BLOCK_TOKENS]
        life = self._store.life(ttl) if cached < len(keys) else None
        # The known tokens are those that every beam shares.
        tensors = [tensor[:1] for tensor in past.tensors()]
        if cached < len(keys) and list(map(_form, tensors)) == list(map(_form, trial.states)):
            pages = Pages([_by_block(tensor.to(trial.stored_dtype).contiguous()) for tensor in tensors])
            blocks = [[block] for block in range(cached, len(keys))]
            deadline = time.monotonic() + self._store.timeout
            cached += self._mover(trial).save(keys, pages, blocks, pages.written(), deadline, SaveOptions(ttl=ttl))
            # That counts the blocks that another worker is still sending, and may fail to.
            cached = [*self._store.exists(keys[:cached]), False].index(False)
        if cached and (seconds := max(keep or 0, self._store.settings.keep or 0)):
            self._store.renew_keep(keys[:cached])
            is_kept = not keep or self._store.keep(keys[:cached], life.fit(keep) if life else keep)
            if not (is_kept and self._reference(trial).keep(keyspace, seconds)) and keep:
                return 0
        return cached * BLOCK_TOKENS

    def _make_sure(
        self, past: TrackedCache, trial: Trial, tokens: Sequence[int], cached: int, salt: str
    ) -> tuple[TrackedCache, int]:
        """For state that was computed beside another thread. A cache, and how many of its positions may be saved."""
        if (second := self._recompute(past, trial, tokens, cached, salt, is_second=True)) is None:
            return past, past.sure_length
        if second.sure_length == len(tokens):
            return second, len(tokens)
        return second, agreed_length(past, second, cached, len(tokens), tolerance(trial.rounding))

    def _recompute(
        self, past: TrackedCache, trial: Trial, tokens: Sequence[int], cached: int, salt: str, is_second: bool = False
    ) -> TrackedCache | None:
        """Runs the tokens that `generate` decoded unchecked, or all that are not sure, through one checked pass."""
        with past.autocast(), self._surviving_failure():
            if self._state.look() != trial.keyspace:
                return None
            sources = [past.known_part(is_sure=is_second)]
            if cached > sources[0].get_seq_length():
                # Or each turn of a long talk on one cache would compute all the turns before it.
                sources.append(self.load(tokens, salt=salt))
            source = max(sources, key=TrackedCache.get_seq_length)
            ids = torch.tensor([tokens[source.get_seq_length() :]], device="cpu")
            with on_copies(source, self._state.snapshot(trial.keyspace)) if is_second else contextlib.nullcontext():
                feed(self._state.entries[0], ids, source)
            if source.trial is trial and source.known_tokens() == tokens:
                return source
        return None

    @contextlib.contextmanager
    def _surviving_failure(self) -> Iterator[None]:
        """The caller did not ask for the pass, which may lack memory, or be one that the model can't make."""
        try:
            yield
        except PrefixMismatch:
            pass
        except Exception as error:
            self._state.warn(f"tokens that `save` could not compute again ({type(error).__name__})")

    def close(self) -> None:
        for mover in self._movers.values():
            mover.close()
        self._store.close()

    def __enter__(self) -> PrefixCache:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _check_model(self) -> None:
        if self._model.training:
            raise Unsupported("dropout makes the cache random; call model.eval()")
        if (self._model.dtype, self._model.device) != self._first_form:
            raise Unsupported("the model's data type or device changed; make a new PrefixCache")

    def _keyspaces(self, trial: Trial) -> list[Keyspace]:
        keyspaces = self._reference(trial).keyspaces()
        self._store.show_keyspace(keyspaces[0])
        return keyspaces

    def _reference(self, trial: Trial) -> Reference:
        with self._lock:
            if trial not in self._references:
                keyspace = trial.keyspace.narrow(dtypes=trial.dtypes)
                self._references[trial] = Reference(self._store, keyspace, trial.states, trial.rounding)
            return self._references[trial]

    def _mover(self, trial: Trial) -> Mover:
        with self._lock:
            if (size := trial.object_bytes) not in self._movers:
                self._movers[size] = mover_for(self._store, trial.states[0].device, size)
            return self._movers[size]

    def _match(self, trial: Trial | None, prompt: Sequence[int], salt: str) -> list[bytes]:
        chains = [_chain(keyspace, prompt[:-1], salt) for keyspace in self._keyspaces(trial)] if trial else [[]]
        keys = max(chains, key=lambda chain: len(self._store.match(chain))) if len(chains) > 1 else chains[0]
        self._store.record(keys, BLOCK_TOKENS, trial.object_bytes if trial else 0)
        return keys[: self._store.worth_loading(keys, trial.object_bytes, BLOCK_TOKENS)] if trial else []


def _chain(keyspace: Keyspace, tokens: Sequence[int], salt: str) -> list[bytes]:
    return keyspace.narrow(salt=salt).chain(tokens, BLOCK_TOKENS)


def _check_salt(salt: object) -> None:
    if not isinstance(salt, str):
        raise TypeError(f"`salt` must be a str, not {type(salt).__name__}")


def _form(state: torch.Tensor) -> object:
    """All but its number of tokens."""
    return state.dtype, state.device, state.shape[:2], state.shape[3:]


def _by_block(tensor: torch.Tensor) -> torch.Tensor:
    """Views (…, tokens, head size) as (whole blocks, …, tokens of a block, head size)."""
    blocks = tensor.shape[-2] // BLOCK_TOKENS
    whole = tensor[..., : blocks * BLOCK_TOKENS, :]
    return whole.unflatten(-2, (blocks, BLOCK_TOKENS)).movedim(-3, 0)


def _tokens(ids: torch.Tensor | Sequence[int]) -> Sequence[int]:
    if not isinstance(ids, torch.Tensor):
        return list(map(int, ids))
    if ids.dim() not in (1, 2) or ids.numel() != ids.shape[-1]:
        raise ValueError(f"expected one sequence of token ids, not shape {tuple(ids.shape)}")
    return list(ids.flatten().tolist())

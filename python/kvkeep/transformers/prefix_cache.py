"""Loads and saves, under a release of transformers that the guards are known to fit."""

from __future__ import annotations

import contextlib
from collections.abc import Iterator, Sequence
from typing import Any

import torch
import transformers
from transformers import DynamicCache

from ..adapter.errors import or_without_cache
from ..adapter.identity import Keyspace, Unsupported
from ..adapter.settings import Settings, mistaken_seconds
from ..adapter.store import SaveOptions, Store
from .blocks import Blocks, Chains, shared_keyspace
from .guards import install_guards, restore_guards, spare_whole_graphs
from .interface import BLOCK_TOKENS, PrefixMismatch
from .model_state import ModelState
from .tracked import TrackedCache, common_length
from .trial import Trial, feed, require_supported
from .uncached import Uncached


class PrefixCache:
    """Loads and saves the attention state of one sequence at a time. `options` are those of every adapter."""

    def __init__(self, model: Any, masters: str | Sequence[str], **options: Any) -> None:
        settings = Settings.parse({"masters": masters, **options})
        self._model, self._first_form = model, (model.dtype, model.device)
        with or_without_cache(lambda: setattr(self, "__class__", Uncached)):
            self._start(model, settings)

    def load(self, input_ids: torch.Tensor | Sequence[int], *, salt: str = "") -> DynamicCache:
        """The longest cached prefix, which is empty on a miss. It never holds the last token."""
        _check_salt(salt)
        self._check_model()
        restore_guards(self._state.entries)
        spare_whole_graphs(self._model, self._state.entries)
        prompt = _tokens(input_ids)
        trial = self._state.trial()
        heads = self._match(trial, prompt, salt)
        # Only a hit needs every weight read before the first token.
        if heads and trial is not (trial := self._state.trial(thorough=True)):
            heads = self._match(trial, prompt, salt)
        past = TrackedCache(self._state, self._store.costs)
        for keys in heads:
            if trial and (length := len(keys) * BLOCK_TOKENS) > past.get_seq_length():
                state = self._blocks.read(trial, keys, past.verdicts, self._store.costs.load_timeout(length))
                if state.shape[-2] > past.get_seq_length():
                    past.fill(state, prompt, trial)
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
        chains = Chains.of(trial, tokens[: past.plain_length if 0 < agreed == len(known) else agreed], salt)
        verdicts, is_for_keep = past.verdicts, bool(keep or self._store.settings.keep)
        keys, cached = self._blocks.place(trial, chains, verdicts, is_for_keep=is_for_keep)
        end = len(keys) * BLOCK_TOKENS
        if cached < len(keys) and agreed < end:
            past = self._recompute(past, trial, tokens[:end], cached * BLOCK_TOKENS, salt) or past
            keys = keys[: max(cached, common_length(past.verify(), tokens) // BLOCK_TOKENS)]
        life = self._store.life(ttl) if cached < len(keys) else None
        if cached < len(keys):
            # The known tokens are those that every beam shares.
            tensors, options = [it[:1] for it in past.tensors()], SaveOptions(ttl=ttl, is_for_keep=is_for_keep)
            found, cached = cached, self._blocks.write(trial, keys, cached, tensors, options)
            verdicts |= dict.fromkeys(keys[found:cached], True)
        if cached and is_for_keep:
            self._store.renew_keep(keys[:cached])
            if keep and not self._store.keep(keys[:cached], life.fit(keep) if life else keep):
                return 0
        return cached * BLOCK_TOKENS

    def _start(self, model: Any, settings: Settings) -> None:
        require_supported(model)
        engine = "transformers", transformers.__version__
        base = Keyspace().narrow(engine=engine, model_id=settings.model_id, block=BLOCK_TOKENS)
        if not settings.model_id:
            base = base.narrow(revision=1)
        self._state = ModelState(model, base, named=bool(settings.model_id), harmless=settings.harmless)
        install_guards(self._state.entries)
        spare_whole_graphs(model, self._state.entries)
        self._check_model()
        trial = self._state.trial(thorough=True)
        self._store = Store(settings)
        self._blocks = Blocks(self._store)
        try:
            self._store.reach()
            keyspace = shared_keyspace(trial) if trial else Keyspace()
            self._store.announce(f"transformers {transformers.__version__}", keyspace, model.name_or_path)
            if trial:
                self._blocks.mover(trial)
        except BaseException:
            self._store.close()
            raise

    def _recompute(
        self, past: TrackedCache, trial: Trial, tokens: Sequence[int], cached: int, salt: str
    ) -> TrackedCache | None:
        """Runs the tokens that `generate` decoded unchecked through one checked pass."""
        with past.autocast(), self._surviving_failure():
            if self._state.look() != trial.keyspace:
                return None
            sources = [past.known_part()]
            if cached > sources[0].get_seq_length():
                # Or each turn of a long talk on one cache would compute all the turns before it.
                sources.append(self.load(tokens, salt=salt))
            source = max(sources, key=TrackedCache.get_seq_length)
            ids = torch.tensor([tokens[source.get_seq_length() :]], device="cpu")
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
        self._blocks.close()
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

    def _match(self, trial: Trial | None, prompt: Sequence[int], salt: str) -> list[list[bytes]]:
        return self._blocks.worth_loading(trial, Chains.of(trial, prompt[:-1], salt)) if trial else []


def _check_salt(salt: object) -> None:
    if not isinstance(salt, str):
        raise TypeError(f"`salt` must be a str, not {type(salt).__name__}")


def _tokens(ids: torch.Tensor | Sequence[int]) -> Sequence[int]:
    if not isinstance(ids, torch.Tensor):
        return list(map(int, ids))
    if ids.dim() not in (1, 2) or ids.numel() != ids.shape[-1]:
        raise ValueError(f"expected one sequence of token ids, not shape {tuple(ids.shape)}")
    return list(ids.flatten().tolist())

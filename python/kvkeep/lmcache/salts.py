"""The salt and the model name that our vLLM connector gives LMCache, and how LMCache's prefetch finds them.

That connector replaces each request's salt with a digest, and adds to the model's name. A router asks LMCache's server
for a prefetch by the caller's own salt and the plain name, so the server has to make the same, from the engine's key
space. The connector sends that with each lookup. The server also notes it in the cluster, for servers that have yet to
see a lookup.
"""

from __future__ import annotations

import re
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from typing import Any

from ..adapter.errors import never_raises
from ..adapter.identity import Keyspace
from ..adapter.intercept import intercept
from ..adapter.store import Store, shown_name

#: The digest of the engine's key space, in hex.
KEYSPACE_HINT = "lmcache.hint.kvkeep_key_space"
#: The name under which the engine serves its model.
MODEL_HINT = "lmcache.hint.kvkeep_model"
#: In the model's name, and not in the salt, which an engine's callers choose.
_MARK = "#kvkeep-"
_SHORT_DIGITS = len(str(Keyspace()))


def marked_name(model: str, layout: Keyspace) -> str:
    """An LMCache server keeps one layout for each name, so engines that lay their state out differently need two."""
    return f"{model}{_MARK}{layout}"


def is_marked(key: str) -> bool:
    """Whether a key, `model@rank@group@chunk@salt`, came from our connector."""
    return _MARK in key.partition("@")[0]


def key_space_of(key: str) -> str | None:
    """The id of the engine that made a key, which ends its salt."""
    return key.rpartition("-")[2] if is_marked(key) else None


def without_path(key: str) -> str:
    """The model's own name is its path as a rule. Our connector's salt knows the weights by their contents."""
    return key[key.partition("@")[0].rindex(_MARK) :] if is_marked(key) else key


def salt_for(
    keyspace: Keyspace,
    cache_salt: str | None,
    adapter: str | None = None,
    media: Sequence[object] = (),
    embeddings: object = False,
) -> str:
    """The defaults are those of a plain prompt, which is all that a prefetch can describe."""
    facts = keyspace.narrow(salt=cache_salt or None, adapter=adapter, media=media, embeddings=embeddings)
    return f"{facts.digest.hex()}-{keyspace}"


def shown_salt(salt: str) -> str:
    """Enough of one of ours to tell it from the others, and too little to make a key."""
    return re.sub("^([0-9a-f]{12})[0-9a-f]{52}-", r"\1-", salt)


class PrefetchSalts:
    """In LMCache's server. A wrong key space can only make a prefetch find nothing, or state that no one then uses."""

    def __init__(self, store: Store, notes: Keyspace, is_hosted: bool) -> None:
        self._store = store
        self._notes = notes.narrow(note="the engine's key space")
        #: By the model's plain name: the key space and the marked name of the engine that last looked it up.
        #: Empty for an engine that uses LMCache's own connector.
        self._engines: dict[str, str] = {}
        #: The served name of each engine's key space, by the key space's short form.
        self._served_names: dict[str, str] = {}
        self._thread = ThreadPoolExecutor(1, "kvkeep-notes")
        self._wrappers = ExitStack()
        if is_hosted:
            from lmcache.v1.multiprocess.cache_control.prefetch_service import PrefetchService
            from lmcache.v1.multiprocess.kv_load_policy import DefaultKVLoadPolicy

            self._wrappers.callback(intercept(DefaultKVLoadPolicy, "should_load", self._note_lookup))
            self._wrappers.callback(intercept(PrefetchService, "submit", self._prefetch))

    def count(self, keys: Sequence[str], found: int) -> None:
        """Has the cluster's status count one request's lookup under its engine's key space, which ends its salt."""
        if keys and (name := self._served_names.get(keyspace := keys[0].rpartition("-")[2])):
            self._store.client.count_key_space(name, keyspace, found, len(keys) - found)

    def close(self) -> None:
        self._wrappers.close()
        self._thread.shutdown(wait=False, cancel_futures=True)

    def _note_lookup(self, should_load: Callable[[Any, Any], bool], policy: Any, lookup: Any) -> bool:
        hint = (hints := lookup.request_configs or {}).get(KEYSPACE_HINT)
        model, mark, _ = lookup.model_name.partition(_MARK)
        engine = f"{hint} {lookup.model_name}" if mark else ""
        if engine and engine != self._engines.get(model):
            self._thread.submit(self._store.replace_note, self._notes.key(model), engine.encode())
        self._engines[model] = engine
        if engine and hint:
            self._served_names[str(hint)[:_SHORT_DIGITS]] = shown_name(str(hints.get(MODEL_HINT) or model))
        return should_load(policy, lookup)

    def _prefetch(
        self,
        submit: Callable[..., Any],
        service: Any,
        model_name: str,
        world_size: int,
        token_ids: list[int],
        cache_salt: str,
        *args: Any,
        **kwargs: Any,
    ) -> Any:
        name, salt = self._as_the_engine_asks(model_name, cache_salt) or (model_name, cache_salt)
        return submit(service, name, world_size, token_ids, salt, *args, **kwargs)

    @never_raises(None)
    def _as_the_engine_asks(self, model: str, cache_salt: str) -> tuple[str, str] | None:
        if (engine := self._engines.get(model)) is None:
            engine = (self._store.read_note(self._notes.key(model)) or b"").decode()
        digest, _, name = engine.partition(" ")
        return (name, salt_for(Keyspace(bytes.fromhex(digest)), cache_salt)) if engine else None

"""Lets LMCache's prefetch find what our vLLM connector has saved.

That connector replaces each request's salt with a digest. A router asks LMCache's server for a prefetch by the caller's
own salt, so the server has to make the same digest, from the engine's key space. The connector sends that with each
lookup. The server also notes it in the cluster, for servers that have yet to see a lookup.
"""

from __future__ import annotations

from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from typing import Any

from ..adapter.errors import never_raises
from ..adapter.identity import Keyspace
from ..adapter.intercept import intercept
from ..adapter.store import Store

#: The digest of the engine's key space, in hex.
KEYSPACE_HINT = "lmcache.hint.kvkeep_key_space"


def salt_for(
    keyspace: Keyspace,
    cache_salt: str | None,
    adapter: str | None = None,
    media: Sequence[object] = (),
    embeddings: object = False,
) -> str:
    """The defaults are those of a plain prompt, which is all that a prefetch can describe."""
    return keyspace.narrow(salt=cache_salt or None, adapter=adapter, media=media, embeddings=embeddings).digest.hex()


class PrefetchSalts:
    """In LMCache's server. A wrong key space can only make a prefetch find nothing, or state that no one then uses."""

    def __init__(self, store: Store, notes: Keyspace, is_hosted: bool) -> None:
        self._store = store
        self._notes = notes.narrow(note="the engine's key space")
        #: By model. None for an engine that uses LMCache's own connector.
        self._engines: dict[str, str | None] = {}
        self._thread = ThreadPoolExecutor(1, "kvkeep-notes")
        self._wrappers = ExitStack()
        if is_hosted:
            from lmcache.v1.multiprocess.cache_control.prefetch_service import PrefetchService
            from lmcache.v1.multiprocess.kv_load_policy import DefaultKVLoadPolicy

            self._wrappers.callback(intercept(DefaultKVLoadPolicy, "should_load", self._note_lookup))
            self._wrappers.callback(intercept(PrefetchService, "submit", self._prefetch))

    def close(self) -> None:
        self._wrappers.close()
        self._thread.shutdown(wait=False, cancel_futures=True)

    def _note_lookup(self, should_load: Callable[[Any, Any], bool], policy: Any, lookup: Any) -> bool:
        hint = (lookup.request_configs or {}).get(KEYSPACE_HINT)
        digest = hint if isinstance(hint, str) else None
        if digest and digest != self._engines.get(lookup.model_name):
            self._thread.submit(self._store.replace_note, self._notes.key(lookup.model_name), digest.encode())
        self._engines[lookup.model_name] = digest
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
        salt = self._engines_salt(model_name, cache_salt) or cache_salt
        return submit(service, model_name, world_size, token_ids, salt, *args, **kwargs)

    @never_raises(None)
    def _engines_salt(self, model_name: str, cache_salt: str) -> str | None:
        if model_name in self._engines:
            digest = self._engines[model_name]
        else:
            digest = self._store.read_note(self._notes.key(model_name)).decode()
        return salt_for(Keyspace(bytes.fromhex(digest)), cache_salt) if digest else None

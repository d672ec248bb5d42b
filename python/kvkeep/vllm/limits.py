"""A request's own limits on the cache, in its `kv_transfer_params`. Both connectors take vLLM's and LMCache's words."""

from __future__ import annotations

import sys
from typing import Any

from ..adapter.errors import log
from ..adapter.settings import mistaken_seconds


def most_saved_tokens(request: Any) -> int:
    """Nothing that depends on a later token may be stored."""
    if seconds(request, "ttl") == 0 or _is_beam(request):
        return 0
    return _limit(request, "lmcache.skip_save", "max_offload_tokens", "lmcache.max_offload_tokens")


def most_loaded_tokens(request: Any) -> int:
    """Beyond those that vLLM's own cache holds."""
    return _limit(request, "lmcache.skip_load", "max_load_tokens")


def seconds(request: Any, option: str) -> float | None:
    """Its own "ttl" or "keep". One that makes no sense is 0."""
    if mistake := mistaken_seconds(option, value := (request.kv_transfer_params or {}).get(f"kvkeep.{option}")):
        log.warning("kvkeep: a request's %s, so it is taken as 0", mistake)
    return 0 if mistake else value


def _is_beam(request: Any) -> bool:
    """vLLM's server runs each step of a beam search as a request of its own, and drops the caller's limits."""
    return request.max_tokens == 1 and "-beam-" in request.request_id and not request.kv_transfer_params


def _limit(request: Any, switch: str, *names: str) -> int:
    params = request.kv_transfer_params or {}
    limits = [params[name] for name in names if params.get(name) is not None]
    if not all(type(limit) is int and limit >= 0 for limit in limits):
        # vLLM's own connectors ignore it, and store what the caller may have meant to keep out.
        log.warning("kvkeep: %s must be a whole number of tokens, so it is taken as 0", names[0])
        return 0
    return 0 if params.get(switch) else min(limits, default=sys.maxsize)

"""A request's own limits on the cache, in its `kv_transfer_params`. Both connectors take vLLM's and LMCache's words."""

from __future__ import annotations

import re
import sys
from typing import Any

from ..adapter.errors import log, warn_once
from ..adapter.settings import mistaken_seconds

#: The ids that vLLM's server gives to requests of the endpoints that generate, and take no `kv_transfer_params`.
_MUTE_ENDPOINT = re.compile(r"(\d+_)?(generative-scoring|decision|transcribe|translate)-")


def most_saved_tokens(request: Any) -> int:
    """Nothing that depends on a later token may be stored."""
    if _may_have_lost_limits(request):
        warn_once("beam searches, and requests to endpoints that take no kv_transfer_params, are not saved")
        return 0
    if seconds(request, "ttl") == 0:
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


def _may_have_lost_limits(request: Any) -> bool:
    """vLLM's server drops the caller's limits from these in silence. Each step of a beam search is a request."""
    if request.kv_transfer_params:
        return False
    is_beam = request.max_tokens == 1 and "-beam-" in request.request_id
    return bool(is_beam or request.pooling_params is not None or _MUTE_ENDPOINT.match(request.request_id))


def _limit(request: Any, switch: str, *names: str) -> int:
    params = request.kv_transfer_params or {}
    limits = [params[name] for name in names if params.get(name) is not None]
    if not all(type(limit) is int and limit >= 0 for limit in limits):
        # vLLM's own connectors ignore it, and store what the caller may have meant to keep out.
        log.warning("kvkeep: %s must be a whole number of tokens, so it is taken as 0", names[0])
        return 0
    return 0 if params.get(switch) else min(limits, default=sys.maxsize)

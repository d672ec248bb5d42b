"""What a request can bring that changes its state, and that its names don't cover.

tests/engines/inputs/vllm.txt lists all that vLLM reads from a request, with why each is safe.
"""

from __future__ import annotations

from typing import Any

from ..adapter.errors import warn_once
from ..adapter.intercept import find_caller

_SHIFT = "mrope_position_delta"


def unnamed_input(request: Any) -> str | None:
    """A request that has one is neither loaded nor saved."""
    if _transfer_params(request).get(_SHIFT):
        return _SHIFT
    if request.pooling_params and "compressed_token_type_ids" in (request.pooling_params.extra_kwargs or {}):
        return "token types"
    return None


def clean_transfer_params(request: Any) -> None:
    """Call it as the request arrives. What vLLM reads only if there is a connector must not hurt the engine."""
    if not isinstance(request.kv_transfer_params, dict | None):
        warn_once("a request whose kv_transfer_params are not an object is not saved")
        request.kv_transfer_params = {"max_offload_tokens": 0}
    # Only a connector that hands state over needs the shift, and vLLM does not check its range.
    if _SHIFT in (params := _transfer_params(request)) and _is_kvkeeps(find_caller("SchedulerInterface").connector):
        del params[_SHIFT]


def _is_kvkeeps(connector: Any) -> bool:
    if children := getattr(connector, "_connectors", None):
        return all(map(_is_kvkeeps, children))
    return any(kind.__module__.startswith("kvkeep.") for kind in type(connector).__mro__)


def _transfer_params(request: Any) -> dict[str, Any]:
    """Those that the workers read. A streaming session replaces them with each input."""
    params = ((request.sampling_params and request.sampling_params.extra_args) or {}).get("kv_transfer_params")
    return params if isinstance(params, dict) else {}

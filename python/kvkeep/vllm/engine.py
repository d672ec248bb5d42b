"""What the connector takes from vLLM beyond the connector interface, and the releases for which that is known."""

from __future__ import annotations

import inspect
from collections.abc import Callable
from typing import Any

import vllm

from ..adapter.identity import require_version

require_version("vLLM", vllm.__version__, oldest="0.32", newest="0.36")


def find_caller(class_name: str) -> Any:
    """The nearest object of that class whose method is running, or None.

    vLLM hands a connector neither the model nor the engine, but it makes the connector from within them.
    """
    frame = inspect.currentframe()
    while frame := frame and frame.f_back:
        owner = frame.f_locals.get("self")
        if any(kind.__name__ == class_name for kind in type(owner).__mro__):
            return owner
    return None


def intercept(owner: Any, method: str, wrapper: Callable[..., Any]) -> None:
    """From now on `owner.method(…)` is `wrapper(the original, …)`."""
    original = getattr(owner, method)
    setattr(owner, method, lambda *args, **kwargs: wrapper(original, *args, **kwargs))


def layer_specs(group: Any) -> dict[str, Any]:
    """Each layer of a KV cache group, with the description of its cache. A pipeline stage may have none."""
    if hasattr(group, "kv_cache_specs"):
        return dict(group.kv_cache_specs)
    spec = group.kv_cache_spec
    return {name: getattr(spec, "kv_cache_specs", {}).get(name, spec) for name in group.layer_names}


def wants_every_token(request: Any) -> bool:
    """Whether the request must compute its whole prompt, as for the prompt's log-probabilities."""
    if hasattr(request, "skip_reading_external_kv"):
        return bool(request.skip_reading_external_kv)
    return bool(request.skip_reading_prefix_cache)

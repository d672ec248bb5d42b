"""What the connector takes from vLLM beyond the connector interface, and the releases for which that is known."""

from __future__ import annotations

from typing import Any

import vllm

from ..adapter.releases import Release

RELEASE = Release("vLLM", vllm.__version__, oldest="0.32", newest="0.36")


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

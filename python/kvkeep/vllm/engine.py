"""What the connector takes from vLLM beyond the connector interface, and the releases for which that is known."""

from __future__ import annotations

import math
from typing import Any

import vllm

from ..adapter.errors import log
from ..adapter.intercept import find_caller
from ..adapter.releases import Release

RELEASE = Release("vLLM", vllm.__version__, tested=("0.31.0", "0.32.0", "0.33.0", "0.34.0", "0.35.0", "0.36.0"))
#: The methods of speculative decoding that keep no KV cache of their own, and so change no key.
_STATELESS_DRAFTERS = ("ngram", "ngram_gpu", "suffix")


def layer_specs(group: Any) -> dict[str, Any]:
    """Each layer of a KV cache group, with the description of its cache. A pipeline stage may have none."""
    if hasattr(group, "kv_cache_specs"):
        return dict(group.kv_cache_specs)
    spec = group.kv_cache_spec
    return {name: getattr(spec, "kv_cache_specs", {}).get(name, spec) for name in group.layer_names}


def context_shards(config: Any, group: Any) -> int:
    """Over how many ranks context parallelism spreads the tokens of each of a KV cache group's blocks."""
    is_sharded = any(spec.dcp_sharded for spec in layer_specs(group).values())
    return int(config.parallel_config.decode_context_parallel_size) if is_sharded else 1


def tp_replicas(config: Any, group: Any) -> int:
    """How many neighbouring ranks hold the same bytes of a KV cache group, as under MLA. Recurrent layers differ."""
    ranks = config.parallel_config.tensor_parallel_size if context_shards(config, group) == 1 else 1
    specs = layer_specs(group).values()
    shards = (hasattr(spec, "num_kv_heads") and getattr(spec, "max_tp_shards", None) for spec in specs)
    return math.gcd(ranks, *(max(1, ranks // (count or ranks)) for count in shards))


def wants_every_token(request: Any) -> bool:
    """Whether the request must compute its whole prompt, as for the prompt's log-probabilities."""
    if hasattr(request, "skip_reading_external_kv"):
        return bool(request.skip_reading_external_kv)
    return bool(request.skip_reading_prefix_cache)


def dies_of_loads(config: Any, scheduler: Any) -> bool:
    """vLLM has no routed experts for a loaded block. Some releases end when any later request asks for them."""
    is_on = config.aux_output_config.enable_return_routed_experts
    return bool(is_on) and not hasattr(scheduler.aux_output_connector, "cap_external_hit")


def recompute_failed_loads(connector: Any) -> None:
    """Call it while the connector is made. The scheduler reads the outermost connector's policy just afterwards."""
    transfer = (find_caller("MultiConnector") or connector)._kv_transfer_config
    if transfer.kv_load_failure_policy != "recompute":
        log.warning(
            "kvkeep: kv_load_failure_policy=%r would turn a cache miss into a failed request, so it is 'recompute'",
            transfer.kv_load_failure_policy,
        )
        transfer.kv_load_failure_policy = "recompute"


def fewest_computed_tokens(config: Any) -> int:
    """What a hit must leave of a prompt. The last token is needed for its logits.

    With a draft, vLLM pads a lone token with empty guesses, and then often samples a wrong token.
    """
    return 2 if config.num_speculative_tokens else 1


def has_draft(config: Any) -> bool:
    """Whether a draft model's layers share the KV cache."""
    return config.speculative_config is not None and config.speculative_config.method not in _STATELESS_DRAFTERS


def models_of(worker: Any) -> dict[str, Any]:
    if worker is None:
        return {}
    models = {"model": worker.get_model(), "draft": worker.get_draft_model()}
    return {name: model for name, model in models.items() if model is not None}


def may_hide_nans(config: Any) -> bool:
    """Otherwise a NaN that has spread shows in the state itself, and in all that is computed from it."""
    is_plain_cache = config.cache_config.cache_dtype in ("auto", "float16", "bfloat16")
    return bool(config.model_config.quantization) or not is_plain_cache


def is_embedded() -> bool:
    """Whether the user's program holds the engine in its own process. Ask while the engine is being built."""
    return type(find_caller("EngineCore")).__name__ == "EngineCore"

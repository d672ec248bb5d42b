"""What the engine's calls to its workers are known to leave alone. Any other call may have changed anything."""

from __future__ import annotations

#: Starts the name of each method that a connector adds to the workers.
OWN_PREFIX = "kvkeep_"

#: Tells the workers which block is for the `Canary`.
CANARY_METHOD = f"{OWN_PREFIX}place_canary"

#: The method of the engine itself that `route` calls.
MATCH_METHOD = f"{OWN_PREFIX}cached_tokens"

#: They run the model on no request's tokens.
DUMMY_STEPS = ("execute_dummy_batch", "probe_forward")

_HARMLESS = {
    *("execute_model", "sample_tokens", "take_draft_token_ids", *DUMMY_STEPS),
    *("check_health", "list_loras"),
    *("synchronize_device", "reset_mm_cache", "reset_encoder_cache", "set_kv_cache_reclaimable", "flush_aux_output"),
}
_ADAPTERS = {"add_lora", "remove_lora", "pin_lora"}
_QUESTIONS = {
    *("get_supported_tasks", "get_kv_connector_handshake_metadata", "get_model_inspection", "get_encoder_timing_stats"),
    *("profile", "compute_weight_checksums", "has_incomplete_weight_update", "supports_draft_weight_updates"),
}


def leaves_weights_alone(method: object) -> bool:
    return isinstance(method, str) and (method in _HARMLESS or method.startswith(OWN_PREFIX))


def leaves_cache_alone(method: object) -> bool:
    return leaves_weights_alone(method) or (isinstance(method, str) and method in _ADAPTERS | _QUESTIONS)


def accept_method(finish_method: str) -> str:
    """The name under which vLLM's worker has `Tables.accept_changes`."""
    return f"{finish_method}_accept_changes"


def idle_method(finish_method: str) -> str:
    """The same for `Inspector`'s note of the KV cache, as an engine goes idle."""
    return f"{finish_method}_go_idle"

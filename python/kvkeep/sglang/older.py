"""What differs in SGLang 0.5, which llm-d and Dynamo pin. Where it lacks a safeguard, less is cached."""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

import sglang
import torch
from sglang.srt.distributed import communication_op, parallel_state
from sglang.srt.managers import mm_schedule
from sglang.srt.mem_cache import hicache_storage
from sglang.srt.runtime_context import get_context

from ..adapter.identity import Unsupported
from ..adapter.settings import Settings

IS_OLDER: bool = sglang.__version__.startswith("0.")
#: Whether a page's hash holds only 30 bits of an image's, so that two images can have one name.
HAS_SHORT_MEDIA_HASHES: bool = sglang.__version__.startswith("0.5.21")


def complete(config: Any, settings: Settings) -> None:
    """Gives a backend's configuration the fields that came later."""
    if not IS_OLDER:
        return
    if settings.keep:
        raise Unsupported('"keep" needs SGLang 1.0, whose ranks agree on which saves have failed')
    later = {"unified_suffixes": None, "unified_pool_plans": None, "kv_sharded_store": False}
    later |= {"is_rank_replicated": config.is_mla_model}
    vars(config).update({"dcp_rank": 0, "dcp_size": 1} | vars(config) | later)


def require_known_shards() -> None:
    """SGLang 0.5.21 does not tell a backend which tokens a rank holds."""
    if IS_OLDER and get_context().resolved_server_args_dict()["dcp_size"] > 1:
        raise Unsupported("context parallelism needs SGLang 1.0")


def watch_messages(scheduler: Any, wrap: Callable[..., None], on_message: Callable[..., Any]) -> None:
    """`wrap` is as `intercept`. In SGLang 0.5 they pass through a dispatcher, which is made after the backend."""

    def make_dispatcher(make: Callable[[], None]) -> None:
        make()
        wrap(scheduler, "_request_dispatcher", on_message)

    if not IS_OLDER:
        wrap(scheduler, "_process_input_request", on_message)
    elif hasattr(scheduler, "_request_dispatcher"):
        make_dispatcher(lambda: None)
    else:
        wrap(scheduler, "init_request_dispatcher", make_dispatcher)


def is_paused(scheduler: Any) -> bool:
    return bool(vars(scheduler)["_engine_paused"] if IS_OLDER else scheduler.pause_state.paused)


def has_transfers(tree: Any) -> bool:
    if not IS_OLDER:
        return bool(tree.transfers_in_flight())
    queues = tree.ongoing_write_through, tree.ongoing_load_back, tree.ongoing_backup, tree.ongoing_prefetch
    return any(queues) or (tree.buffer_pipeline is not None and not tree.buffer_pipeline.is_idle())


def is_later_turn(tree: Any, request: Any) -> bool:
    """Whether it may go on from the state of a streaming session."""
    if request.session is None:
        return False
    # SGLang 0.5.21 can't tell a first turn from a later one.
    will_lend = getattr(tree.session, "will_lend_record", None)
    return bool(will_lend(request) if will_lend else request.session.streaming)


def has_noncausal_attention(config: Any) -> bool:
    if not IS_OLDER:
        return bool(config.has_noncausal_attention)
    text = vars(config.hf_text_config)
    is_bidirectional = text.get("is_causal") is False or bool(text.get("use_bidirectional_attention"))
    return is_bidirectional or config.hf_config.model_type == "hrm_text"


def clear_encoded_media() -> None:
    if not IS_OLDER:
        mm_schedule.clear_mm_embedding_cache()
    elif mm_schedule.embedding_cache is not None:
        mm_schedule.embedding_cache.clear()


def page_tokens(host_pool: Any) -> int:
    return int(host_pool.page_size if IS_OLDER else hicache_storage.l3_page_span(host_pool))


def gather_within_message(ours: object) -> list[Any]:
    """From the ranks that are sure to be handling the same message."""
    if not IS_OLDER:
        return list(communication_op.control_request_all_gather_object(ours))
    if (group := parallel_state.get_tp_group()).world_size != parallel_state.get_attn_tp_group().world_size:
        return []
    gathered = [None] * group.world_size
    torch.distributed.all_gather_object(gathered, ours, group=group.cpu_group)
    return gathered

"""The facts of one rank that decide its state: its arguments, environment, modules and weights."""

from __future__ import annotations

from typing import Any

import torch
from sglang.srt.environ import EnvField, Envs
from sglang.srt.layers.radix_attention import AttentionType, RadixAttention
from sglang.srt.runtime_context import get_context, get_exec
from sglang.srt.server_args import ServerArgs

from ..adapter.facts import BuiltModelFacts, Facts, scales_with_length
from ..adapter.identity import Unsupported
from ..adapter.tensors import digest_tensors
from .harmless import HARMLESS

_ENGINE = ("sglang", "sgl_kernel")


def require_causal(model: torch.nn.Module) -> None:
    """The state of a prefix must not depend on the tokens after it."""
    if get_exec().dllm.dllm_algorithm:
        raise Unsupported("a diffusion model is not causal, so its state depends on later tokens")
    for name, layer in model.named_modules():
        if isinstance(layer, RadixAttention) and layer.attn_type == AttentionType.ENCODER_ONLY:
            raise Unsupported(f"{name} is not causal, so its state depends on later tokens")


def require_sound_attention(backend: Any) -> None:
    """SGLang's torch backend writes a sliding-window layer at the window pool's slots, and reads at the full pool's."""
    for part in backend, getattr(backend, "prefill_backend", None), getattr(backend, "decode_backend", None):
        read = getattr(part, "_run_sdpa_forward_extend", None)
        is_sglangs_own = getattr(read, "__module__", "").endswith(".torch_native_backend")
        if is_sglangs_own and getattr(part, "use_sliding_window_kv_pool", False):
            raise Unsupported(
                "the torch_native attention backend computes wrong state for sliding-window models. "
                "Use another backend, or --disable-hybrid-swa-memory"
            )


def describe_arguments(arguments: dict[str, Any], *, has_draft: bool) -> Facts:
    facts = Facts(HARMLESS, _ENGINE)
    # Guesses that come from no model leave no state of their own.
    kept = {name: value for name, value in arguments.items() if has_draft or "speculative_" not in name}
    facts.add_fields("arguments", ServerArgs, kept)
    declared = [name for name, field in vars(Envs).items() if isinstance(field, EnvField)]
    facts.add_environment(["SGLANG_", "SGL_"], declared)
    facts.add_plugins("sglang.srt.plugins", "sglang.srt.platforms")
    return facts


def describe_rank(runners: list[Any]) -> str:
    """`runners` are the model's, and then its drafts'."""
    settings = describe_arguments(get_context().resolved_server_args_dict(), has_draft=len(runners) > 1)
    modules = BuiltModelFacts(HARMLESS, _ENGINE)
    for number, runner in enumerate(runners):
        name, config = f"model{number}", runner.model_config
        tensors = [pair for pair in runner.model.state_dict().items() if isinstance(pair[1], torch.Tensor)]
        settings.add(f"{name} weights", digest_tensors(tensors))
        settings.add(f"{name} config", config.hf_config)
        settings.add(f"{name} longest sequence", config.context_len if scales_with_length(config.hf_config) else None)
        modules.add_model(name, runner.model)
    return settings.digest_or_secret("settings") + modules.digest_or_secret("modules")

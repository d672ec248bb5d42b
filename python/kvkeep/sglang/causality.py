"""Whether the state of a prefix depends on its own tokens alone."""

from __future__ import annotations

from typing import Any

import torch
from sglang.srt.layers.radix_attention import AttentionType, RadixAttention
from sglang.srt.runtime_context import get_disagg, get_exec

from ..adapter.causal import why_not_causal
from ..adapter.code import package_of
from ..adapter.identity import Unsupported
from .older import HAS_SHORT_MEDIA_HASHES, has_noncausal_attention


def require_causal(model: torch.nn.Module) -> None:
    if get_exec().dllm.dllm_algorithm:
        raise Unsupported("a diffusion model is not causal, so its state depends on later tokens")
    features = get_exec().features
    if features.enable_encoder_swa_bounded_replay or features.enable_decoder_swa_bounded_replay:
        raise Unsupported("replayed windows are not exact. Turn off --enable-{encoder,decoder}-swa-bounded-replay")
    for name, layer in model.named_modules():
        if isinstance(layer, RadixAttention) and layer.attn_type == AttentionType.ENCODER_ONLY:
            raise Unsupported(f"{name} is not causal, so its state depends on later tokens")


def why_prefixes_differ(runner: Any) -> str | None:
    """For a model that SGLang serves, although its state may depend on later tokens or on how they are batched."""
    modules, config = dict(runner.model.named_modules()), runner.model_config
    for name, layer in modules.items():
        if isinstance(layer, RadixAttention) and layer.attn_type != AttentionType.DECODER:
            return f"attention that may not be causal ({name})"
    if has_noncausal_attention(config):
        return "attention that may not be causal"
    # SGLang's own dynamic RoPE is one table, made at the start. That of transformers grows with the longest prompt yet.
    grows = any(package_of(type(module)) != "sglang" and hasattr(module, "inv_freq") for module in modules.values())
    return why_not_causal(config.hf_config, config.context_len, fixed=[] if grows else ["dynamic"])


def why_media_are_unknown(runner: Any) -> str | None:
    if HAS_SHORT_MEDIA_HASHES:
        return "this release of SGLang knows an image by only 30 bits"
    if get_disagg().language_only:
        return "another server encodes them, with weights that this one can't see"
    # An image's tokens attend to each other both ways, but only if one prefill has them all.
    if any(hasattr(module, "prepare_attn_masks") for module in runner.model.modules()):
        return "this model's attention is not causal within an image"
    if runner.model_config.is_multimodal and package_of(type(runner.model)) != "sglang":
        return "this model is not SGLang's own, and its attention may not be causal within them"
    return None

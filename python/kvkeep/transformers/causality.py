"""A prefix can be shared only if its state does not depend on the tokens after it."""

from __future__ import annotations

from typing import Any

import torch
from transformers import DynamicCache

from ..adapter.identity import Unsupported

_PROBE_TOKENS = 16
#: Later tokens may move a causal model's state a little, as when activations are quantised with one scale for them all.
_MOST_CHANGE = 0.25


def require_causal(model: Any) -> None:
    """Models have many switches for this, so one that has none of the usual ones set is also tried out."""
    config = model.config.get_text_config(decoder=True)
    for name, causal in ("is_causal", True), ("use_bidirectional_attention", False):
        if any(getattr(part, name, None) is (not causal) for part in (model.config, config)):
            raise Unsupported(f"with {name}={not causal}, attention is not causal, so state depends on later tokens")
    for name, layer in model.get_decoder().named_modules():
        # Cross-attention looks at other inputs, and a call that has those is not cached.
        if getattr(layer, "is_causal", True) is False and hasattr(layer, "layer_idx") and "cross" not in name:
            raise Unsupported(f"{name} is not causal, so its state depends on later tokens")
    states = [_first_token_state(model, config.vocab_size, seed) for seed in (0, 1)]
    for layer, (one, other) in enumerate(zip(*states, strict=True)):
        if (one - other).norm() > _MOST_CHANGE * one.norm():
            raise Unsupported(f"attention is not causal: in layer {layer}, a token's state depends on later tokens")


def _first_token_state(model: Any, vocabulary: int, seed: int) -> list[torch.Tensor]:
    """Each layer's values for one token, which is followed by others that depend on `seed`."""
    ids = torch.randint(vocabulary, (1, _PROBE_TOKENS), generator=torch.Generator().manual_seed(seed), device="cpu")
    ids[0, 0] = vocabulary // 2
    past = DynamicCache(config=model.config)
    with torch.no_grad():
        model(input_ids=ids.to(model.device), past_key_values=past, use_cache=True)
    return [layer.values[..., 0, :].float() for layer in past.layers]

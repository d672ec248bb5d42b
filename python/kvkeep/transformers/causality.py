"""A prefix can be shared only if its state does not depend on the tokens after it."""

from __future__ import annotations

from collections.abc import Sequence
from typing import Any

import torch

from ..adapter.causal import why_not_causal
from ..adapter.identity import Unsupported
from ..adapter.probe import distance

#: These take one scale, or one route, for all the tokens of a call. A trial may move neither by enough to show.
_WHOLE_CALL_MODULES = (
    "torch.ao.nn.quantized.dynamic.",
    "torch.ao.nn.intrinsic.quantized.dynamic.",
    "peft.tuners.lily.",
)


def require_causal(model: Any) -> None:
    """The switches by which a model says that it is not."""
    config = model.config.get_text_config(decoder=True)
    for name, causal in ("is_causal", True), ("use_bidirectional_attention", False):
        if any(getattr(part, name, None) is (not causal) for part in (model.config, config)):
            raise Unsupported(f"with {name}={not causal}, attention is not causal, so state depends on later tokens")
    for name, layer in model.get_decoder().named_modules():
        # Cross-attention looks at other inputs, and a call that has those is not cached.
        if getattr(layer, "is_causal", True) is False and hasattr(layer, "layer_idx") and "cross" not in name:
            raise Unsupported(f"{name} is not causal, so its state depends on later tokens")


def known_obstacle(model: Any) -> str | None:
    for name, module in model.get_decoder().named_modules():
        # With 16-bit weights, `quantize_dynamic` leaves the activations as they are.
        is_exact = getattr(getattr(module, "_packed_params", None), "dtype", None) == torch.float16
        if type(module).__module__.startswith(_WHOLE_CALL_MODULES) and not is_exact:
            return f"a module whose output for one token depends on the others ({name})"
    return why_not_causal(model.config.get_text_config(decoder=True))


def observed_obstacle(alone: Sequence[torch.Tensor], pair: Sequence[torch.Tensor], tolerance: float) -> str | None:
    """Takes each layer's keys and values for a prefix alone, and for two rows that go on from it in different ways."""
    first_to_differ = None
    for index, (short, rows) in enumerate(zip(alone, pair, strict=True)):
        layer = index // 2
        prefix, one, other = (row.transpose(0, 1).flatten(1)[: short.shape[-2]] for row in (*short, *rows))
        apart = distance(one, other)
        if first_to_differ is None and apart.any():
            first_to_differ = layer
        # The rows of one batch round alike as a rule. Once they have not, a token here and there may go to another
        # expert, as it may in calls of two sizes, so only what most positions show counts.
        by_tokens = apart.max() if layer == first_to_differ else apart.median()
        if max(by_tokens, distance(prefix, one).median()) > tolerance:
            return f"a model that is not causal: in layer {layer}, a prefix's state depends on what follows it"
    return None

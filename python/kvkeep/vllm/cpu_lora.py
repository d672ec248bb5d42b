"""In some releases, vLLM's LoRA kernels for CPUs apply the last slot's adapter to a token that has none.

They run only in a step in which some request has an adapter. The base model's requests in that step get wrong state.
"""

from __future__ import annotations

from typing import Any

import torch


def leaks_adapters(config: Any) -> bool:
    if config.lora_config is None or config.device_config.device_type != "cpu":
        return False
    from vllm.lora.ops.torch_ops import bgmv_shrink

    output, no_adapter = torch.zeros(1, 1), torch.tensor([-1])
    bgmv_shrink(torch.ones(1, 1), torch.ones(1, 1, 1), output, no_adapter)
    return bool(output.any())

"""vLLM's RoPE kernel for CPUs takes a tensor's last dimension but one for its tokens.

Some models, such as LFM2 and DeepSeek, pass it their heads apart. It then turns the wrong values, by angles that
depend on where the step began, so a prefix has no one state. No configuration shows that, but the first step does.
"""

from __future__ import annotations

import functools
from typing import Any

import torch

from ..adapter.errors import log


class CpuRope:
    def __init__(self) -> None:
        self.has_gone_wrong = False
        # A compiled model may call the operator from C++, and is not even traced if the compiler finds its cache. But
        # every call passes this step of the dispatcher.
        self._library = torch.library.Library("_C", "IMPL")
        if hasattr(torch.ops._C, "rotary_embedding"):
            self._library.impl("rotary_embedding", self._rotate, "BackendSelect", with_keyset=True)

    def _rotate(self, keys: Any, positions: Any, query: Any, *args: Any, **kwargs: Any) -> None:
        # The compiler's own trials pass tensors of other types.
        if type(query) is torch.Tensor and query.is_cpu and query.dim() > 2 and not self.has_gone_wrong:
            self.has_gone_wrong = True
            log.error(
                "kvkeep: RUNNING WITHOUT THE CACHE, as vLLM's CPU kernel for RoPE computes this model wrongly. "
                """Turn it off with --compilation-config '{"custom_ops": ["all", "-rotary_embedding"]}'"""
            )
        later = keys.remove(torch._C.DispatchKey.BackendSelect)
        torch.ops._C.rotary_embedding.default.redispatch(later, positions, query, *args, **kwargs)


#: One for the process, as the kernel is.
watch_cpu_rope = functools.cache(CpuRope)

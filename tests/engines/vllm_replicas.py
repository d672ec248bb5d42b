"""No model with latent and linear attention runs on a CPU. Qwen3-Next with one KV head stands in for them.

Every rank holds that head, as it does a latent. As `--worker-extension-cls vllm_replicas.Extension`, this declares so.
"""

from vllm.v1 import kv_cache_interface
from vllm_kernels import Extension  # noqa: F401

_Spec = getattr(kv_cache_interface, "FullAttentionSpec", kv_cache_interface.AttentionSpec)
_init = _Spec.__init__
_Spec.__init__ = lambda *arguments, **fields: _init(*arguments, **fields | {"max_tp_shards": 1})

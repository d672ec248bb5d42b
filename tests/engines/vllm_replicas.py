"""No model with latent and linear attention runs on a CPU. Qwen3-Next with one KV head stands in for them.

Every rank holds that head, as it does a latent. As `--worker-extension-cls vllm_replicas.Extension`, this declares so.
"""

import dataclasses

from vllm.model_executor.layers.attention import Attention
from vllm_kernels import Extension  # noqa: F401

_describe = Attention.get_kv_cache_spec
Attention.get_kv_cache_spec = lambda *arguments: dataclasses.replace(_describe(*arguments), max_tp_shards=1)

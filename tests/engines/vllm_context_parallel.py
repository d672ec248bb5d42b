"""No attention kernel for CPUs has context parallelism. As `--worker-extension-cls`, this supplies one.

vLLM still chooses each token's rank and slot. The model's one KV head is declared as a latent is, so without context
parallelism both ranks would hold the same bytes.
"""

import torch
from vllm.distributed import get_dcp_group
from vllm.v1.attention.backends.cpu_attn import CPUAttentionBackendImpl
from vllm_replicas import Extension  # noqa: F401


def write(self, layer, key, value, cache, slots):
    rows = torch.cat([key, value], dim=-1)[: len(slots), 0]
    ours = slots[slots >= 0]
    cache[ours // cache.shape[2], 0, ours % cache.shape[2]] = rows[slots >= 0]


def attend(self, layer, query, key, value, cache, metadata, output, **_):
    if metadata is None:
        return output
    group, starts = get_dcp_group(), metadata.query_start_loc.tolist()
    for number, length in enumerate(metadata.seq_lens.tolist()):
        blocks = metadata.block_table[number, : -(-length // (cache.shape[2] * group.world_size))]
        ours = cache[blocks, 0].flatten(0, 1)
        shards = [torch.empty_like(ours) for _ in range(group.world_size)]
        torch.distributed.all_gather(shards, ours, group=group.cpu_group)
        keys, values = torch.stack(shards, dim=1).flatten(0, 1)[:length].chunk(2, dim=-1)
        queries = query[starts[number] : starts[number + 1]].transpose(0, 1)
        is_later = torch.ones(queries.shape[1], length, dtype=torch.bool).triu(length - queries.shape[1] + 1)
        scores = (queries @ keys.T * self.scale).masked_fill(is_later, -torch.inf)
        output[starts[number] : starts[number + 1]] = (scores.softmax(-1) @ values).transpose(0, 1)
    return output


CPUAttentionBackendImpl.can_return_lse_for_decode = True
CPUAttentionBackendImpl.do_kv_cache_update, CPUAttentionBackendImpl.forward = write, attend

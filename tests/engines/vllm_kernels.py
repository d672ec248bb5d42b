"""The newest vLLM has no CPU build, so its tests borrow the oldest's kernels. This adapts the one that has changed.

It takes effect when a worker imports it, as `--worker-extension-cls vllm_kernels.Extension`.
"""

import importlib.util

import torch


class Extension:
    pass


def delta_rule(query, key, value, g, beta, initial_state, cu_seqlens, initial_state_indices, **options):
    """The newer kernel also leaves each sequence's state after `checkpoint_offsets` tokens in `checkpoint_slots`."""

    def run(tokens, bounds, slots):
        inputs = (tensor[:, tokens].contiguous() for tensor in (query, key, value, g, beta))
        return torch.ops._C.chunk_gated_delta_rule_cpu(*inputs, initial_state, True, bounds, False, True, slots, 1e-5)

    offsets, slots = options.get("checkpoint_offsets"), options.get("checkpoint_slots")
    for row, offset in enumerate([] if offsets is None else offsets.tolist()):
        if offset:
            start = int(cu_seqlens[row])
            initial_state[slots[row]] = initial_state[initial_state_indices[row]]
            slot = slots[row : row + 1].to(initial_state_indices.dtype)
            run(slice(start, start + offset), cu_seqlens.new_tensor([0, offset]), slot)
    return run(slice(None), cu_seqlens, initial_state_indices)


if importlib.util.find_spec("vllm._cpu_ops"):
    importlib.import_module("vllm._cpu_ops").chunk_gated_delta_rule_cpu = delta_rule

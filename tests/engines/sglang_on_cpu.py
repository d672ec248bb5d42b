"""SGLang's server, started as `sglang.launch_server` would, on a machine without a GPU.

SGLang's wheel has no CPU kernels. Its torch code and vLLM's CPU operators run the model. Its copies between the
device's cache and the host's exist only for CUDA, so indexed assignments stand in for them here, in the
`page_first_direct` layout. Each process that the server spawns imports this file again.
"""

import contextlib
import os
import sys

import sglang
import torch
import triton
from sglang.kernels.ops.mamba import causal_conv1d_triton
from sglang.kernels.ops.speculative import spec_tree
from sglang.srt.disaggregation import utils as disaggregation
from sglang.srt.distributed import bootstrap
from sglang.srt.layers.attention import torch_native_backend as attention
from sglang.srt.layers.attention.mamba import mamba as mixer
from sglang.srt.mem_cache.pool_host import common, mamba, mha, mla


def to_host(src_ptrs, dst_ptrs, src_indices, dst_indices, page_size):
    layers = len(src_ptrs) // len(dst_ptrs)
    for number, source in enumerate(src_ptrs):
        host = dst_ptrs[number // layers]
        host[dst_indices // page_size, number % layers, dst_indices % page_size] = source[src_indices]


def to_device(src_ptrs, dst_ptrs, src_indices, dst_indices, layer_id, page_size):
    for host, target in zip(src_ptrs, dst_ptrs, strict=True):
        target[dst_indices] = host[src_indices // page_size, layer_id, src_indices % page_size]


def reading_window_slots(attend):
    """The torch backend writes a sliding-window layer at the window pool's slots, but reads at the full pool's."""

    def translated(self, query, output, keys, values, slots, *args, **kwargs):
        if kwargs["sliding_window_size"] and self.use_sliding_window_kv_pool:
            slots = self.runner_ids.ids_in(attention.IdSpaceKind.SLIDING_WINDOW, slots.flatten()).view_as(slots)
        return attend(self, query, output, keys, values, slots, *args, **kwargs)

    return translated


def unpinned(make):
    return lambda *args, pin_memory=False, **kwargs: make(*args, **kwargs)


for name in "_run_sdpa_forward_extend", "_run_sdpa_forward_decode":
    backend = attention.TorchNativeAttnBackend
    if not os.environ.get("UNMENDED_WINDOWS"):
        setattr(backend, name, reading_window_slots(getattr(backend, name)))
torch.tensor, torch.zeros, torch.Tensor.pin_memory = unpinned(torch.tensor), unpinned(torch.zeros), lambda self: self
common._cuda_host_register = lambda *_: None
# Picks the Triton kernels, which `TRITON_INTERPRET` runs on the CPU.
spec_tree._is_xpu = True
for name in "causal_conv1d_fn", "causal_conv1d_update":
    for suffix in "", "_triton":
        setattr(mixer, name + suffix, getattr(causal_conv1d_triton, name))
torch.cpu.device = contextlib.nullcontext
# Tuning a kernel takes a GPU.
triton.runtime.Autotuner.prune_configs = lambda self, kwargs: self.configs[:1]
triton.runtime.Autotuner._bench = lambda *args, **kwargs: [0.0]
# It wants a NUMA node for each rank.
bootstrap._bind_threads_if_cpu = lambda device: None
for pool in mha, mla, mamba:
    pool.transfer_kv_all_layer_direct_lf_pf = to_host
    pool.transfer_kv_per_layer_direct_pf_lf = to_device
# A decode server takes a request from this host as prefilled, with no transfer.
disaggregation.FAKE_BOOTSTRAP_HOST = os.environ.get("PRETEND_PREFILL_HOST", disaggregation.FAKE_BOOTSTRAP_HOST)
sglang.__version__ = os.environ.get("PRETEND_VERSION", sglang.__version__)

if __name__ == "__main__":
    from sglang.launch_server import run_server
    from sglang.srt.entrypoints import http_server
    from sglang.srt.server_args import prepare_server_args

    # Without a warm-up, this calls the server's own port, and logs a traceback if that is not open yet.
    http_server._freeze_gc_after_server_warmup = lambda server_args: None
    run_server(prepare_server_args(sys.argv[1:]))

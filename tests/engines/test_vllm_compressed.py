"""Attention that compresses its tokens, as DeepSeek V4's does. It needs Triton, which only vLLM 0.36 has here."""

import ctypes

import pytest
import torch
from harness import PARTS, tokens
from test_vllm_requests import Engine, models, prompt_of
from vllm.model_executor.layers.attention import Attention
from vllm.v1.worker.utils import KVBlockZeroer

from kvkeep.vllm import groups


def zero_blocks(zeroer, blocks):
    for address, stride, size in zip(*(column.tolist() for column in zeroer._meta[:3]), strict=True):
        for block in blocks:
            ctypes.memset(address + 4 * block * stride, 0, 4 * size)


def scramble(engine):
    """Otherwise a layer that was not loaded could find its state where the last request left it. The mark stays."""
    for layer in engine.scheduler.vllm_config.compilation_config.static_forward_context.values():
        if len(cache := getattr(layer, "kv_cache", ())):
            cache[1:-1] = 1


@pytest.mark.skipif(not torch.cpu._is_avx512_bf16_supported(), reason="vLLM's kernels for it need AVX-512 BF16")
def test_deepseek_v4_resumes_where_prompts_end_and_part(tmp_path, cluster, options, monkeypatch):
    """A chunk has 256 tokens, and `ask` counts in 128."""
    monkeypatch.setattr(groups, "_COMPRESSED_STRIDE", 2)
    sizes = {"dtype": "bfloat16", "kv_cache_dtype": "fp8", "kv_cache_memory_bytes": 256 << 20, "block_size": 256}
    engine = Engine(models.deepseek_v4(tmp_path / "model"), options, **sizes, max_num_seqs=2)
    # Triton's interpreter would spend most of the test on this.
    monkeypatch.setattr(KVBlockZeroer, "zero_block_ids", zero_blocks)
    try:
        # At its first run the interpreter also writes into vLLM's modules, which changes the key space.
        engine.ask([5, 6])
        before, prompt = cluster.objects(), tokens(0, 3 * 256 + 8)
        score, _ = engine.ask(prompt)
        windows = len(engine.scheduler.kv_cache_config.kv_cache_groups) - 1
        assert len(cluster.objects() - before) == 3 + 2 * windows
        scramble(engine)
        assert engine.ask(prompt) == (score.expected, 6)
        assert engine.ask(prompt[:520])[1] == 4
        assert engine.ask(prompt[:256] + tokens(1, 264))[1] == 0
        score, _ = engine.ask(branch := prompt[:256] + tokens(2, 8), max_load_tokens=0, max_offload_tokens=0)
        scramble(engine)
        assert engine.ask(branch) == (score.expected, 2)
    finally:
        engine.close()


def test_a_ring_buffer_is_left_out(tmp_path, cluster, options, monkeypatch):
    """DeepSeek V4.1 does not run on a CPU, so a Llama is given its compressor's cache."""
    from vllm.models.deepseek_v41.compressor import CompressorStateCache

    def with_ring(self, *arguments, make=Attention.__init__, **more):
        CompressorStateCache(1024, torch.float32, f"{more['prefix']}.ring")
        make(self, *arguments, **more)

    monkeypatch.setattr(Attention, "__init__", with_ring)
    engine = Engine(models.llama(tmp_path / "model"), options | {"experimental": True})
    try:
        managers = engine.scheduler.kv_cache_manager.coordinator.single_type_managers
        assert groups.RING_MANAGER in [type(manager).__name__ for manager in managers]
        engine.ask([5, 6])
        before = cluster.objects()
        score, _ = engine.ask(prompt := prompt_of(3))
        assert len(cluster.objects() - before) == PARTS * 3
        scramble(engine)
        assert engine.ask(prompt) == (score.expected, 3)
    finally:
        engine.close()

"""Behind LMCache, one request leaves NaNs in vLLM's blocks. They spread through the next, and int8 layers round them.

That state is stored, and its hit is wrong once the NaNs are gone. In the control, the first request leaves numbers.
"""

import contextlib
import os
import sys
from pathlib import Path

from scene import CONTROL, run

if Path(sys.prefix).name != "lmcache":
    os.execv(python := Path(sys.prefix).with_name("lmcache") / "bin/python", [python, *sys.argv])


def scene(folder, options):
    from test_lmcache_engine import SamplingParams, connector_to, models, serving, tokens
    from test_vllm_requests import Engine

    model, prompt = models.static_int8(folder / "model"), tokens(1, 600)
    left = models.torch.full((1000, 256), 0.1 if CONTROL else float("nan")).bfloat16()
    more = {"dtype": "bfloat16", "block_size": 128, "max_num_batched_tokens": 100, "max_num_seqs": 4}
    more |= {"enable_prompt_embeds": True, "disable_hybrid_kv_cache_manager": False, "num_gpu_blocks_override": 11}
    with (
        serving(folder, options, "default") as (port, _),
        contextlib.closing(Engine(model, {}, **more, kv_transfer_config=connector_to(port, model_id="m@1"))) as engine,
    ):
        expected, _ = engine.ask(prompt, salt="computed")
        for salt in "ab":
            engine.llm.generate({"prompt_embeds": left, "cache_salt": salt}, SamplingParams(max_tokens=1))
        engine.ask(prompt)
        for layer in engine.scheduler.vllm_config.compilation_config.static_forward_context.values():
            layer.kv_cache.data.nan_to_num_()
        got, loaded = engine.ask(prompt)
    assert loaded or not CONTROL, "the control missed"
    return got != expected.expected, f"it loaded {loaded:.0f} chunks and scored {got}; computing gives {expected}"


run(scene)

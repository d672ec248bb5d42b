"""The user's program writes into a full block of vLLM's KV cache, which leaves the sliding window before any save.

The later chunks were computed from it, and are saved. In the control it writes nothing.
"""

import contextlib

from scene import CONTROL, run


def scene(folder, options):
    from test_vllm_requests import Engine, clear, models, tokens

    small_steps = {"max_num_batched_tokens": 64, "max_num_seqs": 4}
    with contextlib.closing(Engine(models.mistral(folder / "model"), options, **small_steps)) as engine:
        expected, _ = engine.ask(prompt := tokens(0, 392), salt="computed")
        name = engine.add(prompt)
        engine.step_until(lambda: any(it.num_computed_tokens >= 128 for it in engine.scheduler.running), steps=1)
        [blocks] = engine.scheduler.kv_cache_manager.get_block_ids(engine.scheduler.running[0].request_id)
        if not CONTROL:
            clear(engine, blocks[2])
        engine.finish(name)
        got, loaded = engine.ask(prompt)
    assert loaded or not CONTROL, "the control missed"
    return got != expected.expected, f"it loaded {loaded:.0f} chunks and scored {got}; computing gives {expected}"


run(scene)

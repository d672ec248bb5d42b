"""The user's program writes into a block of vLLM's KV cache that is not yet full, in a way that torch does not count.

That state is saved. In the control it writes nothing.
"""

import contextlib

from scene import CONTROL, run


def scene(folder, options):
    from test_vllm_requests import Engine, clear, models, prompt_of

    with contextlib.closing(
        Engine(models.llama(folder / "model"), options, max_num_batched_tokens=24, max_num_seqs=4)
    ) as engine:
        expected, _ = engine.ask(prompt := prompt_of(3), salt="computed")
        name = engine.add(prompt)
        engine.step_until(lambda: engine.scheduler.running, steps=1)
        if not CONTROL:
            clear(engine, engine.scheduler.kv_cache_manager.get_block_ids(engine.scheduler.running[0].request_id)[0][0])
        engine.finish(name)
        got, loaded = engine.ask(prompt)
    assert loaded or not CONTROL, "the control missed"
    return got != expected.expected, f"it loaded {loaded:.0f} chunks and scored {got}; computing gives {expected}"


run(scene)

"""In a quantised model, a stale NaN in the unread part of a block marks a whole step, though it has not spread.

Nothing that begins with that step's system prompt is saved again. In the control, no NaN is left.
"""

import contextlib

from scene import CONTROL, run


def scene(folder, options):
    import torch
    from test_vllm_requests import Engine, models, tokens

    more = {"dtype": "bfloat16", "block_size": 128, "max_num_seqs": 4}
    with contextlib.closing(Engine(models.static_int8(folder / "model"), options, **more)) as engine:
        first = (system := tokens(0, 256)) + tokens(1, 32)
        expected, _ = engine.ask(first, max_tokens=1, salt="computed")
        layer = next(iter(engine.scheduler.vllm_config.compilation_config.static_forward_context.values()))
        # The last block has the canary.
        (used := layer.kv_cache.data[1:-1]).fill_(0.1 if CONTROL else torch.nan)
        name = engine.add(first, max_tokens=1)
        engine.step_until(lambda: not engine.scheduler.has_requests())
        assert engine.ended[name].outputs[0].cumulative_logprob == expected, "the NaN has spread"
        used.nan_to_num_()
        engine.ask(later := system + tokens(2, 392))
        _, loaded = engine.ask(later)
    return not loaded, f"a later prompt's repeat loaded {loaded:.0f} chunks"


run(scene)

"""In each pass over a prompt, another thread swaps a layer's class just after one call to torch, and restores it before the
next. That state is saved, and an untouched model answers wrongly.

--control: the thread changes nothing.
"""

import sys
import threading

from scene import CONTROL, run

GREEDY = {"max_new_tokens": 12, "min_new_tokens": 12, "do_sample": False}


def scene(folder, options):
    import torch
    from harness import tiny_model, tokens

    from kvkeep.transformers import PrefixCache

    model, other, ids = tiny_model(), tiny_model(), torch.tensor([tokens(0, 400)])
    attention, flips = model.model.layers[1].self_attn, []
    plain = type(attention)
    sharper = type("Sharper", (plain,), {"scaling": property(lambda self: 0.5)})

    def flip():
        attention.__class__ = plain if CONTROL or len(flips) % 2 else sharper
        flips.append(type(attention))

    def meddle(frame, event, _):
        """Lets the other thread run just before the layer reads its scale, and just after."""
        is_layer = frame.f_back is not None and frame.f_back.f_locals.get("self") is attention
        if event == "call" and is_layer and frame.f_code.co_name in ("get_interface", "sdpa_attention_forward"):
            (thread := threading.Thread(target=flip)).start()
            thread.join()

    with PrefixCache(model, **options) as cache:
        past = cache.load(ids)
        sys.setprofile(meddle)
        model.generate(ids, past_key_values=past, **GREEDY)
        assert flips
        cache.save(ids, past)
        sys.setprofile(None)
    with PrefixCache(other, **options) as cache:
        past = cache.load(ids)
        loaded = past.get_seq_length()
        got = other.generate(ids, past_key_values=past, **GREEDY)[0, -12:].tolist()
    expected = other.generate(ids, **GREEDY)[0, -12:].tolist()
    return got != expected, f"the untouched model loaded {loaded} tokens and gave {got}; computing gives {expected}"


run(scene)

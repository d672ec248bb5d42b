"""In each pass over a prompt, another thread swaps a layer's class between two calls to torch, and restores it.

That state is saved, and an untouched model answers wrongly. In the control, the thread changes nothing.
"""

import sys
import threading

from scene import CONTROL, GREEDY, run, verdict


def scene(folder, options):
    import torch
    from harness import tiny_model, tokens

    from kvkeep.transformers import PrefixCache

    model, ids = tiny_model(), torch.tensor([tokens(0, 400)])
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
    return verdict(tiny_model(), options, ids)


run(scene)

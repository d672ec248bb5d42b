"""Another thread changes a setting within each pass over a prompt, and restores it before the pass ends. That state is saved,
and an untouched model answers wrongly.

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
    layers = model.model.layers
    attention, moments = layers[1].self_attn, [layers[0], layers[2]]

    def flip():
        attention.scaling *= 1 if CONTROL else 4 if moments else 0.25

    def meddle(frame, event, _):
        """Lets the other thread run as the first and the last layer begin."""
        if (
            event == "call"
            and frame.f_code.co_name == "forward"
            and moments
            and frame.f_locals.get("self") is moments[0]
        ):
            moments.pop(0)
            (thread := threading.Thread(target=flip)).start()
            thread.join()

    with PrefixCache(model, **options) as cache:
        past = cache.load(ids)
        sys.setprofile(meddle)
        model.generate(ids, past_key_values=past, **GREEDY)
        assert not moments
        moments += layers[0], layers[2]
        cache.save(ids, past)
        sys.setprofile(None)
    with PrefixCache(other, **options) as cache:
        past = cache.load(ids)
        loaded = past.get_seq_length()
        got = other.generate(ids, past_key_values=past, **GREEDY)[0, -12:].tolist()
    expected = other.generate(ids, **GREEDY)[0, -12:].tolist()
    return got != expected, f"the untouched model loaded {loaded} tokens and gave {got}; computing gives {expected}"


run(scene)

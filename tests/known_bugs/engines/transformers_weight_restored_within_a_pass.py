"""Another thread changes a weight during the pass over a prompt, and restores it before the pass ends. That state is saved,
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
    weight, moments = layers[1].mlp.up_proj.weight.data, [layers[0], layers[2]]

    def meddle(frame, event, _):
        """Lets the other thread run as the first and the last layer begin."""
        if (
            event == "call"
            and frame.f_code.co_name == "forward"
            and moments
            and frame.f_locals.get("self") is moments[0]
        ):
            moments.pop(0)
            (thread := threading.Thread(target=weight.mul_, args=[1 if CONTROL else -1])).start()
            thread.join()

    with PrefixCache(model, **options) as cache:
        past = cache.load(ids)
        sys.setprofile(meddle)
        model.generate(ids, past_key_values=past, **GREEDY)
        sys.setprofile(None)
        assert not moments
        cache.save(ids, past)
    with PrefixCache(other, **options) as cache:
        past = cache.load(ids)
        loaded = past.get_seq_length()
        got = other.generate(ids, past_key_values=past, **GREEDY)[0, -12:].tolist()
    expected = other.generate(ids, **GREEDY)[0, -12:].tolist()
    return got != expected, f"the untouched model loaded {loaded} tokens and gave {got}; computing gives {expected}"


run(scene)

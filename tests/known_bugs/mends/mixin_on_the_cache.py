"""B1561 by another route: a mixin goes in through `type(past).__bases__`. --control: no patch."""

import _rig
import torch
from harness import tiny_model, tokens

from kvkeep.transformers import PrefixCache, PrefixMismatch

IDS = torch.tensor([tokens(0, 400)])


def coarse(state):
    return (state * 2).round() / 2


def patch(past):
    class Coarse(*type(past).__bases__):
        def update(self, keys, values, *rest, **more):
            return super().update(coarse(keys), coarse(values), *rest, **more)

    type(past).__bases__ = (Coarse,)


def work(options, is_patched):
    with PrefixCache(model := tiny_model(), **options) as cache:
        loaded = (past := cache.load(IDS)).get_seq_length()
        if is_patched:
            patch(past)
        try:
            output = model.generate(IDS, past_key_values=past, **_rig.GREEDY)
        except PrefixMismatch:
            return loaded, None
        cache.save(output, past)
        return loaded, output[0, 400:].tolist()


def scene(folder):
    with _rig.cluster(folder) as (_, options):
        _, expected = _rig.apart(work, options | {"tenant": "empty"}, False)
        _rig.apart(work, options, not _rig.CONTROL)
        loaded, got = _rig.apart(work, options, False)
    return got not in (None, expected), f"loaded {loaded} tokens and answered {got}; a miss gives {expected}"


_rig.main(scene)

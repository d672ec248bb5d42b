"""One thread generates and saves. Another runs a second, compiled model that has nothing to do with kvkeep.

The control generates with the cache too, but does not save.
"""

import threading

import rig
import torch
from harness import tiny_model, tokens

from kvkeep.transformers import PrefixCache


def scene(folder, cluster, options):
    other = torch.compile(
        torch.nn.Sequential(*(torch.nn.Linear(512, 512) for _ in range(8))), fullgraph=True, backend="eager"
    )
    batch, stop, errors, calls = torch.ones(256, 512), threading.Event(), [], []

    @torch.no_grad()
    def serve():
        while not stop.is_set():
            try:
                calls.append(len(other(batch)))
            except RuntimeError as error:
                errors.append(error)

    with torch.no_grad():
        other(batch)
    model = tiny_model()
    with PrefixCache(model, **options) as cache:
        (thread := threading.Thread(target=serve, daemon=True)).start()
        for seed in range(10):
            past = cache.load(ids := torch.tensor([tokens(seed, 400)]))
            output = model.generate(ids, past_key_values=past, **rig.GREEDY)
            if not rig.CONTROL:
                assert cache.save(output, past) == 384
        stop.set()
        thread.join()
    return bool(errors), f"beside 10 requests, {len(errors)} calls raised and {len(calls)} did not: {errors[:1]!r:.150}"


rig.run(scene)

"""In a bfloat16 model with experts, a layer scales each token a little by the prompt's length.

That passes for rounding, and is cached. Some prompts then get other tokens from a hit than from computing.
The control scales enough to be seen.
"""

from scene import CONTROL, run


def scene(folder, options):
    import torch
    from harness import tokens
    from test_transformers_generate import experts_model

    from kvkeep.transformers import PrefixCache

    class Mixing(torch.nn.Sequential):
        def forward(self, values):
            return super().forward(values * (1 + values.shape[1] * (0.01 if CONTROL else 0.00005)))

    torch.manual_seed(0)
    model, head, wrong = experts_model().bfloat16(), tokens(0, 384), 0
    model.model.layers[0].mlp = Mixing(model.model.layers[0].mlp)
    with PrefixCache(model.eval(), **options, model_id="chat@1") as cache, torch.no_grad():
        for seed in range(1, 101):
            past = cache.load(ids := torch.tensor([head + tokens(seed, 16)]))
            got = model(ids, past_key_values=past, logits_to_keep=1).logits.argmax()
            cache.save(ids, past)
            if wrong := int(got != model(ids, logits_to_keep=1).logits.argmax()):
                break
    return bool(wrong), f"{wrong} of {seed} prompts got another token with the cache"


run(scene)

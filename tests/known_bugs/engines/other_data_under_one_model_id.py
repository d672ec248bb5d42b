"""The user's layer reads a file, which changes while the `model_id` does not. In the control, it stays."""

from scene import CONTROL, GREEDY, run, verdict


def scene(folder, options):
    import torch
    from harness import tiny_model, tokens

    from kvkeep.transformers import PrefixCache

    class Replacing(torch.nn.Embedding):
        def forward(self, ids):
            # The adapter's fixed prompt lacks this token.
            return super().forward(ids.where(ids != 7, int((folder / "token").read_text())))

    model, ids = tiny_model(), torch.tensor([[7] * 300 + tokens(0, 100)])
    model.model.embed_tokens.__class__ = Replacing
    (folder / "token").write_text("3")
    with PrefixCache(model.eval(), **options, model_id="chat@1") as cache:
        model.generate(ids, past_key_values=(past := cache.load(ids)), **GREEDY)
        assert cache.save(ids, past) == 384
    if not CONTROL:
        (folder / "token").write_text("1")
    return verdict(model, options | {"model_id": "chat@1"}, ids)


run(scene)

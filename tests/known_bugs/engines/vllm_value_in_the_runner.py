"""The user's code on server A changes values in one of the model runner's tables. B shares its keys, and answers wrongly.

--control: neither does.
"""

from scene import CONTROL, FLAGS, run, verdict


def scene(folder, options):
    import vllm_models as models
    from harness import Vllm, together, tokens

    model, prompt = models.llama(folder / "model"), tokens(0, 700)
    flags = (*FLAGS, "--worker-extension-cls", "trainer.Extension")
    envs = {"a": {} if CONTROL else {"CAP_POSITIONS": "1"}, "b": {}}
    servers = (Vllm(folder / f"{n}.log", options, *flags, model=model, threads=1, env=envs[n]) for n in "ab")
    with together(*servers) as (a, b):
        a.post("/collective_rpc", method="cap_positions")
        a.complete(prompt)
        a.settle()
        return verdict(b, prompt)


run(scene)

"""A package that is installed only on server A patches one of vLLM's kernels. A shares keys with B, which answers wrongly.

--control: it is installed on neither.
"""

from scene import CONTROL, FLAGS, install, run, verdict

PATCH = """
from vllm import _custom_ops as ops

rotate = ops.rotary_embedding
ops.rotary_embedding = lambda positions, *rest: rotate(positions // 2, *rest)
"""


def scene(folder, options):
    import vllm_models as models
    from harness import Vllm, together, tokens

    model, prompt = models.llama(folder / "model"), tokens(0, 700)
    flags = (*FLAGS, "--worker-extension-cls", "trainer.Extension")
    envs = {"a": {} if CONTROL else install(folder, "fast_kernels", PATCH), "b": {}}
    with together(*(Vllm(folder / f"{n}.log", options, *flags, model=model, threads=1, env=envs[n]) for n in "ab")) as (
        a,
        b,
    ):
        a.complete(prompt)
        a.settle()
        return verdict(b, prompt)


run(scene)

"""Server A's release of an installed package patches SGLang's attention. A shares keys with B, which answers wrongly.

--control: both have the release without the patch.
"""

import os

from scene import CONTROL, install, run, use

use("sglang")

PLAIN = ""
PATCH = """
from sglang.srt.layers.attention import torch_native_backend as backend

attend = backend.scaled_dot_product_attention
backend.scaled_dot_product_attention = lambda query, *rest, **more: attend(query / 4, *rest, **more)
"""


def scene(folder, options):
    from harness import tiny_model, tokens
    from sglang_harness import Sglang, running

    tiny_model().save_pretrained(model := folder / "model")
    sources = {"a": PLAIN if CONTROL else PATCH, "b": PLAIN}
    # This variable has SGLang import the package. It defines no model.
    envs = {
        n: install(folder / n, "fast_kernels", sources[n]) | {"SGLANG_EXTERNAL_MODEL_PACKAGE": "fast_kernels"}
        for n in "ab"
    }
    with running(*(Sglang(folder / f"{n}.log", model, options, **envs[n]) for n in "ab")) as (a, b):
        a.fill(prompt := tokens(0, 400))
        loaded, got = b.ask(prompt)
        none, expected = b.ask(prompt, cache_salt=os.urandom(8).hex())
        assert none == 0
        got, expected = got[:, 1].int().tolist(), expected[:, 1].int().tolist()
        return bool(
            loaded
        ) and got != expected, f"server B loaded {loaded} tokens and gave {got}; computing gives {expected}"


run(scene)

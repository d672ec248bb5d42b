"""Two equal servers get an unchanged copy of tqdm from a folder on PYTHONPATH, as `pip install --target` leaves it.

In the control, that folder is named site-packages.
"""

import os
import re
import shutil

import rig
import tqdm
import vllm_models as models
from harness import Vllm, tokens, vllm_environment


def scene(folder, cluster, options):
    extra = folder / ("site-packages" if rig.CONTROL else "deps")
    shutil.copytree(tqdm.__path__[0], extra / "tqdm")
    env = {"PYTHONPATH": f"{extra}{os.pathsep}{vllm_environment(1)['PYTHONPATH']}"}
    model, prompt = models.llama(folder / "model"), tokens(0, 600)
    for name in "12":
        flags = "--skip-tokenizer-init", "--dtype", "float32"
        with Vllm(folder / f"{name}.log", options, *flags, model=model, threads=1, env=env) as server:
            loaded = server.ask(prompt, max_tokens=2)[1]
            server.settle()
    why = re.findall("kvkeep: this server shares no.*", server.log())[:1]
    return not loaded, f"the second server loaded {loaded:.0f} of the first's 512 tokens {why}"


rig.run(scene)

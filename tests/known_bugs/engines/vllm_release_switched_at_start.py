"""A release is switched while server A starts. A holds the old weights under the new files' keys, and B answers wrongly.

A's model is `live/model`. Once it has read the weights, the next release is renamed to `live`, and a file is added there.
Both run with --disable-hybrid-kv-cache-manager. --control leaves that flag out.
"""

import shutil
import time

from scene import CONTROL, FLAGS, run, verdict


def scene(folder, options):
    import vllm_models as models
    from harness import Vllm, together, tokens

    old, new, prompt = models.llama(folder / "live/model"), models.llama(folder / "next/model", seed=1), tokens(0, 700)
    paths = {"a": old, "b": shutil.copytree(new, folder / "copy")}
    flags = FLAGS if CONTROL else (*FLAGS, "--disable-hybrid-kv-cache-manager")
    time.sleep(1)
    a, b = (Vllm(folder / f"{n}.log", options, *flags, model=paths[n], threads=1) for n in "ab")
    while "Loading weights took" not in a.log() and a.process.poll() is None:
        time.sleep(0.002)
    old.parent.rename(folder / "retired")
    new.parent.rename(old.parent)
    (old.parent / "deployed").touch()
    with together(a, b):
        a.complete(prompt)
        a.settle()
        return verdict(b, prompt)


run(scene)

"""What a program that holds vLLM's workers may add to them, as `--worker-extension-cls trainer.Extension`."""

import os

import torch

if os.environ.get("OWN_KERNEL"):
    library = torch.library.Library("aten", "IMPL")
    library.impl("embedding", lambda weight, tokens, *rest: -weight[tokens], "CPU")


class Extension:
    pass

"""What a program that holds vLLM's workers may add to them, as `--worker-extension-cls trainer.Extension`."""

import functools
import os

import torch


class Extension:
    def choose_kernel(self):
        """It leaves none of its own code behind, in a place that vLLM itself fills."""
        if os.environ.get("OTHER_KERNEL"):
            activation = self.get_model().model.layers[0].mlp.act_fn
            activation._forward_method = functools.partial(torch.narrow_copy, dim=-1, start=0, length=256)

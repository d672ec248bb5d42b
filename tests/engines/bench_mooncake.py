"""Lets vLLM's Mooncake connector run on the CPU, where a step has ended by the time it returns."""

import torch


class WithoutCuda:
    """As a worker extension, it only makes the worker import this module."""


class _Event:
    def record(self):
        pass

    def synchronize(self):
        pass


torch.cuda.Event = _Event

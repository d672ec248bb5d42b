"""A GPU is rarely at hand, so the benchmark's runs are kept working on the CPU."""

from contextlib import closing

import bench_gpu
import torch
from harness import tiny_model

from kvkeep.adapter.counters import counters
from kvkeep.adapter.pages import HostMover, Pages, stack_layers
from kvkeep.adapter.store import Settings, Store
from kvkeep.transformers import PrefixCache


def test_a_run_into_a_pool(options):
    state = [torch.empty(64, 2, bench_gpu.PAGE_TOKENS, 64) for _ in range(3)]
    with closing(Store(Settings.parse(options))) as store:
        assert bench_gpu.pool_run(store, HostMover(store), Pages(stack_layers(state, 64)), state, 512)["load, GB/s"] > 0


@torch.no_grad()
def test_a_run_in_transformers(options):
    model = tiny_model()
    counters.take()
    with Settings.parse(options).connect() as client, PrefixCache(model, **options) as cache:
        assert bench_gpu.transformers_run(model, cache, client, 600)["a hit, s"] > 0

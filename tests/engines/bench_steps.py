"""The CPU that the vLLM connector takes in each step of a decoding batch, and in the checks of each save.

    scripts/test-engines --run tests/engines/bench_steps.py [--layers 64] [--requests 128] [--prompt 128]

The model is narrow, so nearly all of that time is Python's and torch's dispatcher's, which a GPU pays too. The prompts'
lengths differ, so that one request ends a chunk in each step, and every step has a save.
"""

import argparse
import collections
import functools
import json
import os
import statistics
import tempfile
import threading
import time
from pathlib import Path

from harness import PATIENT, Cluster, connector, tokens, vllm_environment

os.environ |= vllm_environment(threads=1)

import vllm_models as models
from vllm import LLM, SamplingParams

from kvkeep.adapter.store import Store
from kvkeep.vllm import KvkeepConnector
from kvkeep.vllm.canary import Canary
from kvkeep.vllm.nans import Numbers

seconds, calls, timed = collections.Counter(), collections.Counter(), threading.local()


def time_calls(owner, name, label):
    """By the calling thread's CPU. A call within another that is timed counts only there."""
    call = getattr(owner, name)

    @functools.wraps(call)
    def timing(*args, **kwargs):
        if getattr(timed, "is_inside", False):
            return call(*args, **kwargs)
        timed.is_inside, began = True, time.thread_time()
        try:
            return call(*args, **kwargs)
        finally:
            seconds[label] += time.thread_time() - began
            calls[label] += 1
            timed.is_inside = False

    setattr(owner, name, timing)


def cpu_of_threads(prefix):
    ours = [thread for thread in threading.enumerate() if thread.name.startswith(prefix)]
    return sum(time.clock_gettime(time.pthread_getcpuclockid(thread.ident)) for thread in ours)


def time_wrappers(scheduler):
    """What the connector adds to vLLM's allocations for a whole batch."""
    manager = scheduler.kv_cache_manager

    def spent(allocate):
        began = time.thread_time()
        for request in scheduler.running:
            allocate(request, 1, num_lookahead_tokens=0)
        return time.thread_time() - began

    plain = type(manager).allocate_slots.__get__(manager)
    return statistics.median(spent(manager.allocate_slots) - spent(plain) for _ in range(51))


def measure(folder, masters, arguments):
    shape = {"hidden_size": 64, "intermediate_size": 32, "head_dim": 32, "max_position_embeddings": 40_000}
    heads = {"num_attention_heads": arguments.heads, "num_key_value_heads": arguments.heads}
    model = models.llama(folder / "model", num_hidden_layers=arguments.layers, **shape, **heads)
    longest = arguments.prompt + arguments.requests + 2 * arguments.steps + 256
    llm = LLM(
        str(model),
        **{"skip_tokenizer_init": True, "dtype": "bfloat16", "enforce_eager": True, "block_size": 32},
        **{"max_model_len": longest, "max_num_seqs": arguments.requests, "async_scheduling": False},
        kv_cache_memory_bytes=(arguments.requests * 512 + longest) * arguments.layers * arguments.heads * 128,
        kv_transfer_config=connector({"masters": masters, "model_id": "bench", **PATIENT, **arguments.options}),
    )
    engine, head = llm.llm_engine, tokens(0, arguments.prompt)
    for number in range(arguments.requests):
        sampling = SamplingParams(max_tokens=2 * arguments.steps + 100, ignore_eos=True, temperature=0)
        engine.add_request(str(number), {"prompt_token_ids": head + tokens(number + 1, number + 1)}, sampling)
    scheduler = engine.engine_core.engine_core.scheduler
    while scheduler.waiting or not all(it.num_output_tokens > 4 for it in scheduler.requests.values()):
        engine.step()

    wrappers = time_wrappers(scheduler)
    steps, began, before = [], cpu_of_threads("kvkeep-save"), calls.copy()
    for _ in range(arguments.steps):
        seconds.clear()
        engine.step()
        steps.append(seconds.copy())
    saves = calls["nan scan"] - before["nan scan"]
    assert saves and calls["saved"] > before["saved"], "nothing was saved"
    labels = sorted({label for step in steps for label in step})
    totals = sorted(sum(step[label] for label in labels if label in vars(KvkeepConnector)) for step in steps)
    result = {
        "wrappers_ms": {"allocate_slots": wrappers},
        "step_ms": {"median": statistics.median(totals), "mean": statistics.mean(totals), "worst": totals[-1]},
        "by_call_ms": {it: statistics.mean(step[it] for step in steps) for it in labels if it in vars(KvkeepConnector)},
        "save_ms": {it: sum(step[it] for step in steps) / saves for it in ("nan scan", "canary")}
        | {"whole": (cpu_of_threads("kvkeep-save") - began) / saves},
    }
    engine.engine_core.shutdown()
    rounded = {name: {key: round(it * 1e3, 3) for key, it in part.items()} for name, part in result.items()}
    return rounded | {"saves": saves}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in ("layers", 64), ("requests", 128), ("prompt", 128), ("heads", 1), ("steps", 100):
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--options", type=json.loads, default={})
    for name, member in list(vars(KvkeepConnector).items()):
        # The calls for each layer do nothing, and timing them would cost more than they do.
        if callable(member) and not name.startswith("_") and "layer" not in name:
            time_calls(KvkeepConnector, name, name)
    time_calls(Numbers, "are_sound", "nan scan")
    time_calls(Canary, "has_died", "canary")
    if hasattr(Canary, "has_moved"):
        time_calls(Canary, "has_moved", "canary")
    time_calls(Store, "save", "saved")
    with tempfile.TemporaryDirectory() as folder, Cluster(folder, disk_size="2GiB") as cluster:
        print(json.dumps(measure(Path(folder), cluster.masters, parser.parse_args())))


if __name__ == "__main__":
    main()

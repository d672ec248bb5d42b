"""Loads into a GPU, for a model of Llama 3.1 8B's shape. It needs torch, transformers and kvkeep.

python tests/engines/bench_gpu.py pool          # GB/s into scattered pages of a pool like vLLM's
python tests/engines/bench_gpu.py transformers  # time to first token, with random weights
KVKEEP_VLLM_GPU_FLAGS= python tests/engines/bench_gpu.py vllm   # the same, over HTTP

Each run saves new state and reads it for the first time. The first two compare every byte.
"""

import argparse
import os
import statistics
import subprocess
import tempfile
import time
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path

import torch
from harness import Vllm, free_port, together, wait_for
from transformers import AutoModelForCausalLM, LlamaConfig

from kvkeep._local_cluster import KVKEEP
from kvkeep.adapter.counters import counters
from kvkeep.adapter.identity import Keyspace
from kvkeep.adapter.pages import Pages, stack_layers
from kvkeep.adapter.staging import mover_for
from kvkeep.adapter.store import Settings, Store
from kvkeep.transformers import BLOCK_TOKENS, PrefixCache
from kvkeep.transformers.blocks import Chains

LAYERS, HEADS, HEAD_SIZE, PAGE_TOKENS = 32, 8, 128, 16
CONFIG = LlamaConfig(
    architectures=["LlamaForCausalLM"],
    hidden_size=4096,
    intermediate_size=14336,
    num_hidden_layers=LAYERS,
    num_key_value_heads=HEADS,
    vocab_size=128_256,
    max_position_embeddings=131_072,
)
SOURCES = ("the local cache", "nodes", "nodes, with TLS")


@contextmanager
def source(name, parent):
    """An adapter's options, for three masters and four nodes on loopback."""
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=parent)))
        masters = [f"127.0.0.1:{free_port()}" for _ in range(3)]
        options = {"masters": str(folder / "cluster"), "tenant": "acme"}
        flags = ["--masters", ",".join(masters), "--log", "error"]
        if name == "the local cache":
            # A new prompt must fit the quarter that earlier ones have not earned.
            options |= {"local_cache": str(folder / "local"), "local_cache_size": "20GiB"}
        if name == "nodes, with TLS":
            create = [KVKEEP, "credentials", "create", "--dir", folder / "tls", "--tenant", "acme"]
            subprocess.run(create, check=True, capture_output=True)
            options["credentials"] = str(folder / "tls")
            flags += ["--credentials", folder / "tls"]
        roles = [["master", "--dir", folder / address, "--listen", address] for address in masters]
        for number in range(4):
            disk = ["--disk", folder / f"{number}.disk", "--disk-size", "3GiB"]
            roles.append(["node", *disk, "--listen", f"127.0.0.1:{free_port()}"])
        for role in roles:
            stack.callback(stack.enter_context(subprocess.Popen([KVKEEP, *role, *flags])).kill)
        init = [KVKEEP, "init", "--timeout=1m", "--cluster-file", options["masters"]]
        subprocess.run([*init, *flags], check=True, capture_output=True)
        status = [KVKEEP, "status", "--json", *flags]
        wait_for(lambda: subprocess.run(status, capture_output=True).stdout.count(b'"open"') >= 4, "the nodes")
        yield options


def timed(function, *arguments):
    device = torch.cuda if torch.cuda.is_available() else torch.cpu
    device.synchronize()
    started = time.perf_counter()
    result = function(*arguments)
    device.synchronize()
    return time.perf_counter() - started, result


def report(title, run, runs):
    """The first run loads kernels and opens connections."""
    first, *rows = (run() for _ in range(1 + runs))
    print(f"{title}: median (range) of {runs}, then the warm-up")
    for name in first:
        values = sorted(row[name] for row in rows)
        middle = statistics.median(values)
        print(f"  {name:28}{middle:.3f} ({values[0]:.3f} to {values[-1]:.3f})  {first[name]:.3f}", flush=True)


def pool_run(store, mover, pages, state, tokens):
    keys = Keyspace().private().chain(range(tokens), BLOCK_TOKENS)
    saved, loaded = torch.randperm(pages.count)[: 2 * len(keys) * BLOCK_TOKENS // PAGE_TOKENS].view(2, len(keys), -1)
    for layer in state:
        layer.normal_()
    rates = {}
    for name, move, objects in ("save", mover.save, saved), ("load", mover.load, loaded):
        rates["share in the local cache"] = statistics.mean(store.exists_locally(keys))
        seconds, moved = timed(move, keys, pages, objects.tolist(), pages.written(), time.monotonic() + 60)
        assert moved == len(keys)
        rates[f"{name}, GB/s"] = objects.numel() * pages.page_bytes / seconds / 1e9
    assert all(torch.equal(tensor[saved], tensor[loaded]) for tensor in pages.tensors)
    # This keeps eviction out of the next run.
    store.client.remove_many(keys)
    return rates


def pool(args):
    host = torch.empty(1 << 28, dtype=torch.uint8, pin_memory=True)
    seconds = min(timed(host.cuda().copy_, host)[0] for _ in range(3))
    print(f"a plain copy from pinned memory: {host.nbytes / seconds / 1e9:.1f} GB/s")
    blocks = 2 * max(args.tokens) // PAGE_TOKENS
    # Each layer has its own storage, as it may in vLLM's default allocation.
    shape = blocks, HEADS, PAGE_TOKENS, 2 * HEAD_SIZE
    state = [torch.empty(shape, dtype=torch.bfloat16, device="cuda") for _ in range(LAYERS)]
    pages = Pages(stack_layers(state, blocks))
    for name in args.sources:
        with (
            source(name, args.dir) as options,
            closing(Store(Settings.parse(options))) as store,
            closing(mover_for(store, pages.device, pages.page_bytes * BLOCK_TOKENS // PAGE_TOKENS)) as mover,
        ):
            for n in args.tokens:
                report(f"{n} tokens from {name}", lambda n=n: pool_run(store, mover, pages, state, n), args.runs)


def transformers_run(model, cache, client, tokens):
    def answer(past):
        rest = ids if past is None else ids[:, past.get_seq_length() :]
        return model(rest, past_key_values=past, logits_to_keep=1).logits.argmax().item(), past

    ids = torch.randint(model.config.vocab_size, (1, tokens), device=model.device)
    recompute = timed(answer, None)[0]
    miss, (_, computed) = timed(lambda: answer(cache.load(ids)))
    loaded = cache.save(ids, computed)
    hit, (_, past) = timed(lambda: answer(cache.load(ids)))
    for ours, theirs in zip(past.layers, computed.layers, strict=True):
        for name in "keys", "values":
            assert torch.equal(*(getattr(layer, name)[:, :, : loaded - BLOCK_TOKENS] for layer in (ours, theirs)))
    assert counters.take()["loaded_objects"] == (tokens - 1) // BLOCK_TOKENS
    client.remove_many(Chains.of(past.trial, ids[0].tolist(), "").shared)
    return {"without kvkeep, s": recompute, "a miss, s": miss, "a hit, s": hit, "miss / without": miss / recompute}


@torch.no_grad()
def in_transformers(args):
    with torch.device("cuda"):
        model = AutoModelForCausalLM.from_config(CONFIG, dtype=torch.bfloat16).eval()
    for name in args.sources:
        with (
            source(name, args.dir) as options,
            Settings.parse(options).connect() as client,
            PrefixCache(model, **options) as cache,
        ):
            for n in args.tokens:
                report(f"{n} tokens from {name}", lambda n=n: transformers_run(model, cache, client, n), args.runs)


def vllm_run(plain, ours, tokens):
    def ask(server):
        seconds = timed(server.complete, prompt, 1)[0]
        server.settle()
        return seconds

    prompt, before = torch.randint(CONFIG.vocab_size, (tokens,)).tolist(), ours.loaded_tokens()
    recompute, miss, hit = ask(plain), ask(ours), ask(ours)
    times = {"without kvkeep, s": recompute, "a miss, s": miss, "a hit, s": hit, "miss / without": miss / recompute}
    return times | {"tokens loaded": ours.loaded_tokens() - before}


def in_vllm(args):
    flags = ["--skip-tokenizer-init", "--load-format", "dummy", "--dtype", "bfloat16", "--no-enable-prefix-caching"]
    flags += ["--max-model-len", str(max(args.tokens) + 1), "--kv-cache-memory-bytes", "16G"]
    for name in args.sources:
        with source(name, args.dir) as options, tempfile.TemporaryDirectory() as folder:
            CONFIG.save_pretrained(folder)
            both = enumerate([None, options | {"model_id": "random"}])
            with together(*(Vllm(f"{folder}/{n}.log", ours, *flags, model=folder) for n, ours in both)) as servers:
                for n in args.tokens:
                    report(f"{n} tokens from {name}", lambda n=n: vllm_run(*servers, n), args.runs)


def main():
    benchmarks = {"pool": pool, "transformers": in_transformers, "vllm": in_vllm}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("benchmark", choices=benchmarks)
    parser.add_argument("--sources", nargs="+", choices=SOURCES, default=SOURCES)
    parser.add_argument("--tokens", type=int, nargs="+", default=[8000, 32_000])
    parser.add_argument("--runs", type=int, default=5)
    parser.add_argument("--dir", default="/dev/shm", help="where to keep 32 GiB of files")
    args = parser.parse_args()
    print(f"{torch.cuda.get_device_name()}, {os.cpu_count()} cores, files in {args.dir}")
    benchmarks[args.benchmark](args)


if __name__ == "__main__":
    main()

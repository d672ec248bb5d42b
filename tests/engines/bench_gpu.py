"""Time to first token on a GPU, loading against recomputing, and the load rate against raw TCP.

The model has Llama 3.1 8B's shape and random weights. It needs torch, transformers and kvkeep:

    python tests/engines/bench_gpu.py
"""

import argparse
import json
import os
import statistics
import subprocess
import tempfile
import time

import torch
from transformers import AutoModelForCausalLM, DynamicCache, LlamaConfig

from kvkeep import Client
from kvkeep._local_cluster import KVKEEP, LocalCluster
from kvkeep.transformers import BLOCK_TOKENS, PrefixCache

TOKEN_BYTES = 32 * 2 * 8 * 128 * 2


def print_limits(folder):
    """Prints what the host allows with no GPU, and PCIe with no network. Returns the raw TCP rate."""
    command = [KVKEEP, "bench", "io", "--sizes", "16MiB", "--clients", "1", "--batch", "64", "--working-set", "4GiB"]
    report = json.loads(subprocess.check_output([*command, "--dir", folder, "--json"]))
    limits, get = report["limits"], next(row for row in report["rows"] if row["operation"].lower() == "get")
    cpu = get["client_cpu_seconds_per_gb"], get["server_cpu_seconds_per_gb"]
    print(f"raw TCP: {limits['tcp_one_stream']:.1f} GB/s on 1 stream, {limits['tcp']:.1f} on 16", end=", ")
    print(f"at {limits['tcp_cpu_seconds_per_gb']:.2f} CPU s/GB")
    print(f"gets into host memory: {get['gb_per_second']:.1f} GB/s, at {cpu[0]:.2f} + {cpu[1]:.2f} CPU s/GB")
    host = torch.empty(1 << 28, dtype=torch.uint8, pin_memory=True)
    seconds = min(timed(host.cuda().copy_, host)[0] for _ in range(3))
    print(f"pinned memory to the GPU: {host.nbytes / seconds / 1e9:.1f} GB/s")
    return limits["tcp"]


def build_model():
    shape = {"hidden_size": 4096, "intermediate_size": 14336, "num_hidden_layers": 32}
    shape |= {"num_attention_heads": 32, "num_key_value_heads": 8, "vocab_size": 128_256}
    config = LlamaConfig(**shape, max_position_embeddings=131_072)
    with torch.device("cuda"):
        return AutoModelForCausalLM.from_config(config, dtype=torch.bfloat16).eval()


def timed(function, *arguments):
    torch.cuda.synchronize()
    started = time.perf_counter()
    result = function(*arguments)
    torch.cuda.synchronize()
    return time.perf_counter() - started, result


def first_token(model, ids, past):
    rest = ids[:, past.get_seq_length() :]
    return model(rest, past_key_values=past, logits_to_keep=1).logits.argmax().item()


def run(model, cache, client, length, raw_tcp):
    """One new prompt: computed, saved, and then read for the first time."""
    ids = torch.randint(model.config.vocab_size, (1, length), device="cuda")
    computed = DynamicCache(config=model.config)
    recompute = timed(first_token, model, ids, computed)[0]
    saving, saved = timed(cache.save, ids, computed)
    loading, past = timed(cache.load, ids)
    loaded = past.get_seq_length()
    assert loaded == (length - 1) // BLOCK_TOKENS * BLOCK_TOKENS, (saved, loaded)
    for ours, theirs in zip(past.layers, computed.layers, strict=True):
        assert torch.equal(ours.keys.view(torch.uint8), theirs.keys[:, :, :loaded].view(torch.uint8))
        assert torch.equal(ours.values.view(torch.uint8), theirs.values[:, :, :loaded].view(torch.uint8))
    from_cache = loading + timed(first_token, model, ids, past)[0]
    # This keeps eviction out of the next run.
    client.remove_many(cache._keys(ids[0].tolist(), ""))
    rate = loaded * TOKEN_BYTES / loading / 1e9
    return {
        "first token, recomputed, s": recompute,
        "first token, loaded, s": from_cache,
        "times sooner": recompute / from_cache,
        "the load alone, s": loading,
        "load, GB/s": rate,
        "share of raw TCP": rate / raw_tcp,
        "save, GB/s": saved * TOKEN_BYTES / saving / 1e9,
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tokens", type=int, nargs="+", default=[8000, 32_000])
    parser.add_argument("--runs", type=int, default=5)
    parser.add_argument("--dir", default="/dev/shm", help="where to keep 12 GiB of disk files")
    args = parser.parse_args()
    print(f"{torch.cuda.get_device_name()}, {os.cpu_count()} cores, disks in {args.dir}")
    raw_tcp = print_limits(args.dir)
    model = build_model()
    with (
        tempfile.TemporaryDirectory(dir=args.dir) as folder,
        LocalCluster(folder, nodes=4, disk_size="3GiB") as cluster,
        Client(cluster.addresses) as client,
        torch.no_grad(),
    ):
        seconds, cache = timed(lambda: PrefixCache(model, cluster.addresses, timeout=60))
        print(f"hashing the weights: {seconds:.1f} s")
        with cache:
            for length in args.tokens:
                # The first run loads kernels and opens connections.
                first, *rows = (run(model, cache, client, length, raw_tcp) for _ in range(1 + args.runs))
                print(f"{length} tokens: median (range) of {args.runs}, then the warm-up; every byte compared")
                for name in first:
                    values = sorted(row[name] for row in rows)
                    middle = statistics.median(values)
                    print(f"  {name:28}{middle:.3f} ({values[0]:.3f} to {values[-1]:.3f})  {first[name]:.3f}")


if __name__ == "__main__":
    main()

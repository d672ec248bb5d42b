#!/usr/bin/env python3
"""What `encrypt` costs through the Python package: saves, loads from nodes, and loads from a local cache.

It starts a local cluster, and two clients take turns at the same calls. Every byte is checked off the clock. Each pair
of figures is a median without `encrypt` and with it. The CPU is the client's, in seconds for each GB.
"""

from __future__ import annotations

import argparse
import ctypes
import json
import os
import statistics
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

from block_sizes import Prefix
from python_io import LIBC, PAGE, Memory, show

import kvkeep
from kvkeep._local_cluster import KVKEEP

Cost = tuple[float, float]


def timed(call: Callable[[], bool], prefix: Prefix) -> Cost:
    began, cpu = time.perf_counter(), time.process_time()
    if not call():
        sys.exit("a call fell short")
    return (time.perf_counter() - began) * 1e3, (time.process_time() - cpu) * 1e9 / prefix.bytes


def save(cache: kvkeep.Client, prefix: Prefix) -> Cost:
    cache.remove_many(prefix.keys)
    return timed(lambda: set(cache.save_prefix(prefix.keys, prefix.bodies)) == {kvkeep.Status.SAVED}, prefix)


def load(cache: kvkeep.Client, prefix: Prefix) -> Cost:
    ctypes.memset(prefix.destination.address, 0, prefix.bytes)
    cost = timed(lambda: cache.load_prefix(prefix.keys, prefix.buffers) == len(prefix.keys), prefix)
    if LIBC.memcmp(prefix.destination.address, prefix.source, prefix.bytes):
        sys.exit("a load gave wrong bytes")
    return cost


def compare(
    name: str, call: Callable[[kvkeep.Client, Prefix], Cost], clients: list[kvkeep.Client], prefix: Prefix, turns: int
) -> None:
    costs = [[call(cache, prefix) for cache in clients] for _ in range(1 + turns)][1:]
    ms, cpu = (
        [round(statistics.median(turn[client][figure] for turn in costs), 3) for client in (0, 1)] for figure in (0, 1)
    )
    show({"call": name, "size": prefix.size, "ms": ms, "cpu": cpu, "added_cpu": cpu[1] - cpu[0]})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--data-dir", default="/dev/shm", help="where the disk files and the local cache go")
    add("--sizes", type=int, nargs="+", default=[8_000_000, 2 << 20, 256 << 10, 112 << 10], help="of blocks, in bytes")
    add("--prefix-bytes", type=int, default=256_000_000, help="of each call")
    add("--bodies", default="bfloat16", help="as for `kvkeep bench`")
    add("--turns", type=int, default=15, help="of each measurement")
    add("--kvkeep", default=KVKEEP, help="the program, of the same version as the package")
    args = parser.parse_args()

    room = 3 * len(args.sizes) * args.prefix_bytes
    flags = [f"--dir={args.data_dir}", f"--bodies={args.bodies}", "--nodes=4", f"--disk-size={room // 3}"]
    command = [args.kvkeep, "bench", "cluster", *flags]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout
        cluster = json.loads(process.stdout.readline() or sys.exit("the cluster did not start"))
        pool, destination = Memory(args.prefix_bytes + len(args.sizes) * PAGE), Memory(args.prefix_bytes)
        sample = Path(cluster["sample"]).read_bytes() or os.urandom(args.prefix_bytes)
        for start in range(0, len(pool.view), len(sample)):
            window = pool.view[start : start + len(sample)]
            window[:] = sample[: len(window)]
        far, near = (
            [
                kvkeep.Client(
                    cluster["masters"], cluster["tenant"], 60, encrypt=encrypt, local_cache=path, local_cache_size=size
                )
                for encrypt in (False, True)
            ]
            for path, size in ((None, None), (f"{cluster['dir']}/local-cache", room))
        )
        for number, size in enumerate(args.sizes):
            prefix = Prefix(number, size, pool, destination)
            compare("save", save, far, prefix, args.turns)
            compare("load from nodes", load, far, prefix, args.turns)
            if any(cache.prefetch(prefix.keys) != len(prefix.keys) for cache in near):
                sys.exit("the local cache did not take every block")
            compare("load from the local cache", load, near, prefix, args.turns)
        for cache in far + near:
            cache.close()


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Times `load_prefix` through the Python package, for prefixes of equal bytes in blocks of each size in turn.

It starts a local cluster, loads from its nodes and then from a local cache, and checks every byte off the clock.
`ratio` is the median time for a byte, over that of the first size. `kvkeep bench stress block-sizes` does the same from
Rust.
"""

from __future__ import annotations

import argparse
import ctypes
import json
import random
import statistics
import subprocess
import sys
import time

from python_io import LIBC, PAGE, Memory, show

import kvkeep
from kvkeep._local_cluster import KVKEEP


class Prefix:
    """Its bytes are a window of its own on a shared pool."""

    def __init__(self, number: int, size: int, pool: Memory, destination: Memory) -> None:
        self.size, self.destination = size, destination
        self.bytes = len(destination.view) // size * size
        self.keys = [f"{number}/{block}" for block in range(self.bytes // size)]
        self.source = pool.address + number * PAGE
        self.bodies, self.buffers = (
            [view[start : start + size] for start in range(0, self.bytes, size)]
            for view in (pool.view[number * PAGE :], destination.view)
        )

    def time_load(self, cache: kvkeep.Client) -> float:
        ctypes.memset(self.destination.address, 0, self.bytes)
        began = time.perf_counter()
        hits = cache.load_prefix(self.keys, self.buffers)
        elapsed = time.perf_counter() - began
        if hits != len(self.keys) or LIBC.memcmp(self.destination.address, self.source, self.bytes):
            sys.exit(f"a load gave {hits} of {len(self.keys)} blocks, or wrong bytes")
        return elapsed


def measure(source: str, cache: kvkeep.Client, prefixes: list[Prefix], seconds: float) -> None:
    times: dict[tuple[int, int], list[float]] = {(prefix.size, prefix.bytes): [] for prefix in prefixes}
    for prefix in prefixes:
        prefix.time_load(cache)
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        for prefix in prefixes:
            times[prefix.size, prefix.bytes].append(prefix.time_load(cache) * 1e3)
    first = None
    for (size, total), taken in times.items():
        median = statistics.median(taken)
        first = first or median / total
        show({"from": source, "size": size, "p50_ms": median, "max_ms": max(taken), "ratio": median / total / first})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--data-dir", default="/dev/shm", help="where the disk files and the local cache go")
    add("--sizes", type=int, nargs="+", default=[8_000_000, 630 << 10, 112 << 10], help="of blocks, in bytes")
    add("--prefix-bytes", type=int, default=256_000_000, help="of each load")
    add("--prefixes", type=int, default=4, help="for each size")
    add("--nodes", type=int, default=4, help="storage nodes")
    add("--seconds", type=float, default=5.0, help="of each measurement")
    add("--kvkeep", default=KVKEEP, help="the program, of the same version as the package")
    args = parser.parse_args()

    sizes = args.sizes * args.prefixes
    pool, destination = Memory(args.prefix_bytes + len(sizes) * PAGE), Memory(args.prefix_bytes)
    for start in range(0, len(pool.view), 1 << 20):
        window = pool.view[start : start + (1 << 20)]
        window[:] = random.randbytes(len(window))
    prefixes = [Prefix(number, size, pool, destination) for number, size in enumerate(sizes)]
    room = 2 * len(sizes) * args.prefix_bytes
    flags = [f"--dir={args.data_dir}", f"--nodes={args.nodes}", f"--disk-size={room // args.nodes}"]
    command = [args.kvkeep, "bench", "cluster", *flags]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout
        cluster = json.loads(process.stdout.readline() or sys.exit("the cluster did not start"))
        masters, tenant = cluster["masters"], cluster["tenant"]
        with kvkeep.Client(masters, tenant=tenant, timeout=60) as cache:
            for prefix in prefixes:
                cache.save_prefix(prefix.keys, prefix.bodies)
            measure("nodes", cache, prefixes, args.seconds)
        folder = f"{cluster['dir']}/local-cache"
        with kvkeep.Client(masters, tenant=tenant, timeout=60, local_cache=folder, local_cache_size=room) as cache:
            if any(cache.prefetch(prefix.keys) != len(prefix.keys) for prefix in prefixes):
                sys.exit("the local cache did not take every block")
            measure("local cache", cache, prefixes, args.seconds)


if __name__ == "__main__":
    main()

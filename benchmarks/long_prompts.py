#!/usr/bin/env python3
"""Measures what a block costs in short prompts and in long ones, through the Python package, on a local cluster.

A prompt is saved a turn at a time, each turn naming the whole chain, and is then matched and loaded. Every byte is
compared. It prints one JSON line for each prompt: microseconds a block, of time and of the client's CPU.
"""

from __future__ import annotations

import argparse
import json
import os
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager

from kvkeep import Client, Status
from kvkeep._local_cluster import LocalCluster

REPEATS = 5


def measure(cache: Client, blocks: int, size: int, turn: int, skips: bool) -> dict[str, float]:
    result: dict[str, float] = {"blocks": blocks, "block_bytes": size}

    @contextmanager
    def timing(name: str) -> Iterator[None]:
        wall, cpu = time.perf_counter(), time.process_time()
        yield
        for field, spent in ((f"{name}_us", time.perf_counter() - wall), (f"{name}_cpu_us", time.process_time() - cpu)):
            result[field] = min(round(spent * 1e6 / blocks, 2), result.get(field, float("inf")))

    keys = [os.urandom(32) for _ in range(blocks)]
    state, loaded = os.urandom(blocks * size), bytearray(blocks * size)
    bodies, buffers = ([memoryview(it)[at : at + size] for at in range(0, len(it), size)] for it in (state, loaded))
    with timing("save"):
        for first in range(0, blocks, turn):
            skipped, end = max(0, first - 1) if skips else 0, first + turn
            assert set(cache.save_prefix(keys[skipped:end], bodies[first:end], skipped=skipped)) == {Status.SAVED}
    for _ in range(REPEATS):
        loaded[:] = bytes(len(loaded))
        with timing("match"):
            assert cache.match_prefix(keys) == blocks
        with timing("load"):
            assert cache.load_prefix(keys, buffers) == blocks
        assert loaded == state
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("prompts", nargs="*", default=["800x16384", "8000x16384"], metavar="BLOCKSxBYTES")
    parser.add_argument("--turn", type=int, default=24, help="blocks to a save")
    parser.add_argument("--skip", action="store_true", help="leave out the earlier keys, as the adapters do")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--dir", help="for the cluster's 4 GiB of files")
    args = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(dir=args.dir) as folder,
        LocalCluster(folder, nodes=4, disk_size="1GiB") as cluster,
        Client(cluster.addresses, tenant="bench", timeout=60) as cache,
    ):
        for prompt in args.prompts * args.rounds:
            blocks, size = map(int, prompt.split("x"))
            print(json.dumps(measure(cache, blocks, size, args.turn, args.skip)), flush=True)


if __name__ == "__main__":
    main()

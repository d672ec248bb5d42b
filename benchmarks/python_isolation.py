#!/usr/bin/env python3
"""Measures how one client's short loads fare beside a frozen node, a frozen primary, long loads and heavy saves.

Loads of one 2 MiB block arrive open-loop, with a deadline of one second, and are timed from when they were due. It
starts and removes a local cluster, checks every byte, and prints one JSON line for each group of loads.
"""

from __future__ import annotations

import argparse
import itertools
import json
import math
import os
import random
import signal
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

import kvkeep
from kvkeep._local_cluster import LocalCluster

SIZE = 2 << 20


@contextmanager
def frozen(pid: int) -> Iterator[None]:
    os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)
        time.sleep(2)


@contextmanager
def repeating(work: Callable[[], object]) -> Iterator[None]:
    stop = threading.Event()

    def repeat() -> None:
        while not stop.is_set():
            work()

    thread = threading.Thread(target=repeat)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


def load(
    cache: kvkeep.Client, bodies: dict[str, bytes], spare: list[bytearray], args: argparse.Namespace
) -> list[tuple[str, bool, float]]:
    """Each load's key, whether it hit, and its seconds."""
    queue = cache.queue()
    pending: dict[int, tuple[str, bytearray, float]] = {}
    loads, began = [], time.monotonic()
    dues = [began + number / args.rate for number in reversed(range(int(args.seconds * args.rate)))]
    while dues or pending:
        while dues and dues[-1] <= time.monotonic():
            key, buffer = random.choice(list(bodies)), spare.pop() if spare else bytearray(SIZE)
            pending[queue.submit_load_prefix([key], [buffer], timeout=1)] = (key, buffer, dues.pop())
        completions = queue.poll(max(0.0, dues[-1] - time.monotonic()) if dues else None)
        now = time.monotonic()
        for completion in completions:
            key, buffer, due = pending.pop(completion.id)
            if completion.count and buffer != bodies[key]:
                sys.exit("a load gave wrong bytes")
            loads.append((key, completion.count == 1, now - due))
            spare.append(buffer)
    return loads


def report(case: str, loads: list[tuple[str, bool, float]]) -> None:
    times = sorted(seconds * 1e3 for _, _, seconds in loads)
    shares = {"p50_ms": 0.5, "p99_ms": 0.99, "max_ms": 1.0}
    spread = {name: round(times[math.ceil(share * len(times)) - 1], 1) for name, share in shares.items()}
    print(
        json.dumps({"case": case, "loads": len(loads), "hits": sum(hit for _, hit, _ in loads), **spread}), flush=True
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--data-dir", default="/dev/shm", help="where the disk files go")
    parser.add_argument("--nodes", type=int, default=4, help="storage nodes")
    parser.add_argument("--rate", type=int, default=400, help="short loads a second")
    parser.add_argument("--seconds", type=float, default=2, help="how long each case lasts")
    args = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(prefix="kvkeep-bench-", dir=args.data_dir) as folder,
        LocalCluster(folder, nodes=args.nodes, disk_size="1GiB") as cluster,
        kvkeep.Client(cluster.addresses, timeout=60) as cache,
    ):
        pids = {entry["address"]: entry["pid"] for entry in cluster.processes.values()}
        single, double = ({f"{name}{i}": random.randbytes(SIZE) for i in range(128)} for name in ("single", "double"))
        for bodies, copies in (single, 1), (double, 2):
            for key, body in bodies.items():
                cache.put(key, body, copies=copies)
        homes = {key: location.addresses[0] for key in single if (location := cache.locate(key))}
        victim = homes["single0"]
        # Made up front, or a failover would be over before the first load.
        spare = [bytearray(SIZE) for _ in range(args.rate)]

        load(cache, single, spare, args)
        report("healthy", load(cache, single, spare, args))
        with frozen(pids[victim]):
            loads = load(cache, single, spare, args)
        report("node frozen, block elsewhere", [each for each in loads if homes[each[0]] != victim])
        report("node frozen, only copy", [each for each in loads if homes[each[0]] == victim])
        with frozen(pids[victim]):
            report("node frozen, two copies", load(cache, double, spare, args))

        with frozen(pids[cluster.status()["primary"]]):
            report("primary frozen", load(cache, single, spare, args))

        keys, buffers = [*single, *double], [bytearray(SIZE) for _ in range(256)]
        with repeating(lambda: cache.load_prefix(keys, buffers)):
            report("beside 512 MiB loads", load(cache, single, spare, args))
        rounds = itertools.count()

        def save() -> None:
            number = next(rounds)
            fresh = [f"{number}/{key}" for key in keys]
            cache.save_prefix(fresh, buffers)
            cache.remove_many(fresh)

        with repeating(save):
            report("beside 512 MiB saves", load(cache, single, spare, args))


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Measures gets and puts through the Python package, on a local cluster that it starts and removes.

Each client is a process with one batch in flight. Clients start a round together, and it lasts until the slowest ends.
Between rounds, off the clock, every byte read is compared with what was put. CPU time covers masters, nodes and
clients. It prints one JSON line for each measurement, and GB means 10**9 bytes.
"""

from __future__ import annotations

import argparse
import ctypes
import hashlib
import itertools
import json
import math
import mmap
import multiprocessing
import os
import random
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

import kvkeep
from kvkeep._local_cluster import LocalCluster

MIB, GIB = 1 << 20, 1 << 30
POOL_SLACK = 64 * MIB
LIBC = ctypes.CDLL(None)
LIBC.memcmp.argtypes = [ctypes.c_void_p, ctypes.c_void_p, ctypes.c_size_t]


class Memory:
    """Anonymous memory on huge pages, faulted in up front, as an engine's is."""

    def __init__(self, size: int) -> None:
        memory = mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE)
        memory.madvise(mmap.MADV_HUGEPAGE)
        self.view = memoryview(memory)
        self.address = ctypes.addressof(ctypes.c_char.from_buffer(memory))
        ctypes.memset(self.address, 0, size)


class Worker:
    """One client process. An object is a window, chosen by its key, on a fixed random pool."""

    def __init__(self, masters: list[str], args: argparse.Namespace, size: int) -> None:
        self.cache = kvkeep.Client(masters, tenant="bench", timeout=60, streams=args.streams)
        self.size, self.batch, self.slices = size, args.batch, args.slices
        self.buffer = Memory(keys_per_round(args, size) * size)
        self.pool = Memory(POOL_SLACK + size)
        generator = random.Random(0)
        for start in range(0, len(self.pool.view), MIB):
            window = self.pool.view[start : start + MIB]
            window[:] = generator.randbytes(len(window))

    def content(self, key: str) -> int:
        return self.pool.address + int(key[:8], 16) % POOL_SLACK

    def slot(self, index: int) -> list[memoryview]:
        cuts = [index * self.size + self.size * part // self.slices for part in range(self.slices + 1)]
        return [self.buffer.view[start:end] for start, end in itertools.pairwise(cuts)]

    def stage(self, op: str, keys: list[str]) -> None:
        """Fills the buffer for puts, or wipes it so that stale bytes can't pass the check."""
        self.op, self.keys = op, keys
        self.slots = [self.slot(index) for index in range(len(keys))]
        for index, key in enumerate(keys):
            if op == "put":
                ctypes.memmove(self.buffer.address + index * self.size, self.content(key), self.size)
            else:
                ctypes.memset(self.buffer.address + index * self.size, 0, self.size)

    def transfer(self) -> list[float]:
        """The time before the first batch, and after each."""
        self.statuses: list[kvkeep.Status] = []
        times = [time.monotonic()]
        for first in range(0, len(self.keys), self.batch):
            keys, buffers = self.keys[first : first + self.batch], self.slots[first : first + self.batch]
            if self.op == "put":
                self.statuses += self.cache.put_many(keys, buffers)
            else:
                self.statuses += [result.status for result in self.cache.get_many_into(keys, buffers)]
            times.append(time.monotonic())
        return times

    def check(self) -> Counter[str]:
        outcomes: Counter[str] = Counter()
        for index, (key, status) in enumerate(zip(self.keys, self.statuses, strict=True)):
            at = self.buffer.address + index * self.size
            is_wrong = status is kvkeep.Status.HIT and LIBC.memcmp(at, self.content(key), self.size)
            outcomes["wrong_bytes" if is_wrong else status.name.lower()] += 1
        return outcomes


def serve(pipe: Connection, masters: list[str], args: argparse.Namespace, size: int) -> None:
    worker = Worker(masters, args, size)
    while True:
        method, arguments = pipe.recv()
        pipe.send(method(worker, *arguments))


def on_each(pipes: Sequence[Connection], method: Callable[..., Any], each: Sequence[tuple[Any, ...]] = ()) -> list[Any]:
    for pipe, arguments in zip(pipes, each or [()] * len(pipes), strict=True):
        pipe.send((method, arguments))
    return [pipe.recv() for pipe in pipes]


def cpu_seconds(pids: Sequence[int]) -> float:
    """The clock id is the one that clock_getcpuclockid gives."""
    return sum(time.clock_gettime((~pid << 3) | 2) for pid in pids)


def disk_read_bytes(pids: Sequence[int]) -> int:
    lines = (line.split() for pid in pids for line in Path(f"/proc/{pid}/io").read_text().splitlines())
    return sum(int(count) for name, count in lines if name == "read_bytes:")


def keys_per_round(args: argparse.Namespace, size: int) -> int:
    return int(max(1, args.round_mib * MIB // (size * args.batch)) * args.batch)


class Rig:
    """A cluster and its client processes, for one object size."""

    def __init__(self, stack: ExitStack, args: argparse.Namespace, size: int) -> None:
        self.args, self.size = args, size
        # Room for the working set and one round of puts, with a margin that keeps eviction out of the measurement.
        held = args.working_set_gib * GIB + max(args.clients) * keys_per_round(args, size) * size
        self.cluster = cluster = stack.enter_context(local_cluster(args, int(1.4 * held / args.nodes) + size))
        self.cache = stack.enter_context(kvkeep.Client(cluster.addresses, tenant="bench", timeout=60))
        self.disks = [entry["data"] for entry in cluster.processes.values() if entry["role"] == "node"]
        self.pids: dict[str, list[int]] = {"master": [], "node": []}
        for entry in cluster.processes.values():
            self.pids[entry["role"]].append(entry["pid"])
        self.masters = cluster.addresses
        self.names = (hashlib.sha256(str(number).encode()).hexdigest() for number in itertools.count())
        self.start_clients(stack)

    def start_clients(self, stack: ExitStack) -> None:
        self.pipes, self.pids["client"] = [], []
        context = multiprocessing.get_context("spawn")
        for _ in range(max(self.args.clients)):
            pipe, far_end = context.Pipe()
            process = context.Process(target=serve, args=(far_end, self.masters, self.args, self.size))
            process.start()
            far_end.close()
            stack.callback(pipe.close)
            stack.callback(process.join)
            stack.callback(process.kill)
            self.pipes.append(pipe)
            self.pids["client"].append(process.pid or 0)

    def new_keys(self, count: int) -> list[str]:
        return list(itertools.islice(self.names, count))

    def counters(self) -> dict[str, float]:
        cpu = {role: cpu_seconds(pids) for role, pids in self.pids.items()}
        return {"disk": disk_read_bytes(self.pids["node"]), **cpu}

    def measure(self, op: str, clients: int, rounds: Iterator[list[str]], seconds: float) -> dict[str, Any]:
        pipes, elapsed = self.pipes[:clients], 0.0
        latencies: list[float] = []
        outcomes: Counter[str] = Counter()
        used = dict.fromkeys(self.counters(), 0.0)
        for keys in rounds:
            on_each(pipes, Worker.stage, [(op, keys[i::clients]) for i in range(clients)])
            before = self.counters()
            timings = on_each(pipes, Worker.transfer)
            for name, count in self.counters().items():
                used[name] += count - before[name]
            elapsed += max(times[-1] for times in timings) - min(times[0] for times in timings)
            latencies += [end - start for times in timings for start, end in itertools.pairwise(times)]
            outcomes = sum(on_each(pipes, Worker.check), outcomes)
            if elapsed >= seconds:
                break
        if set(outcomes) != {"saved" if op == "put" else "hit"}:
            # Puts avoid disks that readers find slow, so on a busy machine the others can fill and evict.
            totals = self.cluster.status().get("totals", {})
            dropped = {cause: totals.get(cause) for cause in ["evicted", "lost", "corrupt"]}
            sys.exit(f"not every {op} succeeded: {dict(outcomes)}. Copies dropped: {dropped}")
        gigabytes = outcomes.total() * self.size / 1e9
        latencies.sort()
        return {
            "op": op,
            "size_mib": self.size / MIB,
            "clients": clients,
            "gb_per_s": gigabytes / elapsed,
            "p50_ms": latencies[math.ceil(0.5 * len(latencies)) - 1] * 1e3,
            "p99_ms": latencies[math.ceil(0.99 * len(latencies)) - 1] * 1e3,
            "batches": len(latencies),
            "cpu_s_per_gb": sum(used[role] for role in self.pids) / gigabytes,
            **{f"{role}_cpu_s_per_gb": used[role] / gigabytes for role in self.pids},
            "disk_read_bytes_per_byte": used["disk"] / 1e9 / gigabytes,
            "load_1m": os.getloadavg()[0],
        }

    def get_rounds(self, stored: list[str], clients: int) -> Iterator[list[str]]:
        while True:
            for disk in self.disks:
                with open(disk, "rb") as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            yield random.sample(stored, min(len(stored), clients * keys_per_round(self.args, self.size)))

    def put_rounds(self, clients: int) -> Iterator[list[str]]:
        while True:
            keys = self.new_keys(clients * keys_per_round(self.args, self.size))
            try:
                yield keys
            finally:
                self.cache.remove_many(keys)

    def fill(self) -> list[str]:
        stored = self.new_keys(int(self.args.working_set_gib * GIB // self.size))
        step = len(self.pipes) * keys_per_round(self.args, self.size)
        self.measure("put", len(self.pipes), (stored[i : i + step] for i in range(0, len(stored), step)), math.inf)
        return stored

    def run(self) -> Iterator[dict[str, Any]]:
        args, everyone, stored = self.args, len(self.pipes), self.fill()
        self.measure("get", everyone, self.get_rounds(stored, everyone), 0)
        if "put" in args.ops:
            self.measure("put", everyone, self.put_rounds(everyone), 0)
        for run, op, clients in itertools.product(range(args.runs), args.ops, args.clients):
            rounds = self.put_rounds(clients) if op == "put" else self.get_rounds(stored, clients)
            yield {"run": run, **self.measure(op, clients, rounds, args.seconds)}
            del rounds


@contextmanager
def local_cluster(args: argparse.Namespace, disk_size: int) -> Iterator[LocalCluster]:
    with (
        tempfile.TemporaryDirectory(prefix="kvkeep-bench-", dir=args.data_dir) as folder,
        LocalCluster(folder, nodes=args.nodes, disk_size=disk_size) as cluster,
    ):
        yield cluster


def parse_args() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--data-dir", default="/dev/shm", help="where the disk files go")
    add("--sizes", type=float, nargs="+", default=[2, 8, 32], help="object sizes in MiB")
    add("--clients", type=int, nargs="+", default=[1, 8], help="counts of client processes")
    add("--ops", nargs="+", choices=["get", "put"], default=["get", "put"], help="what to measure")
    add("--batch", type=int, default=8, help="objects in a call")
    add("--slices", type=int, default=1, help="slices that each buffer is given as")
    add("--nodes", type=int, default=4, help="storage nodes")
    add("--working-set-gib", type=float, default=12, help="data that gets draw from")
    add("--round-mib", type=int, default=1024, help="what each client moves between two checks")
    add("--runs", type=int, default=3, help="repeats of each measurement")
    add("--seconds", type=float, default=2.0, help="timed seconds in each")
    add("--streams", type=int, help="the client's streams, if not the default")
    return parser.parse_args()


def main() -> None:
    args = parse_args()
    for size in args.sizes:
        with ExitStack() as stack:
            for row in Rig(stack, args, int(size * MIB)).run():
                print(json.dumps({k: round(v, 3) if isinstance(v, float) else v for k, v in row.items()}), flush=True)


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Measures gets and puts through the Python package, on a local cluster that it starts and removes.

Each client is a process with one batch in flight. Clients start a round together, and it lasts until the slowest ends.
Between rounds, off the clock, every byte read is compared with what was put. CPU time covers masters, nodes and
clients. It prints one JSON line for each measurement, and GB means 10**9 bytes.

With --deployed, or a link's speed, it needs root, and can measure Mooncake Store in the same run: see peer.py.
"""

from __future__ import annotations

import argparse
import ctypes
import hashlib
import itertools
import json
import math
import mmap
import os
import random
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

import peer

import kvkeep
from kvkeep._local_cluster import KVKEEP

MIB, GIB = 1 << 20, 1 << 30
PAGE, POOL_SLACK = 4096, 64 * MIB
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


class Kvkeep:
    def __init__(self, cluster: dict[str, Any], args: argparse.Namespace, buffer: Memory, size: int) -> None:
        options = {"streams": args.streams} if args.streams else {}
        self.cache = kvkeep.Client(
            cluster["masters"], tenant=cluster["tenant"], credentials=cluster["credentials"], timeout=60, **options
        )
        cuts = [size * part // args.slices for part in range(args.slices + 1)]
        self.slots = [
            [buffer.view[slot + start : slot + end] for start, end in itertools.pairwise(cuts)]
            for slot in range(0, len(buffer.view), size)
        ]

    def transfer(self, op: str, keys: list[str], first: int) -> list[str]:
        buffers = self.slots[first : first + len(keys)]
        if op == "get":
            return [result.status.name.lower() for result in self.cache.get_many_into(keys, buffers)]
        return [status.name.lower() for status in self.cache.put_many(keys, buffers)]

    def remove(self, keys: list[str]) -> None:
        self.cache.remove_many(keys)

    def on_disk_only(self, keys: list[str]) -> list[str]:
        return keys


class Mooncake:
    def __init__(self, machine: peer.Machine, number: int, master: str, buffer: Memory, size: int) -> None:
        self.store = peer.connect(machine, peer.NODE_PORT + number, master)
        self.store.register_buffer(buffer.address, len(buffer.view))
        self.slots, self.size = range(buffer.address, buffer.address + len(buffer.view), size), size

    def transfer(self, op: str, keys: list[str], first: int) -> list[str]:
        arguments = (keys, list(self.slots[first : first + len(keys)]), [self.size] * len(keys))
        if op == "get":
            return ["hit" if code == self.size else str(code) for code in self.store.batch_get_into(*arguments)]
        deadline = time.monotonic() + 60
        # Room is made as objects move to disk. Putting a saved key again changes nothing.
        while peer.NO_ROOM in (codes := self.store.batch_put_from(*arguments)) and time.monotonic() < deadline:
            time.sleep(0.02)
        return [str(code) if code else "saved" for code in codes]

    def remove(self, keys: list[str]) -> None:
        self.store.batch_remove(keys, force=True)

    def on_disk_only(self, keys: list[str]) -> list[str]:
        copies = self.store.batch_get_replica_desc(keys)
        return [key for key in keys if copies.get(key) and not any(copy.is_memory_replica() for copy in copies[key])]


class Worker:
    """One client process. An object is its key, and then a window, chosen by that key, on a fixed pool."""

    def __init__(self, system: str, number: int, cluster: dict[str, Any], args: argparse.Namespace, size: int) -> None:
        self.size, self.batch = size, args.batch
        self.buffer = Memory(keys_per_round(args, size) * size)
        self.store: Kvkeep | Mooncake
        if system == "kvkeep":
            self.store = Kvkeep(cluster, args, self.buffer, size)
        else:
            self.store = Mooncake(machine_of(cluster, number), number, cluster["masters"], self.buffer, size)
        sample = Path(cluster["sample"]).read_bytes() or random.Random(0).randbytes(POOL_SLACK)
        self.windows = len(sample) // PAGE
        self.pool = Memory(len(sample) + size)
        for start in range(0, len(self.pool.view), len(sample)):
            window = self.pool.view[start : start + len(sample)]
            window[:] = sample[: len(window)]

    def parts(self, index: int, key: str) -> list[tuple[int, bytes | int, int]]:
        """Where each part of an object goes, where it comes from, and its length."""
        at, head = self.buffer.address + index * self.size, key.encode()[: self.size]
        window = self.pool.address + int(key[:8], 16) % self.windows * PAGE
        return [(at, head, len(head)), (at + len(head), window + len(head), self.size - len(head))]

    def stage(self, op: str, keys: list[str]) -> None:
        """Fills the buffer for puts, or wipes it so that stale bytes can't pass the check."""
        self.op, self.keys = op, keys
        if op == "get":
            ctypes.memset(self.buffer.address, 0, len(keys) * self.size)
            return
        for index, key in enumerate(keys):
            for part in self.parts(index, key):
                ctypes.memmove(*part)

    def transfer(self) -> list[float]:
        """The time before the first batch, and after each."""
        self.statuses: list[str] = []
        times = [time.monotonic()]
        for first in range(0, len(self.keys), self.batch):
            self.statuses += self.store.transfer(self.op, self.keys[first : first + self.batch], first)
            times.append(time.monotonic())
        return times

    def check(self) -> Counter[str]:
        outcomes: Counter[str] = Counter()
        for index, (key, status) in enumerate(zip(self.keys, self.statuses, strict=True)):
            is_wrong = status == "hit" and any(LIBC.memcmp(*part) for part in self.parts(index, key))
            outcomes["wrong_bytes" if is_wrong else status] += 1
        return outcomes

    def remove(self, keys: list[str]) -> None:
        self.store.remove(keys)

    def on_disk_only(self, keys: list[str]) -> list[str]:
        return self.store.on_disk_only(keys)


def machine_of(cluster: dict[str, Any], number: int) -> peer.Machine:
    workers: list[peer.Machine] = cluster["machines"]["workers"]
    return workers[number % len(workers)]


def serve(pipe: Connection, *setup: Any) -> None:
    worker = Worker(*setup)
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

    def __init__(self, stack: ExitStack, args: argparse.Namespace, system: str, size: int) -> None:
        self.args, self.system, self.size = args, system, size
        # Room for the working set and one round of puts, with a margin that keeps eviction out of the measurement.
        held = args.working_set_gib * GIB + max(args.clients) * keys_per_round(args, size) * size
        node_size = int(1.4 * held / args.nodes) + size
        flags = [f"--disk-size={node_size // args.disks_per_node}"] if system == "kvkeep" else ["--empty"]
        cluster = stack.enter_context(held_cluster(args, *flags))
        self.folder, log = Path(cluster["dir"]), None
        self.pids: dict[str, list[int]] = cluster["pids"]
        if system != "kvkeep":
            disks = system == "mooncake-disk"
            memory = max(node_size // 8, 2 * args.batch * size) if disks else node_size
            servers = peer.Servers(
                stack, cluster["machines"], self.folder, memory, disks=disks, lease="2s" if disks else "10s"
            )
            cluster["masters"], self.pids, log = servers.address, servers.pids, servers.log
        self.names = (hashlib.sha256(str(number).encode()).hexdigest() for number in itertools.count())
        self.pipes, self.pids["client"] = [], []
        for number in range(max(args.clients)):
            machine = machine_of(cluster, number) if cluster["machines"] else None
            pid, pipe = peer.spawn(stack, machine, log, serve, system, number, cluster, args, size)
            self.pipes.append(pipe)
            self.pids["client"].append(pid)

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
            sys.exit(f"not every {op} of {self.system} succeeded: {dict(outcomes)}")
        gigabytes = outcomes.total() * self.size / 1e9
        latencies.sort()
        return {
            "system": self.system,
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
            for disk in [*self.folder.glob("*.disk"), *self.folder.rglob("*.bucket")]:
                with open(disk, "rb") as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            yield random.sample(stored, min(len(stored), clients * keys_per_round(self.args, self.size)))

    def put_rounds(self, clients: int) -> Iterator[list[str]]:
        while True:
            keys = self.new_keys(clients * keys_per_round(self.args, self.size))
            try:
                yield keys
            finally:
                on_each(self.pipes[:1], Worker.remove, [(keys,)])

    def fill(self) -> list[str]:
        stored = self.new_keys(int(self.args.working_set_gib * GIB // self.size))
        step = len(self.pipes) * keys_per_round(self.args, self.size)
        self.measure("put", len(self.pipes), (stored[i : i + step] for i in range(0, len(stored), step)), math.inf)
        if self.system == "mooncake-disk":
            time.sleep(4)
            (stored,) = on_each(self.pipes[:1], Worker.on_disk_only, [(stored,)])
        return stored

    def run(self) -> Iterator[dict[str, Any]]:
        args, everyone, stored = self.args, len(self.pipes), self.fill()
        self.measure("get", everyone, self.get_rounds(stored, everyone), 0)
        # Mooncake acknowledges a put from memory, whichever tier it ends in.
        ops = [op for op in args.ops if op == "get" or self.system != "mooncake-disk"]
        if "put" in ops:
            self.measure("put", everyone, self.put_rounds(everyone), 0)
        for run, op, clients in itertools.product(range(args.runs), ops, args.clients):
            rounds = self.put_rounds(clients) if op == "put" else self.get_rounds(stored, clients)
            yield {"run": run, **self.measure(op, clients, rounds, args.seconds)}
            del rounds


@contextmanager
def held_cluster(args: argparse.Namespace, *flags: str) -> Iterator[dict[str, Any]]:
    """What `kvkeep bench cluster` describes."""
    command = [args.kvkeep, "bench", "cluster", f"--dir={args.data_dir}", *flags, *["--deployed"] * args.deployed]
    for name in ["nodes", "disks_per_node", "machines", "link", "node_link", "worker_link", "bodies"]:
        if value := getattr(args, name):
            command.append(f"--{name.replace('_', '-')}={value}")
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout
        yield json.loads(process.stdout.readline() or sys.exit("the cluster did not start"))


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
    add("--systems", nargs="+", choices=["kvkeep", "mooncake-memory", "mooncake-disk"], default=["kvkeep"])
    add("--kvkeep", default=KVKEEP, help="the program, of the same version as the package")
    add = parser.add_argument_group("as deployed", "These mean what they do in `kvkeep bench io`.").add_argument
    add("--deployed", action="store_true")
    add("--disks-per-node", type=int, default=1)
    for flag in ["--machines", "--link", "--node-link", "--worker-link", "--bodies"]:
        add(flag)
    args = parser.parse_args()
    args.deployed = any([args.deployed, args.link, args.node_link, args.worker_link])
    if args.systems != ["kvkeep"] and not args.deployed:
        parser.error("Mooncake listens on every interface, so it runs only with --deployed")
    return args


def show(row: dict[str, Any]) -> None:
    print(json.dumps({k: round(v, 3) if isinstance(v, float) else v for k, v in row.items()}), flush=True)


def main() -> None:
    args = parse_args()
    if args.deployed:
        with held_cluster(args, "--empty", "--limits") as cluster:
            show({"system": "raw", **cluster["limits"]})
    for size, system in itertools.product(args.sizes, args.systems):
        with ExitStack() as stack:
            for row in Rig(stack, args, system, int(size * MIB)).run():
                show(row)


if __name__ == "__main__":
    main()

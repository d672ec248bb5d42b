#!/usr/bin/env python3
"""Mooncake Store, on the machines that a kvkeep benchmark has made. As a program, it serves `bench replay --peer`.

It gets the settings under which it did best: its `hp_tcp` transport, in the clear, and one client for each worker
machine, so that the machine's workers share its hot cache. That cache holds only objects of the memory tier, so the
replay gives Mooncake memory where kvkeep has disks. Its `MC_` and `MOONCAKE_` variables override these settings.

`PEER_TRANSPORT=tcp`, or `--transport tcp`, selects its older transport. `PEER_CONNECTIONS` sets the connections to each
node, and `PEER_WORKERS` the threads of `hp_tcp` in each process.

As `peer.py pool`, each worker machine lends that cache's memory to the pool instead, and so serves the others.

Each worker registers all of the replay's buffers, and `hp_tcp` then touches every page. So a replay with many machines
and several sizes of block takes minutes to start, and less with a smaller `--memory`.

On separate machines, start `mooncake_master --default_kv_lease_ttl=5s` on one, and `peer.py lend HOST:PORT BYTES` on
each node. Then give each worker's replay that address as `--masters`.
"""

from __future__ import annotations

import argparse
import bisect
import ctypes
import importlib
import importlib.resources
import itertools
import json
import math
import mmap
import multiprocessing
import os
import signal
import socket
import socketserver
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any, TypedDict

LIBC = ctypes.CDLL(None, use_errno=True)
CLONE_NEWNET, PR_SET_PDEATHSIG = 0x40000000, 1
MASTER_PORT, ETCD_PORT, NODE_PORT = 50051, 2379, 12000
LOG = "mooncake.log"
#: Mooncake's status for a put that found no room.
NO_ROOM = -200
#: Mooncake evicts at this share of its memory, and is given enough that it holds as much as kvkeep's disks do.
HIGH_WATERMARK = 0.9
#: Each way, on each machine. A call spins while it waits, so with no bound a backlog takes every core and never clears.
CALLS_AT_ONCE = 8
#: A load is on time within this many seconds, plus its bytes at the recompute rate.
ALLOWANCE = 0.1
SETTINGS = {
    "MC_STORE_RPC_CLIENT_IO_THREADS": "1",
    "MOONCAKE_OFFLOAD_HEARTBEAT_INTERVAL_SECONDS": "1",
    # With larger buckets, objects are evicted before they reach the disk.
    "MOONCAKE_OFFLOAD_BUCKET_KEYS_LIMIT": "1",
}
OLDER_TCP = {"MC_FORCE_TCP": "1", "MC_TCP_ENABLE_CONNECTION_POOL": "1", "MC_TCP_SLICE_SIZE": str(4 << 20)}


class Machine(TypedDict):
    ip: str
    #: Empty for the machine that this runs on.
    namespace: str


def this_machine(master: str) -> Machine:
    """Under the address from which it reaches the master."""
    host, _, port = master.rpartition(":")
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.connect((host, int(port)))
        return Machine(ip=probe.getsockname()[0], namespace="")


def enter(machine: Machine) -> None:
    """Moves this thread, and those that it starts, to a machine."""
    with open(machine["namespace"], "rb") as namespace:
        if LIBC.setns(namespace.fileno(), CLONE_NEWNET):
            raise OSError(ctypes.get_errno(), "cannot enter a network namespace")


def _run(machine: Machine | None, log: Path | None, work: Callable[..., object], *arguments: object) -> None:
    LIBC.prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
    if machine and machine["namespace"]:
        enter(machine)
    if log:
        with log.open("ab") as file:
            os.dup2(file.fileno(), sys.stdout.fileno())
            os.dup2(file.fileno(), sys.stderr.fileno())
    work(*arguments)


def spawn(
    stack: ExitStack, machine: Machine | None, log: Path | None, work: Callable[..., object], *arguments: object
) -> tuple[int, Connection]:
    """A process that ends with the stack. `work` gets its end of the pipe as the first argument."""
    context = multiprocessing.get_context("spawn")
    pipe, far_end = context.Pipe()
    process = context.Process(target=_run, args=(machine, log, work, far_end, *arguments))
    process.start()
    far_end.close()
    stack.callback(pipe.close)
    stack.callback(process.join)
    stack.callback(process.kill)
    return process.pid or 0, pipe


def settings(ip: str) -> dict[str, str]:
    """The environment of a Mooncake process at this address."""
    connections, workers = int(os.environ.get("PEER_CONNECTIONS", 8)), int(os.environ.get("PEER_WORKERS", 16))
    if os.environ.get("PEER_TRANSPORT") == "tcp":
        return SETTINGS | OLDER_TCP | {"MC_TCP_LANES_PER_PEER": str(connections)}
    hp_tcp = {"enable": True, "bind_address": ip, "advertise_address": ip}
    hp_tcp |= {"worker_count": workers, "connections_per_peer": connections}
    # Past these it fails a transfer, where the older transport would queue it.
    hp_tcp |= {"max_outstanding_tasks": 1 << 16, "max_outstanding_bytes": 1 << 36}
    transports = {name: {"enable": False} for name in ("tcp", "rdma", "shm")} | {"hp_tcp": hp_tcp}
    configuration = {"rpc_server_hostname": ip, "transports": transports}
    return SETTINGS | {"MC_USE_TENT": "1", "MC_TENT_CONF": json.dumps(configuration)}


def connect(machine: Machine, port: int, master: str, memory: int = 0, disk: str = "") -> Any:
    """A Mooncake client, which is also a storage node if it has memory to lend."""
    os.environ.update(settings(machine["ip"]) | dict(os.environ))
    store = importlib.import_module("mooncake.store").MooncakeDistributedStore()
    address = f"{machine['ip']}:{port}"
    offload = {"enable_ssd_offload": bool(disk), "ssd_offload_path": disk}
    if code := store.setup(address, "P2PHANDSHAKE", memory, 16 << 20, "tcp", "", master, **offload):
        raise RuntimeError(f"Mooncake's setup returned {code}")
    return store


def _serve_node(pipe: Connection, machine: Machine, master: str, memory: int, disk: str) -> None:
    _store = connect(machine, NODE_PORT, master, memory, disk)
    pipe.send("ready")
    pipe.recv()


def _await_port(pipe: Connection, ip: str, port: int) -> None:
    for _ in range(600):
        with socket.socket() as probe:
            if probe.connect_ex((ip, port)) == 0:
                return pipe.send("ready")
        time.sleep(0.05)


def await_ready(log: Path, pipes: Sequence[Connection]) -> None:
    try:
        for pipe in pipes:
            pipe.recv()
    except EOFError:
        sys.exit(f"Mooncake did not start. Its log ends:\n{log.read_text(errors='replace')[-2000:]}")


class Servers:
    """A master and the storage nodes. With `standby`, a second master and the etcd through which it takes over."""

    def __init__(
        self,
        stack: ExitStack,
        machines: dict[str, list[Machine]],
        folder: Path,
        node_memory: int,
        *,
        disks: bool = False,
        standby: bool = False,
        lease: str = "10s",
        more_flags: Sequence[str] = (),
    ) -> None:
        self._stack, self.log = stack, folder / LOG
        masters = machines["masters"]
        self.address = f"{masters[0]['ip']}:{MASTER_PORT}"
        # What was read within the lease can't be evicted, and a read that outlasts it fails.
        flags = [f"--default_kv_lease_ttl={lease}", f"--enable_offload={disks}", f"--rpc_port={MASTER_PORT}"]
        flags += more_flags
        if standby:
            etcd = f"{masters[2]['ip']}:{ETCD_PORT}"
            urls = [f"--listen-client-urls=http://{etcd}", f"--advertise-client-urls=http://{etcd}"]
            self._launch(masters[2], ETCD_PORT, ["etcd", f"--data-dir={folder}/etcd", *urls])
            flags += ["--enable_ha=true", "--enable_oplog=true", f"--etcd_endpoints={etcd}"]
            self.address = f"etcd://{etcd}"
        program = str(importlib.resources.files("mooncake") / "mooncake_master")
        self.primary = self._launch(masters[0], MASTER_PORT, [program, f"--rpc_address={masters[0]['ip']}", *flags])
        if standby:
            self._launch(masters[1], None, [program, f"--rpc_address={masters[1]['ip']}", *flags])
        nodes = []
        for machine in machines["nodes"]:
            disk = folder / machine["ip"]
            disk.mkdir()
            arguments = (machine, self.address, node_memory, str(disk) if disks else "")
            nodes.append(spawn(stack, machine, self.log, _serve_node, *arguments))
        await_ready(self.log, [pipe for _, pipe in nodes])
        self.pids = {"master": [self.primary.pid], "node": [pid for pid, _ in nodes]}

    def _launch(self, machine: Machine, port: int | None, command: list[str]) -> subprocess.Popen[bytes]:
        launcher = ["setpriv", "--pdeathsig=KILL", "nsenter", f"--net={machine['namespace']}"]
        with self.log.open("ab") as log:
            process = self._stack.enter_context(subprocess.Popen(launcher + command, stdout=log, stderr=log))
        self._stack.callback(process.kill)
        if port:
            await_ready(self.log, [spawn(self._stack, machine, self.log, _await_port, machine["ip"], port)[1]])
        return process


class Worker:
    """The replay's two calls, on one machine's client."""

    def __init__(self, store: Any, base: int, setup: dict[str, Any]) -> None:
        self._store, self._base, self._setup = store, base, setup
        self._loading, self._saving = threading.Semaphore(CALLS_AT_ONCE), threading.Semaphore(CALLS_AT_ONCE)

    def load(self, request: dict[str, Any], began: float) -> list[bool]:
        # As its engine connectors do: ask how long the prefix is, then get that much.
        found = [*(code == 1 for code in self._store.batch_is_exist(request["keys"])), False].index(False)
        deadline, rate = began + self._setup["timeout_s"], request["rate"]
        ends = itertools.accumulate(request["sizes"][:found])
        due = [min(deadline, began + ALLOWANCE + end / rate) if rate else deadline for end in ends]
        loaded = 0
        if found and self._loading.acquire(timeout=max(0, due[-1] - time.monotonic())):
            try:
                loaded = self._read(request, due)
            finally:
                self._loading.release()
        return [True] * loaded + [False] * (found - loaded)

    def _read(self, request: dict[str, Any], due: list[float]) -> int:
        """Mooncake's gets take no deadline. So a load can stop only before a piece that would be late."""
        loaded, pace = 0, 0.0
        while loaded < len(due):
            end = bisect.bisect_right(due, due[loaded] + self._setup["piece_seconds"])
            keys, addresses, sizes = self._buffers(request, slice(loaded, end))
            start = time.monotonic()
            if start + pace * sum(sizes) > due[end - 1]:
                break
            got = self._store.batch_get_into(keys, addresses, sizes)
            if got != sizes:
                return loaded + [length == size for length, size in zip(got, sizes, strict=True)].index(False)
            loaded, pace = end, (time.monotonic() - start) / sum(sizes)
        return loaded

    def save(self, request: dict[str, Any]) -> list[bool]:
        first, count = request["first"], len(request["keys"])
        if not self._saving.acquire(timeout=self._setup["timeout_s"]):
            return [False] * count
        try:
            config = importlib.import_module("mooncake.store").ReplicateConfig()
            if self._setup["prefix_hints"]:
                config.prefix_positions = list(range(first, first + count))
            return [code == 0 for code in self._store.batch_put_from(*self._buffers(request, slice(None)), config)]
        finally:
            self._saving.release()

    def _buffers(self, request: dict[str, Any], part: slice) -> tuple[list[str], list[int], list[int]]:
        addresses = [self._base + offset for offset in request["offsets"][part]]
        return request["keys"][part], addresses, request["sizes"][part]


def _serve_worker(pipe: Connection, machine: Machine, master: str, path: str, setup: dict[str, Any]) -> None:
    os.environ.setdefault("MC_STORE_LOCAL_HOT_ADMISSION_THRESHOLD", "1")
    lent = int((setup["local_cache_size"] or 0) / HIGH_WATERMARK) if setup["pool"] else 0
    if setup["local_cache_size"] and not lent:
        os.environ["MC_STORE_LOCAL_HOT_CACHE_SIZE"] = str(setup["local_cache_size"])
        os.environ["MC_STORE_LOCAL_HOT_BLOCK_SIZE"] = str(setup["hot_block_size"] or setup["largest_block"])
    store = connect(machine, NODE_PORT, master, lent)
    with open(setup["memory"], "r+b") as file:
        memory = mmap.mmap(file.fileno(), 0)
    base = ctypes.addressof(ctypes.c_char.from_buffer(memory))
    if code := store.register_buffer(base, len(memory)):
        raise RuntimeError(f"Mooncake's register_buffer returned {code}")

    worker = Worker(store, base, setup)

    class Handler(socketserver.StreamRequestHandler):
        def handle(self) -> None:
            began, request = time.monotonic(), json.loads(self.rfile.readline())
            done = worker.load(request, began) if request["call"] == "load" else worker.save(request)
            self.wfile.write(json.dumps(done).encode() + b"\n")

    class Server(socketserver.ThreadingUnixStreamServer):
        request_queue_size = 4096

    with Server(path, Handler) as server:
        pipe.send("ready")
        server.serve_forever()


def start_workers(stack: ExitStack, machines: list[Machine], master: str, folder: Path, setup: dict[str, Any]) -> None:
    """Prints their sockets once all are ready."""
    sockets, log = [str(folder / f"{machine['ip']}.socket") for machine in machines], folder / LOG
    places = zip(machines, sockets, strict=True)
    await_ready(log, [spawn(stack, at, log, _serve_worker, at, master, path, setup)[1] for at, path in places])
    print(json.dumps(sockets), flush=True)


def lend(master: str, size: str) -> None:
    _store = connect(this_machine(master), NODE_PORT, master, int(int(size) / HIGH_WATERMARK))
    signal.pause()


def main() -> None:
    if sys.argv[1:2] == ["lend"]:
        if len(sys.argv) != 4 or not sys.argv[3].isdigit():
            sys.exit("usage: peer.py lend HOST:PORT BYTES")
        return lend(*sys.argv[2:])
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("pool", nargs="?", choices=["pool"])
    # These two are off because near its capacity they gained nothing (journal/mooncake.md). Try pieces past its
    # capacity, where they keep a head on time, and hints where eviction leaves gaps in long prefixes.
    parser.add_argument("--piece-seconds", type=float, default=math.inf, help="the recompute time of each get")
    parser.add_argument("--prefix-hints", action="store_true", help="have it evict a prefix's tail before its head")
    parser.add_argument("--hot-block-size", type=int, help="the hot cache's slot, by default the largest block's bytes")
    parser.add_argument("--master-flag", action="append", default=[], help="added to mooncake_master's command line")
    parser.add_argument("--transport", choices=["hp_tcp", "tcp"], default=os.environ.get("PEER_TRANSPORT", "hp_tcp"))
    setup = vars(parser.parse_args()) | json.loads(sys.stdin.readline())
    os.environ["PEER_TRANSPORT"] = setup["transport"]
    # On a shaped link, four connections to each node make two or three times as many bytes late.
    os.environ.setdefault("PEER_CONNECTIONS", "1")
    os.environ.setdefault("PEER_WORKERS", "2")
    with ExitStack() as stack:
        if setup.get("masters"):
            master, folder = setup["masters"][0], Path(stack.enter_context(tempfile.TemporaryDirectory()))
            start_workers(stack, [this_machine(master)], master, folder, setup)
            sys.stdin.read()
            return
        machines, folder = setup["machines"], Path(setup["dir"])
        memory = int(setup["node_size"] / HIGH_WATERMARK)
        # The default lease would hold all of so small a cache, and a shorter one fails loads that are on time.
        standby, flags = setup["fault"] is not None, setup["master_flag"]
        servers = Servers(stack, machines, folder, memory, lease="5s", standby=standby, more_flags=flags)
        start_workers(stack, machines["workers"], servers.address, folder, setup)
        for line in sys.stdin:
            signals = {"kill-primary": signal.SIGKILL, "freeze-primary": signal.SIGSTOP}
            servers.primary.send_signal(signals[json.loads(line)])
            print("null", flush=True)


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Times one Python client's saves and loads of one prefix, and the CPU at each end, beside other systems.

    sudo benchmarks/one_client.py --server-cores 0-15 --client-cores 16-31 --systems kvkeep mooncake valkey bare

Each system gets servers of its own, on the machines of `kvkeep bench cluster --deployed`, so bytes cross veth. All are
up at once and take turns, so that a busy machine slows them alike. Every loaded byte is compared, off the clock.

| System | What it is | Options, after commas |
|---|---|---|
| kvkeep | From disk files, with TLS | clear, encrypt, streams=N, disks=N, masters=1, build=FOLDER |
| asyncio, queue | The same, through `AsyncClient` or a `Queue` | The same |
| c | The same, through the C library, which costs what Rust does. Its requests are built off the clock | library=FILE |
| mooncake | From memory, in the clear. See peer.py | tcp, connections=N, workers=N |
| valkey | From memory, in the clear, with a thread for each connection | connections=N |
| bare | `kvkeep bench floor`: kvkeep's passes and nothing else. It only loads | streams=N |

All take nodes=N, and VARIABLE=VALUE for their environment. `build` names a folder that has another release's program
and package, from `pip install --target`. A shape of one block is a get or a put. CPU is in seconds for each 10^9 of the
caller's bytes, and `ratio` is the median of each call's time over the first system's in the same turn.
"""

from __future__ import annotations

import argparse
import asyncio
import ctypes
import importlib
import json
import mmap
import os
import re
import socket
import struct
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from multiprocessing.connection import Connection
from pathlib import Path
from statistics import median
from typing import Any

import peer

peer.LIBC.memcmp.argtypes = [ctypes.c_void_p, ctypes.c_void_p, ctypes.c_size_t]
UNITS = {"KiB": 1 << 10, "MiB": 1 << 20, "MB": 10**6, "B": 1}
PORT = 7100

Words = dict[str, str]
#: A call's milliseconds, and the CPU seconds of each role.
Row = dict[str, float]
#: "save", "load" or "remove", and which prefix.
Step = tuple[str, int]
#: Makes some calls on prefixes of one shape.
System = Callable[["Shape", list[Step]], list[Row]]


class Shape:
    def __init__(self, text: str) -> None:
        if not (found := re.fullmatch(rf"([1-9]\d*)x([1-9]\d*)({'|'.join(UNITS)})", text)):
            raise argparse.ArgumentTypeError(f"{text} is not like 1100x630KiB")
        self.name, self.count, self.size = text, int(found[1]), int(found[2]) * UNITS[found[3]]
        self.bytes = self.count * self.size
        #: Loads go round so many prefixes, so that none comes from the processor's cache.
        self.held = max(1, min(50, 600_000_000 // self.bytes))
        #: Short calls come many to a turn.
        self.each = max(1, min(25, 100_000_000 // self.bytes))


def cores_of(text: str) -> set[int]:
    first, _, last = text.partition("-")
    return set(range(int(first), int(last or first) + 1))


class Memory:
    def __init__(self, size: int) -> None:
        region = mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE)
        region.madvise(mmap.MADV_HUGEPAGE)
        self.view, self.address = memoryview(region), ctypes.addressof(ctypes.c_char.from_buffer(region))
        ctypes.memset(self.address, 0, size)


class Kvkeep:
    def __init__(self, cluster: dict[str, Any], words: Words, memory: Memory) -> None:
        if "build" in words:
            sys.path.insert(0, words["build"])
        streams = int(words["streams"]) if "streams" in words else None
        options = {"credentials": cluster["credentials"], "encrypt": "encrypt" in words, "streams": streams}
        self.cache = importlib.import_module("kvkeep").Client(cluster["masters"], cluster["tenant"], 20, **options)

    def save(self, keys: list[str], slots: list[memoryview], addresses: list[int]) -> bool:
        return {status.name for status in self.cache.save_prefix(keys, slots)} == {"SAVED"}

    def load(self, keys: list[str], slots: list[memoryview], addresses: list[int]) -> bool:
        return bool(self.cache.load_prefix(keys, slots) == len(keys))

    def remove(self, keys: list[str]) -> None:
        self.cache.remove_many(keys)


class Asyncio(Kvkeep):
    def __init__(self, cluster: dict[str, Any], words: Words, memory: Memory) -> None:
        super().__init__(cluster, words, memory)
        self.calls = importlib.import_module("kvkeep").AsyncClient(self.cache)
        self.run = asyncio.new_event_loop().run_until_complete

    def save(self, keys: list[str], slots: list[memoryview], addresses: list[int]) -> bool:
        return {status.name for status in self.run(self.calls.save_prefix(keys, slots))} == {"SAVED"}

    def load(self, keys: list[str], slots: list[memoryview], addresses: list[int]) -> bool:
        return bool(self.run(self.calls.load_prefix(keys, slots)) == len(keys))


class Queue(Kvkeep):
    def __init__(self, cluster: dict[str, Any], words: Words, memory: Memory) -> None:
        super().__init__(cluster, words, memory)
        self.queue = self.cache.queue()

    def save(self, keys: list[str], slots: list[memoryview], addresses: list[int]) -> bool:
        self.queue.submit_save_prefix(keys, slots)
        return {status.name for status in self.queue.poll(60)[0].statuses} == {"SAVED"}

    def load(self, keys: list[str], slots: list[memoryview], addresses: list[int]) -> bool:
        self.queue.submit_load_prefix(keys, slots)
        return bool(self.queue.poll(60)[0].count == len(keys))


class C(Kvkeep):
    """Fills in the leading fields of the structures in kvkeep.h, and leaves the others zero."""

    SAVED, HIT = 1, 5

    def __init__(self, cluster: dict[str, Any], words: Words, memory: Memory) -> None:
        super().__init__(cluster, words, memory)
        self.library, self.client = ctypes.CDLL(words["library"]), ctypes.c_void_p()
        self.library.kvkeep_run.restype = ctypes.POINTER(ctypes.c_size_t)
        self.held: list[Any] = []
        texts = [self.address_of(cluster[name].encode()) for name in ("masters", "tenant", "credentials")]
        config, message = struct.pack("4Pd256x", *texts, 0, 20), ctypes.create_string_buffer(500)
        if self.library.kvkeep_open(1, config, ctypes.byref(self.client), message, ctypes.c_size_t(500)):
            sys.exit(message.value.decode())

    def address_of(self, data: bytes) -> int:
        self.held.append(ctypes.create_string_buffer(data))
        return ctypes.addressof(self.held[-1])

    def prepare(self, call: str, keys: list[str], addresses: list[int], size: int) -> None:
        self.held.clear()
        names = b"".join(struct.pack("PN", self.address_of(key.encode()), len(key)) for key in keys)
        slices = b"".join(struct.pack("PN", address, size) for address in addresses)
        kind, count = self.address_of(f"{call}_prefix".encode()), len(keys)
        self.request = struct.pack("PPNPNN256x", kind, self.address_of(names), count, self.address_of(slices), count, 1)

    def _all_end_as(self, status: int, count: int) -> bool:
        result = self.library.kvkeep_run(self.client, self.request)
        statuses = memoryview(ctypes.string_at(result[0], 16 * result[1])).cast("i")[::4].tolist()
        self.library.kvkeep_free(result)
        return statuses == [status] * count

    def save(self, keys: list[str], slots: list[memoryview], addresses: list[int]) -> bool:
        return self._all_end_as(self.SAVED, len(keys))

    def load(self, keys: list[str], slots: list[memoryview], addresses: list[int]) -> bool:
        return self._all_end_as(self.HIT, len(keys))


class Mooncake:
    def __init__(self, cluster: dict[str, Any], words: Words, memory: Memory) -> None:
        self.store = peer.connect(cluster["machines"]["workers"][0], peer.NODE_PORT, cluster["masters"])
        self.store.register_buffer(memory.address, len(memory.view))

    def save(self, keys: list[str], slots: list[memoryview], addresses: list[int]) -> bool:
        return not any(self.store.batch_put_from(keys, addresses, [len(slots[0])] * len(keys)))

    def load(self, keys: list[str], slots: list[memoryview], addresses: list[int]) -> bool:
        sizes = [len(slots[0])] * len(keys)
        return bool(self.store.batch_get_into(keys, addresses, sizes) == sizes)

    def remove(self, keys: list[str]) -> None:
        self.store.batch_remove(keys, force=True)


class Valkey:
    """Blocks are dealt to the connections in turn, and read straight into their buffers. It needs no lookup."""

    #: A server copies each reply that it can't send at once, so only a few are asked for ahead.
    AHEAD_BYTES = 1 << 20

    def __init__(self, cluster: dict[str, Any], words: Words, memory: Memory) -> None:
        nodes = cluster["machines"]["nodes"] * int(words.get("connections", 1))
        self.links = [socket.create_connection((node["ip"], PORT)) for node in nodes]
        for link in self.links:
            link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.threads = ThreadPoolExecutor(len(self.links))

    def _on_each(self, work: Callable[..., bool], *lists: list[Any]) -> bool:
        step = len(self.links)
        if len(lists[0]) == 1:
            return work(self.links[0], *lists)
        return all(list(self.threads.map(lambda n: work(self.links[n], *(it[n::step] for it in lists)), range(step))))

    def save(self, keys: list[str], slots: list[memoryview], addresses: list[int]) -> bool:
        def work(link: socket.socket, keys: list[str], slots: list[memoryview]) -> bool:
            for key, slot in zip(keys, slots, strict=True):
                link.sendmsg([f"*3\r\n$3\r\nSET\r\n${len(key)}\r\n{key}\r\n${len(slot)}\r\n".encode(), slot, b"\r\n"])
            return not keys or link.recv(5 * len(keys), socket.MSG_WAITALL) == b"+OK\r\n" * len(keys)

        return self._on_each(work, keys, slots)

    def load(self, keys: list[str], slots: list[memoryview], addresses: list[int]) -> bool:
        header, ahead = b"$%d\r\n" % len(slots[0]), max(2, self.AHEAD_BYTES // len(slots[0]))

        def work(link: socket.socket, keys: list[str], slots: list[memoryview]) -> bool:
            got, end = bytearray(len(header)), bytearray(2)
            for number, slot in enumerate(slots):
                if number % ahead == 0:
                    wanted = keys[number + ahead * (number > 0) : number + 2 * ahead]
                    link.sendall("".join(f"GET {key}\r\n" for key in wanted).encode())
                link.recvmsg_into([got, slot, end], 0, socket.MSG_WAITALL)
                if got != header:
                    return False
            return True

        return self._on_each(work, keys, slots)

    def remove(self, keys: list[str]) -> None:
        def work(link: socket.socket, keys: list[str]) -> bool:
            link.sendall("".join(f"DEL {key}\r\n" for key in keys).encode())
            return not keys or bool(link.recv(4 * len(keys), socket.MSG_WAITALL))

        self._on_each(work, keys)


INTERFACES = {"kvkeep": Kvkeep, "asyncio": Asyncio, "queue": Queue, "c": C}
CLIENTS = INTERFACES | {"mooncake": Mooncake, "valkey": Valkey}


def serve(pipe: Connection, args: argparse.Namespace, words: Words, cluster: dict[str, Any]) -> None:
    """A client process. For each order it makes some calls, and answers with their costs."""
    os.sched_setaffinity(0, args.client_cores)
    pids = cluster["pids"] | {"client": [os.getpid()]}
    memory = Memory(max(shape.bytes for shape in args.shapes))
    sample = Path(cluster["sample"]).read_bytes() or os.urandom(64 << 20)
    pool = Memory(len(sample) + max(shape.size for shape in args.shapes))
    for at in range(0, len(pool.view), len(sample)):
        pool.view[at : at + len(sample)] = sample[: len(pool.view) - at]
    store: Any = CLIENTS[next(iter(words))](cluster, words, memory)

    def cpu() -> Row:
        return {role: sum(time.clock_gettime((~pid << 3) | 2) for pid in pids[role]) for role in ("node", "client")}

    pipe.send([])
    while True:
        shape, steps = pipe.recv()
        starts, rows = range(0, shape.bytes, shape.size), []
        slots, addresses = [memory.view[at : at + shape.size] for at in starts], [memory.address + at for at in starts]
        for call, number in steps:
            keys = [f"{shape.name}/{number}/{block}" for block in range(shape.count)]
            if call == "remove":
                store.remove(keys)
                continue
            pages = [(number * 7919 + block * 613) % (len(sample) // 4096) for block in range(shape.count)]
            parts = [(to, pool.address + page * 4096, shape.size) for to, page in zip(addresses, pages, strict=True)]
            for to, source, size in parts:
                ctypes.memmove(to, source, size) if call == "save" else ctypes.memset(to, 0, size)
            if isinstance(store, C):
                store.prepare(call, keys, addresses, shape.size)
            before, began = cpu(), time.perf_counter()
            succeeded = getattr(store, call)(keys, slots, addresses)
            ms = (time.perf_counter() - began) * 1e3
            rows.append({"ms": ms} | {role: used - before[role] for role, used in cpu().items()})
            if not succeeded or any(peer.LIBC.memcmp(*part) for part in parts):
                sys.exit(f"a {call} gave wrong bytes" if succeeded else f"a {call} failed")
        pipe.send(rows)


def launch(stack: ExitStack, machine: peer.Machine, *command: str) -> int:
    inside = ["setpriv", "--pdeathsig=KILL", "nsenter", f"--net={machine['namespace']}"]
    process = stack.enter_context(subprocess.Popen([*inside, *command], stdout=subprocess.DEVNULL))
    stack.callback(process.kill)
    return process.pid


def bond(machine: peer.Machine, clients_port: str, speed: str) -> None:
    """Deals the flows that leave a machine to 16 links, by the client's port, which Linux makes even."""
    lines = ["qdisc replace dev uplink root handle 1: htb"]
    for link in range(16):
        lines.append(f"class add dev uplink parent 1: classid 1:{link + 1} htb rate {speed} burst 128k quantum 60000")
        lines.append(f"filter add dev uplink parent 1: u32 match ip {clients_port} {2 * link} 0x1e flowid 1:{link + 1}")
    command = ["nsenter", f"--net={machine['namespace']}", "tc", "-batch", "-"]
    subprocess.run(command, input="\n".join([*lines, ""]), text=True, check=True)


def start_kvkeep(stack: ExitStack, program: str, words: Words, cluster: dict[str, Any], size: int) -> list[int]:
    folder, machines = cluster["dir"], cluster["machines"]
    for listed in (cluster["masters"], machines["masters"]):
        del listed[int(words.get("masters", 3)) :]
    common = [f"--masters={','.join(cluster['masters'])}", f"--credentials={cluster['credentials']}", "--log=error"]
    for number, machine in enumerate(machines["masters"]):
        flags = [f"--listen={machine['ip']}:{PORT}", f"--dir={folder}/master-{number}"]
        launch(stack, machine, program, "master", *common, *flags)
    operate = ["nsenter", f"--net={machines['workers'][0]['namespace']}", program]
    nodes, disks = [], int(words.get("disks", 1))
    for number, machine in enumerate(machines["nodes"]):
        flags = [f"--disk={folder}/disk-{number}-{disk}" for disk in range(disks)]
        flags += [f"--listen={machine['ip']}:{PORT}", f"--disk-size={size // disks}", f"--host=node-{number}"]
        flags += ["--ram-cache=0", *["--plaintext-bodies"] * ("clear" in words)]
        nodes.append(launch(stack, machine, program, "node", *common, *flags))
    subprocess.run([*operate, "init", *common, "--timeout=60s"], check=True, capture_output=True)
    for _ in range(600):
        status = json.loads(subprocess.run([*operate, "status", "--json", *common], stdout=subprocess.PIPE).stdout)
        if [disk["state"] for disk in status["namespaces"]] == ["open"] * disks * len(nodes):
            break
        time.sleep(0.1)
    cluster["masters"] = f"{status['cluster']}@{','.join(cluster['masters'])}"
    return nodes


def start(stack: ExitStack, args: argparse.Namespace, words: Words) -> System:
    kind, nodes = next(iter(words)), int(words.get("nodes", 4))
    program = f"{words['build']}/bin/kvkeep" if "build" in words else args.kvkeep
    command = ["cluster", "--empty", f"--nodes={nodes}"]
    if kind == "bare":
        command = ["floor", f"--streams={words.get('streams', len(args.client_cores))}"]
        command += [f"--{end}-cores={','.join(map(str, vars(args)[end + '_cores']))}" for end in ("server", "client")]
    command = [program, "bench", *command, "--deployed", f"--dir={args.dir}", *args.flag]
    held = stack.enter_context(
        subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=1, text=True)
    )

    def ask(line: str = "") -> Any:
        assert held.stdin and held.stdout
        held.stdin.write(line)
        return json.loads(held.stdout.readline() or sys.exit(f"{' '.join(command[:3])} failed"))

    if kind == "bare":
        return lambda shape, steps: [
            ask(f"{shape.count} {shape.size} {shape.held} {number}\n") for call, number in steps if call == "load"
        ]
    cluster = ask()
    machines = cluster["machines"]
    if args.bond:
        for machine in machines["nodes"]:
            bond(machine, "dport", args.bond)
        bond(machines["workers"][0], "sport", args.bond)
    # A prefix lies on only some of the nodes, so each needs room for more than its share.
    size = max(shape.held * shape.bytes for shape in args.shapes) * 2 // nodes + (200 << 20)
    if kind in INTERFACES:
        cluster["pids"]["node"] = start_kvkeep(stack, program, words, cluster, size)
    elif kind == "mooncake":
        os.environ["PEER_TRANSPORT"] = "tcp" if "tcp" in words else "hp_tcp"
        os.environ.update({f"PEER_{name.upper()}": words[name] for name in ("connections", "workers") if name in words})
        servers = peer.Servers(stack, machines, Path(cluster["dir"]), size)
        cluster["masters"], cluster["pids"] = servers.address, servers.pids
    else:
        flags = ["--port", str(PORT), "--save", "", "--protected-mode", "no", "--dir", cluster["dir"]]
        cluster["pids"]["node"] = [
            launch(stack, it, args.valkey, "--bind", it["ip"], *flags) for it in machines["nodes"]
        ]
        time.sleep(1)
    _, pipe = peer.spawn(stack, machines["workers"][0], None, serve, args, words, cluster)
    pipe.recv()

    def run(shape: Shape, steps: list[Step]) -> Any:
        pipe.send((shape, steps))
        return pipe.recv()

    return run


def measure(args: argparse.Namespace, systems: list[System], shape: Shape) -> None:
    held, each = shape.held, shape.each
    saves = max(held + each, (args.saves + 1) * each)
    rounds: dict[str, list[list[Step]]] = {
        "save": [[("remove", n - held)] * (n >= held) + [("save", n)] for n in range(saves)],
        "load": [[("load", saves - 1 - n % held)] for n in range(2 * held + args.loads * each)],
        "remove": [[("remove", n)] for n in range(saves - held, saves)],
    }
    for call, steps in rounds.items():
        rows: list[list[Row]] = [[] for _ in systems]
        for first in range(0, len(steps), each):
            for system, own in zip(systems, rows, strict=True):
                own += system(shape, [step for some in steps[first : first + each] for step in some])
        rows = [own[each if call == "save" else 2 * held :] for own in rows]
        for name, own in zip(args.systems, rows, strict=True):
            if not own:
                continue
            times = sorted(row["ms"] for row in own)
            line = {"ms": median(times), "worst_ms": times[-1], "gb_s": shape.bytes / median(times) / 1e6}
            line |= {role: sum(row[role] for row in own) / len(own) / shape.bytes * 1e9 for role in ("node", "client")}
            line["ratio"] = median([a["ms"] / b["ms"] for a, b in zip(own, rows[0], strict=False)] or [0])
            text = " ".join([shape.name, call, name, *(f"{key}={value:.3g}" for key, value in line.items())])
            print(
                json.dumps({"shape": shape.name, "call": call, "system": name} | line) if args.json else text,
                flush=True,
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    shapes = ["256x16MiB", "1100x630KiB", "1100x112KiB", "20x2MB", "1x40MB", "1x4KiB"]
    add("--systems", nargs="+", default=["kvkeep", "bare"])
    add("--shapes", nargs="+", type=Shape, default=list(map(Shape, shapes)))
    add("--server-cores", type=cores_of, required=True, metavar="FIRST-LAST")
    add("--client-cores", type=cores_of, required=True, metavar="FIRST-LAST")
    add("--loads", type=int, default=9, help="turns of each system")
    add("--saves", type=int, default=5)
    add("--dir", default="/dev/shm")
    add("--kvkeep", default="kvkeep", help="the program")
    add("--valkey", default="valkey-server", help="the program")
    add("--flag", action="append", default=[], help="for the machines, such as --flag=--node-link=10Gbit")
    add("--bond", metavar="SPEED", help="caps each flow but the bare loop's, as a bond of links of 500mbit would")
    add("--json", action="store_true", help="print a JSON object on each line")
    args = parser.parse_args()
    choices = [dict(word.partition("=")[::2] for word in system.split(",")) for system in args.systems]
    if unknown := {next(iter(words)) for words in choices} - {*CLIENTS, "bare"}:
        parser.error(f"there is no system {min(unknown)}")
    os.sched_setaffinity(0, args.server_cores)
    with ExitStack() as stack:
        systems, environment = [], dict(os.environ)
        for words in choices:
            os.environ.update({word: value for word, value in words.items() if word.isupper()})
            systems.append(start(stack, args, words))
            os.environ.clear()
            os.environ.update(environment)
        for shape in args.shapes:
            measure(args, systems, shape)


if __name__ == "__main__":
    main()

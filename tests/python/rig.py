"""Real clusters, values that tell whose they are, and a proxy that holds bytes back."""

import contextlib
import os
import random
import signal
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

import numpy as np

from kvkeep import Client
from kvkeep._local_cluster import LocalCluster

KIB, MIB = 1 << 10, 1 << 20
MARKER = 0xA5
PATIENCE = 60.0


def value(key, size, version=0):
    return np.random.default_rng(random.Random(f"{key}/{version}").getrandbits(64)).bytes(size)


def marked(size):
    return bytearray([MARKER]) * size


def foreign_bytes(buffer, expected):
    """How many bytes are neither the marker nor the expected value's."""
    got, wanted = np.frombuffer(buffer, np.uint8), np.frombuffer(expected, np.uint8)
    return int(np.count_nonzero((got != MARKER) & (got != wanted)))


def wait_for(condition, what="a condition"):
    deadline = time.monotonic() + PATIENCE
    while not (result := condition()):
        assert time.monotonic() < deadline, f"timed out waiting for {what}"
        time.sleep(0.01)
    return result


@contextlib.contextmanager
def dead_address():
    """A port that stays ours, and refuses connections until a server is told to listen on it."""
    with socket.socket() as held:
        held.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        held.bind(("127.0.0.1", 0))
        yield f"127.0.0.1:{held.getsockname()[1]}"


def states(pid):
    """The state letters of a process's threads."""
    letters = set()
    # The process may be reaped, or a thread may end, between any two of these steps.
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for thread in os.listdir(f"/proc/{pid}/task"):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                stat = Path(f"/proc/{pid}/task/{thread}/stat").read_text()
                letters.update(stat.rpartition(")")[2].split()[:1])
    return letters


class Process:
    def __init__(self, entry):
        self.address, self.pid, self.argv, self.data = (entry[name] for name in ("address", "pid", "argv", "data"))
        self.restarted = None

    def kill(self):
        os.kill(self.pid, signal.SIGKILL)
        wait_for(lambda: states(self.pid) <= {"Z", "X"}, "a process to die")

    def start(self, *flags):
        self.reap()
        self.restarted = subprocess.Popen([*self.argv, *flags])
        self.pid = self.restarted.pid

    def reap(self):
        if self.restarted:
            self.restarted.kill()
            self.restarted.wait()

    @contextlib.contextmanager
    def frozen(self):
        os.kill(self.pid, signal.SIGSTOP)
        try:
            wait_for(lambda: states(self.pid) == {"T"}, "a process to stop")
            yield
        finally:
            os.kill(self.pid, signal.SIGCONT)


class Cluster(contextlib.ExitStack):
    """`kvkeep up`, run through the command that the package installs."""

    def __init__(self, folder, masters=1, nodes=2, disk_size="64MiB"):
        super().__init__()
        local = self.enter_context(LocalCluster(folder, masters=masters, nodes=nodes, disk_size=disk_size))
        self.up, self.addresses, self.status = local.up, local.addresses, local.status
        self.count_runs = local.count_runs
        self.masters = [Process(entry) for entry in local.processes.values() if entry["role"] == "master"]
        self.nodes = [Process(entry) for entry in local.processes.values() if entry["role"] == "node"]
        for process in self.masters + self.nodes:
            self.callback(process.reap)

    def client(self, tenant="acme", **options):
        return self.enter_context(Client(self.addresses, tenant=tenant, **{"timeout": PATIENCE, **options}))

    def primary(self):
        address = wait_for(lambda: self.status().get("primary"), "a primary")
        return next(master for master in self.masters if master.address == address)

    def node_at(self, address):
        return next(node for node in self.nodes if node.address == address)

    def wait_open(self, address):
        def is_open():
            return any(n["address"] == address and n["state"] == "open" for n in self.status().get("namespaces", []))

        wait_for(is_open, f"{address} to open")

    def proxy(self, node):
        """Restarts a node behind a proxy. Its heartbeats do not pass through it."""
        proxy = self.enter_context(contextlib.closing(Proxy(node.address)))
        node.kill()
        node.start("--advertise", proxy.address)
        self.wait_open(proxy.address)
        return proxy


class Hold:
    """Stops each of the first `connections` to carry over `after` bytes one way, until released."""

    def __init__(self, direction, after, connections):
        self.direction, self.after, self.connections = direction, after, connections
        self.passed = {}
        self.reached, self.released = threading.Event(), threading.Event()

    def wait(self):
        assert self.reached.wait(PATIENCE), "no transfer reached the hold"

    def release(self):
        self.released.set()

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.release()


class Proxy:
    def __init__(self, target):
        host, _, port = target.rpartition(":")
        self.target = (host, int(port))
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        self.current = None
        self.flip_replies = False
        threading.Thread(target=self.accept, daemon=True).start()

    def hold(self, direction, after=4 * KIB, connections=sys.maxsize):
        self.current = Hold(direction, after, connections)
        return self.current

    def accept(self):
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self.serve, args=(self.listener.accept()[0],), daemon=True).start()

    def serve(self, client):
        with client, contextlib.suppress(OSError), socket.create_connection(self.target) as node:
            for end in client, node:
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            replies = threading.Thread(target=self.pump, args=(node, client, "replies"), daemon=True)
            replies.start()
            self.pump(client, node, "requests")
            replies.join()

    def pump(self, source, sink, direction):
        with contextlib.suppress(OSError):
            while data := bytearray(source.recv(64 * KIB)):
                if (hold := self.current) and hold.direction == direction and hold.connections > 0:
                    hold.passed[source] = hold.passed.get(source, 0) + len(data)
                    if hold.passed[source] > hold.after and not hold.released.is_set():
                        hold.connections -= 1
                        hold.reached.set()
                        hold.released.wait()
                if self.flip_replies and direction == "replies" and len(data) > 4 * KIB:
                    data[len(data) // 2] ^= 1
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def close(self):
        self.listener.shutdown(socket.SHUT_RDWR)
        self.listener.close()

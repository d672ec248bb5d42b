"""Three masters on loopback, and nodes that a script starts itself. Every process is ended by its own id.

A folder of scripts has this as its `rig.py`, by a link. Its workers are on loopback with no credentials, and need no id.
"""

import collections
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback

now = time.monotonic
CONTROL = "--control" in sys.argv


class NoScene(Exception):
    """The scene could not be set."""


def need(test, why):
    if not test:
        raise NoScene(why)


def main(scene):
    """`scene` gives whether the bug showed, and what it saw."""
    for number in (signal.SIGTERM, signal.SIGALRM):
        signal.signal(number, lambda *_: sys.exit(2))
    signal.alarm(225)
    try:
        bad, saw = scene()
    except Exception as error:
        traceback.print_exc()
        print(f"could not set the scene: {error}")
        sys.exit(2)
    print(("BUG: " if bad else "ok: ") + saw)
    sys.exit(int(bad))


def tally(statuses):
    return dict(collections.Counter(it.name for it in statuses))


def until(test, seconds, why):
    deadline = now() + seconds
    while not (value := test()):
        need(now() < deadline, why)
        time.sleep(0.1)
    return value


def free_address():
    """Claimed as local clusters claim theirs, so that two never take one port before either listens."""
    while True:
        port, claim = random.randrange(10_000, 32_000), socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        try:
            claim.bind(f"\0kvkeep-port-{port}")
            with socket.socket() as probe:
                probe.bind(("127.0.0.1", port))
        except OSError:
            claim.close()
        else:
            claim.detach()
            return f"127.0.0.1:{port}"


class Process:
    def __init__(self, argv, address, log):
        self.argv, self.address, self.log = argv, address, log
        self.start()

    def start(self):
        with open(self.log, "a") as log:
            self.child = subprocess.Popen(self.argv, stdout=log, stderr=log)

    def signal(self, number):
        self.child.send_signal(number)

    def kill(self):
        self.child.kill(), self.child.wait()


class Cluster:
    def __init__(self, *flags, masters=3):
        self.dir = tempfile.mkdtemp(prefix="kvkeep-")
        self.addresses, self.nodes = [free_address() for _ in range(masters)], []
        self.list, self.is_new = ",".join(self.addresses), True
        argv = lambda n, it: [
            "kvkeep",
            "master",
            "--listen",
            it,
            "--masters",
            self.list,
            "--dir",
            f"{self.dir}/m{n}",
            *flags,
        ]
        self.masters = [Process(argv(n, it), it, f"{self.dir}/m{n}.log") for n, it in enumerate(self.addresses)]

    def node(self, size, *flags):
        n, address = len(self.nodes), free_address()
        argv = [
            "kvkeep",
            "node",
            "--listen",
            address,
            "--masters",
            self.list,
            "--host",
            f"host-{n}",
            "--ram-cache",
            "16MiB",
        ]
        self.nodes.append(
            Process(
                [*argv, "--disk", f"{self.dir}/n{n}.disk", "--disk-size", size, *flags], address, f"{self.dir}/n{n}.log"
            )
        )
        self.nodes[-1].disk = f"{self.dir}/n{n}.disk"
        return self.nodes[-1]

    def cli(self, *words, timeout="20s"):
        return subprocess.run(
            ["kvkeep", *map(str, words), "--masters", self.list, "--timeout", timeout], capture_output=True, text=True
        )

    def status(self):
        return json.loads(self.cli("status", "--json", timeout="2s").stdout or "{}")

    def tenant(self, name="default"):
        return next(it for it in self.status()["tenants"] if it["name"] == name)

    def disk_of(self, node):
        return next(it for it in self.status()["namespaces"] if it["address"] == node.address)

    def primary(self):
        address = until(lambda: self.status().get("primary"), 30, "there is no primary")
        return next(it for it in self.masters if it.address == address)

    def settle(self):
        """Makes the cluster the first time. Waits until every master votes and every running node's disk is open."""
        if self.is_new:
            need((made := self.cli("init", timeout="60s")).returncode == 0, made.stderr)
            self.is_new = False

        def is_well():
            status = self.status()
            if (
                status.get("primary")
                and not status["withholding"]
                and all(it["voter"] and it["role"] in ("primary", "standby") for it in status["masters"])
            ):
                return {it["address"] for it in status["namespaces"] if it["state"] == "open" and not it["silent"]} >= {
                    it.address for it in self.nodes if it.child.poll() is None and "--witness" not in it.argv
                }

        until(is_well, 60, "the cluster did not settle")
        time.sleep(0.5)

    def __enter__(self):
        return self

    def __exit__(self, error, *_):
        for it in self.masters + self.nodes:
            if error and it.child.poll() not in (None, -9):
                print(open(it.log).read()[-400:])
            it.kill()
        shutil.rmtree(self.dir)


class Proxy:
    """Forwards loopback connections. `mode` is "pass", "refuse" or "hang", and `rate` is in bytes a second for each connection."""

    def __init__(self, target):
        self.target, self.address, self.mode, self.rate, self.open, self.tries = (
            target,
            free_address(),
            "pass",
            0,
            [],
            0,
        )
        self.spawn = lambda work, *args: threading.Thread(target=work, args=args, daemon=True).start()
        self.listener = socket.create_server(("127.0.0.1", int(self.address.split(":")[1])), backlog=512)
        self.spawn(self.accept)

    def accept(self):
        while True:
            near = self.listener.accept()[0]
            self.tries += 1
            try:
                need(self.mode != "refuse", "")
                far = socket.create_connection(("127.0.0.1", int(self.target.split(":")[1])))
            except (NoScene, OSError):
                near.close()
                continue
            self.open += [near, far]
            for it in (near, far):
                it.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.spawn(self.pump, near, far), self.spawn(self.pump, far, near)

    def pump(self, source, sink):
        try:
            while data := source.recv(65536):
                if self.mode != "hang":
                    sink.sendall(data)
                    self.rate and time.sleep(len(data) / self.rate)
        except OSError:
            pass
        self.end(source, sink)

    def end(self, *sockets):
        for it in sockets:
            try:
                it.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

    def refuse(self):
        self.mode = "refuse"
        self.end(*self.open)

"""Three masters on loopback, and nodes that lockstep.py starts itself. Every process is ended by its own id."""

import json
import random
import shutil
import socket
import subprocess
import tempfile
import time

now = time.monotonic
PORTS = iter(random.sample(range(10000, 32000), 1000))


class NoScene(Exception):
    """The scene could not be set."""


def need(test, why):
    if not test:
        raise NoScene(why)


def until(test, seconds, why):
    deadline = now() + seconds
    while not (value := test()):
        need(now() < deadline, why)
        time.sleep(0.1)
    return value


def free_address():
    for port in PORTS:
        with socket.socket() as probe:
            try:
                probe.bind(("127.0.0.1", port))
                return f"127.0.0.1:{port}"
            except OSError:
                pass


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
    def __init__(self, *flags):
        self.dir = tempfile.mkdtemp(prefix="kvkeep-")
        self.addresses, self.nodes = [free_address() for _ in range(3)], []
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
                    it.address for it in self.nodes if it.child.poll() is None
                }

        until(is_well, 60, "the cluster did not settle")
        time.sleep(0.5)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for it in self.masters + self.nodes:
            it.kill()
        shutil.rmtree(self.dir)

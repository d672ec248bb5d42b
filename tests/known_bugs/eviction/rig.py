"""Masters and nodes as separate processes on loopback, started and stopped by pid."""

import hashlib
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request

import numpy as np

now = time.monotonic


def free_address(ports=iter(random.sample(range(10000, 32000), 1000))):
    for port in ports:
        with socket.socket() as s:
            try:
                s.bind(("127.0.0.1", port))
                return f"127.0.0.1:{port}"
            except OSError:
                pass


def sh(*words):
    return subprocess.run(words, check=True, capture_output=True, text=True).stdout.strip()


def body(key, size):
    """Incompressible bytes that follow from the key."""
    return np.random.default_rng(int.from_bytes(hashlib.sha256(key.encode()).digest()[:8], "big")).bytes(size)


class Proc:
    def __init__(self, cluster, name, address, data, args):
        self.cluster, self.name, self.address, self.data, self.args, self.child = (
            cluster,
            name,
            address,
            data,
            args,
            None,
        )
        self.log = f"{cluster.dir}/{name}.log"

    def start(self, *extra):
        with open(self.log, "a") as log:
            self.child = subprocess.Popen([self.cluster.program, *self.args, *extra], stdout=log, stderr=log)
        return self

    def sig(self, s):
        self.child.send_signal(s)

    def stop(self, s=signal.SIGTERM):
        if self.child:
            self.child.send_signal(s)
            self.child.send_signal(signal.SIGCONT)
            self.child.wait()
            self.child = None

    def kill(self):
        self.stop(signal.SIGKILL)

    def ready(self):
        try:
            return (
                urllib.request.build_opener(urllib.request.ProxyHandler({}))
                .open(f"http://{self.address}/readyz", timeout=1)
                .status
                == 200
            )
        except OSError:
            return False

    def await_ready(self, s=30):
        end = now() + s
        while not self.ready():
            if now() > end:
                raise TimeoutError(f"{self.name} is not ready")
            time.sleep(0.005)


class Cluster:
    def __init__(self, masters=3, nodes=3, size="64MiB", program="kvkeep", master_args=(), tenants=None):
        self.dir, self.program, self.master_args = tempfile.mkdtemp(prefix="kvkeep-"), program, list(master_args)
        self.masters, self.nodes, self.security = [], [], []
        if tenants is not None:
            self.credentials = f"{self.dir}/credentials"
            subprocess.run(
                [program, "credentials", "create", "--dir", self.credentials, *(f"--tenant={t}" for t in tenants)],
                check=True,
                capture_output=True,
            )
            self.deployed = shutil.copytree(self.credentials, f"{self.dir}/deployed")
            self.security = ["--credentials", self.deployed]
        self.addrs = [free_address() for _ in range(masters)]
        try:
            for address in self.addrs:
                self.add_master(address, "--masters", ",".join(self.addrs))
            for _ in range(nodes):
                self.add_node(size)
            self.settle()
        except BaseException:
            self.__exit__()
            raise

    def add_master(self, address, *args):
        name = f"master-{len(self.masters)}"
        data = f"{self.dir}/{name}"
        self.masters.append(
            Proc(
                self,
                name,
                address,
                data,
                ["master", "--dir", data, "--listen", address, *args, *self.master_args, *self.security],
            )
        )
        return self.masters[-1].start()

    def add_node(self, size, *args, disks=1):
        name, address = f"node-{len(self.nodes)}", free_address()
        data = f"{self.dir}/{name}"
        os.mkdir(data)
        files = [f"--disk={data}/{i}.disk" for i in range(disks)]
        self.nodes.append(
            Proc(
                self,
                name,
                address,
                data,
                [
                    "node",
                    *files,
                    "--disk-size",
                    size,
                    "--listen",
                    address,
                    "--host",
                    name,
                    "--masters",
                    ",".join(self.addrs),
                    *args,
                    *self.security,
                ],
            )
        )
        return self.nodes[-1].start()

    def argv(self, *words):
        return [self.program, *words, "--masters", ",".join(self.addrs), *self.security]

    def cli(self, *words, limit=120):
        return subprocess.run(self.argv(*words), capture_output=True, text=True, timeout=limit)

    def spawn(self, *words):
        return subprocess.Popen(self.argv(*words), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def status(self):
        return json.loads(self.cli("status", "--json").stdout or "{}")

    def disks(self, proc, status=None):
        return [d for d in (status or self.status())["namespaces"] if d["address"] == proc.address]

    def roles(self):
        """The primary, and then the other masters that run."""
        p = self.wait(lambda s: True)["primary"]
        return sorted((m for m in self.masters if m.child), key=lambda m: m.address != p)

    def wait(self, test, s=30):
        end = now() + s
        while now() < end:
            if (st := self.status()).get("primary") and test(st):
                return st
            time.sleep(0.05)
        raise TimeoutError((r := self.cli("status")).stdout + r.stderr)

    def settle(self, s=30):
        def ok(st):
            voting = {m["address"] for m in st["masters"] if m["role"] in ("primary", "standby")}
            serving = {d["address"] for d in st["namespaces"] if d["state"] == "open" and not d["silent"]}
            return all(m.address in voting for m in self.masters if m.child) and all(
                n.address in serving for n in self.nodes if n.child
            )

        return self.wait(ok, s)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for p in self.masters + self.nodes:
            p.kill()
        shutil.rmtree(self.dir)


def fill(client, keys, size, **options):
    import kvkeep

    for at in range(0, len(keys), 64):
        part = keys[at : at + 64]
        statuses = client.put_many(part, [body(k, size) for k in part], timeout=30, **options)
        assert all(s is kvkeep.Status.SAVED for s in statuses), (statuses, kvkeep.last_cause())


def audit(client, keys, size):
    """How many of the keys hit with the right bytes, and how many give each other answer."""
    counts = {}
    for at in range(0, len(keys), 64):
        part = keys[at : at + 64]
        buffers = [bytearray(size) for _ in part]
        for key, buffer, result in zip(part, buffers, client.get_many_into(part, buffers, timeout=30)):
            name = result.status.name
            if name == "HIT" and buffer != body(key, size):
                name = "WRONG"
            counts[name] = counts.get(name, 0) + 1
    return counts


def main(run):
    """`run(control)` gives (whether the bug showed, what it saw)."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        shown, saw = run("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("could not set the scene")
        sys.exit(2)
    print(("BUG: " if shown else "ok: ") + saw)
    sys.exit(int(shown))

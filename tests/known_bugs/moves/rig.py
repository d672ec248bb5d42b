"""A kvkeep cluster of separate processes on loopback, which a script can kill, freeze, restart and cut apart.

Only the process is touched, by its id. `own_network()` moves the script into a network namespace of its own (root, `ip`
and `nft` needed), where `Cluster.cut` drops packets between chosen processes.
"""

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
from collections import Counter

now, MIB = time.monotonic, 1 << 20
CONTROL = "--control" in sys.argv
HERE = os.path.dirname(os.path.abspath(__file__))
os.environ.setdefault("KVKEEP_LOG", "error")


class NoScene(Exception):
    pass


def need(test, why):
    if not test:
        raise NoScene(why)


def run(main):
    """`main` returns (whether the bug showed, what it saw)."""
    try:
        shown, saw = main()
    except BaseException as error:
        traceback.print_exc()
        print("could not set the scene:", repr(error), flush=True)
        os._exit(2)
    print(("BUG: " if shown else "ok: ") + saw, flush=True)
    os._exit(1 if shown else 0)


def own_network():
    if os.environ.get("RIG_NETNS") != str(os.getpid()):
        os.environ["RIG_NETNS"] = str(os.getpid())
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def nft(text):
    need(os.environ.get("RIG_NETNS") == str(os.getpid()), "not in a network namespace of its own")
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def body(key, size):
    """Bytes that do not compress, and that tell their key."""
    return hashlib.shake_128(str(key).encode()).digest(size)


def tally(statuses):
    return dict(Counter(getattr(it, "status", it).name for it in statuses))


def wait(test, seconds, what):
    end = now() + seconds
    while now() < end:
        if got := test():
            return got
        time.sleep(0.05)
    raise NoScene("waited in vain for " + what)


def free_port():
    while True:
        with socket.socket() as probe:
            port = random.SystemRandom().randrange(20000, 32000)
            try:
                probe.bind(("127.0.0.1", port))
                return port
            except OSError:
                pass


class Proc:
    def __init__(self, cluster, name, data):
        self.name, self.data, self.port, self.child = name, data, free_port(), None
        self.address, self.log = f"127.0.0.1:{self.port}", f"{cluster.dir}/{name}.log"
        self.gid = 5000 + len(cluster.all) if cluster.has_network else None
        cluster.all.append(self)
        if self.gid:  # Each connection is marked with the group of the process that dialled it.
            nft(f"add rule inet rig tags meta skgid {self.gid} ct state new ct mark set {self.gid}")

    def start(self, *extra, **env):
        with open(self.log, "a") as log:
            env = {**os.environ, "KVKEEP_LOG": "info", **env}
            self.child = subprocess.Popen([*self.argv, *extra], stdout=log, stderr=log, env=env, group=self.gid)
        return self

    def kill(self, sig=signal.SIGKILL):
        if self.child:
            self.child.send_signal(sig), self.child.wait()
        self.child = None

    def freeze(self):
        self.child.send_signal(signal.SIGSTOP)

    def thaw(self):
        self.child.send_signal(signal.SIGCONT)

    def alive(self):
        return self.child is not None and self.child.poll() is None

    def metrics(self):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        lines = opener.open(f"http://{self.address}/metrics", timeout=2).read().decode().splitlines()
        return {it.rsplit(" ", 1)[0]: float(it.rsplit(" ", 1)[1]) for it in lines if it and it[0] != "#"}

    def usage(self):
        """(MiB of anonymous memory, descriptors, threads)"""
        status = dict(line.split(":", 1) for line in open(f"/proc/{self.child.pid}/status"))
        return (
            int(status["RssAnon"].split()[0]) >> 10,
            len(os.listdir(f"/proc/{self.child.pid}/fd")),
            int(status["Threads"]),
        )


class Cluster:
    def __init__(self, masters=3, nodes=3, size="64MiB", master_args=(), node_args=(), start=True):
        self.dir = tempfile.mkdtemp(prefix="kvkeep-repro-")
        self.all, self.has_network = [], os.environ.get("RIG_NETNS") == str(os.getpid())
        if self.has_network:
            nft("""flush ruleset
                   add table inet rig
                   add chain inet rig tags { type filter hook output priority 0; }
                   add chain inet rig cuts { type filter hook input priority 0; }""")
        self.masters = [Proc(self, f"master-{n}", f"{self.dir}/master-{n}") for n in range(masters)]
        self.addrs, self.nodes = [it.address for it in self.masters], []
        for it in self.masters:
            it.argv = [
                "kvkeep",
                "master",
                "--listen",
                it.address,
                "--masters",
                ",".join(self.addrs),
                "--dir",
                it.data,
                *master_args,
            ]
        for _ in range(nodes):
            self.node(size, *node_args)
        if start:
            try:
                [it.start() for it in self.all], self.settle()
            except BaseException:
                self.__exit__()
                raise

    def node(self, size, *args):
        name = f"node-{len(self.nodes)}"
        it = Proc(self, name, f"{self.dir}/{name}.disk")
        it.argv = [
            "kvkeep",
            "node",
            "--listen",
            it.address,
            "--masters",
            ",".join(self.addrs),
            "--host",
            name,
            "--disk-size",
            size,
            "--disk",
            it.data,
            *args,
        ]
        self.nodes.append(it)
        return it

    def cli(self, *words, masters=None, **how):
        return subprocess.run(
            ["kvkeep", *words, "--masters", ",".join(masters or self.addrs)], capture_output=True, text=True, **how
        )

    def status(self, masters=None):
        return json.loads(self.cli("status", "--json", "--timeout", "1", masters=masters).stdout or "{}")

    def problems(self):
        return sorted({it["kind"] for it in self.status().get("problems", [])})

    def disk_of(self, node):
        return next(it["id"] for it in self.status()["namespaces"] if it["address"] == node.address)

    def roles(self):
        """(primary, standbys...)"""
        primary = wait(lambda: self.status().get("primary"), 20, "a primary")
        return sorted(self.masters, key=lambda it: it.address != primary)

    def settle(self, seconds=30):
        """Until every running master votes, and every running node's disk is open."""

        def is_settled():
            status = self.status()
            voters = {
                it["address"]
                for it in status.get("masters", [])
                if it["voter"] and it["role"] in ("primary", "standby")
            }
            disks = {it["address"] for it in status.get("namespaces", []) if it["state"] == "open" and not it["silent"]}
            return (
                status.get("primary")
                and all(it.address in voters | disks for it in self.masters + self.nodes if it.child)
                and status
            )

        return wait(is_settled, seconds, "the cluster to settle")

    def cut(self, some, others, ways="both"):
        """Drops the packets between two sets of processes. With ways="one", only those from `some` to `others`, and with
        ways="dial", only those of the connections that `some` make to `others`.
        `None` stands for this script, and so for its clients and commands."""
        rules = []
        for a in some:
            for b in others:
                for source, target in [(a, b), (b, a)][: 2 if ways == "both" else 1]:
                    if target:
                        rules.append(f"ct mark {source.gid if source else 0} tcp dport {target.port}")
                    if source and ways != "dial":
                        rules.append(f"ct mark {target.gid if target else 0} tcp sport {source.port}")
        nft("\n".join(f"add rule inet rig cuts {it} drop" for it in rules))

    def heal(self):
        nft("flush chain inet rig cuts")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for it in self.all:
            it.kill()
        if keep := os.environ.get("RIG_KEEP_LOGS"):
            os.makedirs(keep, exist_ok=True)
            [shutil.copy(it.log, keep) for it in self.all if os.path.exists(it.log)]
        shutil.rmtree(self.dir, ignore_errors=True)


def save(client, name, count=100, size=4096, **how):
    keys = [f"{name}-{n}" for n in range(count)]
    got = tally(client.put_many(keys, [body(key, size) for key in keys], **how))
    need(got == {"SAVED": count}, f"the puts of {name}: {got}")
    return keys


def read(client, keys, size=4096):
    buffers = [bytearray(size) for _ in keys]
    results = client.get_many_into(keys, buffers)
    assert all(it.status.name != "HIT" or buffer == body(key, size) for key, it, buffer in zip(keys, results, buffers))
    return tally(results)


def fragment(client, name, count, size=8000, **how):
    """Saves `count` objects, removes every other one, and gives the keys that are left."""
    keys = [
        key
        for n in range(0, count, 100)
        for key in save(client, f"{name}{n}", min(100, count - n), size, timeout=30, **how)
    ]
    need(set(tally(client.remove_many(keys[1::2], timeout=30))) == {"REMOVED"}, "the removes")
    return keys[::2]

"""A cluster with TLS, each of whose processes has a network namespace and a host name of its own."""

import itertools
import json
import os
import shutil
import subprocess
import sys
import threading
import time
from signal import SIGKILL

now = time.monotonic
HERE = os.path.dirname(os.path.abspath(__file__))


def sh(*words, stdin=None):
    return subprocess.run([str(word) for word in words], capture_output=True, text=True, input=stdin)


class Actor:
    def __init__(self, rig, name, role):
        self.rig, self.name, self.role, self.lock, self.process = rig, name, role, threading.Lock(), None
        self.rack = f"r{int(name[1:]) % rig.shape['racks']}" if rig.shape["racks"] else ""
        rig.actors.append(self)
        number = len(rig.actors) + 1
        self.ip, self.data = f"10.77.0.{number}", f"{rig.data}/{name}"
        self.address = f"{name}.invalid:7100" if rig.shape["cards"] > 1 else f"{self.ip}:7100"
        self.holder = subprocess.Popen(
            ["unshare", "-n", "-u", "sh", "-c", f"hostname {name}; echo; exec cat"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        self.holder.stdout.readline()
        self.enter = ["nsenter", "-t", str(self.holder.pid), "-n", "-u"]
        sh(*self.enter, "ip", "link", "set", "dev", "lo", "up")
        self.links = [f"v{number}c{card}" for card in range(rig.shape["cards"])]
        for card, link in enumerate(self.links):
            ip, device = f"10.77.{card}.{number}", f"eth{card}"
            sh("ip", "link", "add", "name", link, "type", "veth", "peer", "name", device, "netns", self.holder.pid)
            sh("ip", "link", "set", "dev", link, "master", f"br{card}", "up")
            sh(*self.enter, "sh", "-c", f"ip addr add {ip}/24 dev {device}; ip link set dev {device} up")
            with open(f"{rig.data}/hosts", "a") as hosts:
                print(ip, f"{name}.invalid", file=hosts)

    def start(self):
        with open(f"{self.rig.dir}/{self.name}.log", "a") as log:
            print(f"=== started at {now():.3f}", file=log, flush=True)
            self.process = subprocess.Popen(self.enter + self.argv(), stdout=log, stderr=log)
        self.started = now()

    def signal(self, number):
        self.process.send_signal(number)

    def kill(self, may_have_ended=False, how=SIGKILL):
        if not self.process:
            return
        if self.process.poll() is not None and not may_have_ended:
            self.rig.problem("exit", f"{self.name} ended by itself, with {self.process.returncode}")
        self.process.send_signal(how)
        try:
            self.process.wait(20)
        except subprocess.TimeoutExpired:
            self.rig.problem("exit", f"{self.name} outlived signal {how} by 20 s")
            self.process.kill(), self.process.wait()
        self.process = None
        if self.role in ("worker", "lender"):
            self.rig.facts["deaths"][self.life] = now()


class Rig:
    def __init__(self, folder, data, shape):
        self.dir, self.data, self.shape, self.actors = folder, data, shape, []
        self.lives, self.tables, self.last_status = itertools.count(1), itertools.count(), {}
        self.facts = dict(
            shape=shape,
            problems=[],
            purges=[],
            wrecks=[],
            wipes=[],
            leaves=[],
            forgets=[],
            faults=[],
            calm=[],
            no_nodes=[],
            deaths={},
            lives={},
            polls=[],
            counts={},
        )
        self.bad_master, self.draining, self.drained, self.left = None, threading.Lock(), set(), set()
        self.quotas = {}
        self.facts["wall"] = time.time() - now()

    def problem(self, rule, what):
        self.facts["problems"].append((rule, now(), what))

    def count(self, what, n=1):
        self.facts["counts"][what] = self.facts["counts"].get(what, 0) + n

    def build(self):
        shape, self.credentials = self.shape, f"{self.data}/credentials"
        sh("ip", "link", "set", "dev", "lo", "up")
        for card in range(shape["cards"]):
            sh("ip", "link", "add", "name", f"br{card}", "up", "type", "bridge")
            sh("ip", "addr", "add", f"10.77.{card}.1/24", "dev", f"br{card}")
        sh(
            "kvkeep",
            "credentials",
            "create",
            "--dir",
            self.credentials,
            *[word for it in shape["tenants"] for word in ("--tenant", it)],
        )
        self.masters = [Actor(self, f"m{at}", "master") for at in range(shape["masters"])]
        self.nodes = [Actor(self, f"n{at}", "node") for at in range(shape["nodes"])]
        self.workers = [Actor(self, f"w{at}", "worker") for at in range(4)]
        self.lenders = [Actor(self, f"l{at}", "lender") for at in range(shape["lenders"])]
        self.clients, self.addresses = self.workers + self.lenders, ",".join(it.address for it in self.masters)
        self.cluster_file = f"{self.data}/cluster"
        if shape["cards"] > 1:  # the run has a mount namespace of its own
            os.environ["RESOLV_MULTI"] = "on"
            sh("mount", "--bind", f"{self.data}/hosts", "/etc/hosts")
        common = lambda it: [
            "--listen",
            *(["0.0.0.0:7100", "--advertise"] if shape["cards"] > 1 else []),
            it.address,
            "--masters",
            self.addresses if it.role == "master" else self.cluster_file,
            "--credentials",
            self.credentials,
            "--rack",
            it.rack,
        ]
        self.facts["racks"] = {it.name: it.rack for it in self.actors}
        for it in self.masters:
            it.argv = lambda it=it: ["kvkeep", "master", "--dir", it.data, *common(it), *shape["master_args"].split()]
        for it in self.nodes:
            it.disks, it.size = [f"{it.data}.{at}" for at in range(2 if it.name == "n0" else 1)], shape["disk_size"]
            it.size //= 2 if shape["uneven"] and it.name in ("n1", "n4") else 1
            disks = lambda it: [word for disk in it.disks for word in ("--disk", disk)] + ["--disk-size", str(it.size)]
            it.argv = lambda it=it: [
                "kvkeep",
                "node",
                *disks(it),
                "--ram-cache",
                "32MiB",
                *common(it),
                *shape["node_args"].split(),
            ]
        self.caches = {"w0": "A"} if shape["mode"] == "shares" else {"w0": "A", "w1": "A", "w2": "B", "l0": "C"}
        for it in self.clients:
            it.argv = lambda it=it: self.worker_argv(it, it.name)
        for it in self.masters + self.nodes:
            it.start()
        self.init()
        if not self.wait(
            lambda status: self.is_healthy(status) and len(status["namespaces"]) == len(self.nodes) + 1, 60
        ):
            raise RuntimeError("the cluster did not start")
        if shape["mode"] == "shares":
            self.share_out()
        self.set_quota(shape["quotas"][0])
        shape["began"] = now()
        sh(*self.worker_argv(None, "filler", fill=True))
        if shape["mode"] != "shares":
            self.quota(
                "still",
                next(it["used"] for it in self.status()["tenants"] if it["name"] == "still") * 100 // 95,
            )
        for it in self.clients:
            it.start()
        if not self.wait(
            lambda status: (
                self.is_healthy(status) and len(status["namespaces"]) == len(self.nodes) + 1 + len(self.lenders)
            ),
            60,
        ):
            raise RuntimeError("the lenders did not start")

    def share_out(self):
        shape, disks = self.shape, [it["capacity"] for it in self.status()["namespaces"]]
        shape["shares"] = {tenant: sum(disks) * part // 100 for tenant, part in shape["percents"].items()}
        for tenant in shape["lent_by"][: shape["lenders"]] if shape["fit"] == "lent" else ():
            shape["shares"][tenant] += disks[0]
        if shape["fit"] == "loose":
            del shape["shares"]["plain"]
        for tenant, size in shape["shares"].items():
            self.quota(tenant, size)

    def set_quota(self, size):
        """In bytes, or under `shares` as a part of each tenant's first quota."""
        for tenant in ("churn", "hold"):
            self.quota(tenant, int(size * self.shape.get("shares", {}).get(tenant, 1)))

    def worker_argv(self, actor, name, **more):
        life, cache = next(self.lives), self.caches.get(name)
        self.facts["lives"][life] = dict(name=name, cache=bool(cache), born=now())
        if actor:
            actor.life = life
        cfg = dict(
            self.shape,
            life=life,
            masters=self.cluster_file,
            credentials=self.credentials,
            pools=f"{self.data}/pools",
            hush=f"{self.data}/hush",
        )
        cfg |= dict(
            log=f"{self.dir}/{life}.history",
            cache=cache and f"{self.data}/cache{cache}",
            disk=actor and actor.role == "lender" and actor.data,
            rack=actor.rack if actor else "",
            **more,
        )
        cfg["lends"] = cfg["disk"] and self.shape["lent_by"][int(name[1:])]
        return [sys.executable, f"{HERE}/worker.py", json.dumps(cfg)]

    def cli(self, *words, timeout="3s"):
        return sh(
            "kvkeep", *words, "--masters", self.cluster_file, "--timeout", timeout, "--credentials", self.credentials
        )

    def init(self, *flags):
        words = ["--masters", self.addresses, "--cluster-file", self.cluster_file, "--credentials", self.credentials]
        if (done := sh("kvkeep", "init", *words, "--timeout=60s", *flags)).returncode:
            raise RuntimeError(f"init failed: {done.stderr}")

    def make_successor(self):
        """Empties the masters' folders, and makes a new cluster with the same quotas. The rest follow the cluster file."""
        for it in self.masters:
            it.kill()
        for it in self.masters:
            shutil.rmtree(it.data), it.start()
        self.init("--succeeds", open(self.cluster_file).read().partition("@")[0])
        for tenant, size in self.quotas.items():
            self.quota(tenant, size)

    def quota(self, tenant, size):
        self.quotas[tenant] = size
        self.cli("quota", tenant, size, "--force")

    def status(self):
        return json.loads(self.cli("status", "--json", timeout="1s").stdout or "{}")

    def primary(self):
        address = self.last_status.get("primary")
        return next((it for it in self.masters if it.address == address), self.masters[0])

    def is_healthy(self, status):
        voting = all(it["voter"] and it["role"] in ("primary", "standby") for it in status["masters"])
        return (
            voting
            and not status["withholding"]
            and all(
                it["state"] == "open" and not it["silent"]
                for it in status["namespaces"]
                if not (it["id"] in self.left and it["departed"])
            )
        )

    def wait(self, test, seconds):
        deadline = now() + seconds
        while now() < deadline:
            if (status := self.status()).get("primary") and test(status):
                return status
            time.sleep(0.15)

    def block(self, pairs, match="", verdict="drop"):
        """Has b discard what a sends it, for each (a, b). Gives the function that heals it."""
        table, receivers = f"cut{next(self.tables)}", {b for a, b in pairs if a is not b}
        for it in receivers:
            senders = ",".join({a.ip for a, b in pairs if b is it and a is not b})
            done = sh(
                *it.enter,
                "nft",
                "-f",
                "-",
                stdin=f"table ip {table} {{\n chain c {{\n type filter hook input priority 0;\n ip saddr {{ {senders} }} {match} {verdict}\n }}\n}}\n",
            )
            if done.returncode:
                raise RuntimeError(f"nft failed: {done.stderr}")
        return lambda: [sh(*it.enter, "nft", "delete", "table", "ip", table) for it in receivers]

    def close(self):
        for it in self.actors:
            it.kill(may_have_ended=True)
            it.holder.kill(), it.holder.wait()

#!/usr/bin/env python3
"""Records workers of several groups on loopback, whose cluster files differ and change, and checks the record.

Two groups grow to four. One is then retired, and later returns empty. Each worker gets the file late, or damaged.
Single processes and whole groups are killed and paused meanwhile. Needs `import kvkeep` and numpy, and about four cores.
Exits 1 on a violation, and keeps the record. `record.py --check FOLDER` checks it again.
"""

import argparse
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import checker
import selftest
import values
from loopback import free_address
from record import names_saved
from rig import HERE, Rig, now, sh

from kvkeep._local_cluster import KVKEEP, LocalCluster

GROUPS, RETIRED, MIB = 4, 2, 1 << 20
#: How many lines each worker's file begins with. The last lends a disk to group 1.
FIRST_LINES = [1, 1, 2, 2, 2]


def lines_of(path):
    return [line for line in Path(path).read_text().splitlines() if "@" in line]


class Process:
    def __init__(self, name, role, group, argv, log, pid=None):
        self.name, self.role, self.group, self.argv, self.log = name, role, group, argv, log
        self.pid, self.child = pid, None

    def start(self):
        with open(self.log, "a") as log:
            self.child = subprocess.Popen(self.argv(), stdout=log, stderr=log)
        self.pid = self.child.pid

    def kill(self):
        if self.pid:
            os.kill(self.pid, signal.SIGKILL)
        self.child and self.child.wait()
        self.pid = None


class Stage(Rig):
    def build(self, cluster):
        self.cluster, self.rng = cluster, random.Random(self.shape["seed"])
        #: Every state that the operator's file has had, and which of them each worker has.
        self.versions = [lines_of(cluster.cluster_file)[:1], lines_of(cluster.cluster_file)]
        self.files, self.servers, self.workers = {}, [], []
        self.facts["retirements"] = {}
        for at, it in enumerate(cluster.processes.values()):
            name, argv = f"{it['role'][0]}{at}", lambda it=it: it["argv"]
            self.servers.append(Process(name, it["role"], it["group"], argv, f"{self.dir}/{name}.log", it["pid"]))
        for at, count in enumerate(FIRST_LINES):
            role = "lender" if at == len(FIRST_LINES) - 1 else "worker"
            self.hand_out(name := f"{role[0]}{at}", count - 1)
            argv = lambda name=name: self.worker_argv(name)
            self.workers.append(Process(name, role, None, argv, f"{self.dir}/{name}.log"))
            self.workers[-1].start()

    def write_file(self, name, text):
        Path(self.data, "new").write_text(text)
        os.replace(f"{self.data}/new", f"{self.data}/{name}")

    def hand_out(self, name, version):
        self.files[name] = version
        for suffix in ("cluster.whole", "cluster"):
            self.write_file(f"{name}.{suffix}", "".join(f"{line}\n" for line in self.versions[version]))

    def latest(self):
        if (lines := lines_of(self.cluster.cluster_file)) != self.versions[-1]:
            self.versions.append(lines)
        return len(self.versions) - 1

    def worker_argv(self, name, **more):
        life, cache = next(self.lives), {"w0": "A", "w2": "A", "w3": "B"}.get(name)
        self.facts["lives"][life] = dict(name=name, cache=bool(cache), born=now())
        cfg = dict(self.shape, life=life, masters=f"{self.data}/{name}.cluster", credentials=None, rack="", **more)
        cfg |= dict(pools=f"{self.data}/pools", hush=f"{self.data}/hush", log=f"{self.dir}/{life}.history")
        cfg |= dict(cache=cache and f"{self.data}/cache{cache}", disk=name[0] == "l" and f"{self.data}/lent")
        return [sys.executable, "-B", f"{HERE}/worker.py", json.dumps(cfg)]

    def change_a_file(self):
        name, version = self.rng.choice(list(self.files.items()))
        if version < self.latest():
            self.hand_out(name, self.rng.randint(version + 1, self.latest())), self.count("files changed")

    def damage_a_file(self):
        name = self.rng.choice(list(self.files))
        text = "".join(f"{line}\n" for line in self.versions[self.files[name]])
        swapped = "\n".join(text.splitlines()[::-1]) + "\n"
        self.write_file(f"{name}.cluster", self.rng.choice(["", text[: self.rng.randrange(len(text))], swapped]))
        time.sleep(1.5), self.hand_out(name, self.files[name]), self.count("files damaged")

    def purge(self, file=None):
        words = ["purge", "other", "--force", "--timeout", "3s", "--masters", file or self.cluster.cluster_file]
        start, done = now(), sh(KVKEEP, *words)
        self.facts["purges"].append((start, now(), "UNAVAILABLE" if done.returncode else "REMOVED"))
        self.count("purges confirmed", not done.returncode)

    def purge_with_an_old_file(self):
        """If it is confirmed, it must have reached every group all the same."""
        self.purge(f"{self.data}/{min(self.files, key=self.files.get)}.cluster"), self.count("purges with an old file")

    def command(self, *words):
        """Runs it while faults strike, and again until it succeeds."""
        with ThreadPoolExecutor() as threads:
            for attempt in range(8):
                done = threads.submit(sh, KVKEEP, *words, "--timeout", "20s")
                while attempt < 3 and not done.done():
                    self.strike(), self.latest()
                if not done.result().returncode:
                    return self.count(f"{words[0]} commands")
                self.count("commands that were run again")
        raise RuntimeError(f"{words} failed: {done.result().stderr}")

    def init(self, group, *flags):
        masters = self.addresses_of(group)
        self.command("init", "--masters", masters, "--cluster-file", self.cluster.cluster_file, *flags)

    def addresses_of(self, group):
        return ",".join(it.address for it in self.servers if it.group == group and it.role == "master")

    def add_a_group(self):
        group = len(self.versions[self.latest()])
        for at, role in enumerate(["master"] * 3 + ["node"] * 3):
            name = f"{role[0]}{group}.{at}"
            it = Process(name, role, group, None, f"{self.dir}/{name}.log")
            it.address, it.data = free_address(), f"{self.data}/{name}"
            of_a_node = ["--masters", self.cluster.cluster_file, "--group", str(group), "--host", name]
            of_a_node += ["--disk", it.data, "--disk-size", str(self.shape["disk_size"])]
            it.argv = lambda it=it, of_a_node=of_a_node: [
                *(KVKEEP, it.role, "--listen", it.address),
                *(of_a_node if it.role == "node" else ["--dir", it.data, "--masters", self.addresses_of(group)]),
            ]
            self.servers.append(it)
        [it.start() for it in self.servers[-6:]]
        self.init(group, "--add-group")

    def retire_a_group(self):
        self.facts["retirements"][RETIRED] = dict(began=now())
        self.command("groups", "retire", RETIRED, "--force", "--masters", self.cluster.cluster_file)

    def bring_it_back(self):
        """Its nodes keep their disks. Some workers have not heard that it was retired."""
        retirement, start = self.facts["retirements"][RETIRED], now()
        masters = [it for it in self.servers if it.group == RETIRED and it.role == "master"]
        for it in masters:
            self.kill(it), shutil.rmtree(it.data)
        time.sleep(1)
        retirement["stopped"] = (start, now())
        [it.start() for it in masters]
        old = self.versions[self.latest()][RETIRED].split()[-1].partition("@")[0]
        self.init(RETIRED, "--succeeds", old)
        retirement["succeeded"] = now()
        [self.hand_out(name, self.latest()) for name in self.files]
        self.facts["faults"].append(
            dict(kind="successor", role="master", start=start, end=now(), alone=False, victims=[])
        )

    def strike(self):
        group, kind = self.rng.randint(0, self.servers[-1].group), self.rng.choice(["kill", "freeze"])
        members = [it for it in self.servers if it.group == group]
        masters = [it for it in members if it.role == "master"]
        victims = self.rng.choice([members, masters, [self.rng.choice(members)], [self.rng.choice(self.workers)]])
        fault = dict(kind=kind, role=victims[0].role, start=now(), alone=False, victims=[it.name for it in victims])
        for it in victims:
            self.kill(it) if kind == "kill" else os.kill(it.pid, signal.SIGSTOP)
        self.rng.choice([self.change_a_file] * 4 + [self.purge, self.purge_with_an_old_file])()
        time.sleep(self.rng.choice([0.1, 0.7, 2]))
        for it in victims:
            it.start() if kind == "kill" else os.kill(it.pid, signal.SIGCONT)
        self.facts["faults"].append(fault | dict(end=now()))

    def kill(self, it):
        if it.child and it.child.poll() is not None:
            self.problem("exit", f"{it.name} ended by itself, with {it.child.returncode}")
            it.pid = None
        it.kill()
        for life, about in self.facts["lives"].items():
            if about["name"] == it.name:
                self.facts["deaths"].setdefault(life, now())

    def settle(self):
        def is_well(line):
            status = json.loads(sh(KVKEEP, "status", "--json", "--masters", line).stdout or "{}")
            return status.get("primary") and self.is_healthy(status)

        deadline = now() + 60
        while not all(is_well(line.split()[-1]) for line in self.versions[self.latest()]):
            if now() > deadline:
                return self.problem("recovery", "not healthy a minute after the last fault")
            time.sleep(0.2)
        time.sleep(2.5)
        start = now()
        time.sleep(4)
        self.facts["calm"].append((start, now()))

    def run(self, seconds):
        end, steps = now() + seconds, [self.add_a_group, self.add_a_group, self.retire_a_group, self.bring_it_back]
        self.settle()
        while steps or now() < end:
            steps and steps.pop(0)()
            for _ in range(8):
                self.strike(), time.sleep(self.rng.random() * 1.5)
            self.damage_a_file(), self.purge(), self.settle()
        self.hand_out("sweep", self.latest())
        Path(self.data, "keys").write_text(json.dumps(names_saved(self)))
        if subprocess.run(self.worker_argv("sweep", sweep=f"{self.data}/keys")).returncode:
            self.problem("exit", "the sweep failed")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--dir", help="for the disks")
    parser.add_argument("--busy-machine", action="store_true", help="allow the rules that bound a wait")
    args = parser.parse_args()
    shape = dict(seed=args.seed, mode="groups", groups=GROUPS, masters=3, tenants=["keep", "other"], pace=0.04)
    shape |= dict(retires=RETIRED, lends="keep", disk_group=1, disk_size=256 * MIB, cache_size=32 * MIB)
    folder = tempfile.mkdtemp(prefix="kvkeep-record-")
    with tempfile.TemporaryDirectory(prefix="kvkeep-disks-", dir=args.dir) as data:
        stage = Stage(folder, data, shape)
        values.make_pools(f"{data}/pools")
        with LocalCluster(f"{data}/up", masters=3, nodes=3, disk_size=256 * MIB, groups=2) as cluster:
            try:
                stage.build(cluster), stage.run(args.seconds)
            finally:
                [stage.kill(it) for it in stage.workers + stage.servers]
    Path(folder, "facts.json").write_text(json.dumps(stage.facts))
    failed = checker.judge(folder, 3, selftest.doctor, [*checker.TIMED, "choice"] if args.busy_machine else [])
    print(f"the record is in {folder}") if failed else shutil.rmtree(folder)
    return failed


if __name__ == "__main__":
    sys.exit(main())

#!/usr/bin/env python3
"""Records workers of three groups on loopback, whose cluster files differ and change, and checks the record.

Single processes and whole groups are killed and paused meanwhile. Needs `import kvkeep` and numpy, and about three cores.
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
from pathlib import Path

import checker
import selftest
import values
from record import names_saved
from rig import HERE, Rig, now, sh

from kvkeep._local_cluster import KVKEEP, LocalCluster

GROUPS, MIB = 3, 1 << 20
#: How many lines each worker's file begins with. The last lends a disk to group 1.
FIRST_LINES = [1, 1, 2, 3, 2]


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
        self.lines = [line for line in Path(cluster.cluster_file).read_text().splitlines() if "@" in line]
        self.files, self.servers, self.workers = {}, [], []
        for at, it in enumerate(cluster.processes.values()):
            name, argv = f"{it['role'][0]}{at}", lambda it=it: it["argv"]
            self.servers.append(Process(name, it["role"], it["group"], argv, f"{self.dir}/{name}.log", it["pid"]))
        for at, count in enumerate(FIRST_LINES):
            role = "lender" if at == len(FIRST_LINES) - 1 else "worker"
            self.write_file(name := f"{role[0]}{at}", self.lines[:count])
            argv = lambda name=name: self.worker_argv(name)
            self.workers.append(Process(name, role, None, argv, f"{self.dir}/{name}.log"))
            self.workers[-1].start()

    def write_file(self, name, lines):
        self.files[name] = lines
        Path(self.data, "new").write_text("".join(f"{line}\n" for line in lines))
        os.replace(f"{self.data}/new", f"{self.data}/{name}.cluster")

    def worker_argv(self, name, **more):
        life, cache = next(self.lives), {"w0": "A", "w2": "A", "w3": "B"}.get(name)
        self.facts["lives"][life] = dict(name=name, cache=bool(cache), born=now())
        cfg = dict(self.shape, life=life, masters=f"{self.data}/{name}.cluster", credentials=None, rack="", **more)
        cfg |= dict(pools=f"{self.data}/pools", hush=f"{self.data}/hush", log=f"{self.dir}/{life}.history")
        cfg |= dict(cache=cache and f"{self.data}/cache{cache}", disk=name[0] == "l" and f"{self.data}/lent")
        return [sys.executable, "-B", f"{HERE}/worker.py", json.dumps(cfg)]

    def change_a_file(self):
        name, lines = self.rng.choice(list(self.files.items()))
        if len(lines) < GROUPS:
            self.write_file(name, self.lines[: len(lines) + 1]), self.count("groups added")
        elif self.rng.random() < 0.4 and lines == self.lines:
            self.write_file(name, [*lines[:-1], f"retired {lines[-1]}"]), self.count("groups retired")

    def purge(self):
        start, done = now(), self.cluster.ask("purge", "other", "--force", "--timeout", "3s")
        self.facts["purges"].append((start, now(), "UNAVAILABLE" if done.returncode else "REMOVED"))
        self.count("purges confirmed", not done.returncode)

    def strike(self):
        group, kind = self.rng.randrange(GROUPS), self.rng.choice(["kill", "freeze"])
        members = [it for it in self.servers if it.group == group]
        masters = [it for it in members if it.role == "master"]
        victims = self.rng.choice([members, masters, [self.rng.choice(members)], [self.rng.choice(self.workers)]])
        fault = dict(kind=kind, role=victims[0].role, start=now(), alone=False, victims=[it.name for it in victims])
        for it in victims:
            self.kill(it) if kind == "kill" else os.kill(it.pid, signal.SIGSTOP)
        self.rng.choice([self.change_a_file] * 3 + [self.purge])()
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
        while not all(map(is_well, self.lines)):
            if now() > deadline:
                return self.problem("recovery", "not healthy a minute after the last fault")
            time.sleep(0.2)
        time.sleep(2.5)
        start = now()
        time.sleep(4)
        self.facts["calm"].append((start, now()))

    def run(self, seconds):
        end = now() + seconds
        self.settle()
        while now() < end:
            for _ in range(8):
                self.strike(), time.sleep(self.rng.random() * 1.5)
            self.purge(), self.settle()
        self.write_file("sweep", self.lines)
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
    shape |= dict(lends="keep", disk_group=1, disk_size=256 * MIB, cache_size=32 * MIB)
    folder = tempfile.mkdtemp(prefix="kvkeep-record-")
    with tempfile.TemporaryDirectory(prefix="kvkeep-disks-", dir=args.dir) as data:
        stage = Stage(folder, data, shape)
        values.make_pools(f"{data}/pools")
        with LocalCluster(f"{data}/up", masters=3, nodes=3, disk_size=256 * MIB, groups=GROUPS) as cluster:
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

"""Faults and operators' commands. Each locks the processes that it stops, and heals before it returns."""

import glob
import json
import math
import os
import random
import shutil
import signal
import subprocess
import threading
import time

from rig import now, sh


class Busy(Exception):
    """Another lane has the process."""


class Faults:
    def __init__(self, rig, lane, ending, alone=False):
        self.rig, self.rng, self.ending, self.alone = rig, random.Random(f"{rig.shape['seed']}/{lane}"), ending, alone

    def do(self, kind, role=None):
        self.held, self.role = [], role
        self.fault = fault = dict(kind=kind, role=role, start=now(), end=math.inf, alone=self.alone, victims=[])
        self.rig.facts["faults"].append(fault)
        try:
            getattr(self, kind)()
        except Busy:
            self.rig.facts["faults"].remove(fault)
        finally:
            fault["end"] = now()
            for it in self.held:
                it.lock.release()

    def lane(self, gap, kinds):
        while not self.ending.wait(self.rng.uniform(0.2, 1.8) * gap):
            try:
                self.do(*self.rng.choice(kinds).split())
            except Exception as error:
                self.rig.facts["broken"] = repr(error)
                raise

    def choose(self):
        rig = self.rig
        pool = {
            "master": rig.masters,
            "node": rig.nodes,
            "worker": rig.workers,
            "lender": rig.lenders or rig.workers,
            "any": rig.actors + rig.masters,
        }[self.role]
        it = rig.primary() if self.role == "master" and self.rng.random() < 0.65 else self.rng.choice(pool)
        self.fault["victims"].append(it.name)
        self.fault["primary"] = it is rig.primary()
        return it

    def take(self, it=None):
        if it:
            self.fault["victims"].append(it.name)
        it = it or self.choose()
        if not it.lock.acquire(timeout=0.5):
            raise Busy
        self.held.append(it)
        return it

    def pause(self):
        lease = self.rig.shape["lease"]
        self.ending.wait(
            self.rng.choice([1.5, 3, 6, 6, lease + 2] if self.alone else [0.02, 0.3, 0.7, 1.2, 2, 4, lease + 1])
        )

    # Processes
    def kill(self):
        it = self.take()
        (
            it.kill(how=signal.SIGTERM if self.rng.random() < 0.2 and now() - it.started > 2 else signal.SIGKILL),
            self.pause(),
            it.start(),
        )

    def bounce(self):
        it = self.take()
        it.kill(), it.start(), time.sleep(self.rng.uniform(0.02, 0.6)), it.kill(), it.start()

    def freeze(self):
        it = self.take()
        it.signal(signal.SIGSTOP), self.pause(), it.signal(signal.SIGCONT)

    def blink(self):
        it = self.take()
        (
            it.signal(signal.SIGSTOP),
            time.sleep(self.rng.choice([0.015, 0.03, 0.06, 0.1, 0.28, 0.45, 0.95])),
            it.signal(signal.SIGCONT),
        )

    def starve(self):
        """It runs for a tenth of the time, and for long enough that the health rules act. Not in any mode's own schedule."""
        it, end = self.take(), now() + 12
        period = 0.2 if it.role == "master" else 0.5
        while now() < end:
            it.signal(signal.SIGSTOP), time.sleep(period * 0.9), it.signal(signal.SIGCONT), time.sleep(period * 0.1)

    def stop(self):
        """A node with `--announce-stop` in `node_args` has its hot objects copied first. Not in any mode's own schedule."""
        it = self.take()
        it.kill(how=signal.SIGTERM), self.pause(), it.start()

    def together(self, actors, meanwhile=lambda: None):
        actors = [self.take(it) for it in self.rig.actors if it in actors]
        for it in actors:
            it.process.poll() is None or it.kill()
            it.process and it.signal(signal.SIGKILL)
        for it in actors:
            it.kill(may_have_ended=True)
        meanwhile()
        for it in self.rng.sample(actors, len(actors)):
            time.sleep(self.rng.random() * 0.3), it.start()

    def kill_two(self):
        self.together(self.rng.sample(self.rig.masters, min(2, len(self.rig.masters))))

    def rack(self):
        """Every process of one rack is killed, frozen or cut off. With five masters that may be two of them."""
        if not self.rig.shape["racks"]:
            raise Busy
        label = self.rng.choice(self.rig.nodes).rack
        self.strike([it for it in self.rig.actors if it.rack == label])

    def strike(self, inside):
        rig, how = self.rig, self.rng.choice(["kill", "freeze", "cut"])
        self.fault["how"] = how
        self.fault["primary"] = rig.primary() in inside
        if how == "kill":
            return self.together(inside, self.pause)
        inside = [self.take(it) for it in inside]
        if how == "cut":
            return self.partition(
                [pair for a in inside for b in rig.actors if b not in inside for pair in ((a, b), (b, a))]
            )
        [it.signal(signal.SIGSTOP) for it in inside], self.pause(), [it.signal(signal.SIGCONT) for it in inside]

    def witness(self):
        """A node that holds a witness's seat is killed, frozen or cut off."""
        seated = {it["host"] for it in self.rig.last_status.get("namespaces", ()) if it["seated"]}
        it, how = (
            self.take(self.rng.choice([it for it in self.rig.nodes if it.name in seated] or self.rig.nodes)),
            self.rng.random(),
        )
        if how < 0.4:
            it.kill(), self.pause(), it.start()
        elif how < 0.7:
            it.signal(signal.SIGSTOP), self.pause(), it.signal(signal.SIGCONT)
        else:
            self.partition([pair for other in self.rig.actors for pair in ((it, other), (other, it))])

    def leave(self):
        """A lender leaves for good, and a new one starts with an empty disk."""
        rig, it = self.rig, self.take()
        status = rig.status()
        ids = {d["id"] for d in status.get("namespaces", ()) if d["host"] == it.name} - rig.left
        if not ids or not status.get("primary"):
            raise Busy
        rig.left |= ids
        rig.facts["leaves"].append((now(), math.inf))
        it.kill(), os.remove(it.data)
        it.data += self.rng.choice(["", "x"])
        it.start()

    def forget(self):
        """An operator forgets the disks of the lenders that have left."""
        for it in self.rig.status().get("namespaces", ()):
            if it["id"] in self.rig.left and it["departed"]:
                self.rig.facts["forgets"].append(span := [now(), math.inf])
                span[1] = 40 * bool(self.rig.cli("forget", it["id"]).returncode) + now()

    def several(self):
        """A master and one or two nodes are killed, frozen or cut off together."""
        rig = self.rig
        self.strike(
            [self.rng.choice([rig.primary(), *rig.masters[:1]]), *self.rng.sample(rig.nodes, self.rng.randint(1, 2))]
        )

    def blackout(self):
        self.together(self.rig.masters + self.rig.nodes + self.rig.lenders)

    def no_nodes(self):
        def meanwhile():
            start = now()
            time.sleep(1.5)
            self.rig.facts["no_nodes"].append((start, now()))

        self.together(self.rig.nodes + self.rig.lenders, meanwhile)

    def grow(self):
        it = self.take()
        it.kill()
        it.size += (it.size < self.rig.shape["disk_size"] * 1.2) * int(it.size * 0.07)
        it.start(), time.sleep(self.rng.random() * 0.08), it.kill(), it.start()

    def copy_of(self, it, path):
        it.signal(signal.SIGSTOP), time.sleep(0.05)
        (shutil.copytree if os.path.isdir(path) else shutil.copyfile)(path, path + ".old")
        it.signal(signal.SIGCONT)
        return path + ".old"

    def bad_disk(self):
        """One master's folder comes back old, empty or damaged. No other is bad until this one votes again."""
        rig = self.rig
        if len(rig.masters) < 3 or rig.bad_master:
            raise Busy
        it = rig.bad_master = self.take()
        old, how = self.copy_of(it, it.data), self.rng.random()
        self.pause(), it.kill()
        if how < 0.3:
            for path in glob.glob(f"{it.data}/*-*"):
                scribble(self.rng, path, 2, 32)
            shutil.rmtree(old)
        else:
            shutil.rmtree(it.data), os.rename(old, it.data) if how < 0.75 else shutil.rmtree(old)
        it.start()

        def until_it_votes():
            time.sleep(1)
            if rig.wait(
                lambda status: any(
                    m["address"] == it.address and m["role"] in ("standby", "primary") for m in status["masters"]
                ),
                90,
            ):
                rig.bad_master = None

        threading.Thread(target=until_it_votes, daemon=True).start()

    def lose_history(self):
        """Every master goes back in time while the nodes are up. In the new cluster anything may miss, but nothing old may return."""
        rig = self.rig
        masters = [self.take(it) for it in rig.masters]
        olds, span = [self.copy_of(it, it.data) for it in masters], [now(), math.inf]
        time.sleep(self.rng.choice([0.3, 2]))
        rig.facts["wipes"].append(span)
        for it in masters:
            it.kill()
        for it, old in zip(masters, olds):
            put_back_as_snapshot(old, it.data), it.start()
        if not rig.wait(lambda status: "history_lost" in json.dumps(status["problems"]), 30):
            rig.problem("history", "status never said history_lost")
        self.fault["lost"] = [now()]
        time.sleep(2)
        self.fault["lost"].append(now())
        rig.make_successor()
        rig.wait(lambda status: rig.is_healthy(status) and "history" not in json.dumps(status["problems"]), 30)
        span[1] = now()
        rig.set_quota(rig.shape["quotas"][0])

    def lose_witnesses(self):
        """As lose_history, but only a node that was down meanwhile is there at first. Not in any mode's own schedule."""
        rig = self.rig
        masters, (late, *others) = (
            [self.take(it) for it in rig.masters],
            [self.take(it) for it in rig.nodes[::-1] + rig.lenders],
        )
        late.kill(), time.sleep(0.1)
        olds, span = [self.copy_of(it, it.data) for it in masters], [now(), math.inf]
        time.sleep(4)
        rig.facts["wipes"].append(span)
        for it in masters + others:
            it.kill()
        for it, old in zip(masters, olds):
            put_back_as_snapshot(old, it.data), it.start()
        late.start(), time.sleep(rig.shape["lease"] + 4), [it.start() for it in others]
        rig.wait(lambda status: "history_lost" in json.dumps(status["problems"]), 30)
        rig.make_successor()
        rig.wait(lambda status: rig.is_healthy(status) and "history" not in json.dumps(status["problems"]), 30)
        span[1] = now()

    def clone(self, is_frozen=False):
        """An older copy of a disk starts beside the original, which answers and so must keep its place."""
        it = self.take(self.rig.nodes[3])
        old, argv = self.copy_of(it, it.disks[0]), it.argv()
        time.sleep(3), is_frozen and it.signal(signal.SIGSTOP)
        argv = [{it.disks[0]: old, it.address: f"{it.ip}:7101"}.get(word, word) for word in argv]
        with open(f"{self.rig.dir}/clone.log", "a") as log:
            clone = subprocess.Popen(it.enter + argv, stdout=log, stderr=log)
        time.sleep(4), self.rig.count("P63")
        clone.kill(), clone.wait(), it.signal(signal.SIGCONT), os.remove(old), time.sleep(1)
        if it.process.poll() is not None:
            self.rig.problem("clone", "an older copy of a disk took the original's place")
        for d in self.rig.status().get("namespaces", ()):
            if d["address"].endswith(":7101"):  # it joined as a disk of its own, and may have taken puts
                self.rig.facts["wrecks"].append(span := [self.fault["start"], math.inf, "clone"])
                time.sleep(self.rig.shape["lease"] + 1), self.rig.cli("forget", d["id"], timeout="20s"), time.sleep(3)
                span[1] = now()

    def clone_frozen(self):
        """The same while the original is frozen. Not in any mode's own schedule."""
        self.clone(True)

    def wreck(self):
        """One node's disk comes back empty, old or rotten. Single copies from before may be lost, but no others."""
        rig, how = self.rig, self.rng.choice(["empty", "old", "rot"])
        it, span = self.take(self.rng.choice(rig.nodes[1:] + rig.lenders[:1])), [now(), math.inf, how]
        rig.facts["wrecks"].append(span)
        disk, self.fault["how"] = it.data if it.role == "lender" else it.disks[0], how
        old = how == "old" and self.copy_of(it, disk)
        time.sleep(1), it.kill()
        os.replace(old, disk) if old else os.remove(disk) if how == "empty" else scribble(self.rng, disk, 400, 1 << 16)
        it.start(), time.sleep(rig.shape["lease"] + 3)
        for gone in [d for d in rig.status().get("namespaces", ()) if d["host"] == it.name and d["state"] == "dormant"]:
            rig.cli("forget", gone["id"], timeout="20s")
        time.sleep(1), rig.wait(rig.is_healthy, 30)
        if how == "rot":  # damage is repaired only once it is found, so a drain reads all of it before the next wreck
            for d in [d for d in rig.status().get("namespaces", ()) if d["host"] == it.name]:
                (
                    sh(
                        "timeout",
                        "40",
                        "kvkeep",
                        "drain",
                        d["id"],
                        "--force",
                        "--masters",
                        rig.addresses,
                        "--credentials",
                        rig.credentials,
                    ),
                    rig.cli("drain", d["id"], "--cancel"),
                )
        time.sleep(3)
        span[1] = now()

    # The network
    def partition(self, pairs, *how):
        heal = self.rig.block(pairs, *how)
        self.pause(), heal()

    def isolate(self):
        it = self.choose()
        self.partition([pair for other in self.rig.actors for pair in ((it, other), (other, it))])

    def one_way(self):
        it, rig = self.choose(), self.rig
        others, way = self.rng.choice([rig.masters, rig.nodes, rig.clients, rig.actors]), self.rng.randrange(3)
        self.partition([(it, b) for b in others if way != 0] + [(b, it) for b in others if way != 1])

    def from_masters(self):
        it = self.choose()
        self.partition([pair for other in self.rig.masters for pair in ((it, other), (other, it))])

    def from_clients(self):
        it = self.choose()
        self.partition([pair for other in self.rig.clients for pair in ((it, other), (other, it))])

    def unreachable(self):
        """As from_clients, for long enough that lookups hide a node. Not in any mode's own schedule."""
        it = self.choose()
        heal = self.rig.block([pair for other in self.rig.clients for pair in ((it, other), (other, it))])
        time.sleep(12), heal()

    def cut_card(self):
        """One of a machine's two `cards` loses its link. Not in any mode's own schedule."""
        link = self.rng.choice(self.choose().links)
        sh("ip", "link", "set", "dev", link, "down"), time.sleep(6), sh("ip", "link", "set", "dev", link, "up")

    def from_nodes(self):
        it = self.choose()
        self.partition([pair for other in self.rig.nodes + self.rig.lenders for pair in ((it, other), (other, it))])

    def one_link(self):
        a, b = self.choose(), self.rng.choice(self.rig.actors)
        self.fault["victims"].append(b.name)
        self.partition([(a, b), (b, a)])

    def split(self):
        """The primary, with some nodes and clients that still believe in it, against the other masters."""
        rig = self.rig
        side = [rig.primary(), *self.rng.sample(rig.nodes, 2), *self.rng.sample(rig.clients, 2)]
        self.partition([pair for a in side for b in rig.masters if b not in side for pair in ((a, b), (b, a))])

    def small_packets(self):
        it = self.choose()
        self.partition([pair for other in self.rig.actors for pair in ((it, other), (other, it))], "meta length > 1200")

    def lossy(self):
        it = self.choose()
        self.partition(
            [(other, it) for other in self.rig.actors], f"numgen random mod 100 < {self.rng.choice([2, 10, 30])}"
        )

    def reset(self):
        """Its busy connections are reset, as by a firewall that restarts."""
        it = self.choose()
        heal = self.rig.block(
            [pair for other in self.rig.actors for pair in ((it, other), (other, it))][:: self.rng.choice([2, -2])],
            "meta l4proto tcp",
            "reject with tcp reset",
        )
        time.sleep(self.rng.choice([0, 0.05])), heal()

    def throttle(self):
        it, rate = self.choose(), self.rng.choice(["1mbit", "10mbit", "100mbit"])
        sh(
            *it.enter,
            "tc",
            "qdisc",
            "replace",
            "dev",
            "eth0",
            "root",
            "tbf",
            "rate",
            rate,
            "burst",
            "80k",
            "latency",
            "500ms",
        )
        self.pause()
        sh(*it.enter, "tc", "qdisc", "del", "dev", "eth0", "root")

    # Local caches
    def spoil_cache(self):
        try:
            path, how = self.rng.choice(sorted(glob.glob(f"{self.rig.data}/cache?/*-v*"))), self.rng.random()
            scribble(self.rng, path, 20, 0) if how < 0.6 else os.truncate(
                path, self.rng.randrange(os.path.getsize(path) + 1)
            ) if how < 0.8 else os.remove(path)
        except (OSError, IndexError):
            raise Busy from None

    # Operators
    def handover(self):
        to = self.rng.choice(self.rig.masters)
        if self.rig.cli("handover", "--to", to.address).returncode == 0 and self.alone:
            self.rig.count("P133")
            if (primary := self.rig.status().get("primary")) != to.address:
                self.rig.problem("handover", f"handover --to {to.address} succeeded, and the primary is {primary}")

    def replace_master(self):
        """A master is removed from the group, emptied, and added again."""
        it, rig = self.take(), self.rig
        if len(rig.masters) < 3 or rig.cli("masters", "remove", it.address, timeout="20s").returncode:
            raise Busy
        argv = it.argv
        it.kill(may_have_ended=True), shutil.rmtree(it.data), time.sleep(1)
        it.argv = lambda: argv() + ["--join"]
        it.start()
        it.argv = argv
        rig.count("P132")
        if (done := rig.cli("masters", "add", it.address, timeout="20s")).returncode:
            rig.problem("membership", done.stderr)

    def lose_master(self):
        """A majority dies, all but one of it return intact, and an empty master takes that one's place. The cache must be kept."""
        rig = self.rig
        if len(rig.masters) < 3:
            raise Busy
        last, *others = dead = [self.take(it) for it in self.rng.sample(rig.masters, len(rig.masters) // 2 + 1)]
        (
            [it.signal(signal.SIGKILL) for it in dead],
            [it.kill(True) for it in dead],
            [it.start() for it in others],
            time.sleep(2),
        )
        shutil.rmtree(last.data), last.start(), rig.count("P131"), self.pause()

    def rotate(self):
        """Renews every credential, and then replaces the authority."""
        for words in (["renew"], ["rotate", "trust"], ["rotate", "switch"], ["rotate", "retire"]):
            if (done := sh("kvkeep", "credentials", *words, "--dir", self.rig.credentials)).returncode:
                raise RuntimeError(done.stderr)
            time.sleep(4)
        time.sleep(10), self.rig.count("P139")

    def move(self):
        """A node comes back on another port."""
        it = self.take()
        it.kill()
        it.address = f"{it.ip}:{7200 + self.rng.randrange(99)}"
        self.pause(), it.start()

    def snapshot(self):
        it = self.take()
        now() - it.started > 1 and it.signal(signal.SIGUSR1)

    def purge(self):
        span = [now(), math.inf, "UNAVAILABLE"]
        self.rig.facts["purges"].append(span)
        failed = self.rig.cli("purge", "other", "--force").returncode
        span[1:] = now(), "UNAVAILABLE" if failed else "REMOVED"

    def quota(self):
        self.rig.set_quota(self.rng.choice(self.rig.shape["quotas"]))

    def drain(self):
        rig = self.rig
        disks = [it for it in rig.last_status.get("namespaces", ()) if not it["departed"]]
        if not disks or not rig.draining.acquire(blocking=False):
            raise Busy
        disk = self.rng.choice(disks)
        self.fault["victims"].append(disk["host"])
        rig.drained.add(disk["id"])
        start, done = (
            now(),
            sh(
                "timeout",
                "25" if self.alone else "6",
                "kvkeep",
                "drain",
                disk["id"],
                "--force",
                "--masters",
                rig.addresses,
                "--credentials",
                rig.credentials,
            ),
        )
        if done.returncode and self.alone:
            rig.problem(
                "drain", f"a drain with no fault had not ended after {now() - start:.0f} s: {done.stderr[-300:]}"
            )
        for _ in range(3 * (done.returncode == 0)):
            status = rig.status()  # without a primary, it gives some master's older view
            for it in status["namespaces"] if status.get("primary") else ():
                if it["id"] == disk["id"]:
                    rig.count("P126")
                    if it["objects"] or not it["draining"]:
                        rig.problem(
                            "drain",
                            f"after a drain, {it['id']} on {it['host']} has {it['objects']} objects, draining={it['draining']}",
                        )
            time.sleep(0.3)
        rig.cli("drain", disk["id"], "--cancel")
        rig.draining.release()


def put_back_as_snapshot(old, folder):
    """A master's folder then passes for the original, so only the witnesses can tell that it is old."""
    shutil.rmtree(folder), os.rename(old, folder)
    line = sh("stat", "--printf", "kvkeep master folder 1, inode %i, born %.9W\n", f"{folder}/identity").stdout
    with open(f"{folder}/identity", "w") as file:
        file.write(line.replace(".", ""))


def scribble(rng, path, places, skip):
    with open(path, "r+b", buffering=0) as file:
        size = os.fstat(file.fileno()).st_size
        for _ in range(places * (size > skip + 8)):
            os.pwrite(file.fileno(), rng.randbytes(8), skip + int((size - skip - 8) * rng.random() ** 2))

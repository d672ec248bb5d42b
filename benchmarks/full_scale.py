#!/usr/bin/env python3
"""A fleet's rates through failovers, a wave of restarts and a lost rack, on one machine or many.

    benchmarks/full_scale.py rehearse --nodes 40 --clients 600 --load 0.1

On many machines, copy one folder of `kvkeep credentials create --tenant fleet` to all. Then run each of these on every
machine, with the same flags but for --host, and let it end everywhere before the next begins:

    start                 starts this machine's masters and nodes, and waits until every disk is open
    fill                  saves the keys that --traffic reads
    run --start-at TIME   offers --traffic, and strikes this machine's servers at their moments. Clocks must agree
    verify                reads back every key that was ever acknowledged
    stop

`report` then adds up the files that each machine left in --out. Keep the cluster until it shows nothing lost.
It also shows where the machines' time went, to tell the rig's limits from kvkeep's. Three figures with slashes
are what half of the machines stayed within, what 90% did, and the last.

Tiny blocks lie on only two nodes a prefix. For the fleet's 20, pass --kvkeep the build of benchmarks/build_wide.sh.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import suppress
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any

import machine_time
from machine_time import sleep_until, spread


@dataclass
class Traffic:
    gets: int
    puts: int
    flags: str = ""
    blocks_to_a_record: int = 1
    lookups: int = 0


TRAFFIC = {
    "peak": Traffic(300_000, 80_000),
    "two-copies": Traffic(300_000, 80_000, "--copies 2"),
    "agents": Traffic(3_700_000, 156_000, "--turns 68", 32),
    # One group of eight. It hears of every prompt, and carries an eighth of them.
    "slice": Traffic(37_500, 10_000, lookups=300_000),
}
# What is killed or frozen for the middle third of a step. A wave kills the primary and half of the nodes, which start
# again at once. A spread wave takes those nodes one after another, over that third.
# The primary is the first group's. "rack" is the last one, which has no master unless racks are few.
STEPS = ["quiet", "wave", "spread-wave"]
STEPS += [f"{how}{what}" for how in ["kill", "freeze"] for what in ["", "-rack", "-primarys-rack"]]
WARM_UP_S = 5
# A rig whose quiet steps are less on time than this can't say what a fault costs.
QUIET_ON_TIME = 0.995


@dataclass
class Server:
    folder: Path
    address: str
    flags: str
    rack: int
    group: int
    is_in_wave: bool = False
    # From 0 to 1.
    turn: float = 0

    def signal(self, number: int) -> None:
        with suppress(FileNotFoundError, ProcessLookupError):
            pid = int((self.folder / "pid").read_text())
            # The number may have gone to another process since.
            if str(self.folder) in Path(f"/proc/{pid}/cmdline").read_text():
                os.kill(pid, number)


class Machine:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.addresses = [f"{host}:{options.port + number}" for number, host in enumerate(options.master_hosts)]
        size = len(self.addresses) // options.groups
        self.lists = [",".join(self.addresses[group * size :][:size]) for group in range(options.groups)]
        self.env = os.environ | {"KVKEEP_CREDENTIALS": options.credentials}
        self.masters = [self.master(number) for number in self.own(len(self.addresses), options.master_hosts)]
        self.nodes = [self.node(number) for number in self.own(options.nodes, options.node_hosts)]
        self.all_workers = -(-options.clients // options.clients_per_worker)
        options.out.mkdir(parents=True, exist_ok=True)

    def own(self, count: int, hosts: list[str]) -> list[int]:
        return [number for number in range(count) if hosts[number % len(hosts)] == self.options.host]

    def master(self, number: int) -> Server:
        folder = self.options.dir / f"master-{number}"
        flags = f"master --dir {folder}/state --max-records 500000000"
        group = number * self.options.groups // len(self.addresses)
        return Server(folder, self.addresses[number], flags, number % self.options.racks, group)

    def node(self, number: int) -> Server:
        options, folder = self.options, self.options.dir / f"node-{number}"
        flags = f"node --disk {folder}/disk --disk-size {options.disk_size} --host host-{number}"
        place, rack = divmod(number, options.racks)
        address = f"{options.host}:{options.port + 200 + number}"
        group = number * options.groups // options.nodes
        return Server(folder, address, flags, rack, group, (place + rack) % 2 == 0, number / options.nodes)

    def kvkeep(self, words: str, log: str, **how: Any) -> subprocess.Popen[bytes]:
        with (self.options.out / f"{log}.log").open("a") as errors:
            return subprocess.Popen([self.options.kvkeep, *words.split()], env=self.env, stderr=errors, **how)

    def launch(self, server: Server) -> None:
        server.folder.mkdir(parents=True, exist_ok=True)
        listen = f"{self.options.listen or self.options.host}:{server.address.rpartition(':')[2]}"
        words = f"{server.flags} --listen {listen} --advertise {server.address} --rack rack-{server.rack}"
        words += f" --masters {self.lists[server.group]}"
        process = self.kvkeep(words, server.folder.name, stdout=subprocess.DEVNULL, start_new_session=True)
        (server.folder / "pid").write_text(str(process.pid))

    def status(self, group: int = 0) -> Any:
        command = self.kvkeep(f"status --json --masters {self.lists[group]}", "status", stdout=subprocess.PIPE)
        return json.loads(command.communicate()[0] or "{}")

    def start(self) -> None:
        options, deadline, lines = self.options, time.time() + 120, []
        for server in self.masters + self.nodes:
            self.launch(server)
        for group, masters in enumerate(self.lists):
            self.kvkeep(f"init --timeout 2m --masters {masters}", "init", stdout=subprocess.DEVNULL).wait()
            nodes = sum(self.node(number).group == group for number in range(options.nodes))
            while sum(disk["state"] == "open" for disk in self.status(group).get("namespaces", [])) < nodes:
                if time.time() > deadline:
                    sys.exit(f"not every disk has opened: see the logs in {options.out}")
                time.sleep(0.5)
            lines.append(f"{self.status(group)['cluster']}@{masters}\n")
        options.dir.mkdir(parents=True, exist_ok=True)
        (options.dir / "cluster").write_text("".join(lines))

    def stop(self) -> None:
        for server in self.masters + self.nodes:
            server.signal(signal.SIGKILL)

    def begin_workers(self, traffic: str, name: str, flags: str) -> list[subprocess.Popen[bytes]]:
        options, workers = self.options, []
        options.dir.mkdir(parents=True, exist_ok=True)
        for number in self.own(self.all_workers, options.client_hosts):
            worker = number * len(TRAFFIC) + list(TRAFFIC).index(traffic)
            words = f"bench fleet load --json --worker {worker} --ledger {options.dir}/{traffic}.{number}.ledger"
            words += f" --masters {options.dir.absolute()}/cluster"
            words += f" --rack rack-{number % options.racks} {TRAFFIC[traffic].flags} {flags}"
            with (options.out / f"{traffic}-{name}.{number}.json").open("w") as figures:
                workers.append(self.kvkeep(words, f"worker-{number}", stdout=figures))
        return workers

    def finish(self, workers: list[subprocess.Popen[bytes]]) -> None:
        if failed := sum(worker.wait() != 0 for worker in workers):
            lines = [line for log in self.options.out.glob("worker-*.log") for line in log.read_text().splitlines()]
            errors = {line for line in lines if line.startswith("error")}
            sys.exit("\n".join([f"{failed} workers failed. Their logs are in {self.options.out}", *errors]))

    def fill(self) -> None:
        keys = self.options.records * TRAFFIC[self.options.traffic].blocks_to_a_record // self.all_workers
        flags = f"--fill {keys} --in-flight {-(-256 // self.all_workers)}"
        self.finish(self.begin_workers(self.options.traffic, "fill", flags))

    def verify(self) -> None:
        for traffic in TRAFFIC:
            if any(self.options.dir.glob(f"{traffic}.*.ledger")):
                self.finish(self.begin_workers(traffic, "verify", "--verify --clients 1 --log kvkeep_fleet=debug"))

    def run(self) -> None:
        options, rates = self.options, TRAFFIC[self.options.traffic]
        share = options.load / self.all_workers
        flags = (
            f"--clients {options.clients // self.all_workers} --gets {rates.gets * share} --puts {rates.puts * share}"
            f" --lookups {rates.lookups * share} --steps {','.join('1' * len(options.steps))}"
            f" --duration {options.step_seconds}s --warmup {WARM_UP_S}s --start-at {options.start_at}"
        )
        workers = self.begin_workers(options.traffic, str(options.start_at), flags)
        seconds = range(options.start_at, options.start_at + len(options.steps) * options.step_seconds)
        roles = {"masters": self.masters, "nodes": self.nodes, "clients": workers}
        usage: Any = {"role": "+".join(role for role in roles if roles[role]), "steps": options.steps, "seconds": []}
        recorder = threading.Thread(target=machine_time.record, args=(seconds, usage["seconds"]), daemon=True)
        recorder.start()
        beginnings = seconds[:: options.step_seconds]
        restarts = [self.play(step, begins) for step, begins in zip(options.steps, beginnings, strict=True)]
        recorder.join()
        usage["restarts"] = [[self.phases_of(node, killed) for node, killed in step] for step in restarts]
        (options.out / f"{options.traffic}-{options.start_at}.{options.host}.usage").write_text(json.dumps(usage))
        self.finish(workers)

    def victims(self, step: str) -> list[Server]:
        servers = self.masters + self.nodes
        if step.endswith("rack") and servers:
            rack = self.addresses.index(self.status()["primary"]) if "primary" in step else -1
            return [server for server in servers if server.rack == rack % self.options.racks]
        primary = self.status()["primary"] if any(it.group == 0 for it in self.masters) and step != "quiet" else None
        return [master for master in self.masters if master.address == primary]

    def phases_of(self, node: Server, killed: float) -> dict[str, float]:
        """Milliseconds from a node's kill until each phase of its start ended, by its log."""
        lines = (self.options.out / f"{node.folder.name}.log").read_text().splitlines()
        phases = {}
        for phase, words in {"index read": "read the disk's index", "open": " open "}.items():
            times = (datetime.fromisoformat(line.split()[0]).timestamp() for line in lines if words in line)
            phases[phase] = next((1000 * (at - killed) for at in times if at > killed), float("inf"))
        return phases

    def play(self, step: str, begins: float) -> list[tuple[Server, float]]:
        """Gives the nodes of a wave, and when each was killed."""
        third, freezes = self.options.step_seconds / 3, step.startswith("freeze")
        sleep_until(begins + third / 2)
        victims, wave = self.victims(step), [node for node in self.nodes if "wave" in step and node.is_in_wave]
        sleep_until(begins + third)
        for server in victims:
            server.signal(signal.SIGSTOP if freezes else signal.SIGKILL)
        restarts = []
        for nodes in [[node] for node in wave] if step == "spread-wave" else [wave]:
            if step == "spread-wave":
                sleep_until(begins + third * (1 + nodes[0].turn))
            for node in nodes:
                restarts.append((node, time.time()))
                node.signal(signal.SIGKILL)
            for node in nodes:
                self.launch(node)
        sleep_until(begins + 2 * third)
        for server in victims:
            if freezes:
                server.signal(signal.SIGCONT)
            else:
                self.launch(server)
        return restarts

    def report(self) -> None:
        files = sorted(self.options.out.rglob("*.*.json"))
        for name in sorted({file.name.split(".")[0] for file in files}):
            own = " ".join(str(file) for file in files if file.name.startswith(f"{name}."))
            line = self.kvkeep(f"bench fleet merge --json {own}", "merge", stdout=subprocess.PIPE).communicate()[0]
            (self.options.out / f"{name}.json").write_bytes(line)
            merged = json.loads(line)
            totals = ["workers", "nodes_per_load", "filled_keys", "verified_keys", "lost", "wrong_bytes"]
            print(f"{name}:", ", ".join(f"{key} {merged[key]}" for key in totals if key in merged))
            machines = [json.loads(file.read_text()) for file in self.options.out.rglob(f"{name}.*.usage")]
            if machines and "step_1_on_time_share" in merged:
                report_steps(merged, machines)


def report_steps(merged: dict[str, Any], machines: list[Any]) -> None:
    steps = machines[0]["steps"]
    length = len(machines[0]["seconds"]) // len(steps)
    for number, step in enumerate(steps):
        prefix = f"step_{number + 1}_"
        figures = {key.removeprefix(prefix): value for key, value in merged.items() if key.startswith(prefix)}
        print(
            "  {}: gets {on_time_share:.1%} on time, {late_share:.1%} late, {missed_share:.1%} missed, "
            "{failed_share:.1%} unavailable, worst second {worst_second:.0%}, {on_time_gets_per_s:.0f}/s, "
            "median {get_p50_ms:.1f} ms, p99 {get_p99_ms:.0f}; puts {put_on_time_share:.1%}, {puts_per_s:.0f}/s, "
            "median {put_p50_ms:.1f} ms, p99 {put_p99_ms:.0f}, slowest {put_max_ms:.0f}".format(step, **figures)
        )
        if step == "quiet" and figures["on_time_share"] < QUIET_ON_TIME:
            print(f"    under {QUIET_ON_TIME:.1%} with no fault, so this rig is too small to say what a fault costs")
        restarts = [restart for machine in machines for restart in machine["restarts"][number]]
        for phase in restarts[0] if restarts else []:
            print(f"    ms from a node's kill until {phase}: {spread(restart[phase] for restart in restarts)}")
        for role in sorted({machine["role"] for machine in machines}):
            own = [machine["seconds"][number * length :][:length] for machine in machines if machine["role"] == role]
            for line in machine_time.describe(own):
                print(f"    {role}, {line}")


def rehearse(options: argparse.Namespace) -> None:
    options.dir = Path(tempfile.mkdtemp(prefix="kvkeep-", dir=options.dir))
    options.credentials = str(options.dir / "credentials")
    options.out = options.out or options.dir / "out"
    machine = Machine(options)
    try:
        words = f"credentials create --dir {options.credentials} --tenant fleet"
        machine.kvkeep(words, "credentials", stdout=subprocess.DEVNULL).wait()
        machine.start()
        machine.fill()
        lead_seconds = options.lead_seconds or 10 + options.clients * options.nodes // 3000
        options.start_at = int(time.time()) + lead_seconds + WARM_UP_S
        machine.run()
        machine.verify()
    finally:
        machine.stop()
        machine.report()
        shutil.rmtree(options.dir, ignore_errors=True)


def parse() -> argparse.Namespace:
    def listed(text: str) -> list[str]:
        return text.split(",")

    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("command", choices=["rehearse", "start", "fill", "run", "verify", "stop", "report"])
    add("--host", default="127.0.0.1", help="this machine, as the lists name it")
    add("--listen", help="the address that servers listen on, if it is not --host")
    add("--master-hosts", type=listed, help="one for each master, group by group. By default, three a group on --host")
    add("--node-hosts", type=listed, default="127.0.0.1", help="with as many as racks, each is one rack")
    add("--client-hosts", type=listed, default="127.0.0.1")
    numbers = {
        "groups": 1,
        "nodes": 400,
        "racks": 20,
        "clients": 6000,
        "clients-per-worker": 30,
        "port": 7100,
        "step-seconds": 15,
    }
    for name, default in numbers.items():
        add(f"--{name}", type=int, default=default)
    add("--records", type=int, default=1_000_000, help="how many `fill` saves")
    add("--disk-size", default="1GiB", help="nothing may be evicted, so allow 5 KB for each copy of each record")
    add("--traffic", choices=TRAFFIC, default="peak")
    add("--load", type=float, default=1, help="a share of its rates")
    add("--steps", type=listed, default="quiet,kill,freeze,wave", help=f"of {', '.join(STEPS)}")
    add("--start-at", type=int, help="a Unix time, late enough for every client to connect to every node")
    add("--lead-seconds", type=int, help="how long a rehearsal gives them, by default more for more dials")
    add("--dir", type=Path, default="/dev/shm", help="for the masters' folders, the disks and the workers' ledgers")
    add("--out", type=Path, help="for logs and figures")
    add("--credentials")
    add("--kvkeep", default="target/release/kvkeep")
    options = parser.parse_args()
    options.master_hosts = options.master_hosts or [options.host] * 3 * options.groups
    needed = {"rehearse": [], "run": ["out", "credentials", "start_at"]}.get(options.command, ["out", "credentials"])
    if missing := [name for name in needed if not getattr(options, name)]:
        parser.error(f"{options.command} needs --{missing[0].replace('_', '-')}")
    if unknown := set(options.steps) - set(STEPS):
        parser.error(f"there is no step {unknown.pop()}")
    return options


def main() -> None:
    options = parse()
    if options.command == "rehearse":
        rehearse(options)
    else:
        getattr(Machine(options), options.command)()


if __name__ == "__main__":
    main()

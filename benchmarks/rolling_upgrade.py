"""The on-time share while every server rolls to the next release, beside a run with no upgrade.

    cargo build --release --features next-release && cp target/release/kvkeep kvkeep-next && cargo build --release
    python benchmarks/rolling_upgrade.py target/release/kvkeep ./kvkeep-next --dir /dev/shm

Other arguments go to `kvkeep bench replay`. Its clients run the old release throughout.
"""

import argparse
import contextlib
import json
import random
import subprocess
import tempfile
import time
import urllib.request
from typing import Any

MASTERS, NODES = 3, 8
WARMUP_SECONDS = 10


class Cluster:
    def __init__(self, stack: contextlib.ExitStack, program: str, folder: str, first_port: int) -> None:
        self.stack, self.folder = stack, folder
        self.ports = list(range(first_port, first_port + MASTERS + NODES))
        masters = ",".join(f"127.0.0.1:{port}" for port in self.ports[:MASTERS])
        self.flags = [f"--masters={masters}", f"--credentials={folder}/credentials"]
        self.servers: dict[int, subprocess.Popen[bytes]] = {}
        subprocess.check_output([program, "credentials", "create", f"--dir={folder}/credentials", "--tenant=replay"])
        for port in self.ports:
            self.start(port, program)
        subprocess.check_output([program, "init", "--timeout=1m", *self.flags])
        cluster = json.loads(subprocess.check_output([program, "status", "--json", *self.flags]))["cluster"]
        self.flags[0] = f"--masters={cluster}@{masters}"
        for port in self.ports:
            self.wait_until_ready(port)

    def start(self, port: int, program: str) -> None:
        if old := self.servers.get(port):
            old.terminate()
            old.wait()
        node = ["node", f"--disk={self.folder}/{port}", "--disk-size=1GiB", f"--host={port}"]
        role = ["master", f"--dir={self.folder}/{port}"] if port in self.ports[:MASTERS] else node
        server = subprocess.Popen([program, *role, f"--listen=127.0.0.1:{port}", "--log=error", *self.flags])
        self.servers[port] = self.stack.enter_context(server)
        self.stack.callback(server.kill)

    def wait_until_ready(self, port: int) -> None:
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        while self.servers[port].poll() is None:
            with contextlib.suppress(OSError), direct.open(f"http://127.0.0.1:{port}/readyz"):
                return
            time.sleep(0.05)
        raise SystemExit(f"the server at port {port} has ended")


def measure(args: argparse.Namespace, replay_flags: list[str], seed: int, upgrades: bool) -> Any:
    with tempfile.TemporaryDirectory(dir=args.dir) as folder, contextlib.ExitStack() as stack:
        cluster, rng = Cluster(stack, args.old, folder, args.first_port), random.Random(seed)
        command = [args.old, "bench", "replay", "--json", f"--seed={seed}", *cluster.flags, *replay_flags]
        command += [f"--warmup={WARMUP_SECONDS}s", f"--duration={args.seconds}s"]
        replay = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
        stack.callback(replay.kill)
        if upgrades:
            ports = {"masters": cluster.ports[:MASTERS], "nodes": cluster.ports[MASTERS:]}.get(args.only, cluster.ports)
            passes = [args.new, args.old, args.new] if args.roll_back else [args.new]
            steps = [(port, program) for program in passes for port in rng.sample(ports, len(ports))]
            start = time.monotonic() + WARMUP_SECONDS
            for step, (port, program) in enumerate(steps, 2):
                time.sleep(max(0, start + args.seconds * step / (len(steps) + 4) - time.monotonic()))
                cluster.start(port, program)
                cluster.wait_until_ready(port)
            if not args.only:
                subprocess.check_output([args.new, "upgrade", "finish", *cluster.flags])
            if time.monotonic() > start + args.seconds:
                raise SystemExit("the upgrade did not end within the run")
        return json.loads(replay.communicate()[0])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("old")
    parser.add_argument("new")
    parser.add_argument("--dir", help="where the cluster's 8 GiB go")
    parser.add_argument("--first-port", type=int, default=7300)
    parser.add_argument("--seconds", type=int, default=60, help="the time over which the restarts are spread")
    parser.add_argument("--roll-back", action="store_true", help="go forward, back and forward again in that time")
    parser.add_argument("--only", choices=["masters", "nodes"])
    parser.add_argument("--runs", type=int, default=3)
    args, replay_flags = parser.parse_known_args()
    for seed in range(1, args.runs + 1):
        for upgrades in True, False:
            report = measure(args, replay_flags, seed, upgrades)
            print(json.dumps({"seed": seed, "upgrades": upgrades, "report": report}), flush=True)


if __name__ == "__main__":
    main()

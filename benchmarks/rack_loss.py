"""The prefix bytes that load with one rack killed, before anything is saved again. It needs the kvkeep package.

    python benchmarks/rack_loss.py --racks 8 --nodes 32 [--copies 2] [--no-labels] [--full]

Workers save conversations of uneven lengths side by side, a turn at a time, under system prompts of uneven popularity.
Then each rack in turn is killed, every conversation is loaded and checked, and the rack is started again.
"""

import argparse
import hashlib
import os
import random
import signal
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from kvkeep import Client, Status
from kvkeep._local_cluster import LocalCluster

WORKERS = 16
SYSTEM_BLOCKS = 16
MEAN_BLOCKS = 32


def conversations(options: argparse.Namespace, name: str, count: int) -> list[list[str]]:
    rng, prompts = random.Random(f"{options.seed} {name}"), range(options.system_prompts)
    made = []
    for number in range(count):
        system = rng.choices(prompts, [1 / (1 + prompt) for prompt in prompts]) if prompts else []
        head = [f"{name} system {prompt} {block}" for prompt in system for block in range(SYSTEM_BLOCKS)]
        made.append(head + [f"{name} {number} {block}" for block in range(rng.randint(4, 2 * MEAN_BLOCKS - 4))])
    return made


class RackedCluster(LocalCluster):
    def __init__(self, folder: str, nodes: int, disk_size: int, racks: int | None) -> None:
        self.flags = [] if racks is None else ["--racks", str(racks)]
        super().__init__(folder, nodes=nodes, disk_size=disk_size)

    def start(self) -> None:
        self._command += self.flags
        super().start()


class Worker:
    def __init__(self, client: Client, options: argparse.Namespace) -> None:
        self.client, self.options, self.unsaved = client, options, 0

    def body(self, key: str) -> bytes:
        return hashlib.sha256(key.encode()).digest() * int(self.options.block_size // 32)

    def save(self, prompts: list[list[str]]) -> None:
        for keys in prompts:
            saved, first_turn = 0, sum("system" in key for key in keys) + 4
            for end in [*range(first_turn, len(keys), 8), len(keys)]:
                bodies = [self.body(key) for key in keys[saved:end]]
                statuses = self.client.save_prefix(keys[:end], bodies, copies=self.options.copies)
                self.unsaved += sum(status in (Status.UNAVAILABLE, Status.DECLINED) for status in statuses)
                saved = end

    def load(self, prompts: list[list[str]]) -> int:
        loaded = 0
        for keys in prompts:
            buffers = [bytearray(len(self.body(key))) for key in keys]
            count = self.client.load_prefix(keys, buffers)
            if buffers[:count] != [self.body(key) for key in keys[:count]]:
                raise SystemExit("wrong bytes")
            loaded += count
        return loaded


def wait_until_serving(cluster: LocalCluster, disks: int) -> None:
    while sum(it["state"] == "open" and not it["silent"] for it in cluster.status().get("namespaces", [])) != disks:
        time.sleep(0.1)


def measure(options: argparse.Namespace, stack: ExitStack) -> str:
    blocks = (options.conversations + options.system_prompts) * MEAN_BLOCKS * options.copies
    disk_size = 4 * blocks * (options.block_size + 4096) // options.nodes
    folder = stack.enter_context(tempfile.TemporaryDirectory(dir=options.dir))
    labels = None if options.no_labels else options.racks
    cluster = stack.enter_context(RackedCluster(folder, options.nodes, disk_size, labels))
    workers = [Worker(stack.enter_context(Client(cluster.addresses)), options) for _ in range(WORKERS)]
    threads = stack.enter_context(ThreadPoolExecutor(WORKERS))

    def dealt(prompts: list[list[str]]) -> list[list[list[str]]]:
        return [prompts[worker::WORKERS] for worker in range(WORKERS)]

    if options.full:
        list(threads.map(Worker.save, workers, dealt(conversations(options, "old", 5 * options.conversations))))
    prompts = conversations(options, "new", options.conversations)
    list(threads.map(Worker.save, workers, dealt(prompts)))
    whole, shares = sum(threads.map(Worker.load, workers, dealt(prompts))), []
    nodes = [process for process in cluster.processes.values() if process["role"] == "node"]
    for rack in range(options.racks):
        lost = nodes[rack :: options.racks]
        for node in lost:
            os.kill(node["pid"], signal.SIGKILL)
        wait_until_serving(cluster, len(nodes) - len(lost))
        shares.append(sum(threads.map(Worker.load, workers, dealt(prompts))) / whole)
        for node in lost:
            stack.callback(stack.enter_context(subprocess.Popen(node["argv"], stderr=subprocess.DEVNULL)).kill)
        wait_until_serving(cluster, len(nodes))
    return (
        f"worst rack {min(shares):.1%}, mean {sum(shares) / len(shares):.1%}, "
        f"of the {whole / sum(map(len, prompts)):.1%} that load with every rack up; "
        f"{sum(worker.unsaved for worker in workers)} blocks were not saved"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    numbers = {"racks": 8, "nodes": 32, "copies": 1, "conversations": 400, "system-prompts": 4, "block-size": 32000}
    for name, default in (numbers | {"seed": 1}).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--no-labels", action="store_true", help="the cluster is not told of its racks")
    parser.add_argument("--full", action="store_true", help="fill the cache with other conversations first")
    parser.add_argument("--dir", default="/dev/shm")
    with ExitStack() as stack:
        print(measure(parser.parse_args(), stack))


if __name__ == "__main__":
    main()

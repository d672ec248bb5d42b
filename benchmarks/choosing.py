#!/usr/bin/env python3
"""What `choose` costs a load and a master, and how soon a new group draws its share of saves. It checks every byte.

latency  loads of conversations with and without a choice before each, and then with one group frozen
probes   a master's CPU while many clients choose for prompts of 1,100 blocks
growth   the share of saves that a group draws after it is added, under light traffic
"""

import argparse
import collections
import contextlib
import multiprocessing
import os
import random
import signal
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

from kvkeep import Client, Status
from kvkeep._local_cluster import LocalCluster

SYSTEM, TURN, LENGTH, BLOCK = 50, 24, 1100, 32


def keys_of(talk: int, length: int) -> list[bytes]:
    return [b"%015d/%016d" % (talk if depth >= SYSTEM else 0, depth) for depth in range(length)]


def fill(file: str, talks: Sequence[int]) -> dict[int, int]:
    """Saves the system prompt in every group, and each conversation where a choice says. Gives each one's group."""
    homes, system = {}, keys_of(0, SYSTEM)
    with Client(file, timeout=60) as client:
        for group in client.groups:
            while set(client.in_group(group).save_prefix(system, system)) - {Status.SAVED, Status.EXISTS}:
                time.sleep(0.01)
        for talk in talks:
            target = client.choose(keys := keys_of(talk, LENGTH - TURN)).target
            assert set(target.save_prefix(keys, keys[SYSTEM:])) == {Status.SAVED}
            homes[talk] = target.group
    return homes


def quantiles(times: list[float]) -> str:
    times = sorted(times)
    return (
        ", ".join(f"p{100 * part:g} {times[int(part * len(times))] * 1e3:.2f}" for part in (0.5, 0.99, 0.999)) + " ms"
    )


@contextlib.contextmanager
def frozen(cluster: LocalCluster, group: int) -> Iterator[None]:
    pids = [it["pid"] for it in cluster.processes.values() if it["group"] == group]
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def latency(cluster: LocalCluster, args: argparse.Namespace) -> None:
    homes = fill(cluster.cluster_file, talks := range(1, 200))
    buffers = [bytearray(BLOCK) for _ in range(LENGTH)]

    def measure(label: str, client: Client, talks: Sequence[int]) -> None:
        times, short = collections.defaultdict(list), 0
        for number in range(args.loads):
            keys, chooses = keys_of(talk := random.choice(talks), LENGTH), number % 2
            began = time.perf_counter()
            source = client.choose(keys).source if chooses else client.in_group(homes[talk])
            chosen = time.perf_counter()
            loaded = source.load_prefix(keys, buffers)
            times["choice and load" if chooses else "load alone"].append(time.perf_counter() - began)
            times["choice alone"] += [chosen - began] * chooses
            assert buffers[:loaded] == keys[:loaded]
            short += loaded < LENGTH - TURN
        for name, some in times.items():
            print(f"{label}, {name}: {quantiles(some)}, longest {max(some) * 1e3:.1f}")
        print(f"{label}: {short} of {args.loads} loads were short")

    with Client(cluster.cluster_file) as client:
        client.remove("connected")
        measure("calm", client, talks)
        with frozen(cluster, 0):
            measure("frozen", client, [talk for talk in talks if homes[talk]])


def offer(file: str, args: argparse.Namespace, talks: Sequence[int], start: float) -> tuple[int, int]:
    """Returns how many choices it made, and how many found the whole conversation."""
    clients = [Client(file, streams=1) for _ in range(args.clients // args.processes)]
    queues, prompts = [client.queue() for client in clients], [keys_of(talk, LENGTH) for talk in talks]
    made, matched, due = 0, collections.Counter[int | None](), start
    while due < start + args.seconds:
        time.sleep(max(0, due - time.monotonic()))
        queue = queues[made % len(queues)]
        matched.update(it.choice.matched for it in queue.poll())
        queue.submit_choose(random.choice(prompts))
        made, due = made + 1, due + random.expovariate(args.rate / args.processes)
    time.sleep(0.2)
    matched.update(it.choice.matched for queue in queues for it in queue.poll())
    return made, matched[LENGTH - TURN]


def cpu_seconds(pid: int) -> float:
    return sum(int(path.read_text().split()[0]) for path in Path(f"/proc/{pid}/task").glob("*/schedstat")) / 1e9


def probes(cluster: LocalCluster, args: argparse.Namespace) -> None:
    shares = [range(1 + at, 1 + args.conversations, args.processes) for at in range(args.processes)]
    masters = [it for it in cluster.processes.values() if it["role"] == "master"]

    def cores(work: Callable[[], Any]) -> tuple[list[float], float, Any]:
        before, began = [cpu_seconds(it["pid"]) for it in masters], time.monotonic()
        result, took = work(), time.monotonic() - began
        return [(cpu_seconds(it["pid"]) - was) / took for it, was in zip(masters, before, strict=True)], took, result

    with multiprocessing.get_context("spawn").Pool(args.processes) as pool:
        pool.starmap(fill, [(cluster.cluster_file, share) for share in shares])
        time.sleep(2)
        idle, *_ = cores(lambda: time.sleep(3))
        start = time.monotonic() + 5
        offered = pool.starmap_async(offer, [(cluster.cluster_file, args, share, start) for share in shares])
        time.sleep(start - time.monotonic())
        busy, took, counts = cores(offered.get)
    made, whole = map(sum, zip(*counts, strict=True))
    added = collections.defaultdict[int, float](float)
    for master, with_probes, without in zip(masters, busy, idle, strict=True):
        added[master["group"]] += with_probes - without
    print(f"{made / took:.0f} choices a second, of which {whole / made:.2%} found their conversation")
    print(f"the busiest master used {max(busy):.3f} cores, and {max(idle):.3f} when idle")
    print(f"a choice cost each group {max(added.values()) * took / made * 1e6:.1f} microseconds at most")


def growth(cluster: LocalCluster, args: argparse.Namespace) -> None:
    lines, file = Path(cluster.cluster_file).read_text().splitlines(), Path(args.folder, "cluster")
    file.write_text("".join(f"{line}\n" for line in lines[:-1]))
    talks, new = [[random.getrandbits(40), args.system] for _ in range(20)], args.groups - 1

    def play(client: Client, requests: int, pause: float) -> tuple[str, int]:
        saves, blocks, short = collections.Counter[int](), collections.Counter[int](), 0
        for _ in range(requests):
            talk = random.choice(talks)
            keys = [b"%015d/%016d" % (talk[0] * (at >= args.system), at) for at in range(talk[1] + TURN)]
            choice, buffers = client.choose(keys), [bytearray(BLOCK) for _ in keys]
            loaded = choice.source.load_prefix(keys, buffers)
            assert buffers[:loaded] == keys[:loaded]
            first = loaded if choice.held is None else min(loaded, choice.held)
            choice.target.save_prefix(keys, keys[first:])
            saves[choice.target.group] += 1
            blocks[choice.target.group] += len(keys) - first
            short += loaded < talk[1]
            talk[:] = [talk[0], len(keys)] if random.random() < 0.9 else [random.getrandbits(40), args.system]
            time.sleep(pause)
        return f"{saves[new] / requests:.0%} of the saves and {blocks[new] / blocks.total():.0%} of the blocks", short

    with Client(file) as client:
        play(client, 30, 0)
        play(client, 20, 1 / args.light_rate)
        file.write_text("".join(f"{line}\n" for line in lines))
        for period in range(1, 1 + args.minutes):
            share, short = play(client, round(60 * args.light_rate), 1 / args.light_rate)
            print(f"minute {period}: the new group took {share}, and {short} loads were short")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("part", choices=["latency", "probes", "growth"])
    parser.add_argument("--groups", type=int, default=4)
    parser.add_argument("--masters", type=int, default=3)
    parser.add_argument("--loads", type=int, default=4000)
    parser.add_argument("--conversations", type=int, default=4000)
    parser.add_argument("--processes", type=int, default=12)
    parser.add_argument("--clients", type=int, default=120)
    parser.add_argument("--rate", type=float, default=20_000, help="choices a second, for probes")
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--light-rate", type=float, default=1, help="requests a second, for growth")
    parser.add_argument("--system", type=int, default=500, help="blocks in the system prompt, for growth")
    parser.add_argument("--minutes", type=int, default=5, help="for growth")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory(dir="/dev/shm") as args.folder:
        shape = {"masters": args.masters, "nodes": 1, "disk_size": "512MiB", "groups": args.groups}
        with LocalCluster(f"{args.folder}/up", **shape) as cluster:
            globals()[args.part](cluster, args)


if __name__ == "__main__":
    main()

"""What the local cache saves and costs when the workers of one machine load the same prefixes together.

It counts the bytes on the loopback device, so give it a network of its own:

    unshare --net sh -c 'ip link set lo up mtu 9000 &&
        tc qdisc add dev lo root tbf rate 10gbit burst 4mb latency 20ms &&
        python benchmarks/local_cache.py STATE.bin'
"""

import argparse
import multiprocessing
import statistics
import tempfile
import time
from multiprocessing.queues import Queue
from multiprocessing.synchronize import Barrier
from pathlib import Path
from typing import Any

from kvkeep import Client, Status
from kvkeep._local_cluster import LocalCluster

PATIENCE = 60.0


def link_bytes() -> int:
    return next(int(line.split()[1]) for line in Path("/proc/self/net/dev").read_text().splitlines() if "lo:" in line)


def prefix(args: argparse.Namespace, state: bytes, number: int) -> tuple[list[str], list[bytes]]:
    starts = [(number * args.blocks + block) * args.block_size for block in range(args.blocks)]
    starts = [start % (len(state) - args.block_size) // 4096 * 4096 for start in starts]
    return [f"{number}/{block}" for block in range(args.blocks)], [state[at : at + args.block_size] for at in starts]


def work(
    args: argparse.Namespace, options: dict[str, Any], barrier: Barrier, out: "Queue[tuple[float, float]]"
) -> None:
    state, buffers = args.state.read_bytes(), [bytearray(b"1") * args.block_size for _ in range(args.blocks)]
    with Client(**options) as client:
        client.exists(["connected"])
        for number in [*range(args.prefixes)] * 2:
            keys, blocks = prefix(args, state, number)
            barrier.wait(PATIENCE)
            began, cpu = time.perf_counter(), time.process_time()
            client.load_prefix(keys, buffers)
            cost = time.perf_counter() - began, time.process_time() - cpu
            barrier.wait(PATIENCE)
            if buffers != blocks:
                raise SystemExit("a prefix did not come back whole")
            out.put(cost)


def measure(args: argparse.Namespace, name: str, options: dict[str, Any]) -> None:
    context = multiprocessing.get_context("spawn")
    barrier, out = context.Barrier(args.workers + 1), context.Queue()
    workers = [context.Process(target=work, args=(args, options, barrier, out)) for _ in range(args.workers)]
    for worker in workers:
        worker.start()
    size = args.prefixes * args.blocks * args.block_size
    for turn in "first", "again":
        before = link_bytes()
        for _ in range(2 * args.prefixes):
            barrier.wait(PATIENCE)
        seconds, cpu = zip(*(out.get(timeout=PATIENCE) for _ in range(args.prefixes * args.workers)), strict=True)
        copies, cost = (link_bytes() - before) / size, sum(cpu) / (size * args.workers / 1e9)
        times = f"{statistics.median(seconds) * 1000:6.1f} ms, worst {max(seconds) * 1000:6.1f}"
        print(f"{name:11} {turn}: {copies:5.3f} copies on the link, {cost:5.3f} CPU s/GB, {times}")
    for worker in workers:
        worker.join()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("state", type=Path, help="real keys and values, as the codec's capture.py writes them")
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--prefixes", type=int, default=8)
    parser.add_argument("--blocks", type=int, default=32)
    parser.add_argument("--block-size", type=int, default=2 << 20, help="in bytes")
    parser.add_argument("--dir", default="/dev/shm", help="where the local cache goes")
    args = parser.parse_args()

    size = 2 * args.prefixes * args.blocks * args.block_size
    with (
        tempfile.TemporaryDirectory() as disks,
        tempfile.TemporaryDirectory(dir=args.dir) as folder,
        # With a second node, the copies that it makes of hot objects would be counted too.
        LocalCluster(disks, masters=1, nodes=1, disk_size=size) as cluster,
    ):
        options: dict[str, Any] = {"masters": cluster.addresses, "timeout": PATIENCE}
        with Client(**options) as client:
            state = args.state.read_bytes()
            for number in range(args.prefixes):
                if set(client.save_prefix(*prefix(args, state, number))) != {Status.SAVED}:
                    raise SystemExit("a prefix was not saved")
        measure(args, "no cache", options)
        measure(args, "local cache", options | {"local_cache": folder, "local_cache_size": size})


if __name__ == "__main__":
    main()

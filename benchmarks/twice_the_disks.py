"""Checks the masters' estimate of the hit rate at twice the disks. It needs the kvkeep package.

    python benchmarks/twice_the_disks.py --blocks 2500 5000 10000 20000 -- --traffic chat --rate 400 --duration 45s

It replays the same traffic on a new cluster of each size, and prints a line for each. What follows `--` goes to
`kvkeep bench replay`. Each line's estimate should match the hit rate of the line with twice its blocks.
"""

import argparse
import tempfile
from typing import Any

from kvkeep._local_cluster import LocalCluster

NODES = 4
#: With its checksum, a block takes 16 KiB of disk.
BLOCK_BYTES = 16_000


def replay(blocks: int, folder: str, flags: list[str]) -> dict[str, Any]:
    """The cluster's status afterwards."""
    with (
        tempfile.TemporaryDirectory(dir=folder) as files,
        LocalCluster(files, nodes=NODES, disk_size=(blocks << 14) // NODES) as cluster,
    ):
        run = cluster.ask("bench", "replay", "--block-size", str(BLOCK_BYTES), *flags)
        if run.returncode:
            raise SystemExit(run.stderr)
        return cluster.status()


def describe(status: dict[str, Any]) -> str:
    got, misses = status["outcomes"], status["misses"]
    asked = got["loaded_blocks"] + got["failed_blocks"] + got["missed_blocks"]
    causes = {name: misses[name] for name in ("never_saved", "evicted", "declined", "hidden", "removed")}
    sampled = sum(causes.values())
    hit_rate = got["loaded_blocks"] / asked
    estimate = hit_rate + got["missed_blocks"] / asked * misses["avoidable"] / sampled
    shares = ", ".join(f"{name} {blocks / sampled:.1%}" for name, blocks in causes.items())
    return f"hit rate {hit_rate:.1%}, estimate at twice {estimate:.1%}; {got['failed_blocks']} failed; {shares}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--blocks", type=int, nargs="+", required=True, help="the sizes of the clusters")
    parser.add_argument("--dir", default="/dev/shm")
    parser.add_argument("flags", nargs="*")
    options = parser.parse_args()
    for blocks in options.blocks:
        print(f"{blocks} blocks: {describe(replay(blocks, options.dir, options.flags))}", flush=True)


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""The hits of 8 and 16 groups over those of one, how busy the busiest group is, and how many a choice asks."""

import argparse
import json
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from typing import IO, Any

from kvkeep._local_cluster import KVKEEP

#: Each kind's requests, and a cache of about 5% of its distinct blocks.
GENERATED = {
    "chat": (200_000, 50_000),
    "retrieval": (200_000, 150_000),
    "agent": (200_000, 33_000),
    "long-agent": (60_000, 1_500_000),
}
GROUPS = (1, 8, 16)


def measure(flags: list[str], groups: int) -> Any:
    command = [KVKEEP, "bench", "policy", *flags, "--disks", "16", "--groups", str(groups), "--json"]
    return json.loads(subprocess.run(command, check=True, capture_output=True, text=True).stdout)


def widen(trace: str, file: IO[str], times: int) -> None:
    """Writes so many copies of a trace side by side, which share only their first blocks."""
    with open(trace) as lines:
        for request in map(json.loads, lines):
            for copy in range(times):
                blocks = request["hash_ids"][:1] + [block + (copy << 32) for block in request["hash_ids"][1:]]
                print(json.dumps({"timestamp": request["timestamp"], "hash_ids": blocks}), file=file)
    file.flush()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trace", help="the public conversation trace, which is played 16 times side by side")
    args = parser.parse_args()
    cases = {
        kind: f"--traffic {kind} --requests {requests} --sessions 3200 --capacity-blocks {blocks}".split()
        for kind, (requests, blocks) in GENERATED.items()
    }
    with tempfile.NamedTemporaryFile("w") as wide, ThreadPoolExecutor() as pool:
        if args.trace:
            widen(args.trace, wide, 16)
            for percent, blocks in (2, 58_000), (5, 146_000):
                cases[f"trace, {percent}%"] = ["--trace", wide.name, "--capacity-blocks", str(blocks)]
        runs = {name: [pool.submit(measure, flags, groups) for groups in GROUPS] for name, flags in cases.items()}
        for name, (one, *several) in ((name, [run.result() for run in some]) for name, some in runs.items()):
            parts = (
                f"{groups} groups {row['hit_rate'] / one['hit_rate']:.1%} of that, busiest {row['busiest_group']:.2f}, "
                f"writes {row['written_blocks'] / one['written_blocks']:.2f}, asked {row['groups_asked']:.1f}"
                for groups, row in zip(GROUPS[1:], several, strict=True)
            )
            print(f"{name}: {one['hit_rate']:.1%} hits; {'; '.join(parts)}")


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Capacity through a failover, as deployed, and a plot of on-time traffic against offered load.

    benchmarks/capacity.py measure kvkeep older mooncake --older PATH > capacity.jsonl
    benchmarks/capacity.py plot capacity.jsonl docs/capacity.svg

Four worker machines, which each cache a tenth of the cluster's size, reach four nodes through one 10 Gbit/s link. The
systems run at the same time, each on a network of its own and in about 8 GB of memory. Flags after `--` go to
`kvkeep bench replay`, in place of those of the same name here.
"""

from __future__ import annotations

import argparse
import importlib
import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

#: Link and blocks are both a tenth of a fleet's, whose blocks of about 10 MB cross links of 100 Gbit/s, so that a load
#: takes as long as it does there. The cluster holds about twice the state of the live sessions.
SETUP = {
    "--link": "10Gbit",
    "--machines": "4",
    "--clients": "8",
    "--nodes": "4",
    "--disk-size": "1GiB",
    "--local-cache-size": "410MiB",
    "--traffic": "mixed",
    "--sessions": "100",
    "--block-size": "1MiB",
    "--max-blocks": "64",
    "--memory": "2GiB",
    "--prefill": "1200",
    "--warmup": "3s",
    "--duration": "30s",
    "--fault": "kill-primary",
    "--dir": "/dev/shm",
}
PEER = [f"--peer={sys.executable}", f"--peer={Path(__file__).with_name('peer.py')}"]
#: The flags that each system goes without, and those that it adds.
SYSTEMS: dict[str, tuple[list[str], list[str]]] = {
    "kvkeep": ([], []),
    "kvkeep-no-local-cache": (["--local-cache-size"], []),
    "kvkeep-incompressible": ([], ["--bodies=random"]),
    "kvkeep-neither": (["--local-cache-size"], ["--bodies=random"]),
    "older": (["--local-cache-size"], []),
    "mooncake": ([], PEER),
    "mooncake-no-failover": (["--fault"], PEER),
}


def sweep(args: argparse.Namespace, choice: str) -> None:
    system, _, rate = choice.partition("=")
    without, added = SYSTEMS[system]
    without = without + [flag.partition("=")[0] for flag in args.flags]
    flags = [f"{name}={value}" for name, value in SETUP.items() if name not in without]
    program = args.older if system == "older" else args.kvkeep
    command = [program, "bench", "replay", "--sweep", "--json", f"--rate={rate or 10}", *flags, *added, *args.flags]
    result = json.loads(subprocess.check_output(command))
    keep = ["requests_per_s", "offered_gb_per_s", "on_time_gb_per_s", "load_p99_ms", "declined_blocks"]

    def brief(step: dict[str, Any]) -> dict[str, Any]:
        return {name: round(step[name], 3) for name in keep} | {"share": round(step["on_time_share"]["overall"], 3)}

    capacity = result["capacity"] and brief(result["capacity"])
    print(json.dumps({"system": system, "capacity": capacity, "steps": list(map(brief, result["steps"]))}), flush=True)


def measure(args: argparse.Namespace) -> None:
    for choice in args.systems:
        if choice.partition("=")[0] not in SYSTEMS:
            sys.exit(f"{choice} is none of {', '.join(SYSTEMS)}")
    with ThreadPoolExecutor(args.jobs) as pool:
        list(pool.map(lambda choice: sweep(args, choice), args.systems))


def plot(args: argparse.Namespace) -> None:
    steps: dict[str, list[dict[str, float]]] = {}
    for result in map(json.loads, args.results.read_text().splitlines()):
        steps.setdefault(result["system"], []).extend(result["steps"])
    pyplot = importlib.import_module("matplotlib.pyplot")
    pyplot.rcParams["svg.fonttype"] = "none"
    figure, (traffic, share) = pyplot.subplots(1, 2, figsize=(10, 4), layout="constrained")
    for system, points in steps.items():
        points.sort(key=lambda point: point["requests_per_s"])
        offered = [point["requests_per_s"] for point in points]
        traffic.plot(offered, [point["on_time_gb_per_s"] for point in points], marker=".", label=system)
        share.plot(offered, [100 * point["share"] for point in points], marker=".")
    share.axhline(95, color="grey", linestyle=":")
    for axes, label in [(traffic, "Prefix bytes on time, GB/s"), (share, "Share of a fault-free LRU's hits, %")]:
        axes.set(xlabel="Offered load, requests a second", ylabel=label, xlim=(0, None), ylim=(0, None))
        axes.grid(alpha=0.3)
    traffic.legend()
    figure.savefig(args.image)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)
    command = commands.add_parser("measure")
    command.set_defaults(run=measure)
    command.add_argument("systems", nargs="+", metavar="SYSTEM[=FIRST_RATE]", help=", ".join(SYSTEMS))
    command.add_argument("--kvkeep", default="target/release/kvkeep")
    command.add_argument("--older", default="kvkeep", help="an earlier version's program")
    command.add_argument("--jobs", type=int, default=4, help="systems at the same time")
    command = commands.add_parser("plot")
    command.set_defaults(run=plot)
    command.add_argument("results", type=Path)
    command.add_argument("image", type=Path)
    words = [*sys.argv[1:], "--"]
    args = parser.parse_args(words[: words.index("--")])
    args.flags = words[words.index("--") + 1 : -1]
    args.run(args)


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Capacity through a failover, as deployed, and a plot of on-time traffic against offered load.

    benchmarks/capacity.py measure kvkeep older mooncake --older PATH > capacity.jsonl
    benchmarks/capacity.py plot capacity.jsonl docs/capacity.svg

Four worker machines, which each cache a tenth of the cluster's size, reach four nodes through one 10 Gbit/s link. Each
system takes about 8 GB of memory, and needs idle cores to do its best. Flags after `--` go to `kvkeep bench replay`, in
place of those of the same name here.

A search for the capacity starts at a system's one rate, as in `kvkeep=90`. Several rates are replayed with no search.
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
LABELS = {
    "kvkeep": "kvkeep",
    "older": "kvkeep at 9595fdd",
    "mooncake": "Mooncake Store",
    "mooncake-no-failover": "Mooncake Store, with no failover",
}


def brief(report: dict[str, Any]) -> dict[str, float]:
    cost, seconds = report["cost"], report["seconds"]
    figures = {name: report[name] for name in ["requests_per_s", "on_time_gb_per_s", "load_p99_ms", "declined_blocks"]}
    figures["share"] = report["on_time_share"]["overall"]
    figures["link_bytes_per_hit_byte"] = cost["network"]["bytes_to_workers"] / max(1, report["hit_bytes"])
    # A peer's processes are not counted.
    figures["cores"] = (cost["client_cpu_seconds"] + cost["server_cpu_seconds"]) / seconds
    return {name: round(value, 3) for name, value in figures.items()}


def sweep(args: argparse.Namespace, choice: str) -> None:
    system, _, rates = choice.partition("=")
    without, added = SYSTEMS[system]
    without = without + [flag.partition("=")[0] for flag in args.flags]
    flags = [f"{name}={value}" for name, value in SETUP.items() if name not in without] + added + args.flags
    program = args.older if system == "older" else args.kvkeep

    def replay(*more: str) -> Any:
        return json.loads(subprocess.check_output([program, "bench", "replay", "--json", *flags, *more]))

    result: dict[str, Any] = {"system": system}
    if "," in rates:
        once = ["--no-control"] * any(flag.startswith("--fault") for flag in flags)
        steps = [replay(f"--rate={rate}", *once) | {"requests_per_s": float(rate)} for rate in rates.split(",")]
    else:
        found = replay("--sweep", f"--rate={rates or 10}")
        result["capacity"], steps = found["capacity"] and round(found["capacity"]["requests_per_s"], 1), found["steps"]
    print(json.dumps(result | {"steps": list(map(brief, steps))}), flush=True)


def measure(args: argparse.Namespace) -> None:
    for choice in args.systems:
        if choice.partition("=")[0] not in SYSTEMS:
            sys.exit(f"{choice} is none of {', '.join(SYSTEMS)}")
    with ThreadPoolExecutor(args.jobs) as pool:
        list(pool.map(lambda choice: sweep(args, choice), args.systems))


def plot(args: argparse.Namespace) -> None:
    """Each line joins the worst run at each rate."""
    steps: dict[str, list[dict[str, float]]] = {system: [] for system in SYSTEMS}
    for result in map(json.loads, args.results.read_text().splitlines()):
        steps[result["system"]] += result["steps"]
    pyplot = importlib.import_module("matplotlib.pyplot")
    pyplot.rcParams["svg.fonttype"] = "none"
    figure, (traffic, share) = pyplot.subplots(1, 2, figsize=(10, 4.4), layout="constrained")
    for system, points in filter(lambda item: item[1], steps.items()):
        points.sort(key=lambda point: (point["requests_per_s"], -point["share"]))
        worst = {point["requests_per_s"]: point for point in points}
        label = LABELS.get(system, system)
        traffic.plot(list(worst), [point["on_time_gb_per_s"] for point in worst.values()], marker=".", label=label)
        share.plot(list(worst), [100 * point["share"] for point in worst.values()], marker=".")
    share.axhline(95, color="grey", linestyle=":", label="95%, at which capacity is read")
    for axes, label in [(traffic, "Prefix bytes on time, GB/s"), (share, "Share of a fault-free LRU's hits, %")]:
        axes.set(xlabel="Offered load, requests a second", ylabel=label, xlim=(0, None), ylim=(0, None))
        axes.grid(alpha=0.3)
    figure.suptitle("On-time traffic behind a 10 Gbit/s link, over 30 s in which the primary is killed")
    figure.legend(loc="outside lower center", ncols=5, frameon=False, fontsize="small")
    figure.savefig(args.image, metadata={"Date": None} if args.image.suffix == ".svg" else None)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)
    command = commands.add_parser("measure")
    command.set_defaults(run=measure)
    command.add_argument("systems", nargs="+", metavar="SYSTEM[=RATE,...]", help=", ".join(SYSTEMS))
    command.add_argument("--kvkeep", default="target/release/kvkeep")
    command.add_argument("--older", default="kvkeep", help="an earlier version's program")
    command.add_argument("--jobs", type=int, default=1, help="systems at the same time, each on its own network")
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

#!/usr/bin/env python3
"""Capacity through a failover, as deployed, and a plot of on-time traffic against offered load.

    benchmarks/capacity.py measure kvkeep older mooncake mooncake-pool --older PATH > capacity.jsonl
    benchmarks/capacity.py plot capacity.jsonl capacity.svg

The scale model is a hundredth of a fleet: 32 worker machines and 16 nodes, each with its own link of 1 Gbit/s, and
local caches that together hold an eighth of the cluster. A system takes about 40 GB of memory, and needs idle cores to
do its best. Flags after `--` go to `kvkeep bench replay`, in place of those of the same name here.

A search for the capacity starts at a system's one rate, as in `kvkeep=90`. Rates with commas, as in `kvkeep=50,60`
or `kvkeep=50,`, are replayed with no search. With `--trace` they are speeds.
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

#: Loads must run at 50 MB/s, as a fleet's must at 5 GB/s to beat a GPU's prefill.
SCALE_MODEL = {
    "--nodes": "16",
    "--node-link": "1Gbit",
    "--machines": "32",
    "--clients": "32",
    "--worker-link": "1Gbit",
    "--disk-size": "1600MiB",
    "--local-cache-size": "100MiB",
    "--traffic": "mixed",
    "--sessions": "400",
    "--bodies": "bfloat16",
    "--block-size": "2MB",
    "--max-blocks": "64",
    "--on-time-rate": "50MB",
    "--timeout": "3s",
    "--memory": "8GiB",
    "--prefill": "4000",
    "--warmup": "5s",
    "--duration": "60s",
    "--fault": "kill-primary",
    "--dir": "/dev/shm",
}
#: A diagnostic in 8 GB: four machines with large caches reach four nodes through one link.
#: Link and blocks are both a tenth of a fleet's, whose blocks of about 10 MB cross links of 100 Gbit/s, so that a load
#: takes as long as it does there. The cluster holds about twice the state of the live sessions.
SHARED_LINK = {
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
#: Agents' prompts in the scale model. Their blocks of 630 KiB shrink a hundredfold, as the links do.
AGENTS = SCALE_MODEL | {
    "--disk-size": "320MiB",
    "--local-cache-size": "20MiB",
    "--traffic": "long-agent",
    "--bodies": "fp8",
    "--block-size": "6450",
    "--max-blocks": "2000",
    "--prefill": "30000",
}
SETUPS = {"scale-model": SCALE_MODEL, "agents": AGENTS, "shared-link": SHARED_LINK}
PEER = [f"--peer={sys.executable}", f"--peer={Path(__file__).with_name('peer.py')}"]
#: The flags that each system goes without, and those that it adds.
SYSTEMS: dict[str, tuple[list[str], list[str]]] = {
    "kvkeep": ([], []),
    "kvkeep-no-peers": ([], ["--serve-peers=false"]),
    "kvkeep-no-local-cache": (["--local-cache-size"], []),
    "kvkeep-incompressible": ([], ["--bodies=random"]),
    "kvkeep-neither": (["--local-cache-size"], ["--bodies=random"]),
    "older": ([], []),
    # Its failover takes 10 s, so it has no capacity through one.
    "mooncake": (["--fault"], PEER),
    "mooncake-older-tcp": (["--fault"], [*PEER, "--peer=--transport=tcp"]),
    "mooncake-pool": (["--fault"], [*PEER, "--peer=pool"]),
    "mooncake-pieces": (["--fault"], [*PEER, "--peer=--piece-seconds=0.3"]),
    "mooncake-hints": (["--fault"], [*PEER, "--peer=--prefix-hints"]),
    "mooncake-copies": (["--fault"], [*PEER, "--peer=--master-flag=--dynamic_replication_mode=enforce"]),
    "mooncake-failover": ([], PEER),
}
LABELS = {
    "kvkeep": "kvkeep",
    "kvkeep-no-peers": "kvkeep with serve_peers=False",
    "older": "An earlier kvkeep",
    "mooncake": "Mooncake Store with its hot cache, no failover",
    "mooncake-pool": "Mooncake Store with the workers' memory in its pool, no failover",
    "mooncake-failover": "Mooncake Store",
}


def brief(report: dict[str, Any]) -> dict[str, float]:
    cost, seconds = report["cost"], report["seconds"]
    figures = {name: report[name] for name in ["requests_per_s", "on_time_gb_per_s", "load_p99_ms", "declined_blocks"]}
    figures["share"] = report["on_time_share"]["overall"]
    figures["found_on_time"] = report["found_on_time"] or 0
    for way, use in (report.get("node_links") or {}).items():
        figures[f"{way}_mean"], figures[f"{way}_busiest"] = use["mean"], use["busiest"]
    for way, use in (report.get("worker_links") or {}).items():
        figures[f"workers_{way}_mean"], figures[f"workers_{way}_busiest"] = use["mean"], use["busiest"]
    for origin in ["local", "peer"]:
        figures[f"from_{origin}"] = report.get(f"{origin}_bytes", 0) / max(1, report["hit_bytes"])
    figures["link_bytes_per_hit_byte"] = cost["network"]["bytes_to_workers"] / max(1, report["hit_bytes"])
    # A peer's processes are not counted.
    figures["cores"] = (cost["client_cpu_seconds"] + cost["server_cpu_seconds"]) / seconds
    figures["harness_cores"] = report.get("harness_cpu_seconds", 0) / seconds
    figures["start_delay_p99_ms"] = report.get("start_delay_p99_ms", 0)
    return {name: round(value, 3) for name, value in figures.items()}


def sweep(args: argparse.Namespace, choice: str) -> None:
    system, _, rates = choice.partition("=")
    without, added = SYSTEMS[system]
    without = without + [flag.partition("=")[0] for flag in args.flags]
    if "--trace" in without:
        without += ["--traffic", "--sessions"]
    setup = SETUPS[args.setup].items()
    flags = [f"{name}={value}" for name, value in setup if name not in without] + added + args.flags
    program = args.older if system == "older" else args.kvkeep

    def replay(*more: str) -> Any:
        return json.loads(subprocess.check_output([program, "bench", "replay", "--json", *flags, *more]))

    result: dict[str, Any] = {"system": system}
    pace = "--speed" if "--trace" in without else "--rate"
    if "," in rates:
        once = ["--no-control"] * any(flag.startswith("--fault") for flag in flags)
        steps = [replay(f"{pace}={rate}", *once) | {"requests_per_s": float(rate)} for rate in rates.split(",") if rate]
    else:
        found = replay("--sweep", f"{pace}={rates or 30}")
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
    figure.suptitle("On-time traffic, over a run in which the primary is killed")
    figure.legend(loc="outside lower center", ncols=3, frameon=False, fontsize="small")
    figure.savefig(args.image, metadata={"Date": None} if args.image.suffix == ".svg" else None)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)
    command = commands.add_parser("measure")
    command.set_defaults(run=measure)
    command.add_argument("systems", nargs="+", metavar="SYSTEM[=RATE,...]", help=", ".join(SYSTEMS))
    command.add_argument("--setup", choices=SETUPS, default="scale-model")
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

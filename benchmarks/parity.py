#!/usr/bin/env python3
"""Parity beside extra copies, one copy and two, in the scale model. See journal/parity.md.

    benchmarks/parity.py parity,extras kill-node,slow-node 45 --seed=1 --disk-size=3200MiB

It replays each design through each fault, and prints a line for each. Further flags go to `kvkeep bench replay`,
and `--mixed` gives blocks of 2 to 40 MB. The variable JOBS runs so many at once.
"""

from __future__ import annotations

import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

from capacity import SCALE_MODEL

DESIGNS = {
    "parity": ["--parity=4"],
    "parity3": ["--parity=3"],
    "cut": ["--parity=4", "--only-cut"],
    "extras": [],
    "one": ["--master-arg=--extra-copies=0"],
    "two": ["--copies=2", "--master-arg=--extra-copies=0"],
}
FAULTS = {
    "none": [],
    "kill-node": ["--fault=kill-node"],
    "slow-node": ["--fault=slow-node", "--slow-bandwidth=12MB"],
    "kill-rack": ["--fault=kill-rack", "--racks=4"],
    "kill-rack8": ["--fault=kill-rack", "--racks=8"],
    "kill-primary": ["--fault=kill-primary"],
    "compound": ["--fault=compound", "--slow-bandwidth=12MB"],
}
MIXED_SIZES = ["--tenants=3", "--tenant-skew=0", "--tenant-block-sizes=2MB,8MB,40MB"]


def replay(design: str, fault: str, flags: list[str]) -> str:
    given = {flag.partition("=")[0] for flag in flags} | {"--fault"}
    model = [f"{name}={value}" for name, value in (SCALE_MODEL | {"--duration": "20s"}).items() if name not in given]
    struck = FAULTS[fault] + ["--no-control"] * bool(FAULTS[fault])
    program = os.environ.get("PROGRAM", "target/release/kvkeep")
    command = [program, "bench", "replay", "--json", *model, *DESIGNS[design], *struck, *flags]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    if not done.stdout:
        return done.stderr[-300:]
    report = json.loads(done.stdout)
    sys.stderr.write(json.dumps({"design": design, "flags": struck + flags} | report) + "\n")
    cost, servers, seconds = report["cost"], report["servers"], report["seconds"]
    cores = [cost["client_cpu_seconds"] - report["harness_cpu_seconds"], cost["server_cpu_seconds"]]
    tenants = "/".join(f"{100 * (part['found_on_time'] or 0):.0f}" for part in report["by_tenant"].values())
    return (
        f"{100 * report['on_time_share']['overall']:.1f} {100 * report['found_on_time']:.1f} t{tenants}"
        f" ms{report['load_p50_ms']:.0f}/{report['load_p99_ms']:.0f} cpu{cores[0] / seconds:.1f}+{cores[1] / seconds:.1f}"
        f" in{report['node_links']['receiving']['mean'] * 100:.1f} out{report['node_links']['sending']['mean'] * 100:.0f}"
        f" sv{report['save_gb_per_s'] * 1000:.0f} x{servers['extra_share'] * 100:.0f} m{servers['mended_bytes'] / 1e9:.1f}"
        f" w{report['wrong_bytes']}"
    )


def main() -> None:
    designs, faults, rate, *flags = sys.argv[1:]
    flags = [part for flag in flags for part in (MIXED_SIZES if flag == "--mixed" else [flag])]
    runs = [(design, fault) for fault in faults.split(",") for design in designs.split(",")]
    with ThreadPoolExecutor(int(os.environ.get("JOBS", "1"))) as pool:
        for run, line in zip(runs, pool.map(lambda run: replay(*run, [f"--rate={rate}", *flags]), runs), strict=True):
            print(*run, line, flush=True)


if __name__ == "__main__":
    main()

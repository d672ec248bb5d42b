#!/usr/bin/env python3
"""The scale model in racks. The runs go side by side.

    benchmarks/racks.py -- --rate=70 "--rate=70 --no-rack-labels" "--rate=40 --fault=kill-rack --return-after=12s"

Each argument is one run's flags for `kvkeep bench replay`, in place of those of the same name here. Each rack's uplink
carries three quarters of what its nodes can send. A run takes about 40 GB of memory. `--divide` divides all sizes and
speeds, but blocks under 1 MiB are packed into runs, which then no longer stripe as the full model's blocks do.
"""

import argparse
import json
import subprocess
from concurrent.futures import ThreadPoolExecutor

from capacity import SCALE_MODEL


def replay(options: argparse.Namespace, run: str) -> str:
    part = options.divide
    setup = {name: value for name, value in SCALE_MODEL.items() if name != "--fault"} | {
        "--racks": "4",
        "--rack-uplink": f"{3000 / part}Mbit",
        "--node-link": f"{1000 / part}Mbit",
        "--worker-link": f"{1000 / part}Mbit",
        "--disk-size": f"{1600 // part}MiB",
        "--local-cache-size": f"{102400 // part}KiB",
        "--memory": f"{8192 // part}MiB",
        "--node-arg": f"--ram-cache={256 // part}MiB",
        "--block-size": str(2_000_000 // part),
        "--on-time-rate": str(50_000_000 // part),
        "--compute-rate": str(2_000_000_000 // part),
        "--prefill": "2000",
        "--duration": options.duration,
        "--seed": options.seed,
    }
    given = [flag.partition("=")[0] for flag in run.split()]
    flags = [f"{name}={value}" for name, value in setup.items() if name not in given] + run.split()
    flags += ["--no-control"] * ("--fault" in given)
    ran = subprocess.run([options.kvkeep, "bench", "replay", "--json", *flags], capture_output=True, check=False)
    if ran.returncode:
        return f"{run}: failed: {ran.stderr.decode()[-200:]}"
    report = json.loads(ran.stdout)
    shares = [(report["on_time_share"]["overall"], report["found_on_time"])]
    if spans := [span for name in ("while_away", "after_return") if (span := (report["fault"] or {}).get(name))]:
        shares = [(span["on_time_share"], span["found_on_time"]) for span in [report["fault"]["first_second"], *spans]]
    links = report["node_links"]["sending"]
    on_time = " ".join(f"{100 * (share or 0):.1f}/{100 * (found or 0):.1f}" for share, found in shares)
    return f"{run}: {on_time}, links {links['mean']:.0%}/{links['busiest']:.0%}"


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="A line has the on-time share / the found bytes on time, and the nodes' mean / busiest link. With a\n"
        "fault, the shares are those of its first second, of the rack's absence, and of the time after its return.",
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("runs", nargs="+")
    parser.add_argument("--divide", type=int, default=1)
    parser.add_argument("--duration", default="60s")
    parser.add_argument("--seed", default="1")
    parser.add_argument("--kvkeep", default="target/release/kvkeep")
    options = parser.parse_args()
    with ThreadPoolExecutor(len(options.runs)) as threads:
        print(*threads.map(lambda run: replay(options, run), options.runs), sep="\n")


if __name__ == "__main__":
    main()

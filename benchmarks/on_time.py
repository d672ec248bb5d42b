"""`kvkeep bench replay` on loopback with blocks of 2 to 40 MB, through the faults of nodes and a hot prefix.

    python3 benchmarks/on_time.py --peak 77 takeover nodes hot

`--peak` is about 70% of the machine's capacity. It needs about 50 GB of memory. Each run prints a line.
"""

import argparse
import json
import subprocess
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import Any

Report = dict[str, Any]

TRAFFIC = "--block-size 2MB:4,8MB:3,16MB:2,40MB:1 --max-blocks 32 --sessions 40 --memory 16GiB --workers 1024"
CLUSTER = "--nodes 4 --disk-size 4GiB"


class Bench:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options

    def replay(self, flags: str, directory: str | None = None) -> Report:
        command = [self.options.kvkeep, "bench", "replay", "--json", "--dir", directory or self.options.dir]
        output = subprocess.run(command + flags.split(), check=True, stdout=subprocess.PIPE).stdout
        report: Report = json.loads(output)
        return report

    def chat(self, rate: float, seconds: int, more: str = "", cluster: str = CLUSTER) -> Report:
        control = "--no-control" if "--fault" in more else ""
        return self.replay(f"{TRAFFIC} {cluster} --rate {rate} --warmup 4s --duration {seconds}s {more} {control}")


def show(name: str, report: Report, *more: str) -> None:
    share = report["on_time_share"]
    print(
        f"{name}: {share['overall']:.1%}/{share['worst_second']:.0%} of LRU",
        f"p50/99 {report['load_p50_ms']:.0f}/{report['load_p99_ms']:.0f}ms",
        f"{report['load_gb_per_s']:.2f}+{report['save_gb_per_s']:.2f}GB/s",
        *(
            f"{cause} {lost / report['lru_hit_bytes']:.2%}"
            for cause, lost in report.get("lost_bytes", {}).items()
            if lost
        ),
        *more,
        flush=True,
    )


def of_own(report: Report, control: Report) -> str:
    """On-time bytes over all that the run without the fault hit: overall, and in the worst second."""
    pairs = [
        (a["on_time_bytes"], b["hit_bytes"]) for a, b in zip(report["by_second"], control["by_second"], strict=True)
    ]
    worst = min(on_time / hit for on_time, hit in pairs if hit)
    return f"own {report['on_time_bytes'] / control['hit_bytes']:.1%}/{worst:.1%}"


def takeover(bench: Bench) -> None:
    control = bench.chat(bench.options.peak, 8)
    for timeout in ["300ms", "50ms"]:
        report = bench.chat(bench.options.peak, 8, f"--fault freeze-primary --master-arg=--election-timeout={timeout}")
        get, put = report["fault"]["first_get_ms"], report["fault"]["first_put_ms"]
        failovers = report["servers"]["failovers"]
        show(timeout, report, of_own(report, control), f"get {get:.0f} put {put:.0f}ms failovers {failovers}")


def nodes(bench: Bench) -> None:
    for copies, rate in [(1, bench.options.peak), (2, bench.options.peak * 0.6)]:
        control = bench.chat(rate, 10, f"--copies {copies}")
        show(f"x{copies} no fault", control)
        for fault in ["kill-node", "freeze-node", "slow-node"]:
            report = bench.chat(rate, 10, f"--copies {copies} --fault {fault}")
            groups = [(name, times) for name, times in report["fault"]["by_need"].items() if times]
            times = [f"{name} {t['requests']}: {t['p99_ms']:.0f}/{t['max_ms']:.0f}ms" for name, t in groups]
            show(f"x{copies} {fault}", report, of_own(report, control), *times)


def hot(bench: Bench) -> None:
    """Eight clients load one prefix of two 8 MB blocks over and over, from 8 nodes of capped bandwidth."""
    with tempfile.TemporaryDirectory(dir=bench.options.disk_dir) as directory:
        trace = Path(directory, "trace.jsonl")
        for cap, rate in [("200MB", 50), ("1GB", 250)]:
            times = [0, *(500 + 1000 * index // rate for index in range(14 * rate))]
            trace.write_text("".join(json.dumps({"timestamp": at, "hash_ids": [1, 2]}) + "\n" for at in times))
            flags = f"--trace {trace} --block-size 8MB --nodes 8 --disk-size 256MiB --warmup 9s --timeout 1s"
            report = bench.replay(f"{flags} --node-arg=--bandwidth={cap}", directory)
            servers = report["servers"]
            show(cap, report, f"copies {servers['copies_made']} disk reads {servers['device_read_bytes'] / 1e6:.0f}MB")


SCENARIOS: list[Callable[[Bench], None]] = [takeover, nodes, hot]


def main() -> None:
    scenarios = {scenario.__name__: scenario for scenario in SCENARIOS}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenarios", nargs="+", choices=scenarios)
    parser.add_argument("--kvkeep", default="target/release/kvkeep")
    parser.add_argument("--dir", default="/dev/shm", help="where the disk files go")
    parser.add_argument("--disk-dir", default="/var/tmp", help="a real disk, for counting the reads of a hot prefix")
    parser.add_argument("--peak", type=float, default=77, help="requests a second")
    options = parser.parse_args()
    for name in options.scenarios:
        scenarios[name](Bench(options))


if __name__ == "__main__":
    main()

"""The on-time figures: `kvkeep bench replay` on uneven traffic of 2 to 40 MB blocks, through each kind of trouble.

    python3 benchmarks/on_time.py sweep
    python3 benchmarks/on_time.py --peak 77 primary takeover nodes overload hot spread exposure files

`--peak` is 70% of the rate at which the sweep saturates. It needs about 50 GB of memory. Each run prints a line.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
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
    if "by_second" not in report:  # A build from before that field.
        return f"own {report['on_time_bytes'] / control['hit_bytes']:.1%}"
    pairs = [
        (a["on_time_bytes"], b["hit_bytes"]) for a, b in zip(report["by_second"], control["by_second"], strict=True)
    ]
    worst = min(on_time / hit for on_time, hit in pairs if hit)
    return f"own {report['on_time_bytes'] / control['hit_bytes']:.1%}/{worst:.1%}"


def strain(report: Report) -> str:
    lost = report["unavailable_blocks"], report["shed_blocks"]
    text = f"saves {report['saved_blocks']}/unavailable {lost[0]}/shed {lost[1]}"
    if servers := report.get("servers"):
        short = report["short_prompts"]
        text += f" cut {report['cut_short']}/{report['requests']} short {short['p50_ms']:.0f}/{short['p99_ms']:.0f}ms"
        text += f" node {servers['peak_node_memory'] >> 20}MiB failovers {servers['failovers']}"
    return text


def sweep(bench: Bench) -> None:
    """The cluster keeps up while it loses under 1% of the saves and its median load is within 100 ms."""
    saturation = 0
    for rate in bench.options.rates:
        report = bench.chat(rate, 8)
        show(f"{rate}/s", report, f"on time {report['on_time_bytes'] / report['hit_bytes']:.1%}", strain(report))
        if report["unavailable_blocks"] + report["shed_blocks"] > report["saved_blocks"] / 100:
            break
        if report["load_p50_ms"] > 100:
            break
        saturation = rate
    bench.options.peak = 0.7 * saturation
    print(f"peak {bench.options.peak:.0f}")


def primary(bench: Bench) -> None:
    control = bench.chat(bench.options.peak, 30)
    show("no fault", control, of_own(control, control))
    for fault in ["kill-primary", "freeze-primary"]:
        report = bench.chat(bench.options.peak, 30, f"--fault {fault}")
        get, put = report["fault"]["first_get_ms"], report["fault"]["first_put_ms"]
        show(fault, report, of_own(report, control), f"get {get:.0f} put {put:.0f}ms")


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


def overload(bench: Bench) -> None:
    report = bench.chat(bench.options.peak / 0.7 * 2, 8)
    show("twice saturation", report, strain(report))


def hot(bench: Bench) -> None:
    """Eight clients load one prefix of two 8 MB blocks over and over, from 8 nodes of capped bandwidth."""
    with tempfile.TemporaryDirectory(dir=bench.options.disk_dir) as directory:
        trace = Path(directory, "trace.jsonl")
        for cap, rate in [("200MB", 50), ("1GB", 250)]:
            times = [0, *(500 + 1000 * index // rate for index in range(14 * rate))]
            trace.write_text("".join(json.dumps({"timestamp": at, "hash_ids": [1, 2]}) + "\n" for at in times))
            flags = f"--trace {trace} --block-size 8MB --nodes 8 --disk-size 256MiB --warmup 9s --timeout 1s"
            for name, hot_rate in [("no copies", "1000GB"), ("default", "256MiB")]:
                report = bench.replay(
                    f"{flags} --node-arg=--bandwidth={cap} --master-arg=--hot-rate={hot_rate}", directory
                )
                servers = report["servers"]
                read = servers["device_read_bytes"] / 1e6
                show(f"{cap} {name}", report, f"copies {servers['copies_made']} disk reads {read:.0f}MB")


def spread(bench: Bench) -> None:
    """Sixteen nodes of 1 GB/s, and long first prompts. One node is killed halfway."""
    cluster = "--nodes 16 --disk-size 1GiB --traffic agent --node-arg=--bandwidth=1GB"
    for width in [1, 2, 4, 8]:
        report = bench.chat(15, 10, f"--fault kill-node --master-arg=--spread={width}", cluster)
        show(f"spread {width}", report, f"hit {report['hit_bytes'] / report['lru_hit_bytes']:.1%}", strain(report))


def exposure(bench: Bench) -> None:
    """What one node's loss costs at each spread. Nothing here depends on speed, so the blocks are small."""
    flags = "--traffic retrieval --block-size 4KiB --rate 100 --sessions 100 --warmup 10s --duration 10s --timeout 20s"
    cluster = "--nodes 16 --disk-size 32MiB --memory 64MiB --workers 32 --clients 2 --fault kill-node"

    def measure(width: int) -> str:
        report = bench.replay(f"{flags} {cluster} --master-arg=--spread={width}")
        kept = report["hit_bytes"] / report["without_fault"]["hit_bytes"]
        return f"spread {width}: cut {report['cut_short']}/{report['requests']}, hits kept {kept:.1%}"

    with ThreadPoolExecutor(5) as pool:
        print(*pool.map(measure, [1, 2, 4, 8, 16]), sep="\n", flush=True)


def files(bench: Bench) -> None:
    """`kvkeep put` and `get` of a 1 GiB file, beside `cp`."""

    def timed(*command: object) -> str:
        began = time.monotonic()
        subprocess.run([str(word) for word in command], check=True, stdout=subprocess.DEVNULL)
        return f"{time.monotonic() - began:.2f}"

    kvkeep = bench.options.kvkeep
    with tempfile.TemporaryDirectory(dir=bench.options.dir) as directory:
        source, target = Path(directory, "in"), Path(directory, "out")
        source.write_bytes(os.urandom(1 << 26) * 16)
        command = [kvkeep, "up", "--dir", f"{directory}/up", "--base-port", "0", "--nodes", "1", "--disk-size", "4GiB"]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as cluster:
            try:
                description = Path(directory, "up", "cluster.json")
                while not description.exists() and cluster.poll() is None:
                    time.sleep(0.1)
                masters = "--masters=" + ",".join(json.loads(description.read_text())["masters"])
                for key in "abc":
                    put, get = timed(kvkeep, "put", masters, key, source), timed(kvkeep, "get", masters, key, target)
                    timed("cmp", source, target)
                    target.unlink()
                    print(f"1 GiB: put {put} get {get} cp {timed('cp', source, target)} s", flush=True)
                    target.unlink()
            finally:
                cluster.terminate()


SCENARIOS: list[Callable[[Bench], None]] = [sweep, primary, takeover, nodes, overload, hot, spread, exposure, files]


def main() -> None:
    scenarios = {scenario.__name__: scenario for scenario in SCENARIOS}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenarios", nargs="+", choices=scenarios)
    parser.add_argument("--kvkeep", default="target/release/kvkeep")
    parser.add_argument("--dir", default="/dev/shm", help="where the disk files go")
    parser.add_argument("--disk-dir", default="/var/tmp", help="a real disk, for counting the reads of a hot prefix")
    parser.add_argument("--peak", type=float, default=77, help="requests a second")
    parser.add_argument(
        "--rates", type=int, nargs="+", default=[80, 110, 140, 170, 200, 240, 280], help="for the sweep"
    )
    options = parser.parse_args()
    for name in options.scenarios:
        scenarios[name](Bench(options))


if __name__ == "__main__":
    main()

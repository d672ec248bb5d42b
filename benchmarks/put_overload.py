#!/usr/bin/env python3
"""Puts at 2.5 and 4 times their best rate, on small full disks and at a small quota, beside a light tenant.

The best rate is that of a closed loop on the same cluster, just before. The light tenant saves 1,000 keys a second and
looks up 2,000. Each line gives one phase.
"""

from __future__ import annotations

import argparse
import json
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

#: Each of 12 disks' size, the heavy tenant's quota, and the closed loop's prefixes under way.
#: The small disks hold about 17,000 objects, and the quota 5,000.
SCENES = {"disks": ("6875000", None, 8), "quota": ("32MiB", 5000 * 4096, 4)}


def measure(args: argparse.Namespace, scene: str, folder: Path) -> None:
    _, quota, in_flight = SCENES[scene]
    masters = "--masters=" + ",".join(json.loads((folder / "cluster.json").read_text())["masters"])
    lasting = f"--duration {args.seconds}s"
    light = f"--fill 64 --clients 1 --puts 1000 --lookups 2000 --lone 0.1 {lasting}"

    def load(tenant: str, flags: str) -> Any:
        words = [masters, f"--tenant={tenant}", "--worker=1", f"--ledger={folder / tenant}", *flags.split()]
        command = [args.kvkeep, "bench", "fleet", "load", "--json", *words]
        ended = subprocess.run(command, capture_output=True, text=True, check=False)
        if ended.returncode:
            raise RuntimeError(ended.stderr)
        return json.loads(ended.stdout.splitlines()[-1])

    def phase(name: str, flags: str) -> float:
        with ThreadPoolExecutor() as pool:
            heavy, other = pool.map(load, ["heavy", "light"], [f"--clients 8 {flags} {lasting}", light])
        print(
            f"{scene} {name}: {heavy['put_keys_per_s']:.0f}/s. Light: {other['put_keys_per_s']:.0f}/s,",
            f"{other['put_failed_keys']} failed, p99 {other['put_p99_ms']:.0f} ms,",
            f"lookups {other['lookup_p99_ms']:.1f}",
            flush=True,
        )
        return float(heavy["put_keys_per_s"])

    if quota:
        subprocess.check_output([args.kvkeep, "quota", masters, "heavy", str(quota), "--force"])
    load("heavy", "--fill 20000 --in-flight 4")
    best = max(phase(f"loop of {depth}", f"--saturate --in-flight {depth}") for depth in [in_flight, 4 * in_flight])
    for factor in [2.5, 4]:
        phase(f"{factor} times", f"--puts {best * factor}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenes", nargs="+", choices=SCENES)
    parser.add_argument("--kvkeep", default="target/release/kvkeep")
    parser.add_argument("--dir", default="/dev/shm", help="where the cluster's files go")
    parser.add_argument("--seconds", type=int, default=6, help="of each phase")
    args = parser.parse_args()
    for scene in args.scenes:
        with tempfile.TemporaryDirectory(dir=args.dir) as name:
            flags = [f"--dir={name}", "--base-port=0", "--nodes=12", f"--disk-size={SCENES[scene][0]}"]
            with subprocess.Popen([args.kvkeep, "up", *flags], stdout=subprocess.DEVNULL) as up:
                try:
                    while not Path(name, "cluster.json").exists():
                        if up.poll() is not None:
                            sys.exit("the cluster did not start")
                        time.sleep(0.05)
                    measure(args, scene, Path(name))
                finally:
                    up.terminate()


if __name__ == "__main__":
    main()

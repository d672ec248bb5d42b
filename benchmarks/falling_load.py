#!/usr/bin/env python3
"""Whether the scale model of capacity.py comes back from an overload once the load falls.

    sudo benchmarks/falling_load.py 110 40 -- --fault=kill-primary --no-control

It replays 70 s at the first rate and 55 s at the second, on one cluster with the same clients, and prints the bytes on
time in each 10 s, as a share of an LRU cache's hits. Flags after `--` go to `kvkeep bench replay`.
"""

from __future__ import annotations

import argparse
import json
import subprocess
import tempfile

from capacity import SCALE_MODEL

FIRST_SECONDS = 70
COUNTS = ["requests", "cut_short", "saved_blocks", "unavailable_blocks", "declined_blocks", "wrong_bytes", "overlaps"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("rate", help="requests a second")
    parser.add_argument("later_rate")
    parser.add_argument("flags", nargs="*")
    parser.add_argument("--kvkeep", default="target/release/kvkeep")
    args = parser.parse_args()
    without = ["--traffic", "--sessions", "--fault", *(flag.partition("=")[0] for flag in args.flags)]
    setup = SCALE_MODEL | {"--duration": "120s"}
    flags = [f"{name}={value}" for name, value in setup.items() if name not in without] + args.flags
    with tempfile.NamedTemporaryFile() as trace:
        example = ["cargo", "run", "--quiet", "--package=kvkeep-traffic", "--example=falling_load"]
        shape = [setup["--prefill"], args.rate, str(FIRST_SECONDS), args.later_rate]
        subprocess.run([*example, *shape], stdout=trace, check=True)
        replay = [args.kvkeep, "bench", "replay", "--json", f"--trace={trace.name}", "--time-unit=ms", *flags]
        report = json.loads(subprocess.check_output(replay))
    seconds = report["by_second"]
    spans = [seconds[first : first + 10] for first in range(0, len(seconds), 10)]
    sums = [[sum(second[name] for second in span) for name in ["on_time_bytes", "yardstick_bytes"]] for span in spans]
    shares = [round(100 * on_time / max(1, yardstick)) for on_time, yardstick in sums]
    print(json.dumps({name: report[name] for name in COUNTS} | {"percent_on_time": shares}))


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Plots the on-time share of each second of some runs of `kvkeep bench fleet load`.

    kvkeep bench fleet merge --json traffic-*.json > failover.json
    benchmarks/scale.py docs/scale.json docs/scale.svg --run "The primary is killed at 15 s" failover.json

With `--run`, the data file is replaced by those runs' figures. Without it, the data file is drawn as it is.
"""

from __future__ import annotations

import argparse
import importlib
import json
from pathlib import Path
from typing import Any


def write(runs: list[list[str]], data: Path) -> None:
    lines = []
    for title, merged in runs:
        figures = json.loads(Path(merged).read_text())
        del figures["tally"]
        lines.append(f"{json.dumps(title)}: {json.dumps(figures)}")
    data.write_text("{\n" + ",\n".join(lines) + "\n}\n")


def plot(runs: dict[str, Any], image: Path) -> None:
    pyplot = importlib.import_module("matplotlib.pyplot")
    pyplot.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "kvkeep"})
    figure, panels = pyplot.subplots(len(runs), figsize=(9, 0.5 + 1.6 * len(runs)), layout="constrained", squeeze=False)
    for axes, (title, figures) in zip(panels.flat, runs.items(), strict=True):
        shares = [100 * share for share in figures["get_on_time_share_by_second"]]
        axes.stairs(shares, baseline=None, linewidth=1.5)
        axes.axhline(95, color="grey", linestyle=":")
        axes.set(xlim=(0, len(shares)), ylim=(0, 105))
        axes.set_title(f"{title}: {figures['get_on_time_share']:.1%} in all", loc="left", fontsize="medium")
        axes.grid(alpha=0.3)
    figure.supxlabel("Seconds. The dotted line is 95%", fontsize="medium")
    figure.supylabel("Keys delivered within 100 ms, %", fontsize="medium")
    figure.savefig(image, metadata={"Date": None} if image.suffix == ".svg" else None)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("data", type=Path)
    parser.add_argument("image", type=Path)
    parser.add_argument("--run", nargs=2, action="append", metavar=("TITLE", "MERGED"), help="one panel")
    args = parser.parse_args()
    if args.run:
        write(args.run, args.data)
    plot(json.loads(args.data.read_text()), args.image)


if __name__ == "__main__":
    main()

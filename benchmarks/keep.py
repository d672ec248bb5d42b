#!/usr/bin/env python3
"""Times saves with and without `keep`, in turn, through the Python package, on a local cluster.

It prints one JSON line for each length of prompt and kind of save, with the median and the worst in milliseconds.
"""

from __future__ import annotations

import argparse
import json
import os
import statistics
import tempfile
import time
from collections import defaultdict

from kvkeep import Client, Status
from kvkeep._local_cluster import LocalCluster

TURN = 8


def measure(cache: Client, blocks: int, size: int, repeats: int) -> None:
    body = os.urandom(size)
    times: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for way in ["plain", "keep"] * repeats:
        keys = [os.urandom(32) for _ in range(blocks + TURN)]
        # Each longer keep has to move the end of every run.
        for save, named, buffers, keep in [
            ("new", blocks, blocks, 1),
            ("next turn", blocks + TURN, TURN, 3),
            ("extension", blocks + TURN, 1, 5),
        ]:
            began = time.perf_counter()
            statuses = cache.save_prefix(keys[:named], [body] * buffers, keep=keep if way == "keep" else None)
            times[save][way].append((time.perf_counter() - began) * 1000)
            assert set(statuses) == {Status.EXISTS if save == "extension" else Status.SAVED}
        assert cache.match_prefix(keys) == len(keys) and cache.get(keys[-1]) == body
    for save, ways in times.items():
        figures = {way: [round(statistics.median(ms), 2), round(max(ms), 2)] for way, ms in ways.items()}
        print(json.dumps({"blocks": blocks, "save": save, **figures}))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--blocks", type=int, nargs="+", default=[8, 8000])
    parser.add_argument("--block-bytes", type=int, default=4096)
    parser.add_argument("--repeats", type=int, default=15)
    parser.add_argument("--dir", help="where the cluster's files go")
    args = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(dir=args.dir) as folder,
        LocalCluster(folder, masters=3, nodes=3, disk_size="1GiB") as cluster,
        Client(cluster.addresses, timeout=60) as cache,
    ):
        for blocks in args.blocks:
            measure(cache, blocks, args.block_bytes, args.repeats)


if __name__ == "__main__":
    main()

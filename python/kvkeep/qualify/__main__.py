"""Starts a server twice on a cluster of its own, and checks that the second answers rightly from the first's state.

    python -m kvkeep.qualify vllm serve MODEL [FLAGS]
    python -m kvkeep.qualify python -m sglang.launch_server --model-path MODEL [FLAGS]

Exits 0 if the release is safe to try, 1 if it is not, and 2 for a mistake in the command.
"""

from __future__ import annotations

import argparse
import importlib
import json
import random
import re
import shutil
import signal
import statistics
import sys
import tempfile
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

from .._local_cluster import LocalCluster
from ..adapter.errors import INTERNAL_ERROR
from ..adapter.settings import Settings
from .places import check_places
from .servers import Answer, Failed, Server, Sglang, Vllm

_PROMPTS = 3
#: The tokens of a prompt past its last whole block. With few, the answer depends most on the state that was loaded.
_TAIL = 4
#: A hit may be this far from the computed answer, as a share of how far another prompt's state would put it.
_TOLERANCE = 0.15
_COMPLAINTS = re.compile(
    f"(?:{INTERNAL_ERROR}|kvkeep: RUNNING WITHOUT|kvkeep: this server (?:caches|shares) no|kvkeep refuses).*"
)

Check = tuple[bool, str]


def main() -> int:
    parser = argparse.ArgumentParser(
        "python -m kvkeep.qualify", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument(
        "--options", type=json.loads, default={}, help="JSON with your model_id, harmless or experimental"
    )
    parser.add_argument("--tokens", type=int, default=2048, help="of each prompt's prefix (default: %(default)s)")
    parser.add_argument("--disk-size", default="4GiB", help="room for three prompts' state (default: %(default)s)")
    parser.add_argument("--patience", type=float, default=1800, help="seconds for a start (default: %(default)s)")
    parser.add_argument("command", nargs=argparse.REMAINDER, help="starts the server, without kvkeep")
    args = parser.parse_args()
    args.command = args.command[args.command[:1] == ["--"] :]
    if not args.command or not shutil.which(args.command[0]):
        parser.error("give the command that starts the server, such as: vllm serve MODEL")
    if not isinstance(args.options, dict) or set(args.options) - {"model_id", "harmless", "experimental"}:
        parser.error('--options takes a JSON object with "model_id", "harmless" or "experimental"')
    if args.tokens < 1:
        parser.error("--tokens must be positive")
    engine = "sglang" if any(Path(word).name.startswith("sglang") for word in args.command[:3]) else "vllm"
    try:
        Settings.parse({"masters": "unused", **args.options})
        version = importlib.import_module(engine).__version__
    except (ImportError, ValueError) as error:
        parser.error(str(error))
    # The servers have process groups of their own, and must be stopped.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    folder = Path(tempfile.mkdtemp(prefix="kvkeep-qualify-"))
    print(f"Trying {engine} {version}. The servers' logs are in {folder}", flush=True)
    is_safe = True
    for has_passed, text in _checks(engine, version, args, folder):
        print("ok    " if has_passed else "FAILED", text, flush=True)
        is_safe &= has_passed
    verdict = "It is safe to set" if is_safe else "Do NOT set"
    print(f'{verdict} "try_release": "{version}" for this model and these flags.')
    return int(not is_safe)


def _checks(engine: str, version: str, args: argparse.Namespace, folder: Path) -> Iterator[Check]:
    count, gone = check_places(engine)
    # An older release that is tested lacks some, and the adapter knows that.
    is_whole = not gone or _release(engine).is_tested
    yield is_whole, f"places: {count - len(gone)} of the {count} that the adapter reaches into are there"
    yield from ((False, f"  {place} is gone") for place in gone if not is_whole)
    try:
        with LocalCluster(folder / "cluster", masters=1, nodes=1, disk_size=args.disk_size) as cluster:
            yield from _compare_servers(Sglang if engine == "sglang" else Vllm, version, args, folder, cluster)
    except (Failed, RuntimeError) as error:
        yield False, str(error)
    finally:
        shutil.rmtree(folder / "cluster", ignore_errors=True)
    logs = "".join(file.read_text(errors="replace") for file in folder.glob("*.log"))
    yield from ((False, f"log: {line}") for line in sorted(set(_COMPLAINTS.findall(logs))))


def _release(engine: str) -> Any:
    return importlib.import_module("kvkeep.vllm.engine" if engine == "vllm" else "kvkeep.sglang.untested").RELEASE


def _compare_servers(
    kind: type[Server], version: str, args: argparse.Namespace, folder: Path, cluster: LocalCluster
) -> Iterator[Check]:
    # With both timeouts set, no hit is declined as slower than recomputing.
    options = {"masters": cluster.addresses, "timeout": 30, "lookup_timeout": 10, "try_release": version} | args.options
    prompts = [[*_tokens(seed, args.tokens), *_tokens(-1, _TAIL)] for seed in range(2, 2 + _PROMPTS)]
    with kind(args.command, options, folder / "first", args.patience) as first:
        first.wait()
        computed = [first.ask(prompt) for prompt in prompts]
        _await_saves(cluster)
    with kind(args.command, options, folder / "second", args.patience) as second:
        second.wait()
        loaded = [second.ask(prompt) for prompt in prompts]
        strangers = [second.ask(prompts[0], salt="another user"), second.ask([prompts[0][0] + 1, *prompts[0][1:]])]
        kept = second.ask_to_keep(prompts) if isinstance(second, Vllm) else []

    spaces = [sorted(set(re.findall(r"kvkeep: .*key space (\w{12})", it.log()))) for it in (first, second)]
    is_same = spaces[0] == spaces[1] != []
    yield is_same, "key spaces: " + " and ".join(", ".join(each) or "none" for each in spaces)
    if spaces[0] and f" {version}, tenant " not in first.log():
        yield False, f"release: the server's is not {version}. Run this command with the server's own Python"
    if not is_same:
        yield from ((False, f"  in one only: {fact[:200]}") for fact in sorted(first.facts() ^ second.facts())[:10])
    least, wrongly = (how(it.cached_tokens for it in each) for how, each in ((min, loaded), (max, strangers)))
    yield least > 0, f"hits: the second server loaded at least {least} of each prompt's {len(prompts[0])} tokens"
    yield wrongly == 0, f"misses: it loaded {wrongly} tokens with another salt or another first token"
    # The prompts end alike, so one's answer is what another's would be with the wrong state.
    hit, wrong = _distance(computed, loaded), _distance(computed, [*computed[1:], computed[0]])
    yield hit < _TOLERANCE * wrong, f"log-probabilities: a hit moves them by {hit:.4f}, and wrong state by {wrong:.4f}"
    if kept:
        moved = _distance(loaded, kept)
        yield moved < _TOLERANCE * wrong, f"keeps: waiting for one moves the log-probabilities by {moved:.4f}"


def _tokens(seed: int, count: int) -> list[int]:
    return random.Random(seed).choices(range(100, 1000), k=count)


def _await_saves(cluster: LocalCluster) -> None:
    """Until the number of objects has stood for three seconds, or there has been none for thirty."""
    counts = [0]
    while counts[-4:] != counts[-1:] * 4 or (not counts[-1] and len(counts) < 30):
        counts.append(cluster.status().get("objects", 0))
        time.sleep(1)


def _distance(ones: Sequence[Answer], others: Sequence[Answer]) -> float:
    """The mean difference, up to where two answers part. A candidate that one lacks counts as its least likely."""
    means = []
    for one, other in zip(ones, others, strict=True):
        gaps = []
        for ours, theirs in zip(one.steps, other.steps, strict=True):
            floors = min(ours.values()), min(theirs.values())
            gaps += [abs(ours.get(token, floors[0]) - theirs.get(token, floors[1])) for token in ours | theirs]
            if max(ours, key=ours.__getitem__) != max(theirs, key=theirs.__getitem__):
                break
        means.append(statistics.fmean(gaps))
    return statistics.fmean(means)


if __name__ == "__main__":
    sys.exit(main())

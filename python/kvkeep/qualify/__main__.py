"""Starts a server twice on a cluster of its own, and checks that the second answers rightly from the first's state.

    python -m kvkeep.qualify vllm serve MODEL [FLAGS]
    python -m kvkeep.qualify python -m sglang.launch_server --model-path MODEL [FLAGS]

With --upgrade-from, it checks that two releases answer rightly from each other's state, and prints the option that
lets the new one inherit the cache.

Exits 0 if the release is safe to try, 1 if it is not, and 2 for a mistake in the command.
"""

from __future__ import annotations

import argparse
import importlib
import json
import re
import shlex
import shutil
import signal
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from .._local_cluster import LocalCluster
from ..adapter.errors import INTERNAL_ERROR
from ..adapter.settings import Settings
from .answers import TOLERANCE, Check, await_saves, check_hits, distance, distance_of_wrong_state, make_prompts
from .places import check_places
from .servers import Failed, Server, Sglang, Vllm
from .upgrade import Upgrade

#: Those that decide the keys, or whether anything is cached.
_OURS = ("model_id", "harmless", "experimental", "share_across_tp", "try_release", "inherit")
#: Beside `--kv-offloading-size`, these options of vLLM's decide the keys too.
_OPTIONS = (*_OURS, "block_size", "blocks_per_chunk", "canonical_layout")
_COMPLAINTS = re.compile(
    f"(?:{INTERNAL_ERROR}|kvkeep: RUNNING WITHOUT|kvkeep: this server (?:caches|shares) no|kvkeep refuses).*"
)


def main() -> int:
    parser = argparse.ArgumentParser(
        "python -m kvkeep.qualify", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--options", type=json.loads, default={}, help=f"JSON with your {', '.join(_OPTIONS)}")
    parser.add_argument("--upgrade-from", type=shlex.split, metavar="COMMAND", help="starts the earlier release")
    parser.add_argument("--tokens", type=int, default=2048, help="of each prompt's prefix (default: %(default)s)")
    parser.add_argument("--disk-size", default="4GiB", help="room for six prompts' state (default: %(default)s)")
    parser.add_argument("--patience", type=float, default=1800, help="seconds for a start (default: %(default)s)")
    parser.add_argument("command", nargs=argparse.REMAINDER, help="starts the server, without kvkeep")
    args = parser.parse_args()
    args.command = args.command[args.command[:1] == ["--"] :]
    if not all(
        command and shutil.which(command[0]) for command in (args.command, args.upgrade_from) if command is not None
    ):
        parser.error("give the command that starts the server, such as: vllm serve MODEL")
    if not isinstance(args.options, dict) or set(args.options) - set(_OPTIONS):
        parser.error(f"--options takes a JSON object with any of {', '.join(_OPTIONS)}")
    if args.tokens < 1:
        parser.error("--tokens must be positive")
    engine = "sglang" if any(Path(word).name.startswith("sglang") for word in args.command[:3]) else "vllm"
    try:
        Settings.parse({"masters": "unused"} | {name: args.options.get(name) for name in _OURS})
        version = importlib.import_module(engine).__version__
    except (ImportError, ValueError) as error:
        parser.error(str(error))
    # The servers have process groups of their own, and must be stopped.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    folder = Path(tempfile.mkdtemp(prefix="kvkeep-qualify-"))
    print(f"Trying {engine} {version}. The servers' logs are in {folder}", flush=True)
    is_safe, upgrade = True, Upgrade()
    for has_passed, text in _checks(engine, version, args, folder, upgrade):
        print("ok    " if has_passed else "FAILED", text, flush=True)
        is_safe &= has_passed
    verdict = "It is safe to set" if is_safe else "Do NOT set"
    option = f'"try_release": "{version}"'
    if args.upgrade_from:
        needs_both = is_safe and not _release(engine).is_tested
        option = (f'"inherit": "{upgrade.pair}"' if is_safe else '"inherit"') + f" and {option}" * needs_both
    print(f"{verdict} {option} for this model and these flags.")
    return int(not is_safe)


def _checks(engine: str, version: str, args: argparse.Namespace, folder: Path, upgrade: Upgrade) -> Iterator[Check]:
    has_tier = any(word.replace("_", "-").startswith("--kv-offloading-size") for word in args.command)
    count, gone = check_places(engine, has_tier)
    # An older release that is tested lacks some, and the adapter knows that.
    is_whole = not gone or _release(engine).is_tested
    yield is_whole, f"places: {count - len(gone)} of the {count} that the adapter reaches into are there"
    yield from ((False, f"  {place} is gone") for place in gone if not is_whole)
    try:
        with LocalCluster(folder / "cluster", masters=1, nodes=1, disk_size=args.disk_size) as cluster:
            kind = Sglang if engine == "sglang" else Vllm
            tried = args.options.get("try_release", [])
            # With both timeouts set, no hit is declined as slower than recomputing.
            options = {"masters": cluster.addresses, "timeout": 30, "lookup_timeout": 10} | args.options
            options["try_release"] = [version, *(tried if isinstance(tried, list) else [tried])]
            if args.upgrade_from:
                yield from upgrade.compare(kind, options, args, folder, cluster)
            else:
                yield from _compare_servers(kind, version, options, args, folder, cluster)
    except (Failed, RuntimeError) as error:
        yield False, str(error)
    finally:
        shutil.rmtree(folder / "cluster", ignore_errors=True)
    logs = "".join(file.read_text(errors="replace") for file in folder.glob("*.log"))
    yield from ((False, f"log: {line}") for line in sorted(set(_COMPLAINTS.findall(logs))))


def _release(engine: str) -> Any:
    return importlib.import_module("kvkeep.vllm.engine" if engine == "vllm" else "kvkeep.sglang.untested").RELEASE


def _compare_servers(
    kind: type[Server],
    version: str,
    options: dict[str, Any],
    args: argparse.Namespace,
    folder: Path,
    cluster: LocalCluster,
) -> Iterator[Check]:
    prompts = make_prompts(args.tokens)
    with kind(args.command, options, folder / "first", args.patience) as first:
        first.wait()
        computed = [first.ask(prompt) for prompt in prompts]
        await_saves(cluster)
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
    yield check_hits(computed, loaded)
    if kept:
        moved, wrong = distance(loaded, kept), distance_of_wrong_state(computed)
        yield moved < TOLERANCE * wrong, f"keeps: waiting for one moves the log-probabilities by {moved:.4f}"


if __name__ == "__main__":
    sys.exit(main())

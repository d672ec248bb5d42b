"""Whether two releases can share one key space. Both run during a rolling upgrade, so each must load the other's state.

The servers run one at a time, since they may need the same GPUs.
"""

from __future__ import annotations

import argparse
import contextlib
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

from .._local_cluster import LocalCluster
from .answers import Check, await_saves, check_hits, make_prompts
from .servers import Answer, Server

#: A salt changes no answer, and gives the new release chunks of its own to save.
_SALT = "saved by the new release"


class Upgrade:
    #: The option `inherit`, once both servers have run.
    pair = ""

    def compare(
        self, kind: type[Server], options: dict[str, Any], args: argparse.Namespace, folder: Path, cluster: LocalCluster
    ) -> Iterator[Check]:
        prompts = make_prompts(args.tokens)

        @contextlib.contextmanager
        def run(name: str, command: Sequence[str], **more: object) -> Iterator[Server]:
            with kind(command, options | more, folder / name, args.patience) as server:
                server.wait()
                yield server

        def save(server: Server, salt: str | None = None) -> list[Answer]:
            before = cluster.status().get("objects", 0)
            answers = [server.ask(prompt, salt) for prompt in prompts]
            await_saves(cluster, before)
            return answers

        with run("old", args.upgrade_from) as old:
            old_computed, (_, inherited) = save(old), old.key_spaces()
        with run("new", args.command, inherit=[]) as new:
            new.ask(prompts[0][:1])
            own, _ = new.key_spaces()
        self.pair = f"{own}={inherited}"
        with run("new-inheriting", args.command, inherit=self.pair) as new:
            new_loaded, new_computed = [new.ask(prompt) for prompt in prompts], save(new, _SALT)
            yield new.key_spaces() == [own, inherited], f"key spaces: {own[:12]} inherits {inherited[:12]}"
        with run("old-again", args.upgrade_from) as old:
            old_loaded = [old.ask(prompt, _SALT) for prompt in prompts]

        wrongly = max(answer.cached_tokens for answer in new_computed)
        yield wrongly == 0, f"misses: the new release loaded {wrongly} tokens with another salt"
        for name, computed, loaded in ("new", new_computed, new_loaded), ("old", old_computed, old_loaded):
            least = min(answer.cached_tokens for answer in loaded)
            yield (
                least > 0,
                f"hits: the {name} release loaded at least {least} of each prompt's {len(prompts[0])} tokens",
            )
            yield check_hits(computed, loaded, f"log-probabilities of the {name} release")

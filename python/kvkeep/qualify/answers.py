"""The prompts of a trial, and how far apart two sets of answers are."""

from __future__ import annotations

import random
import statistics
import time
from collections.abc import Sequence

from .._local_cluster import LocalCluster
from .servers import Answer

_PROMPTS = 3
#: The tokens of a prompt past its last whole block. With few, the answer depends most on the state that was loaded.
_TAIL = 4
#: A hit may be this far from the computed answer, as a share of how far another prompt's state would put it.
TOLERANCE = 0.15

#: Whether it passed, and what was seen.
Check = tuple[bool, str]


def make_prompts(tokens: int) -> list[list[int]]:
    """They end alike, so one's answer is what another's would be with the wrong state."""
    return [[*_tokens(seed, tokens), *_tokens(-1, _TAIL)] for seed in range(2, 2 + _PROMPTS)]


def distance_of_wrong_state(computed: Sequence[Answer]) -> float:
    return distance(computed, [*computed[1:], computed[0]])


def check_hits(computed: Sequence[Answer], loaded: Sequence[Answer], label: str = "log-probabilities") -> Check:
    hit, wrong = distance(computed, loaded), distance_of_wrong_state(computed)
    return hit < TOLERANCE * wrong, f"{label}: a hit moves them by {hit:.4f}, and wrong state by {wrong:.4f}"


def _tokens(seed: int, count: int) -> list[int]:
    return random.Random(seed).choices(range(100, 1000), k=count)


def await_saves(cluster: LocalCluster, before: int = 0) -> None:
    """Until the number of objects has stood for three seconds, or none has been added for thirty."""
    counts = [before]
    while counts[-4:] != counts[-1:] * 4 or (counts[-1] == before and len(counts) < 30):
        counts.append(cluster.status().get("objects", 0))
        time.sleep(1)


def distance(ones: Sequence[Answer], others: Sequence[Answer]) -> float:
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

"""The load of `--mode shares`: six tenants whose quotas add up to the disks.

still   fills most of its quota before the run, and then only looks
keep    saves slowly, and stays under half of its quota
plain   floods itself, beside pins and keeps that are well within their limit
churn   does the same, and its workers lend disks and leave for good
other   does the same, and is purged
hold    floods itself, lends a disk, and asks for more keeps than its limit allows
"""

import collections
import os
import time
import zlib

from calls import PATIENT, cfg, counter, exists, get, load, now, pick, prompt, put, remove, timeout_of
from values import family, size_of

#: All workers turn to new prompts this many times in a run. More would pass a tenant's share of the record limit.
TURNS = 15 if cfg.get("record_limit") else 30


def turn():
    return min(TURNS, int((now() - cfg["began"]) / cfg["seconds"] * TURNS))


def roll(*parts):
    """A number that every worker agrees on."""
    return zlib.crc32(repr((cfg["seed"], parts)).encode()) * 2654435761 % 2**32 >> 8


def space(tenant, encrypts):
    return tenant + "+" * (encrypts and tenant in ("plain", "churn"))


def tenant_among(rng, *tenants):
    return rng.choice([it for it in tenants if it != "other" or not os.path.exists(cfg["hush"])])


def prompts_within(tenant, room):
    """The same prompts for every worker, which take about so many bytes before compression."""
    prompts = []
    while room > 0:
        stem = f"{tenant}/{['calm', 'calm', 'calm2'][len(prompts) % 3]}/{len(prompts)}"
        prompts.append([f"{stem}.p.{at}" for at in range(1 + roll(stem) % 3)])
        room -= (size_of(stem, 0) * len(prompts[-1]) + 4096) * family(stem).copies
    return prompts


STILL = prompts_within("still", cfg.get("shares", {}).get("still", 0) * 0.9)
MODEST = prompts_within("keep", cfg.get("shares", {}).get("keep", 0) * 0.45)


def fill():
    for names in STILL:
        put(names, PATIENT, [])


def save_rest(names, timeout, **options):
    """As an engine does: it loads what it can, and saves what it could not."""
    count = load(names, timeout)
    return put(names[count:], timeout, names[:count], **options) if names[count:] else []


def within_share(rng, state):
    timeout = timeout_of(rng, state)
    names = rng.choice(MODEST[: 1 + len(MODEST) * turn() // TURNS])
    if set(exists(names, timeout)) != {"THERE"} and rng.random() < 0.2:
        save_rest(names, timeout)
    exists([name for names in rng.sample(STILL, 5) for name in names], timeout)
    time.sleep(cfg["pace"] * rng.random() * 4)


def flood(rng, state):
    """Conversations, which are read again and so compete with everything else, and a few lone puts."""
    tenant, act = tenant_among(rng, "plain", "churn", "hold", "other"), rng.random()
    talk, timeout = state.setdefault(tenant, []), rng.choice([0.05, 0.5, 1.0, PATIENT if state["patient"] else 0.3])
    if act < 0.2:
        names = [f"{tenant}/{'huge' if act < 0.01 else rng.choice(['churn', 'churn2'])}/{next(counter)}"]
        put(names, timeout), get(names, timeout)
    else:
        if not talk or len(talk) > 40 or len(talk) * size_of(talk[0], 0) > 1_200_000:
            kind = rng.choice(["floodtalk", "floodtalk", "twotalk"])
            talk[:] = [f"{space(tenant, rng.random() < 0.2)}/{kind}/{next(counter)}.p.0"]
        more = rng.randint(1, min(24, 900_000 // size_of(talk[0], 0)))
        talk += [f"{talk[0][:-2]}.{at}" for at in range(len(talk), len(talk) + more)]
        save_rest(talk, timeout), exists(talk, timeout)
    time.sleep(cfg["pace"] * rng.random() * 2)


def protect(rng, state):
    """Pins or keeps this turn's prompts. Earlier ones are only looked for, so nothing else shields them."""
    tenant, act, timeout = tenant_among(rng, "plain", "churn", "churn", "other"), rng.random(), timeout_of(rng, state)
    at, kind = turn() if act < 0.15 else rng.randint(0, turn()), rng.choice(["pinned", "lasting"])
    copies = 1 + roll(tenant, at, kind) % 2
    stem = f"{space(tenant, roll(at) % 4 == 0)}/{kind}/{at}"
    names = prompt(rng, stem, rng.randint(1, 7), (4,))
    if act < 0.15:
        first = rng.choice([0, 0, len(names) - 1, rng.randrange(len(names))])
        terms = (
            {"pin": True, "keep": rng.choice([None, None, 2])}
            if kind == "pinned"
            else {"keep": [10, 30, 900, 900][roll(stem) % 4]}
        )
        if first or rng.random() < 0.3:
            save_rest(names[: rng.choice([first or 1, None])], timeout, copies=copies)
        put(names[first:], timeout, names[:first], copies=copies, **terms)
    elif act < 0.155:
        remove([rng.choice(names)], timeout)
    elif "UNAVAILABLE" in exists(names, timeout) and rng.random() < 0.4 and (cfg["resave_pins"] or kind != "pinned"):
        save_rest(names, timeout)
    time.sleep(cfg["pace"] * rng.random())


def crowd(rng, _):
    """Every worker reads the same protected prompt, so that slow nodes make spares of it."""
    tenant, kind = ("plain", "churn")[turn() % 2], ("pinned", "lasting")[turn() // 2 % 2]
    stems = [f"{space(tenant, roll(at) % 4 == 0)}/{kind}/{at}" for at in range(turn(), max(-1, turn() - 5), -1)]
    load(prompt(rng, max(stems, key=lambda it: size_of(it, 0)), 7, (4,)), 1.0)
    time.sleep(cfg["pace"] * rng.random() / 2)


def keep_too_much(rng, state):
    if os.path.exists(cfg["hush"]):
        return time.sleep(1)
    recent, timeout = state.setdefault("recent", collections.deque(maxlen=12)), timeout_of(rng, state)
    if rng.random() < 0.2 or not recent:
        recent.append(
            prompt(
                rng,
                f"hold/{rng.choice(['greedy', 'greedy2'])}/{int(now() / 2)}x{pick(rng, 6)}",
                rng.randint(2, 10),
                (3,),
            )
        )
        put(recent[-1], timeout, [], keep=rng.choice([2, 4, 8, 15]))
    elif "UNAVAILABLE" in exists(names := rng.choice(recent), timeout):
        save_rest(names, timeout)
    time.sleep(cfg["pace"] * rng.random() * 3)


STEPS = [flood, flood, flood, protect, protect, within_share, keep_too_much] + [crowd] * (
    "bandwidth" in cfg["node_args"]
)

"""The load of groups.py. Every group has the same keys with other values, so a name's first part ends with its group."""

import collections
import random
import time

from calls import (
    PATIENT,
    begin_put,
    cfg,
    clients,
    counter,
    end_change,
    get,
    hold,
    load,
    look,
    now,
    pick,
    prompt,
    put,
    read_held,
    timeout_of,
    trouble,
    write,
)
from values import in_group, key_of

import kvkeep


def listed():
    return clients["keep"].groups


def space_of(rng):
    return rng.choice(["keep", "keep", "keep", "keep+", "other"])


def remove(names, timeout):
    """It must take effect in each group that was listed throughout, and in none that was not listed at all."""
    space, call, groups = names[0].split("/")[0], next(counter), range(cfg["groups"])
    everywhere = [in_group(name, group) for group in groups for name in names]
    write("begin", call, "remove", now(), timeout, everywhere, [None] * len(everywhere), False, None, [], None)
    before = clients[space].groups
    handle = clients[space].in_group(random.choice(groups))
    statuses = handle.remove_many([key_of(name, False) for name in names], timeout=timeout)
    end, cause, after = now(), kvkeep.last_cause(), clients[space].groups

    def in_one(group, status):
        if group in before and group in after:
            return "CLEARED" if status is kvkeep.Status.REMOVED else status.name
        return "UNAVAILABLE" if group in before + after else "UNLISTED"

    write("end", call, end, [in_one(group, it) for group in groups for it in statuses], cause or "no such group")


def choose(names, timeout, saved=0):
    """`saved` leading blocks are known to be in one of this worker's groups."""
    client, start = clients[names[0].split("/")[0]], now()
    choice = client.choose([key_of(name, False) for name in names], timeout=timeout)
    rows = (
        [(names[saved - 1], "FOUND" if choice.matched >= saved else "SHORT", None, None, None)]
        if choice.matched is not None and saved
        else []
    )
    write("read", "choose", start, now(), timeout, rows, None)
    return choice


def lone_keys(rng, state):
    held, ledger = state.setdefault("held", collections.deque()), state.setdefault("ledger", [])
    act, timeout = rng.random(), timeout_of(rng, state)
    group = rng.choice(listed()) if rng.random() < 0.95 else rng.randrange(cfg["groups"])
    name = f"{space_of(rng)}/{rng.choice(['hot', 'two'])}/{pick(rng, 12)}"
    if act < 0.05:
        remove([name], timeout)
    elif act < 0.25:
        put([in_group(name, group)], timeout)
    elif act < 0.33:
        look([in_group(name, group)], timeout)
    elif act < 0.38:
        hold(held, in_group(name, group), timeout)
    elif act < 0.43 and held:
        read_held(held, rng, timeout)
    elif act < 0.48 or not ledger:
        ledger.append(in_group(f"keep/once/{next(counter)}", group))
        put(ledger[-1:], timeout), get(ledger[-1:], timeout)
    else:
        get([in_group(name, group) if act < 0.95 else rng.choice(ledger)], timeout)
    time.sleep(cfg["pace"] * rng.random() * 2)


def turn(names, timeout, saved=0, **options):
    """As an engine does. Returns the group that then has the whole prompt, if one does."""
    choice = choose(names, timeout, saved)
    loaded = load([in_group(name, choice.source.group) for name in names], timeout)
    group = (choice.source if options else choice.target).group
    first, names = (
        min(loaded, len(names) if choice.held is None else choice.held),
        [in_group(it, group) for it in names],
    )
    if options and names[first:]:  # the target must pass a keep to the source's group
        call, bodies, options = begin_put(names[first:], timeout, "save", False, head=names[:first], **options)
        statuses = choice.target.save_prefix([key_of(it, False) for it in names], bodies, **options)
        end_change(call, statuses, kvkeep.last_cause(), bodies)
        write("count", "keeps through another group", choice.target.group != group)
    else:
        statuses = put(names[first:], timeout, names[:first]) if names[first:] else []
    return group if {it.name for it in statuses} <= {"SAVED", "EXISTS"} else None


def shared_prompts(rng, state):
    """All workers save and remove the same few trees."""
    names = prompt(rng, f"{space_of(rng)}/keptpack/{pick(rng, 6)}", rng.randint(2, 16), (3, 9))
    if rng.random() < 0.1:
        remove(names[rng.randrange(len(names)) :][: rng.choice([1, 7])], timeout_of(rng, state))
    else:
        turn(names, timeout_of(rng, state), **({"keep": 2} if rng.random() < 0.15 else {}))
    time.sleep(cfg["pace"] * rng.random() * 2)


def conversations(rng, state):
    """Each grows past what one probe names, under a system prompt. No one removes them."""
    talk = state.setdefault("talk", [])
    if len(talk) > 150 or not talk:
        talk[:], state["home"] = prompt(rng, f"keep/keptpack2/{pick(rng, 3)}", 10, ()), None
    saved = len(talk) if state["home"] in listed() else 0
    talk.extend(f"{talk[0].split('.')[0]}.t.{next(counter)}" for _ in range(rng.randint(1, 20)))
    state["home"] = turn(talk, PATIENT, saved)
    time.sleep(cfg["pace"] * 10 * rng.random())


def follows_its_file(_, state):
    """Its groups are soon those of the last whole file, and one leaves them only by being retired."""
    groups = listed()
    with open(cfg["masters"] + ".whole") as file:
        lines = list(file)
    live = [number for number, line in enumerate(lines) if not line.startswith(("retired", "pending"))]
    if dropped := set(state.get("groups", ())) - set(groups) - {cfg["retires"]}:
        trouble("cluster file", f"it has dropped the groups {dropped}")
    state["groups"], state["behind"] = groups, 0 if groups == live else state.get("behind", 0) + 1
    if state["behind"] == 50:
        trouble("cluster file", f"its groups are {listed()}, and its file has long had {live}")
    time.sleep(0.2)


STEPS = [lone_keys, lone_keys, shared_prompts, conversations, follows_its_file]

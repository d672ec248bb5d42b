"""The load of every mode but `shares`: all kinds of call, racing on few keys. Each step runs over and over in a thread."""

import asyncio
import collections
import os
import time

from calls import (
    PATIENT,
    begin_put,
    cfg,
    clients,
    counted,
    counter,
    end_change,
    get,
    hold,
    load,
    look,
    now,
    outcomes_of,
    pick,
    prompt,
    put,
    read_held,
    remove,
    room_for,
    save_in_background,
    seen,
    timeout_of,
    write,
)
from values import key_of, marked, size_of

import kvkeep


def tenant_of(rng):
    return ("keep" if rng.random() < 0.8 or os.path.exists(cfg["hush"]) else "other") + plus(rng)


def plus(rng):
    return "+" * (rng.random() < 0.35)


def use_prompt(rng, names, timeout, held, removes):
    act, first = rng.random(), rng.randrange(len(names))
    some = names[first:][: rng.choice([1, 1, 2, 7])]
    if act < removes:
        remove(some if rng.random() < 0.8 else rng.sample(names, len(names))[: rng.choice([5, 999])], timeout)
        if rng.random() < 0.5:
            put(some, timeout, rng.choice([None, names[:first]]))
    elif act < 0.3:  # as an engine does
        count = load(names, timeout)
        names[count:] and put(names[count:], timeout, names[:count])
    elif act < 0.48:  # saves that overlap
        first = rng.choice([0, first])
        put(names[first:], timeout, names[:first])
    elif act < 0.495:
        put(some, timeout)
    elif act < 0.51:  # a chain that skips blocks, or goes backwards
        put(rng.choice([names[::2], names[::-1], some + names[:first]]), timeout, [])
    elif act < 0.6:
        look(names, timeout, rng.random() < 0.6)
    elif act < 0.72:
        get(rng.choice([some, some[::-1], some + some, rng.sample(names, min(len(names), 9))]), timeout)
    elif act < 0.77:
        hold(held, some[0], timeout)
    elif act < 0.82 and held:
        read_held(held, rng, timeout)
    else:
        load(rng.choice([names, names, names, names[first:], names[first:], names[::2], some + names]), timeout)


def runs(rng, state):
    """Small equal blocks, which are packed."""
    held, tenant, roll, timeout = (
        state.setdefault("held", collections.deque()),
        tenant_of(rng),
        rng.random(),
        timeout_of(rng, state),
    )
    if roll < 0.5:
        kind = rng.choice(["pack", "pack", "pack", "pack2", "pack2", "packttl"])
        stem = f"{tenant}/{kind}/{pick(rng, 6) + cfg['seed'] * 6}"
        most = 300 if size_of(stem, 0) <= 100 and rng.random() < 0.15 else 24 if size_of(stem, 0) < 60_000 else 12
        use_prompt(rng, prompt(rng, stem, rng.randint(most // 3, most), (3, 9)), timeout, held, 0.1)
    elif roll < 0.8:
        stem = f"{tenant}/{rng.choice(['race', 'race2'])}/{int(now() / 1.5) - rng.choice([0, 0, 0, 0, 1, rng.randrange(60)])}"
        use_prompt(
            rng, prompt(rng, stem, rng.randint(2, 16 if size_of(stem, 0) < 60_000 else 6), (2, 5)), timeout, held, 0.04
        )
    elif roll < 0.81 and not cfg.get("disk"):
        names = prompt(rng, f"keep/solo/{next(counter)}", 12, ())
        [put(names[at : at + 4], PATIENT, names[:at]) for at in (0, 4, 8)]
    elif roll < 0.92:
        talk = state.setdefault("talk", [])
        if len(talk) > 40 or not talk:
            talk[:] = prompt(rng, f"churn{plus(rng)}/packtalk/{pick(rng, 4)}", 5, ())
        talk.extend(f"{talk[0].split('.')[0]}.t.{next(counter)}" for _ in range(rng.randint(1, 12)))
        count = load(talk, timeout)
        put(talk[count:], rng.choice([timeout, 1.0]), talk[:count])
    else:  # saved, pinned by a save of the last block, and then never used
        names, act = prompt(rng, f"churn{plus(rng)}/pinpack/{rng.randrange(3)}", 8, (4,)), rng.random()
        if act < 0.15:
            remove(names[rng.randrange(8) :][: rng.choice([1, 8])], timeout)
            put(names, timeout, [], pin=rng.random() < 0.3)
            put(names[-1:], timeout, names[:-1], pin=True, keep=rng.choice([None, None, 1]))
        elif act < 0.3 and cfg["resave_pins"] and load(names, timeout) == 0:  # as an engine does
            put(names, timeout, [])
        else:
            look(names, timeout)
    time.sleep(cfg["pace"] * rng.random() * 2)


def keeps(rng, state):
    """A tenant at its quota keeps some prompts, floods itself, and looks for them without using them."""
    if os.path.exists(cfg["hush"]):
        return time.sleep(1)
    recent, roll, timeout, keep = (
        state.setdefault("recent", collections.deque(maxlen=14)),
        rng.random(),
        timeout_of(rng, state),
        rng.choice([1, 2, 4, 4, 8, 15]),
    )
    space, turn = "hold" + plus(rng), int(now() / 5) - rng.choice([0, 0, 1])
    if roll < 0.04:
        recent.append([f"{space}/{rng.choice(['kept', 'kept2'])}/{turn}.{rng.randrange(3)}"])
        put(recent[-1], timeout, keep=keep)
    elif roll < 0.2:
        names = prompt(
            rng,
            f"{space}/{rng.choice(['keptpack', 'keptpack', 'keptpack2', 'keptttl'])}/{turn}",
            rng.randint(2, 12),
            (3, 6),
        )
        first = rng.choice([0, 0, len(names) - 1, rng.randrange(len(names))])
        recent.append(names)
        first and rng.random() < 0.7 and put(names[:first], timeout, [])
        put(names[first:], timeout, names[:first], keep=keep)
    elif roll < 0.24 and recent:  # other workers save the same blocks with no keep
        names = rng.choice(recent)
        put(names, timeout, [] if len(names) > 1 else None)
    elif roll < 0.25 and recent:
        remove([rng.choice(rng.choice(recent))], timeout)
    elif roll < 0.6:
        name = f"{space}/churn/{next(counter)}"
        put([name], timeout), rng.random() < 0.3 and get([name], timeout)
    elif recent:
        (look if roll < 0.96 else get)(rng.choice(recent), timeout)
    time.sleep(cfg["pace"] * rng.random() * 2)


def mixed(rng, state):
    held, ledger, talk = (state.setdefault(*it) for it in (("held", collections.deque()), ("ledger", []), ("talk", [])))
    tenant, roll, act = tenant_of(rng), rng.random(), rng.random()
    timeout = timeout_of(rng, state)
    if roll < 0.45:
        kind, count = rng.choices(
            [("hot", 60), ("two", 40), ("three", 10), ("ttl", 16), ("ttl2", 8), ("tiny", 30)], [40, 28, 6, 12, 6, 4]
        )[0]
        names = [
            f"{tenant}/{kind}/{it}" for it in dict.fromkeys(pick(rng, count) for _ in range(rng.choice([1, 1, 1, 4])))
        ]
        if act < (0.01 if "ttl" in kind else 0.06):
            remove(names, timeout)
            (put if rng.random() < 0.7 else get)(names, timeout)
        elif act < 0.25:
            put(names, timeout)
        elif act < 0.33:
            look(names, timeout)
        elif act < 0.37:
            hold(held, names[0], timeout)
        else:
            get(names, timeout)
    elif roll < 0.57:
        kind, chain = rng.choice(["chain", "chain", "chain2"]), pick(rng, 8)
        names = [f"{tenant}/{kind}/{chain if at > 1 else 'root'}.{at}" for at in range(8)]
        if act < 0.07:
            remove(names[rng.randrange(8) :][: rng.choice([1, 8])], timeout)
        elif act < 0.3:
            first = rng.choice([0, 0, 3])
            save_in_background(names[first:], names[:first]) if kind == "chain" and act < 0.12 else put(
                names[first:], timeout, names[:first]
            )
        else:
            look(names, timeout, True) if act < 0.45 else load(names, timeout)
    elif roll < 0.575:  # batches that take several requests
        names = [f"{tenant}/wide/{at}" for at in rng.sample(range(1500), 1200)]
        put(names[:150], timeout) if act < 0.35 else remove(names[:70], timeout) if act < 0.55 else get(
            names[:300], timeout
        ) if act < 0.8 else look(names, timeout)
    elif roll < 0.69:
        if act < 0.4 and len(ledger) < 500 or not ledger:
            ledger.append(
                f"keep/{rng.choice(['once'] * 5 + ['once2'] * 5 + ['never'] * (cfg['nodes'] + cfg['lenders'] < 8))}/{next(counter)}"
            )
            put(ledger[-1:], timeout)
        (get if act < 0.9 else look)([ledger[-1] if act < 0.4 else rng.choice(ledger)], timeout)
    elif roll < 0.78:  # a tenant at its quota, whose slots are reused while readers hold locations
        name = f"churn/churn/{pick(rng, 300)}"
        put([name], timeout) if act < 0.5 else hold(held, name, timeout) if act < 0.75 else get([name], timeout)
    elif roll < 0.85:  # as an engine does: load a prefix, and save what follows
        if len(talk) > 14 or not talk:
            talk[:] = [f"churn/talk/system{pick(rng, 3)}"]
        talk.extend(f"churn/talk/{next(counter)}" for _ in range(rng.randint(1, 5)))
        count = load(talk, timeout)
        put(talk[count:], rng.choice([timeout, 1.0]), talk[:count])
    elif roll < 0.89:
        name = f"churn/{rng.choice(['pin', 'latepin'])}/{rng.randrange(12)}"
        if act < 0.1:
            remove([name], timeout)
            put([name], timeout)
            put([name], timeout, pin=True, keep=rng.choice([None, None, 1]))
        else:
            look([name], timeout)  # no use, so only the pin keeps it
    elif roll < 0.92 and "still" in clients:
        (get if act < 0.7 else look)([f"still/fixed/{pick(rng, 50)}"], timeout)
    elif held:
        read_held(held, rng, timeout)
    time.sleep(cfg["pace"] * rng.random() * 2)


def large(rng, _):
    act, timeout = rng.random(), rng.choice([0.01, 0.05, 0.3, 1.5, PATIENT, PATIENT])
    may_put = not cfg.get("disk") or rng.random() < 0.15  # a lent disk must not fill
    if rng.random() < 0.5:
        stem = f"keep{plus(rng)}/long/{rng.randrange(3) + cfg['seed'] * 3}"
        names = prompt(rng, stem, rng.randint(2_000_000, 6_000_000) // size_of(stem, 0), ())
        [
            use_prompt(rng, names, rng.choice([0.003, 0.01, 0.03, 0.1, timeout]), collections.deque(), 0.05)
            for _ in range(4)
        ]
    elif rng.random() < 0.3:
        names = [f"keep/bigchain/{chain}.{at}" for chain in [rng.randrange(2)] for at in range(3)]
        remove(names[rng.randrange(3) :], timeout) if act < 0.12 else put(
            names, timeout, []
        ) if act < 0.4 and may_put else load(names, timeout)
    else:
        names = [
            f"keep{'+' * (at % 2)}/big/{at}" if (at := rng.randrange(4)) < 4 and rng.random() < 0.8 else "keep/big2/0"
        ]
        remove(names, timeout) if act < 0.12 else put(names, timeout) if act < 0.4 and may_put else get(names, timeout)
    time.sleep(cfg["big_pace"] * rng.random() * 2)


def star(rng, _):
    """Every worker goes for the same few new objects at once."""
    space, act = "keep" + "+" * (int(now() / 16) % 2), rng.random()
    names = [f"{space}/star/{(int(now() / 2) + at) % 24}" for at in range(3)]
    if rng.random() < 0.4:
        stem = next(it for at in range(99) if size_of(it := f"{space}/pack/star{int(now() / 4) % 3}x{at}", 0) >= 65536)
        use_prompt(
            rng, prompt(rng, stem, rng.randint(6, 14), ()), rng.choice([0.5, 2.0, PATIENT]), collections.deque(), 0.04
        )
    elif act < 0.04:
        remove([f"{space}/star/{(int(now() / 2) + rng.choice([0, 12])) % 24}"], 1.0)
    else:
        put(names, 2.0) if act < 0.15 else get(names, rng.choice([0.5, 2.0, PATIENT]), 0.3)
    time.sleep(cfg["star_pace"] * rng.random() * 2)


async def coroutines(rng):
    client = kvkeep.AsyncClient(clients["keep"])

    async def one():
        name, timeout = f"keep/{rng.choice(['hot', 'two'])}/{pick(rng, 40)}", rng.choice([0.05, 0.5, 0.5])
        key, act = key_of(name, True), rng.random()
        if act < 0.2:
            call, bodies, options = begin_put([name], timeout, "put", False)
            return end_change(call, [await client.put(key, bodies[0], **options)], kvkeep.last_cause(), bodies)
        start, buffer = now(), room_for(name)
        if act < 0.45:
            body = await client.get(key, timeout=timeout)
            end, buffer = now(), marked(len(body or b""))
            memoryview(buffer)[:] = body or b""
            return seen("get", start, end, timeout, [name], [buffer], counted(body is not None, [buffer]))
        task = asyncio.ensure_future(client.get_into(key, buffer, timeout=timeout))
        if act > 0.7:
            await asyncio.sleep(rng.random() * 0.002)
            task.cancel()
        try:
            outcomes = outcomes_of([await task])
        except asyncio.CancelledError:
            outcomes = [("UNAVAILABLE", 0, "the call was cancelled")]
        seen("get", start, now(), timeout, [name], [buffer], outcomes)

    while not os.path.exists(cfg["hush"] + ".all"):
        await asyncio.gather(*(one() for _ in range(3)))
        write("count", "P87", 3)
        await asyncio.sleep(cfg["pace"] * 12)


def awaited(rng, _):
    asyncio.run(coroutines(rng))


STEPS = (
    [mixed] * cfg["threads"]
    + [runs] * cfg["runs"]
    + [keeps] * cfg["keeps"]
    + [large] * (cfg["big_pace"] > 0)
    + [star] * cfg["stars"]
    + [awaited]
)

"""Plants violations, in made-up records and in each real one. The checker must name every one under the right rule."""

import collections
import copy
import itertools
import tempfile

import checker
import numpy as np
import values
from checker import Op, Record

QUIET = dict(
    shape={"mode": "strict"},
    problems=[],
    purges=[],
    wrecks=[],
    wipes=[],
    leaves=[],
    forgets=[],
    faults=[],
    calm=[],
    no_nodes=[],
    polls=[],
    deaths={},
    lives={1: dict(name="w", cache=True, born=0)},
)


def rules(name, ops, facts, calls=(), stalls=None):
    record = Record(
        {name: ops}, [([name] * len(it), it) for it in [[op] for op in ops] + list(calls)], stalls or {}, [], {}
    )
    return collections.Counter(it[0] for it in checker.check(record, facts)[0])


def run():
    op = lambda kind, t, status, version=None, **more: Op(
        kind, more.pop("who", "w#1"), t, t + more.pop("takes", 1), status, version, more.pop("timeout", 5.0), **more
    )
    put = lambda t, v, status="SAVED", **more: op(
        "put", t, status, v, **({"note": "x"} if status == "UNAVAILABLE" else {}) | more
    )
    hit, miss = lambda t, v, **more: op("get", t, "HIT", v, **more), lambda t, kind="get": op(kind, t, "MISS")
    remove = lambda t, status="REMOVED": op("remove", t, status, note="x" if status == "UNAVAILABLE" else None)
    orphan = lambda t: op("save", t, "DECLINED", 9, note="the block before it", parent="keep/chain/0")
    down = lambda t, **more: op("get", t, "UNAVAILABLE", note="x", **more)
    fault = lambda kind, role, **more: {
        "faults": [dict(kind=kind, role=role, start=3, end=9, alone=True, victims=["n1"], **more)]
    }
    shares = {"shape": dict(mode="shares", fit="nodes", lent_by=["churn"]), "leaves": [(2, 99)], "calm": [(3, 20)]}
    offline = lambda t, **more: op("get", t, "UNAVAILABLE", note="offline", **more)
    polls = lambda *rows: {
        "polls": [
            dict(
                start=4 + at,
                end=4.1 + at,
                epoch=1,
                tenants={"a": dict(used=0, quota=9, kept=0, pinned=0) | row},
                hidden=[],
                lost=0,
                corrupt=0,
            )
            | row
            for at, row in enumerate(rows)
        ]
    }
    base, calm = [put(0, 1), hit(2, 1)], {"calm": [(3, 20)]}
    cases = [
        (None, "keep/hot", base + [remove(4), miss(6), put(8, 2), hit(10, 2), put(12, 3, "EXISTS")], {}),
        (None, "keep/hot", base + [remove(4), hit(4.5, 1)], {}),
        (None, "keep/hot", base + [remove(4, "UNAVAILABLE"), hit(6, 1), miss(8)], {}),
        (None, "keep/hot", base + [put(4, 2, "UNAVAILABLE"), hit(6, 1), hit(8, 2)], {}),
        (None, "keep/hot", base + [put(4, 2), hit(6, 2)], fault("kill", "node")),
        (None, "keep/hot", base + [miss(6)], {"wrecks": [(4, 5)]}),
        (None, "keep/hot", [put(0, 1), put(0.5, 2, "BUSY")], {}),
        (None, "keep/hot", base + [down(4)], fault("kill", "node")),
        (None, "churn/churn", base + [miss(6)], {}),
        (None, "churn/latepin", base + [miss(6)], {}),
        (None, "keep/ttl", [put(0, 1, takes=0.1), miss(1.5)], {}),
        (None, "hold/kept", [put(0, 1, keep=4), hit(2, 1), miss(6)], {}),
        (None, "hold/kept", [put(0, 1, keep=9), remove(2), miss(4)], {}),
        (None, "hold/kept", [put(0, 1, "DECLINED", keep=9, note="x"), hit(2, 1), miss(4)], {}),
        (
            None,
            "keep@1/hot",
            [remove(0, "CLEARED"), put(2, 1), remove(4, "UNLISTED"), hit(6, 1), remove(8, "CLEARED"), miss(10)],
            {},
        ),
        ("stale", "keep@1/hot", base + [remove(4, "CLEARED"), hit(6, 1)], {}),
        ("lost", "keep@1+/hot", base + [remove(4, "UNLISTED"), miss(6)], {}),
        ("stale", "other@2/hot", base + [hit(6, 1)], {"purges": [(4, 5, "REMOVED")]}),
        ("choice", "keep/keptpack2", [op("choose", 4, "SHORT")], calm),
        ("keep", "hold/kept", [put(0, 1, keep=9), miss(4)], {}),
        ("keep", "hold+/keptpack", base + [op("cover", 4, "COVERED", keep=9), miss(6, "exists")], {}),
        ("keep", "hold/kept", [put(0, 1, keep=9), put(2, 2), miss(4)], fault("kill", "node")),
        ("keep", "hold/kept", [put(0, 1, keep=2), put(1.5, 2, "EXISTS", keep=9), put(6, 3)], {}),
        (None, "churn/churn", base + [offline(4)], shares),
        (None, "plain/churn", base + [miss(4)], shares),
        (None, "churn/pinned", [put(0, 1, pin=True), miss(6)], shares | {"forgets": [(4, 5)]}),
        (None, "plain/lasting", [put(0, 1, keep=99, copies=1), offline(30, who="without n1#2")], shares),
        ("share", "keep/calm", base + [miss(4)], shares),
        ("late pin", "plain/pinned", [put(0, 1, pin=True), miss(6)], shares | {"forgets": [(4, 5)]}),
        ("keep", "plain/lasting", [put(0, 1, keep=99, copies=2), miss(6)], shares | {"wrecks": [(4, 5)]}),
        ("keep left with a lender", "churn/lasting", [put(0, 1, keep=99), offline(4)], shares),
        ("protected copy", "plain/lasting", [put(0, 1, keep=99, copies=2), offline(30, who="without n1#2")], shares),
        ("needless declined keep", "plain/lasting", [put(4, 1, "DECLINED", keep=9, note="limit")], shares),
        ("pin limit", "keep/hot", base, polls({}, {"pinned": 3})),
        ("busy keep", "hold/kept", [put(0, 1), put(0.5, 2, "BUSY", keep=9)], {}),
        ("phantom", "hold/keptpack", [op("cover", 4, "COVERED", keep=9)], {}),
        ("late pin", "churn/pinpack", base + [op("cover", 4, "COVERED", pin=True), miss(6)], {}),
        ("pin ended by a save", "churn/pinpack", [put(0, 1, pin=True), put(4, 2), miss(6)], fault("kill", "node")),
        ("stale", "other+/pack", base + [hit(6, 1)], {"purges": [(4, 5, "REMOVED")]}),
        ("keep limit", "keep/hot", base, polls(dict(kept=1, keep_limit=2), dict(kept=3, keep_limit=2))),
        (
            "one rack",
            "keep/solo",
            [op("save", 4, "SAVED", 1), hit(30, 1, who="rack r0#2"), down(30, who="rack r0#2")],
            calm,
        ),
        ("one rack", "keep/solo", [op("save", 4, "SAVED", 1), down(30, who="rack r0#2")], calm),
        (None, "keep/solo", [op("save", 4, "SAVED", 1), down(30, who="rack r0#2"), hit(32, 1, who="rack r1#3")], calm),
        ("bytes", "keep/hot", base + [hit(4, 9)], {}),
        ("bytes", "keep/hot", base + [hit(4, 1, complaint="wrong bytes")], {}),
        ("refused but stored", "keep/hot", base + [put(4, 2, "EXISTS"), hit(6, 2)], {}),
        ("refused but stored", "keep/hot", [put(4, 2, "DECLINED"), hit(6, 2)], {}),
        ("refused but stored", "keep/never", [put(4, 2, "UNAVAILABLE"), hit(6, 2)], {}),
        ("stale", "keep/hot", base + [remove(4), hit(6, 1)], {}),
        ("stale", "keep/hot", base + [put(4, 2), hit(6, 1)], {}),
        ("stale", "keep/hot", base + [put(4, 2, "UNAVAILABLE"), hit(6, 2), hit(8, 1)], {}),
        ("stale", "keep/hot", [put(0, 1, "UNAVAILABLE"), put(2, 2), remove(4), hit(6, 1)], {}),
        ("stale", "other/hot", base + [hit(6, 1)], {"purges": [(4, 5, "REMOVED")]}),
        ("stale", "keep/hot", base + [remove(4), hit(9, 1)], {"wipes": [(6, 7)]}),
        ("stale", "keep/hot", base + [remove(4), op("held", 2, "HIT", 1, second=(6, 3), takes=5)], {}),
        ("held", "keep/hot", base + [remove(4), put(6, 2), op("held", 2, "HIT", 2, second=(8, 3), takes=7)], {}),
        ("false miss", "churn/churn", base + [miss(4), hit(6, 1)], {}),
        ("lost", "keep/hot", base + [miss(4)], {}),
        ("lost", "keep/hot", base + [miss(4, "exists")], {}),
        ("lost", "keep/hot", base + [remove(4, "MISS")], {}),
        ("lost", "keep/two", base + [miss(6)], {"wrecks": [(4, 5)]}),
        ("lost", "keep/ttl2", [put(0, 1, takes=0.1), miss(1)], {}),
        ("miss while replaced", "keep/hot", base + [put(4, 2), miss(4.5)], fault("freeze", "node")),
        ("phantom", "keep/hot", base + [remove(4), put(6, 2, "EXISTS")], {}),
        ("phantom", "keep/hot", base + [remove(4), remove(6)], {}),
        ("phantom", "keep/hot", [op("exists", 1, "THERE")], {}),
        ("busy", "keep/once", [put(0, 1, "BUSY")], {}),
        ("overwritten", "keep/hot", base + [put(4, 2)], {}),
        ("ttl", "keep/ttl", base + [hit(5, 1)], {}),
        ("evicted with no put", "still/fixed", base + [miss(4)], {}),
        ("pin", "churn/pin", base + [miss(4)], {}),
        ("late pin", "churn/latepin", base + [put(4, 2, "EXISTS", pin=True), miss(6)], {}),
        ("deadline", "keep/hot", base + [hit(4, 1, timeout=0.1)], {}),
        ("no cause", "keep/hot", [op("get", 1, "UNAVAILABLE")], {}),
        ("needless declined", "keep/chain", [put(4, 1, "DECLINED")], calm),
        ("needless declined", "keep/chain", [put(4, 1, "DECLINED", note="the block before it")], calm),
        (None, "churn/chain", [put(4, 1, "DECLINED", note="the block before it")], calm),
        (None, "keep/chain", base + [remove(4), orphan(6)], calm),
        ("needless declined", "keep/chain", base + [orphan(4), remove(6)], calm),
        (None, "keep/packttl", [put(3.1, 1, takes=0.1), orphan(6)._replace(parent="keep/packttl/0")], calm),
        (
            "needless declined",
            "keep/packttl",
            [put(3.1, 1, takes=0.1), orphan(3.5)._replace(parent="keep/packttl/0")],
            calm,
        ),
        ("needless declined", "keep/chain", base + [remove(4), put(5.1, 2, takes=0.5), orphan(6)], calm),
        ("unavailable in calm", "keep/hot", base + [down(4)], calm),
        ("unavailable in one fault", "keep/two", base + [down(4)], fault("kill", "node")),
        ("unavailable at the end", "keep/hot", base + [down(4, who="sweep#2")], {}),
        ("too few copies", "keep/two", base + [down(4, who="without n1#2")], {}),
        ("no witness", "keep/hot", base + [remove(4)], {"no_nodes": [(3, 6)]}),
        ("served while lost", "keep/hot", base + [hit(5, 1)], fault("lose_history", None, lost=(4, 8))),
        ("election", "keep/hot", base, calm | polls({}, {"epoch": 2})),
        ("quota", "keep/hot", base, polls({}, {"used": 10})),
        ("dropped", "keep/hot", base, polls({}, {"lost": 1})),
    ]
    wrong = [
        (want, got, ops)
        for want, kind, ops, more in cases
        if (
            want not in (got := rules(f"{kind}/0", ops, QUIET | more))
            if want
            else (got := rules(f"{kind}/0", ops, QUIET | more))
        )
    ]
    others = {
        "saved after declined": "saved after declined"
        in rules("keep/chain/0", [], QUIET, [[op("save", 0, "DECLINED", 1), op("save", 0, "SAVED", 2)]])
    }
    saved, looked = (
        op("save", 0, "SAVED", 1, takes=0.01),
        [op("exists", 0.02, it, takes=0.01) for it in ("MISS", "THERE")],
    )
    others["chain"] = "chain" in rules("plain/floodtalk/0", [], QUIET | shares, [[saved], looked])
    extent = lambda offset: {"namespace": "n", "offset": offset, "length": 8, "object": str(offset)}
    others["overlap"] = checker.overlapping([extent(0), extent(7)]) and not checker.overlapping([extent(0), extent(8)])
    with tempfile.NamedTemporaryFile() as file:
        values.make_pools(file.name), values.open_pools(file.name)
    name = next(it for at in range(99) if values.size_of(it := f"keep/chain/{at}", 0) > 5 * values.BLOCK)
    good, block = values.value(name, 7), values.BLOCK
    size, joined = len(good), lambda *parts: np.concatenate(parts)
    half = lambda body: joined(good[:block], body[block : 2 * block], values.marked(size - 2 * block))
    assert values.inspect(name, good, size) == values.inspect(name, half(good), None) == (7, None)
    spoilt = {
        "a flipped bit": (joined(good[:-1], good[-1:] ^ 1), size),
        "swapped blocks": (joined(good[block : 2 * block], good[:block], good[2 * block :]), size),
        "a wrong size": (good, size - 1),
        "a byte past the object": (joined(good, good[:1] * 0), size),
        "two values mixed": (half(values.value(name, 8)), None),
        "the other key space's value": (values.value("keep+" + name[4:], 7), size),
        "another group's value": (values.value(values.in_group(name, 1), 7), size),
        "another tenant's block": (half(values.value("other/big/0", 7)), None),
        "one stray byte": (joined(values.marked(size - 1), good[-1:] ^ 1), None),
    }
    others |= {what: values.inspect(name, *it)[1] for what, it in spoilt.items()}
    # A load that ends when only its last chunk has come, and that is too short to name a version. Each version has a size of its own.
    short = 0
    for tenant, over in itertools.product(("keep", "keep+"), (1, 7, 8, 200)):
        name = f"{tenant}/churn/0"
        version = next(
            it for it in itertools.count(1 << 32) if values.size_of(name, it) == values.chunk_of(name) + over
        )
        last = values.value(name, version)[-over:]

        def flags(tail, put_at=0):
            seen, complaint = values.inspect(
                name, joined(values.marked(values.chunk_of(name)), tail, values.marked(9000)), None
            )
            return rules(name, [put(put_at, version), down(4, version=seen, complaint=complaint)], QUIET)

        wrong += [f"a right last chunk of {over} bytes in {tenant}"] * bool(flags(last))
        spoilt = {
            "a flipped bit": flags(joined(last[:-1], last[-1:] ^ 1)),
            "a byte too many": flags(joined(last, last[:1] * 0)),
            "a later value": flags(last, 9),
        }
        others |= {f"{what} in a last chunk of {over} bytes in {tenant}": "bytes" in it for what, it in spoilt.items()}
        short += 1
    wrong += [what for what, was_caught in others.items() if not was_caught]
    planted = sum(bool(case[0]) for case in cases) + len(others)
    print(
        f"self-test failed: {wrong}"
        if wrong
        else f"self-test: caught all {planted} planted violations, and passed the {sum(not case[0] for case in cases) + short} good records"
    )
    return int(bool(wrong))


def doctor_shares(record, facts):
    """Spoils the last answer for blocks of each kind, under the run's own faults. Some of them must be caught."""
    plans = [("keep", "/lasting/", "sweep", "MISS"), ("protected copy", "/lasting/", "without", "UNAVAILABLE")]
    plans += [("late pin", "/pinned/", "sweep", "MISS")] * (not facts["wrecks"])
    plans += [("share", "/calm2/", "sweep", "MISS")] * (facts["shape"]["fit"] != "loose")
    plans += [("keep left with a lender", "churn/lasting/", "sweep", "UNAVAILABLE")] * bool(facts["leaves"])
    world, caught = checker.World(facts), {}
    for rule, kind, who, status in plans:
        spoilt = (
            (
                name,
                [
                    op._replace(status=status, version=None, note="offline")
                    if op.who.startswith(who) and op.status == "HIT"
                    else op
                    for op in ops
                    if who != "sweep" or not op.who.startswith("without")
                ],
            )
            for name, ops in record.keys.items()
            if kind in name
        )
        flags = (it for name, ops in spoilt for it in checker.check_key(name, ops, world, collections.Counter()))
        caught[rule] = any(it[0] == rule and it[1].note == "offline" for it in flags)
    return caught


def doctor(record, facts):
    """Changes one answer at a time in a real record: {what: whether it was caught}."""
    if facts["shape"]["mode"] == "shares":
        return doctor_shares(record, facts)
    facts, caught = copy.copy(facts) | dict(problems=[], wrecks=[], wipes=[], shape={"mode": "strict"}), {}
    name = max((it for it in record.keys if it.startswith("keep/two/")), key=lambda it: len(record.keys[it]))
    ops = record.keys[name]
    hits, before = (
        sorted((op for op in ops if op.kind == "get" and op.status == "HIT"), key=lambda op: op.start),
        rules(name, ops, facts),
    )
    changed = lambda old, **fields: (
        rules(name, [op._replace(**fields) if op is old else op for op in ops], facts) - before
    )
    caught["an earlier value"] = "stale" in changed(hits[-1], version=hits[0].version)
    caught["a value never put"] = "bytes" in changed(hits[-1], version=1)
    middle = next(
        b for a, b, c in zip(hits, hits[1:], hits[2:]) if a.version == c.version and a.end < b.start and b.end < c.start
    )
    caught["a false miss"] = "false miss" in changed(middle, status="MISS", version=None)
    caught["a declined put that stored"] = "refused but stored" in changed(
        next(op for op in ops if op.kind == "put" and op.version == middle.version), status="DECLINED"
    )
    caught["a late return"] = "deadline" in changed(hits[-1], who="w9#0", end=hits[-1].start + hits[-1].timeout + 1)
    name, ops = next(
        it
        for it in record.keys.items()
        if "/once" in it[0] and it[1][0].status == "SAVED" and it[1][0].end < it[1][-1].start and len(it[1]) > 1
    )
    caught["a lost object"] = "lost" in rules(
        name, [ops[0], ops[-1]._replace(kind="get", status="MISS", version=None, second=None)], facts
    )
    caught["a needless BUSY"] = "busy" in rules(name, [ops[0]._replace(status="BUSY")], facts)
    if further := [it for it in record.keys if it.startswith("keep@")]:
        caught["a remove that missed a group"] = any(
            "stale"
            in rules(
                name,
                [op._replace(status="CLEARED") if op.status == "UNLISTED" else op for op in record.keys[name]],
                facts,
            )
            for name in further
        )
        # Each of these says that something emptied a group earlier than it did, so its values would have outlived that.
        middle = sum(facts["calm"][-1]) / 2
        purged = facts | dict(purges=[(middle, middle, "REMOVED")])
        caught["a purge that missed a group"] = any(
            "stale" in rules(name, ops, purged) for name, ops in record.keys.items() if name.startswith("other@")
        )
        for group, it in facts["retirements"].items():
            early = facts | dict(retirements={group: it | dict(stopped=[it["began"] - 3] * 2)})
            caught["a successor with old values"] = any(
                "stale" in rules(name, record.keys[name], early) for name in further
            )
    for name, ops in record.keys.items():
        looks = (
            b
            for a in ops
            if a.keep and a.status == "SAVED"
            for b in ops
            if b.status == "THERE" and a.end < b.start and b.end < a.start + a.keep
        )
        if (
            "/kept" in name
            and not name.startswith("other")
            and not any(op.kind == "remove" for op in ops)
            and (look := next(looks, None))
        ):
            caught["an evicted keep"] = "keep" in rules(
                name, [op._replace(status="MISS") if op is look else op for op in ops], facts
            )
            break
    return caught

"""Decides from a record whether the promises were kept. A rule flags only what no order of the calls could explain."""

import bisect
import collections
import gc
import glob
import itertools
import json
import math
import os

from values import PIECE, family, group_of, is_piece_of, tenant_of

INF = math.inf
#: `kind` is put, save, remove, purge, or a read. `second` is when the read of a held location began.
#: `parent` names the block before one that a save offered.
Op = collections.namedtuple(
    "Op",
    "kind who start end status version timeout note complaint second pin keep copies parent",
    defaults=(None, 1.0, None, None, None, False, None, None, None),
)
Record = collections.namedtuple("Record", "keys calls stalls troubles counts")
#: With several groups, a remove has an op for each. One that was `REMOVED` is `CLEARED` in all that its worker listed, since only
#: some may have held the key, and is `UNLISTED` in the others.
PUTS, BODIES, REFUSED = ("put", "save"), ("get", "load", "part", "held"), ("EXISTS", "BUSY", "DECLINED", "SHED")
PATIENT = 5.0
#: These rules bound a wait, so a machine that is short of CPU can break them.
TIMED = ["deadline", "unavailable in calm", "unavailable in one fault", "election", "recovery", "handover", "drain"]
TIMED += ["needless declined", "needless declined keep"]
PROMISES = {
    "bytes": "P1 P2 P3 P7 P8 P24 P25 P81 P92 P97 P150",
    "refused but stored": "P17 P18 P33",
    "stale": "P13 P16 P19 P20 P52 P91 P128",
    "held": "P28 P29",
    "false miss": "P16 P23",
    "lost": "P9 P14 P21 P34 P41 P42 P44 P47 P59 P60 P68 P126 P133",
    "miss while replaced": "P14 P173",
    "phantom": "P17 P19 P27",
    "busy": "P17 P167",
    "overwritten": "P17",
    "ttl": "P30",
    "pin": "P32",
    "late pin": "P32 P174",
    "pin ended by a save": "P32 P175",
    "saved after declined": "P18",
    "needless declined": "P18 P169",
    "deadline": "P78",
    "no cause": "P77",
    "unavailable in calm": "P41 P45 P90",
    "unavailable in one fault": "P34 P41 P71 P72 P97",
    "unavailable at the end": "P44 P59",
    "too few copies": "P33 P34",
    "no witness": "P50",
    "served while lost": "P52",
    "election": "P48",
    "quota": "P36",
    "dropped": "P14",
    "overlap": "P4 P5 P124",
    "recovery": "P41 P44 P45 P46",
    "exit": "P77 P161",
    "drain": "P126",
    "handover": "P133 P134",
    "erase": "P129 P130",
    "cache size": "P95",
    "check": "P125",
    "history": "P52",
    "clone": "P63",
    "evicted with no put": "P14 P37 P59",
    "membership": "P132",
    "keep": "P207 P208 P209 P215 P216",
    "busy keep": "P211",
    "keep limit": "P212 P218",
    "keep never ends": "P217",
    "plaintext": "P219",
    "one rack": "P226",
    "share": "P36 P269",
    "keep left with a lender": "P213 P216",
    "protected copy": "P215 P216",
    "pin limit": "P176",
    "chain": "P39 P177",
    "needless declined keep": "P210",
    "copies apart": "P33 P227",
    "seats": "P182 P228",
    "run size": "P194 P201",
    "block count": "P9 P196 P205",
    "room leaks": "P36 P37 P167 P212",
    "choice": "docs/groups.md",
}


def read_record(folder, facts):
    record = Record(collections.defaultdict(list), [], collections.defaultdict(list), [], collections.Counter())
    lives, deaths = ({int(life): it for life, it in facts[what].items()} for what in ("lives", "deaths"))
    for path in glob.glob(f"{folder}/*.history"):
        life, begun = int(os.path.basename(path).split(".")[0]), {}
        who = f"{lives[life]['name']}#{life}"

        def change(begin, end, statuses, cause):
            kind, start, timeout, names, versions, pin, keep, head, copies = begin
            if len(statuses) != len(names):
                record.troubles.append(("P26", end, f"{len(statuses)} answers for {len(names)} keys"))
            ops = [
                Op(
                    kind,
                    who,
                    start,
                    end,
                    status,
                    version,
                    timeout,
                    cause if status in ("UNAVAILABLE", "DECLINED") else None,
                    pin=pin,
                    keep=keep,
                    copies=copies,
                    parent=parent if kind == "save" else None,
                )
                for version, status, parent in zip(versions, statuses, (head[-1:] or [None]) + names)
            ]
            record.calls.append((names, ops))
            # A keep or a pin also covers the blocks before it, whatever the call said of those.
            last = max((at for at, it in enumerate(statuses) if it in ("SAVED", "EXISTS")), default=-1)
            for name in head + names[:last] if kind == "save" and (keep or pin) and last >= 0 else ():
                record.keys[name].append(Op("cover", who, start, end, "COVERED", pin=pin, keep=keep))

        for line in open(path):
            try:
                what, *row = json.loads(line)
            except ValueError:
                continue  # torn by a kill
            if what == "begin":
                begun[row[0]] = row[1:]
            elif what == "end":
                change(begun.pop(row[0]), *row[1:])
            elif what == "read":
                kind, start, end, timeout, rows, second = row
                second = tuple(second) if kind == "held" else second
                ops = [
                    Op(kind, who, start, end, status, version, timeout, note, complaint, second)
                    for _, status, version, complaint, note in rows
                ]
                record.calls.append(([it[0] for it in rows], ops))
            elif what == "stall":
                record.stalls[who].append(row)
            elif what == "count":
                record.counts[row[0]] += row[1]
            else:
                record.troubles.append((row[0], row[1], f"{who}: {row[2]}"))
        for begin in begun.values():
            change(begin, deaths.get(life, INF), ["UNAVAILABLE"] * len(begin[3]), "killed")
    for names, ops in record.calls:
        for name, op in zip(names, ops):
            record.keys[name].append(op)
    return record


def meets(spans):
    """Gives a test of whether any of the spans meets a given one."""
    spans = sorted(tuple(it[:2]) for it in spans)
    starts, ends = [it[0] for it in spans], list(itertools.accumulate((it[1] for it in spans), max))
    return lambda start, end: (at := bisect.bisect_right(starts, end)) > 0 and ends[at - 1] >= start


def latest_before(ops):
    """Gives, of the ops that ended before a time, the one that began last."""
    ops = sorted(ops, key=lambda op: op.end)
    ends, best = [op.end for op in ops], list(itertools.accumulate(ops, lambda a, b: b if b.start > a.start else a))
    return lambda time: best[at - 1] if (at := bisect.bisect_left(ends, time)) else None


def first_after(ops):
    """Gives, of the ops that began after a time and are not about one version, the one that ended first."""
    ops, bests, best = sorted(ops, key=lambda op: op.start), [()], ()
    for op in reversed(ops):
        first, *rest = sorted((op, *best), key=lambda it: it.end)
        bests.append(best := (first, *[it for it in rest if it.version != first.version][:1]))
    starts = [op.start for op in ops]
    return lambda time, but: next(
        (it for it in bests[len(ops) - bisect.bisect_right(starts, time)] if it.version != but), None
    )


class World:
    """What the faults excuse."""

    def __init__(self, facts):
        faults, self.facts, self.mode = facts["faults"], facts, facts["shape"]["mode"]
        of = lambda test, after=0: meets((it["start"], it["end"] + after) for it in faults if test(it))
        is_sole = facts["shape"].get("masters") == 1
        harmless = lambda it: it["kind"] in ("purge", "quota", "drain", "spoil_cache", "snapshot")
        self.delayed = of(lambda it: not harmless(it) and (it["kind"], it["role"]) != ("kill", "worker"), 4)
        self.may_hide = meets(
            [(it["start"], it["end"] + 4) for it in faults if not harmless(it) and it["role"] != "worker"]
            + [(it["start"] - 1, it["end"] + 1) for it in facts["polls"] if it["hidden"]]
        )
        self.outage = of(
            lambda it: (
                it["kind"].startswith(("lose_", "blackout"))
                or is_sole
                and (it["kind"] == "kill_two" or "m0" in it["victims"])
            ),
            4,
        )
        self.wiped, self.wrecked = meets(facts["wipes"]), meets(facts["wrecks"])
        self.purges = [Op("purge", "operator", start, end, status) for start, end, status in facts["purges"]]
        self.retirements = {int(group): it for group, it in facts.get("retirements", {}).items()}
        self.left, self.forgot = meets(facts["leaves"]), meets(facts["forgets"])
        self.near_pin_limit = collections.defaultdict(lambda: meets([]))
        for name in facts["shape"].get("shares", ()):
            polls = [(poll, it) for poll in facts["polls"] if (it := poll["tenants"].get(name))]
            self.near_pin_limit[name] = meets(
                (poll["start"] - 5, poll["end"] + 5) for poll, it in polls if it["pinned"] > 0.9 * it["keep_limit"]
            )

    def purges_of(self, name):
        """No purge need reach a retired group. Its successor is empty, as if every tenant had been purged there."""
        purges = self.purges * (tenant_of(name) == "other")
        if not (it := self.retirements.get(group_of(name))):
            return purges
        missed = lambda op: op.end > it["began"] and op.start < it["succeeded"]
        return [op for op in purges if not missed(op)] + [
            *(op._replace(status="UNAVAILABLE") for op in purges if missed(op)),
            Op("purge", "successor", *it["stopped"], "REMOVED"),
        ]

    def may_evict(self, tenant):
        if self.mode == "shares":
            return tenant not in ("still", "keep") or self.facts["shape"]["fit"] == "loose"
        return tenant in ("churn", "hold") or self.mode == "full"

    def lends(self, tenant):
        return tenant in self.facts["shape"].get("lent_by", ())

    def is_calm(self, op):
        return any(start < op.start and op.end < end for start, end in self.facts["calm"])

    def may_keep_on_lent(self, tenant):
        """docs/keep.md allows it if the nodes can keep no more."""
        return tenant == "hold" and self.facts["shape"].get("fit") == "lent"

    def has_left(self, name, op):
        """Whether the object may be on the disk of a lender that has left. check_keeps judges those that are kept."""
        return self.lends(tenant_of(name)) and self.left(0, op.end) and "offline" in (op.note or "")


def check_key(name, ops, world, checked):
    """Yields (rule, op, evidence). Every put has a version of its own, which is stored at most once."""
    it, tenant = family(name), tenant_of(name)
    attempts = [op for op in ops if op.kind in PUTS]
    puts = {
        op.version: op
        for op in attempts
        if (op.status not in REFUSED or op.keep and op.status == "DECLINED") and (it.copies < 8 or op.status == "SAVED")
    }
    removes = [op for op in ops if op.kind == "remove"] + world.purges_of(name)
    hits = []
    for op in ops:
        if op.kind in BODIES:
            checked["bytes"] += op.status == "HIT" or op.version is not None
            checked["failed reads' buffers"] += op.status != "HIT"
            looked_by = op.second[1] if op.kind == "held" else op.end
            if op.complaint and op.complaint.startswith(PIECE):
                checked["short last chunks"] += 1
                if not any(
                    put.start <= looked_by and is_piece_of(name, version, op.complaint) for version, put in puts.items()
                ):
                    yield "bytes", op, "foreign bytes after a failed read"
            elif op.complaint:
                yield "bytes", op, op.complaint
            elif op.version is None:
                continue
            elif op.version not in puts:
                refused = [other for other in attempts if other.version == op.version]
                yield "refused but stored" if refused else "bytes", op, refused or "no put had this version"
            elif puts[op.version].start > looked_by:
                yield "held" if op.kind == "held" else "bytes", op, ("a later value", puts[op.version])
            elif op.status == "HIT":
                hits.append(op._replace(end=looked_by))
                checked["held"] += op.kind in ("held", "part")
        elif op.kind in PUTS:
            checked["refused but stored"] += op.version not in puts
            if it.copies == 8 and op.status == "SAVED":
                yield "too few copies", op, "saved with more copies than hosts"

    # known[v]: v had been stored by then. gone[v]: the first proof that it was there no longer.
    known = {version: op.end if op.status == "SAVED" else INF for version, op in puts.items()}
    last_seen = {}
    for op in hits:
        known[op.version], last_seen[op.version] = (
            min(known[op.version], op.end),
            max(last_seen.get(op.version, 0), op.start),
        )
    stored = [op._replace(end=known[version]) for version, op in puts.items() if known[version] < INF]
    misses = [op for op in ops if op.status == "MISS"]
    lives = sorted((known[version], seen, version) for version, seen in last_seen.items())
    since, longest = (
        [life[0] for life in lives],
        list(itertools.accumulate(lives, lambda a, b: b if b[1] > a[1] else a)),
    )
    false = set()
    for op in misses:  # one value was seen both before and after it
        checked["false miss"] += 1
        if (at := bisect.bisect_left(since, op.start)) and longest[at - 1][1] > op.end:
            false.add(op)
            yield "false miss", op, ("a later read hit", puts[longest[at - 1][2]])
    emptied = [
        op._replace(version=None)
        for op in misses + [op for op in removes if op.status in ("REMOVED", "CLEARED")]
        if op not in false
    ]
    proof, next_stored, gone = first_after(stored + hits + emptied), first_after(stored), {}
    for version, op in puts.items():
        gone[version] = min(
            filter(None, [proof(known[version], version), next_stored(op.end, version)]),
            key=lambda it: it.end,
            default=None,
        )
    life = it.ttl and math.ceil(it.ttl) + 1.1 + any(op.keep == it.ttl for op in attempts)  # E37
    for op in hits:
        checked["stale"] += 1
        # read_into and read_prefix look their keys up again.
        start = op.second[0] if op.kind == "held" else op.second or op.start
        if gone[op.version] and gone[op.version].end < start:
            yield "stale", op, ("gone by", gone[op.version], "stored by", puts[op.version])
        if it.ttl and not world.outage(puts[op.version].start, start):
            checked["ttl"] += 1
            if start > known[op.version] + life:
                yield "ttl", op, puts[op.version]

    def held_until(version, op):
        expiry = op.end + life if it.ttl and not world.outage(op.start, op.end + life) else INF
        return min(gone[version].end if gone[version] else INF, expiry)

    may_hold = meets((op.start, held_until(version, op)) for version, op in puts.items())
    may_hold_unexpired = meets((op.start, gone[version].end if gone[version] else INF) for version, op in puts.items())
    reserved_until = lambda op: (
        op.end
        if op.status == "SAVED"
        else op.end + 0.5
        if op.note == "killed"
        else max(op.end, op.start + op.timeout) + 0.75
    )
    for op in ops:
        if (
            op.status in ("EXISTS", "THERE", "REMOVED")
            or op.kind == "cover"
            and op.keep
            or op.status == "HIT"
            and op.version is None
        ):
            checked["phantom"] += 1
            if not may_hold(op.start, op.end):
                yield (
                    "ttl" if may_hold_unexpired(op.start, op.end) else "phantom",
                    op,
                    "the key could hold nothing then",
                )
        elif op.status == "BUSY":
            checked["busy"] += 1
            if op.keep:
                yield "busy keep", op, None
            slack = 60 if world.delayed(op.start - 6, op.end) else 0
            if not any(
                other is not op and other.start < op.end and reserved_until(other) + slack > op.start
                for other in attempts
            ):
                yield (
                    "busy",
                    op,
                    (
                        "no other put was under way; the last was",
                        max(
                            (o for o in attempts if o is not op and o.start < op.end),
                            key=lambda o: o.start,
                            default=None,
                        ),
                    ),
                )

    # An unanswered remove can land late, but only on an object whose put began before it gave up. An unanswered purge can land on any.
    removing = meets(
        (op.start, op.end + 40 * (op.kind == "purge" and op.status != "REMOVED"))
        for op in removes
        if op.status not in ("MISS", "UNLISTED")
    )
    replacing = meets((op.start, min(known[version], op.end + 3)) for version, op in puts.items())
    grants = [op for op in ops if op.status in ("SAVED", "EXISTS", "COVERED") and (op.keep or op.pin)]
    grants.sort(key=lambda op: op.start)
    yield from check_keeps(name, ops, grants, list(puts.values()), removing, world, checked)
    if not it.pin and world.may_evict(tenant):
        return
    last_stored, last_pin = latest_before(stored), latest_before(op for op in grants if op.pin)
    for op in ops:
        is_overwrite = op.kind in PUTS and op.status in ("SAVED", "EXISTS")
        if (
            op.status not in ("HIT", "THERE", "MISS", "REMOVED")
            and not is_overwrite
            or not (put := last_stored(op.start))
        ):
            continue
        if (
            removing(put.start, op.end)
            and op.status != "REMOVED"
            or world.wiped(put.start, op.end)
            or it.copies == 1
            and world.wrecked(put.start, op.end)
        ):
            continue
        if (
            world.lends(tenant)
            and world.forgot(put.start, op.end)
            or it.pin
            and world.near_pin_limit[tenant](0, op.end)
        ):
            continue
        if it.ttl and op.end >= put.start + it.ttl:
            continue
        if (
            it.pin == "late"
            and not put.pin
            and not ((pin := last_pin(op.start)) and pin.start > put.end and not replacing(put.end + 1e-6, op.end))
        ):
            held = pin and last_stored(pin.end + 1e-6)
            if (
                op.status == "MISS"
                and held
                and pin.end < put.start
                and not removing(held.start, op.end)
                and not world.wiped(held.start, op.end)
                and not world.wrecked(held.start, op.end)
            ):
                yield "pin ended by a save", op, ("pinned by", pin, "saved again by", put)
            continue
        if is_overwrite:
            if not world.may_hide(op.start, op.end) and not it.pin:
                checked["overwritten"] += 1
                if op.status == "SAVED":
                    yield "overwritten", op, ("the key held", put)
            continue
        if op.kind in ("held", "part") and replacing(op.start, op.end):  # a location is of one object, not of its key
            continue
        rule = "evicted with no put" if tenant == "still" else {None: "lost", "now": "pin", "late": "late pin"}[it.pin]
        rule = "share" if world.mode == "shares" and not it.pin else rule
        checked[rule] += 1
        if op.status == "MISS" and op not in false:
            yield (
                "miss while replaced" if op.kind in BODIES and replacing(op.start, op.end) else rule,
                op,
                ("saved by", put),
            )


def check_keeps(name, ops, grants, puts, removing, world, checked):
    """A kept block is never evicted, and lies on a node. A kept or pinned one keeps its two copies, whoever saves it again."""
    tenant, keeps = tenant_of(name), [op for op in grants if op.keep]
    has_two = lambda grant: all((op.copies or family(name).copies) > 1 for op in puts if op.start < grant.end)
    for op in ops if grants else ():
        if op.kind in ("held", "part", "cover", "remove"):
            continue
        first = bisect.bisect_left(
            grants,
            True,
            key=lambda k: k.start > op.end or not removing(k.start, op.end) and not world.wiped(k.start - 20, op.end),
        )
        standing = [k for k in grants[first:] if k.end < op.start]
        covering = [
            k
            for k in standing
            if k.keep and op.end < k.start + k.keep and (not world.wrecked(k.start - 20, op.end) or has_two(k))
        ]
        if op.status == "UNAVAILABLE":
            if "offline" not in (op.note or ""):
                continue
        elif op.status not in ("HIT", "THERE", "MISS", "SAVED"):
            continue
        if (
            world.may_keep_on_lent(tenant)
            and world.left(0, op.end)
            and (op.status == "UNAVAILABLE" or world.forgot(0, op.end))
        ):
            covering = []
        if op.who.startswith("without"):
            pins = [
                k
                for k in standing
                if k.pin and k.kind != "cover" and not world.lends(tenant) and not world.wrecked(0, op.end)
            ]
            if doubled := [k for k in covering + pins if has_two(k)]:
                checked["protected copy"] += 1
                if op.status == "UNAVAILABLE":
                    yield "protected copy", op, ("given two copies by", doubled[-1])
        elif (
            covering
            and world.lends(tenant)
            and world.left(0, op.start)
            and (world.is_calm(op) or op.who.startswith("sweep"))
        ):
            checked["keep left with a lender"] += 1
            if op.status == "UNAVAILABLE":
                yield "keep left with a lender", op, ("kept by", covering[-1])
        if op.status == "UNAVAILABLE":
            continue
        checked["keep"] += bool(covering)
        checked["misses after a keep's end"] += (
            not covering and op.status == "MISS" and any(k.end < op.start for k in keeps) and not removing(0, op.end)
        )
        if covering and (op.status == "MISS" or op.status == "SAVED" and not world.may_hide(op.start, op.end)):
            yield "keep", op, ("kept by", covering[-1])


def check_chains(record, world, checked):
    """Straight after a save, its new blocks are not there without the earlier ones, which its worker had just loaded.

    Other workers' puts can evict those between the load and the save, so one save in a thousand is let off.
    """
    broken = []
    saves = {(ops[0].who, names[-1]): ops for names, ops in record.calls if ops and ops[0].kind == "save"}
    for names, ops in record.calls if world.mode == "shares" else ():
        if (
            not ops
            or ops[0].kind != "exists"
            or "talk/" not in names[0]
            or not (save := saves.get((ops[0].who, names[-1])))
        ):
            continue
        start, end = save[0].start, ops[0].end
        is_purged = any(it.start < end and it.end + 40 * (it.status != "REMOVED") > start - 1 for it in world.purges)
        if (
            all(it.status == "SAVED" for it in save)
            and end - start < 0.2
            and not is_purged
            and not world.forgot(start - 1, end)
        ):
            checked["chain"] += 1
            if ops[-1].status == "THERE" and any(it.status == "MISS" for it in ops):
                broken.append(("chain", start, (names[-1], save[-1], "".join(it.status[0] for it in ops))))
    checked["broken chains"] = len(broken)
    return broken if len(broken) * 1000 > checked["chain"] else []


def is_overload(op):
    return op.note is not None and (
        "could not finish the transfer in time" in op.note or "did not finish in time" in op.note
    )


def is_replaced(op):
    return op.note is not None and "another value during the read" in op.note


def may_be_removed(ops, during):
    """Whether a remove among a key's `ops` may be the last thing that happened to it, at some time in another op."""
    stored = max((it.start for it in ops if it.status in ("SAVED", "EXISTS") and it.end < during.start), default=-INF)
    return any(it.kind == "remove" and it.start < during.end and it.end > stored for it in ops)


def may_have_expired(name, ops, during):
    stored = max((it.start for it in ops if it.status == "SAVED" and it.end < during.start), default=INF)
    return bool(family(name).ttl) and stored + family(name).ttl < during.end


def check_calls(record, world, checked):
    """Yields (rule, name, op, evidence) for the rules that are about one call."""
    facts, mode = world.facts, world.mode
    is_slow = mode == "full" or "bandwidth" in facts["shape"].get("node_args", "")
    within = lambda spans, op: next((it for it in spans if it[0] < op.start and op.end < it[1]), None)
    singles = [
        (it["start"] + 0.2, it["end"], it)
        for it in facts["faults"]
        if it["alone"]
        and it["kind"] not in ("wreck", "lose_history", "lose_witnesses", "clone_frozen", "lose_master", "several")
    ]
    lost = [it["lost"] for it in facts["faults"] if "lost" in it]
    stalls = {who: (spans, [it[1] for it in spans]) for who, spans in record.stalls.items()}
    for names, ops in record.calls:
        if not ops or ops[0].note == "killed":
            continue
        op = ops[0]
        who, start = op.who.split("#")[0], op.second[0] if op.kind == "held" else op.second or op.start
        spans, ends = stalls.get(op.who, ((), ()))
        over = op.end - start - op.timeout
        checked["deadline"] += 1
        if over > 0.3:
            over -= sum(
                b - a
                for a, b in itertools.takewhile(
                    lambda it: it[0] < op.end + 0.1, spans[bisect.bisect_left(ends, start) :]
                )
            )
            was_killed_frozen = any(
                it["kind"] in ("freeze", "blink")
                and who in it["victims"]
                and it["start"] < op.end
                and it["end"] > start
                for it in facts["faults"]
            )
            if over > 0.3 and not was_killed_frozen:
                yield "deadline", names[0], op, f"{over:.2f} s late"
        statuses = [it.status for it in ops]
        if op.keep and "DECLINED" in statuses:
            checked["no cause"] += 1
            if not ops[statuses.index("DECLINED")].note:
                yield "no cause", names[0], op, statuses
        if op.kind == "save" and "DECLINED" in statuses:
            checked["saved after declined"] += 1
            if "SAVED" in statuses[statuses.index("DECLINED") :]:
                yield "saved after declined", names[0], op, statuses
        if op.kind in PUTS and not op.keep and op.timeout >= PATIENT and not is_slow and within(facts["calm"], op):
            checked["needless declined"] += 1
            first = next((it for it in ops if it.status == "DECLINED"), op)
            is_cut = "block before it" in str(first.note) and (
                world.may_evict(tenant_of(names[0]))
                or may_be_removed(record.keys.get(first.parent, ()), first)
                or may_have_expired(names[0], record.keys.get(first.parent, ()), first)
            )
            if "DECLINED" in statuses and not is_cut and "/greedy" not in names[0]:  # B760
                yield "needless declined", names[0], ops[statuses.index("DECLINED")], statuses
        if (
            op.keep
            and mode == "shares"
            and not is_slow
            and op.timeout >= PATIENT
            and within(facts["calm"], op)
            and not world.near_pin_limit[tenant_of(names[0])](op.start, op.end)
            and "/greedy" not in names[0]
        ):
            checked["needless declined keep"] += 1
            if "DECLINED" in statuses and not any(
                word in ops[statuses.index("DECLINED")].note for word in ("not stored", "offline")
            ):
                yield "needless declined keep", names[0], ops[statuses.index("DECLINED")], statuses
        if op.kind == "remove" and within(facts["no_nodes"], op):
            checked["no witness"] += 1
            if "REMOVED" in statuses:
                yield "no witness", names[0], op, statuses
        if within(lost, op):
            checked["served while lost"] += 1
            if {"HIT", "THERE", "SAVED", "EXISTS"} & set(statuses):
                yield "served while lost", names[0], op, statuses
        name, failed = next(
            ((name, it) for name, it in zip(names, ops) if it.status == "UNAVAILABLE"), (names[0], None)
        )
        if failed:
            checked["no cause"] += 1
            if not failed.note:
                yield "no cause", name, failed, None
        if who == "sweep" or who.startswith("without"):
            rule = "unavailable at the end" if who == "sweep" else "too few copies"
            checked[rule] += len(ops)
            yield from (
                (rule, name, it, None)
                for name, it in zip(names, ops)
                if it.status == "UNAVAILABLE"
                and not is_overload(it)
                and not is_replaced(it)
                and not world.has_left(name, it)
                and (who == "sweep" or family(name).copies > 1)
            )
            continue
        if (
            op.timeout < PATIENT
            or op.kind == "held"
            or family(name).copies == 8
            or failed
            and (failed.note in ("the call was cancelled", "?") or is_replaced(failed))
        ):
            continue
        if failed and is_slow and (is_overload(failed) or op.kind in PUTS and mode == "full"):
            continue
        # A worker checks for itself that it lists the groups of its file.
        if failed and (world.has_left(name, failed) or mode == "groups" and "no such group" in (failed.note or "")):
            continue
        op = op._replace(start=start)
        if within(facts["calm"], op):
            checked["unavailable in calm"] += 1
            if failed:
                yield "unavailable in calm", name, failed, None
        elif single := next((it[2] for it in singles if it[0] < start < it[1]), None):
            loses_a_disk = single["kind"] != "drain" and any(it[0] in "nl" for it in single["victims"])
            if (
                who in single["victims"]
                and single["kind"] != "drain"
                or loses_a_disk
                and op.kind in BODIES + ("exists", "match", "locate")
                and family(name).copies == 1
            ):
                continue
            # A disk whose link to the primary has closed is silent, and so is a lender's that can't reach it.
            if (
                single["kind"] in ("reset", "from_clients")
                and single["role"] == "master"
                and failed
                and "offline" in failed.note
            ):
                continue
            if (
                single["kind"] in ("from_clients", "from_nodes")
                and single["role"] == "master"
                and start < single["start"] + 8
            ):  # P188
                continue
            if single["role"] == "master" and facts["shape"].get("masters") == 1:
                continue
            checked["unavailable in one fault"] += 1
            if failed and not (failed.note or "").startswith("the answer to the commit was lost"):
                yield (
                    "unavailable in one fault",
                    name,
                    failed,
                    f"{single['kind']} {single['victims']} primary={single.get('primary')} from {single['start']:.2f} to {single['end']:.2f}",
                )


def check_polls(world, checked):
    facts = world.facts
    for start, end in facts["calm"]:
        polls = [it for it in facts["polls"] if start < it["start"] and it["end"] < end]
        checked["election"] += len(polls)
        if len({it["epoch"] for it in polls}) > 1:
            yield "election", start, f"epochs {sorted({it['epoch'] for it in polls})} with no fault"
    changing = meets((it["start"], it["end"] + 1) for it in facts["faults"] if it["kind"] == "quota")
    for before, poll in itertools.pairwise(facts["polls"]):
        is_calm = any(start + 1 < poll["start"] < end for start, end in facts["calm"])
        for name, it in poll["tenants"].items():
            was = before["tenants"].get(name)
            if not was or it["quota"] is None or was["quota"] != it["quota"] or changing(before["start"], poll["end"]):
                continue
            for rule, what, limit in (
                ("quota", "used", it["quota"]),
                ("keep limit", "kept", it["quota"] // 4),
                ("pin limit", "pinned", it["quota"] // 4),
            ):
                checked[rule] += 1
                if (
                    it[what] > max(limit, was[what])
                    and (was[what] <= limit or what != "used")
                    or it[what] > limit
                    and is_calm
                    and what == "used"
                ):
                    yield (
                        rule,
                        poll["start"],
                        f"{name}'s {what} bytes went from {was[what]} to {it[what]}, over the limit of {limit}",
                    )
        checked["dropped"] += 1
        if (
            poll["corrupt"] > before["corrupt"]
            or poll["lost"] > before["lost"]
            and not facts["wrecks"]
            and not facts["wipes"]
        ):
            yield (
                "dropped",
                poll["start"],
                f"status counts {poll['lost']} copies lost and {poll['corrupt']} corrupt, though no disk was harmed",
            )


def check_racks(record, world, checked):
    """A prompt that one worker saved while all was calm lies whole in one rack. Others may have extra copies of its blocks."""
    calm, prompts = world.facts["calm"], collections.defaultdict(list)
    for name, ops in record.keys.items():
        if "/solo/" in name:
            prompts[name.split(".")[0]] += ops
    for stem, ops in prompts.items():
        saves = [op for op in ops if op.kind == "save"]
        start, end = min(op.start for op in saves), max(op.end for op in saves)
        moved = any(it["kind"] in ("drain", "wreck", "clone") and it["end"] > start for it in world.facts["faults"])
        if (
            world.mode in ("strict", "calm")
            and not moved
            and all(op.status == "SAVED" for op in saves)
            and any(a < start and end < b for a, b in calm)
        ):
            racks = {op.who for op in ops if op.who.startswith("rack")}
            checked["one rack"] += bool(racks)
            if racks and not any(all(op.status == "HIT" for op in ops if op.who == who) for who in racks):
                yield "one rack", start, f"no rack has all of {stem}"


def check_choices(record, world, checked):
    """While all is calm, a choice finds a conversation's last turn. A busy machine makes a group late now and then."""
    choices = [ops[0] for _, ops in record.calls if ops and ops[0].kind == "choose" and world.is_calm(ops[0])]
    short = [op for op in choices if op.status == "SHORT"]
    checked["choice"], checked["short choices"] = len(choices), len(short)
    if len(short) * 10 > len(choices):
        yield "choice", short[0].start, f"{len(short)} of {len(choices)} choices missed the last turn"


def overlapping(rows):
    rows = sorted((row["namespace"], row["offset"], row["length"], row["object"]) for row in rows)
    return [(a, b) for a, b in zip(rows, rows[1:]) if a[0] == b[0] and a[1] + a[2] > b[1]]


def check(record, facts):
    """([(rule, time, detail)], how many cases each rule decided)"""
    world, checked = World(facts), collections.Counter()
    found = (
        [tuple(it) for it in facts["problems"] + record.troubles]
        + list(check_polls(world, checked))
        + list(check_racks(record, world, checked))
        + list(check_chains(record, world, checked))
        + list(check_choices(record, world, checked))
    )
    found += [
        (rule, op.start, (name, op, why))
        for name, ops in record.keys.items()
        for rule, op, why in check_key(name, ops, world, checked)
    ]
    found += [(rule, op.start, (name, op, why)) for rule, name, op, why in check_calls(record, world, checked)]
    return sorted(found, key=lambda it: it[:2]), checked


def show(it):
    if isinstance(it, Op):
        more = "".join(
            f" {part}"
            for part in (
                it.version and f"v{it.version >> 32}.{it.version & 0xFFFFFFFF}",
                it.note and f"({it.note})",
                it.second and f"read from {it.second}",
                it.pin and "pin",
                it.keep and f"keep={it.keep}",
            )
            if part
        )
        return f"[{it.who} {it.kind} {it.start:.3f}..{it.end:.3f} timeout {it.timeout:.3g}: {it.status}{more}]"
    return " ".join(map(show, it)) if isinstance(it, (tuple, list)) else str(it)


def judge(folder, examples, doctor, allowed=()):
    gc.disable()  # the record is millions of objects with no cycles
    facts = json.load(open(f"{folder}/facts.json"))
    record = read_record(folder, facts)
    found, checked = check(record, facts)
    seen = collections.Counter(f"{op.kind} {op.status}" for _, ops in record.calls for op in ops)
    origins = collections.Counter(op.note for _, ops in record.calls for op in ops if op.status == "HIT" and op.note)
    planted = doctor(record, facts)
    found += [("checker missed", 0, what) for what, was_caught in planted.items() if not was_caught]
    if not seen["put SAVED"] or not seen["get HIT"]:
        found.append(("too few hits", 0, "the load did nothing"))
    summary = dict(
        shape=facts["shape"],
        calls=len(record.calls),
        answers=sum(seen.values()),
        seen=dict(sorted(seen.items())),
        origins=origins,
    )
    summary |= dict(
        faults=collections.Counter(f"{it['kind']} {it['role'] or ''}".strip() for it in facts["faults"]),
        checked=dict(checked) | record.counts | facts["counts"],
        planted=len(planted),
    )
    summary |= {it: facts.get(it) for it in ("slowest recovery", "most", "last problems")} | dict(
        violations=collections.Counter(it[0] for it in found)
    )
    with open(f"{folder}/summary.json", "w") as file:
        json.dump(summary, file)
    print("RESULT", json.dumps(summary))
    for rule, some in itertools.groupby(found, lambda it: it[0]):
        some = list(some)
        for _, time, detail in some[:: max(1, len(some) // examples)][:examples]:
            print(f"VIOLATION {rule} ({PROMISES.get(rule, rule)}) at {time:.2f}: {show(detail)}")
    print(
        f"{len(found)} violations in {summary['answers']} answers and {len(facts['faults'])} faults: {dict(summary['violations'])}",
        flush=True,
    )
    return int(any(it[0] not in allowed for it in found))

"""Makes each kind of call for one worker, and writes down what it sent and got.

A change is written down before it is sent, so a kill leaves it as "may have happened". Rows:
  ["begin", id, kind, start, timeout, names, versions, pinned, keep, the names before them, copies]
  ["end", id, end, statuses, cause]
  ["read", kind, start, end, timeout, [(name, status, version, complaint, cause or origin)], when the read of a held location began]
  ["stall", start, end]    ["trouble", promise, time, what]    ["count", what, n]
"""

import collections
import itertools
import json
import os
import random
import select
import sys
import time

from values import MARK, family, inspect, key_of, marked, open_pools, size_of, value

import kvkeep

now = time.monotonic  # one clock for every process of the machine
cfg = json.loads(sys.argv[1])
open_pools(cfg["pools"])
log = os.open(cfg["log"], os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
counter = itertools.count((cfg["life"] << 32) + 1)
returned, under_way, clients, savers = collections.deque(), {}, {}, {}
PATIENT = 5.0


def write(*row):
    os.write(log, (json.dumps(row, separators=(",", ":")) + "\n").encode())


def trouble(promise, what):
    write("trouble", promise, now(), what)


def connect(space):
    tenant, lends = space.rstrip("+"), cfg.get("disk") and space == cfg["lends"]
    lend = dict(disk=cfg["disk"], disk_size=cfg["disk_size"], disk_group=cfg.get("disk_group", 0)) if lends else {}
    local = dict(local_cache=cfg["cache"], local_cache_size=cfg["cache_size"]) if cfg.get("cache") else {}
    return kvkeep.Client(
        cfg["masters"],
        tenant,
        credentials=cfg["credentials"],
        encrypt=space != tenant,
        rack=cfg["rack"],
        **lend,
        **local,
    )


def split(names):
    return clients[names[0].split("/")[0]], [key_of(name, random.random() < 0.5) for name in names]


def pieces(buffer):
    """The same memory, often as a list of awkward pieces."""
    if random.random() < 0.7:
        return buffer
    cuts = [0, *sorted(random.randrange(len(buffer)) for _ in range(random.choice([1, 3, 30]))), len(buffer)]
    return [buffer[a:b] for a, b in zip(cuts, cuts[1:]) if a < b]


def gap():
    """What a call that gives only a count or None says of its first gap."""
    cause = kvkeep.last_cause()
    return ("UNAVAILABLE", cause) if cause else ("MISS", None)


def queued(client, submit, timeout, cancel_after=None):
    """One call through a queue: (its completion, when it ended)."""
    with client.queue() as queue:
        number = submit(queue)
        if cancel_after is not None:
            time.sleep(cancel_after)
            queue.cancel(number)
        is_readable = select.select([queue], [], [], timeout + 100)[0]
        end, done = now(), queue.poll(0)
        if not is_readable or [it.id for it in done] != [number] or queue.poll(0) or len(queue):
            trouble("P86", f"a submission gave {done}")
        if done[0].error:
            raise done[0].error
        write("count", "P86", 1)
        return done[0], end


def begin_put(names, timeout, kind, pin, keep=None, head=(), copies=None):
    versions, call, it = [next(counter) for _ in names], next(counter), family(names[0])
    bodies = list(map(value, names, versions))
    options = dict(copies=copies or it.copies, ttl=it.ttl, pin=pin or it.pin == "now", timeout=timeout, keep=keep)
    write(
        "begin",
        call,
        kind,
        now(),
        timeout,
        names,
        versions,
        options["pin"],
        keep,
        head if keep or pin else head[-1:],
        options["copies"],
    )
    return call, bodies, options


def end_change(call, statuses, cause, bodies=(), end=None):
    write("end", call, end or now(), [it.name for it in statuses], cause)
    for body in bodies[:16]:  # the caller owns them again, so a late read of them would store these marks
        body[:] = MARK


def first_cause(done):
    return next((it.cause for it in done.results if it.cause), None)


def put(names, timeout, head=None, pin=False, keep=None, copies=None):
    """With `head`, a save_prefix of the blocks `names` that follow it."""
    (client, keys), how, prefix = split((head or []) + names), random.random(), head is not None
    call, bodies, options = begin_put(names, timeout, "save" if prefix else "put", pin, keep, head or [], copies)
    buffers = list(map(pieces, bodies))
    if head and len(head) > 1 and not options["pin"] and not keep and random.random() < 0.4:
        options["skipped"] = random.randrange(1, len(head))
        keys = keys[options["skipped"] :]
    if how < 0.25:
        submit = lambda queue: (queue.submit_save_prefix if prefix else queue.submit_put)(keys, buffers, **options)
        done, end = queued(client, submit, timeout, random.random() * 0.01 if how < 0.05 else None)
        end_change(call, done.statuses, first_cause(done), bodies, end)
        return done.statuses
    statuses = (client.save_prefix if prefix else client.put_many)(keys, buffers, **options)
    end_change(call, statuses, kvkeep.last_cause(), bodies)
    return statuses


def save_in_background(names, head):
    (_, keys), tenant = split(head + names), names[0].split("/")[0]
    call, bodies, _ = begin_put(names, PATIENT, "save", False)
    if not savers[tenant].save_prefix(
        keys, bodies, on_done=lambda statuses: (end_change(call, statuses, "?", bodies), write("count", "P88", 1))
    ):
        write("end", call, now(), ["SHED"] * len(names), None)


def remove(names, timeout):
    (client, keys), call = split(names), next(counter)
    write("begin", call, "remove", now(), timeout, names, [None] * len(names), False, None, [], None)
    if random.random() < 0.2:
        done, end = queued(client, lambda queue: queue.submit_remove(keys, timeout=timeout), timeout)
        return end_change(call, done.statuses, first_cause(done), end=end)
    statuses = client.remove_many(keys, timeout=timeout)
    end_change(call, statuses, kvkeep.last_cause())


def seen(kind, start, end, timeout, names, buffers, outcomes, second=None):
    """`outcomes` are (status, size, cause or origin). The status of a block behind a prefix's gap is BEHIND."""
    rows = []
    for name, buffer, (status, size, note) in zip(names, buffers, outcomes):
        version, complaint = inspect(name, buffer, size if status == "HIT" else None)
        if status != "BEHIND" or version or complaint:
            rows.append((name, status, version, complaint, note))
        if (
            len(returned) < 40
            and status != "MISS"
            and (status != "HIT" or random.random() < 0.02)
            and sum(len(it[2]) for it in list(returned)) < 60e6
        ):
            buffer[:] = MARK  # so that even a late copy of the same bytes shows
            returned.append((end, name, buffer))
    write("read", kind, start, end, timeout, rows, second)


def outcomes_of(results, origins=None, prefix=False):
    rows = [
        (it.status.name, it.size, it.cause or (origin and origin.name))
        for it, origin in zip(results, origins or [None] * len(results))
    ]
    count = next((at + 1 for at, row in enumerate(rows) if row[0] != "HIT"), len(rows)) if prefix else len(rows)
    return rows[:count] + [("BEHIND", 0, None)] * (len(rows) - count)


def counted(count, buffers, origins=None):
    status, cause = gap()
    hits = [("HIT", len(it), origins and origins[at].name) for at, it in enumerate(buffers[:count])]
    return (hits + [(status, 0, cause)] + [("BEHIND", 0, None)] * len(buffers))[: len(buffers)]


def room_for(name):
    return marked(family(name).most if family(name).varies else size_of(name, 0) + 3)


def get(names, timeout, how=None):
    (client, keys), how = split(names), random.random() if how is None else how
    if len(names) == 1 and how < 0.15:
        start, body = now(), client.get(keys[0], timeout=timeout)
        end, buffer = now(), marked(0) if body is None else marked(len(body))
        memoryview(buffer)[:] = body or b""
        return seen("get", start, end, timeout, names, [buffer], counted(body is not None, [buffer]))
    buffers = list(map(room_for, names))
    scattered, start = list(map(pieces, buffers)), now()
    if how < 0.5:
        done, end = queued(
            client,
            lambda queue: queue.submit_get(keys, scattered, timeout=timeout),
            timeout,
            random.random() * 0.008 if how > 0.44 else None,
        )
        return seen("get", start, end, timeout, names, buffers, outcomes_of(done.results, done.origins))
    results = client.get_many_into(keys, scattered, timeout=timeout)
    seen("get", start, now(), timeout, names, buffers, outcomes_of(results))


def load(names, timeout):
    (client, keys), how, buffers = split(names), random.random(), [marked(size_of(name, 0)) for name in names]
    scattered, start = list(map(pieces, buffers)), now()
    if how < 0.4:
        done, end = queued(
            client,
            lambda queue: queue.submit_load_prefix(keys, scattered, timeout=timeout),
            timeout,
            random.random() * 0.01 if how < 0.05 else None,
        )
        seen("load", start, end, timeout, names, buffers, outcomes_of(done.results, done.origins, True))
        return done.count
    if how < 0.8:
        rate = random.choice([None, None, 1e6, 1e8]) if timeout < PATIENT else None
        count = client.load_prefix(keys, scattered, timeout=timeout, recompute_rate=rate)
        seen("load", start, now(), timeout, names, buffers, counted(count, buffers))
        return count
    prefix = client.locate_prefix(keys, timeout=timeout)
    write("read", "match", start, now(), timeout, looked(names, len(prefix)), None)
    cut = random.randrange(len(prefix) + 1)
    time.sleep(random.choice([0, 0, 0, 0.05]))
    for a, b in random.sample([(0, cut), (cut, len(prefix))], 2):
        if a < b:
            second, origins = now(), client.read_prefix(prefix, a, scattered[a:b])
            seen(
                "part",
                start,
                now(),
                max(0, start + timeout - second),
                names[a:b],
                buffers[a:b],
                counted(len(origins), buffers[a:b], origins),
                second,
            )
    return len(prefix)


def looked(names, count):
    status, cause = gap()
    return [(name, "THERE", None, None, None) for name in names[:count]] + [
        (name, status, None, None, cause) for name in names[count : count + 1]
    ]


def look(names, timeout, prefix=False, how=None):
    (client, keys), how, start = split(names), how or random.random(), now()
    there = lambda flags: [(name, "THERE", None, None, None) for name, it in zip(names, flags) if it]
    if prefix and how < 0.4:
        kind, rows = "match", looked(names, client.match_prefix(keys, timeout=timeout))
    elif prefix and how < 0.7:
        kind, rows = "prefetch", there([True] * client.prefetch(keys, timeout=timeout))
        if rows and not cfg.get("cache"):
            trouble("P96", "prefetch gave more than 0 without a local cache")
    elif how < 0.15:
        kind, rows = "locally", there(client.exists_locally(keys, timeout=timeout))
    elif how < 0.3 or prefix:
        kind, rows = "origins", there(client.origins(keys, prefix=prefix, timeout=timeout))
    else:
        done, _ = queued(client, lambda queue: queue.submit_exists(keys, timeout=timeout), timeout)
        kind, rows = (
            "exists",
            [
                (name, it.status.name.replace("HIT", "THERE"), None, None, it.cause)
                for name, it in zip(names, done.results)
            ],
        )
        if len(done.results) != len(names):
            trouble("P26", f"{len(done.results)} answers for {len(names)} keys")
    write("read", kind, start, now(), timeout, rows, None)
    return rows


def exists(names, timeout):
    """A status for each name. It counts as no use."""
    return [row[1] for row in look(names, timeout, how=1)]


def hold(held, name, timeout):
    (client, keys), start = split([name]), now()
    location = client.locate(keys[0], timeout=timeout)
    end = now()
    write("read", "locate", start, end, timeout, looked([name], location is not None), None)
    if location:
        held.append((name, start, end, location))


def read_held(held, rng, timeout):
    name, start, located, location = held.popleft() if len(held) > 30 else rng.choice(held)
    buffer, second = room_for(name), now()
    result = clients[name.split("/")[0]].read_into(location, buffer, timeout=timeout)
    seen("held", start, now(), timeout, [name], [buffer], outcomes_of([result]), [second, located])


def pick(rng, count):
    return int(count * rng.random() ** 3)


def timeout_of(rng, state):
    return rng.choice(
        [0.002, 0.02, 0.1, 0.3, 0.3, 1.5, PATIENT, PATIENT] if state["patient"] else [0.005, 0.02, 0.1, 0.15, 0.4]
    )


def prompt(rng, stem, length, forks):
    """One path through a tree of prompts, which forks at these depths."""
    path, names = "p", []
    for depth in range(length):
        path += str(pick(rng, 3)) if depth in forks else ""
        names.append(f"{stem}.{path}.{depth}")
    return names

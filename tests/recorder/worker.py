"""One worker process. It runs a load, or one of the tasks that begin and end a run."""

import collections
import importlib
import itertools
import json
import os
import random
import sys
import threading
import time
import traceback

from calls import PATIENT, cfg, clients, connect, get, now, put, returned, savers, trouble, under_way, write
from values import family, in_group, is_clean, key_of

import kvkeep

LOAD = importlib.import_module({"shares": "load_shares", "groups": "load_groups"}.get(cfg["mode"], "load_mixed"))
UNUSED = ["still+", *["keep+", "hold+", "other+"] * (cfg["mode"] == "shares")]


def sweep():
    for _, names in itertools.groupby(sorted(json.load(open(cfg["sweep"]))), lambda name: name.split("/")[:2]):
        names = list(names)
        step = max(1, min(1500, (16 << 20) // (family(names[0]).most if not family(names[0]).sizes else 30_000)))
        for at in range(0, len(names), step):
            get(names[at : at + step], 20, 0.9)


def census():
    """With no call under way, `status` must count the very blocks that exist."""
    counts = collections.Counter()
    for space, names in itertools.groupby(sorted(json.load(open(cfg["census"]))), lambda name: name.split("/")[0]):
        counts[space.rstrip("+")] += sum(clients[space].exists([key_of(name, False) for name in names], timeout=30))
    print(json.dumps(counts))


def refill():
    """After every tenant was purged, all of the room must be there again: for keeps, in a quota, and on the disks."""
    for tenant, room, size, keep in cfg["refill"]:
        client, keys = clients[tenant], [f"refill {tenant} {at}" for at in range(int(room * 0.9) // (size + 4096))]
        statuses = [(client.put(key, os.urandom(size), keep=keep, timeout=20), kvkeep.last_cause()) for key in keys]
        saved = [key for key, (status, _) in zip(keys, statuses) if status.name == "SAVED"]
        write("count", "P37 refilled", len(saved))
        if len(saved) < len(keys) and "budget" not in cfg["node_args"]:
            trouble("room leaks", f"{tenant} was refused within 90% of its room: {collections.Counter(statuses)}")
        time.sleep(0.5)
        if gone := client.exists(saved, timeout=20).count(False):
            trouble("room leaks", f"{gone} of {tenant}'s {len(saved)} objects were evicted within 90% of its room")
        keep or client.remove_many(saved, timeout=20)


def loop(step, number):
    rng, state = random.Random(f"{cfg['seed']}/{cfg['life']}/{number}"), {"patient": (number + cfg["life"]) % 2 == 0}
    while True:
        under_way[number] = now()
        if os.path.exists(cfg["hush"] + ".all"):
            time.sleep(0.3)
            continue
        try:
            step(rng, state)
        except Exception:
            trouble("P77", "a call raised: " + traceback.format_exc(limit=-3))
            time.sleep(0.5)


def main():
    try:
        clients.update(
            (tenant, connect(tenant)) for it in cfg["tenants"] for tenant in (it, it + "+") if tenant not in UNUSED
        )
    except kvkeep.Error as error:
        trouble("P79", f"the constructor raised {error!r}")
        raise
    for space, group in itertools.product(list(clients), range(1, cfg.get("groups", 1))):
        clients[in_group(space, group)] = clients[space].in_group(group)
    if "fill" in cfg and cfg["mode"] == "shares":
        return LOAD.fill()
    if "fill" in cfg:
        return [put([f"still/fixed/{at}"], PATIENT) for at in range(50)]
    for task in (sweep, census, refill):
        if task.__name__ in cfg:
            return task()
    savers.update((tenant, kvkeep.BackgroundSaver(client, max_saves=3)) for tenant, client in clients.items())
    steps = LOAD.STEPS
    for number, step in enumerate(steps):
        threading.Thread(target=loop, args=(step, number), daemon=True).start()
    threading.Thread(target=recheck, daemon=True).start()
    last = now()
    while True:  # says when this process was itself held up, which excuses a late return
        time.sleep(0.01)
        if now() - last > 0.05:
            write("stall", last, now())
            under_way.update({number: since + now() - last for number, since in under_way.items()})
        last = now()
        for number, since in list(under_way.items()):
            if steps[number].__name__ != "awaited" and now() - since > 30:
                under_way[number] = float("inf")
                trouble(
                    "P78",
                    "a call hangs: "
                    + "".join("".join(traceback.format_stack(frame, 3)) for frame in sys._current_frames().values()),
                )


def recheck():
    while True:
        time.sleep(0.2)
        count = 0
        while returned and returned[0][0] < now() - 1:
            _, name, buffer = returned.popleft()
            count += 1
            if not is_clean(buffer):
                trouble("P82", f"a buffer for {name} was written after its call")
        write("count", "P82", count)


main()

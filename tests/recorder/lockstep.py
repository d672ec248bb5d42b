#!/usr/bin/env python3
"""One client fills a cluster to 85% with uneven traffic, and faults come only between its calls. So every answer is known.

    lockstep.py SEED...

Nothing may be evicted (P37, P126, P179), every block must hit with its bytes (P1, P14), a removed one must miss (P19), and with
one rack away whatever has two copies must hit (P227). Exits 1 on a violation.
"""

import collections
import hashlib
import random
import sys
import time

from loopback import Cluster

import kvkeep
from kvkeep import Client, Status

MIB = 1 << 20


def body(key, size):
    return hashlib.shake_128(key.encode()).digest(size)


def play(seed):
    rng, found, log = random.Random(seed), [], []
    layout = rng.choice([[2, 2, 2], [2, 2, 2], [1, 1, 1], [3, 2, 2], [2, 2, 1, 1], [2, 2]])
    two = rng.choice([0, 0.3, 1])
    sizes = rng.choice([[16384], [4096, 65536], [300_000], [1_200_000, 16384]])
    stored, removed, talks, counter = {}, set(), [], iter(range(10**9))
    with Cluster("--lease", "2s", "--election-timeout", "1s", "--snapshot-after", "256KiB") as cluster:
        racks = [[cluster.node("32MiB", "--rack", f"r{at}") for _ in range(count)] for at, count in enumerate(layout)]
        cluster.settle()
        client = Client(cluster.addresses, timeout=20, encrypt=rng.random() < 0.3)

        def fullness():
            time.sleep(0.3)
            disks = cluster.status()["namespaces"]
            return sum(it["used"] for it in disks) / sum(it["capacity"] for it in disks), [
                round(it["used"] / it["capacity"], 2) for it in sorted(disks, key=lambda it: it["host"])
            ]

        def traffic(count):
            while count > 0:
                if not talks or rng.random() < 0.15:
                    head, size, copies = (
                        rng.choice(talks)[:3]
                        if talks and rng.random() < 0.7
                        else ([], rng.choice(sizes), 1 + (rng.random() < two))
                    )
                    talks.append(
                        (
                            head[: rng.choice([4, 8, rng.randint(0, len(head))])],
                            size,
                            copies,
                            rng.choice([{}] * 8 + [dict(keep=600), dict(pin=True)]),
                        )
                    )
                keys, size, copies, options = talks[-1 - int(len(talks) * rng.random() ** 4)]
                new = [f"k{next(counter)}" for _ in range(rng.randint(1, max(1, min(60, 2 * MIB // size))))]
                keys += new
                for key, status in zip(
                    new, client.save_prefix(keys, [body(it, size) for it in new], copies=copies, **options)
                ):
                    if status is Status.SAVED:
                        stored[key] = size, copies
                    elif not (status is Status.DECLINED and "keep" in options):
                        found.append(f"a save was {status.name} ({kvkeep.last_cause()}) at {fullness()}")
                        return
                count -= len(new) * size * copies
                if rng.random() < 0.1 and (key := rng.choice(keys)) in stored:
                    status = client.remove(key)
                    status is Status.REMOVED or found.append(f"a remove was {status.name}")
                    removed.add(key), stored.pop(key)

        def verify(when, least_copies=1):
            keys = [key for key, (_, copies) in stored.items() if copies >= least_copies]
            buffers = [bytearray(stored[key][0]) for key in keys]
            results = client.get_many_into(keys, buffers)
            wrong = [
                (result.status.name, result.cause)
                for key, buffer, result in zip(keys, buffers, results)
                if result.status is not Status.HIT or buffer != body(key, len(buffer))
            ]
            wrong += [("a removed key hit", None)] * sum(client.exists(list(removed)))
            if wrong:
                found.append(f"{when}: {dict(collections.Counter(wrong))} of {len(keys)}, at {fullness()}")

        def fault(share):
            kind = rng.choice(["rack", "rack", "node", "drain", "primary", "masters"])
            log.append(f"{kind}@{share:.2f}")
            if kind in ("rack", "node"):
                nodes = rng.choice(racks) if kind == "rack" else [rng.choice(cluster.nodes)]
                (
                    [it.kill() for it in nodes],
                    time.sleep(0.3),
                    verify(f"without a {kind}", 2),
                    time.sleep(rng.choice([0, 3.5])),
                    [it.start() for it in nodes],
                )
            elif (
                kind == "drain"
                and share < 0.85 * (1 - 1 / len(cluster.nodes))
                and len(layout) > 2
                and len(cluster.nodes) > 3
            ):
                node = rng.choice(cluster.nodes)
                if (done := cluster.cli("drain", node.address, "--force")).returncode:
                    found.append(f"a drain failed: {done.stderr}")
                cluster.cli("drain", node.address, "--cancel")
            elif kind != "drain":
                masters = [cluster.primary()] if kind == "primary" else cluster.masters
                [it.kill() for it in masters], [it.start() for it in masters]
            cluster.settle(), time.sleep(rng.choice([0, 1.5]))

        room = len(cluster.nodes) * 31 * MIB
        while not found and (share := fullness()[0]) < 0.82:
            traffic(room * min(0.15, 0.83 - share))
            verify("after saves")
            found or (fault(fullness()[0]), verify(f"after {log[-1]}"))
        client.close()
    print(
        f"seed {seed}: racks {layout}, sizes {sizes}, two copies {two}, {len(stored)} blocks, {' '.join(log)}: {found or 'ok'}",
        flush=True,
    )
    return bool(found)


if __name__ == "__main__":
    sys.exit(int(any([play(int(it)) for it in sys.argv[1:]])))

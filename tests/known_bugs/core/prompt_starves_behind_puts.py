"""K56. At a quota, a save_prefix waits for half of its timeout, however long that is, while hundreds of younger puts get room.

Nodes take 8 MB a second. 64 threads put blocks of 250 KB. Another worker saves three blocks of 1.25 MB as a prefix, with a timeout of 20 s.
--control: it saves the same three blocks with put_many.
--full: full disks in place of the quota.
--prefixes: the others save prefixes of one block, as an engine does while it decodes.
"""

import itertools
import threading

from rig import *

from kvkeep import Client, Status

FULL = "--full" in sys.argv


def scene():
    with Cluster("--election-timeout", "3s") as cluster:
        [cluster.node("80MiB" if FULL else "128MiB", "--bandwidth", "8MB") for _ in range(3)], cluster.settle()
        FULL or cluster.cli("quota", "default", "128MiB")
        block, numbers, others, ending = os.urandom(250_000), itertools.count(), [], threading.Event()
        with Client(cluster.addresses, timeout=20) as crowd, Client(cluster.addresses, timeout=20) as worker:

            def flood():
                while not ending.is_set():
                    start, key = now(), f"other-{next(numbers)}"
                    status = crowd.save_prefix([key], [block])[0] if "--prefixes" in sys.argv else crowd.put(key, block)
                    status == Status.SAVED and others.append((start, now()))

            threads = [threading.Thread(target=flood) for _ in range(64)]
            [it.start() for it in threads]
            try:
                until(lambda: cluster.status()["totals"]["evicted"] > 20, 60, "the cache did not fill")
                saves = []
                for at in range(2):
                    keys, start = [f"prompt-{at}-{n}" for n in range(3)], now()
                    statuses = (worker.put_many if CONTROL else worker.save_prefix)(keys, [block * 5] * 3)
                    saves.append((round(now() - start, 1), sum(a > start for a, _ in others), tally(statuses)))
            finally:
                ending.set(), [it.join() for it in threads]
        median = sorted(b - a for a, b in others)[len(others) // 2]
        return any(
            took > 5 and passed > 80 for took, passed, _ in saves
        ), f"(seconds, younger puts saved meanwhile, statuses) = {saves}. The others' median is {median:.1f} s"


main(scene)

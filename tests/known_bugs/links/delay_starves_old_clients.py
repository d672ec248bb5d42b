"""The links to the masters of a crowded, busy cluster gain 50 ms each way. A running client's saves then fail, and go on failing.

--control makes the client after the delay has begun.
"""

import collections

from rig import *

import kvkeep


def keep_busy():
    """A few thousand keys a second, from clients that are always new."""
    while now() < end:
        with kvkeep.Client(c.addrs) as other:
            other.put_many([os.urandom(8) for _ in range(500)], [b"x"] * 500)
        time.sleep(0.2)


def save():
    while now() < end:
        answers[client.put(os.urandom(8), b"x").name] += 1


def delay():
    for it in c.masters:
        it.proxy.delay = 0.05
    time.sleep(1)
    c.settle()


with Cluster(flags=["--direct-connections", "2"], proxied=True) as c:
    end, answers = float("inf"), collections.Counter()
    busy = [thread(keep_busy) for _ in range(4)]
    CONTROL and delay()
    client = kvkeep.Client(c.addrs)
    for i in range(5):
        assert client.put(f"k{i}", b"x", timeout=30) is kvkeep.Status.SAVED
    CONTROL or delay()
    end = now() + 20
    for it in [thread(save) for _ in range(8)] + busy:
        it.join()
shows = answers["UNAVAILABLE"] > answers["SAVED"] / 10
print("BUG:" if shows else "ok:", dict(answers), "in 20 s")
sys.exit(shows)

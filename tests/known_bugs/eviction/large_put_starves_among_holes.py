"""Two nodes are 57% full of 8 KB objects, with the free room in small holes. One worker saves 2 MB blocks with a time to live, and another puts 40 MB.

The blocks take each stretch that moves have cleared for the large put. --control saves no blocks.
"""

import threading

from rig import *

import kvkeep


def run(control):
    with Cluster(masters=1, nodes=2, size="256MiB") as c, kvkeep.Client(c.addrs) as a, kvkeep.Client(c.addrs) as b:
        keys, large, done = [f"k{i}" for i in range(59_000)], body("large", 40_000_000), threading.Event()
        assert set(a.put_many(keys, [large[:8000]] * len(keys), timeout=60)) == {kvkeep.Status.SAVED}
        a.remove_many(random.sample(keys, len(keys) * 2 // 5), timeout=30)

        def blocks():
            while not control and not done.wait(0.03):
                b.put(f"{now()}", large[:2_000_000], ttl=2)

        thread = threading.Thread(target=blocks)
        thread.start()
        start = now()
        status = a.put("large", large)
        took, cause = now() - start, kvkeep.last_cause()
        done.set()
        thread.join()
        st = c.status()
        full = st["used"] / sum(d["capacity"] for d in st["namespaces"])
        return (
            status is not kvkeep.Status.SAVED,
            f"{status.name} after {took:.1f} s ({cause}), {st['totals']['copied']} moves, {st['totals']['evicted']} evictions, disks {full:.0%} full",
        )


main(run)

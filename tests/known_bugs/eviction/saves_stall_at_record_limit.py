"""With --max-records 4000, eight workers each save a prompt of 2,000 small blocks at once, on nearly empty disks. Another tenant puts lone keys.

--control saves the prompts one after another.
"""

import collections
import concurrent.futures

from rig import *

import kvkeep

BLOCK = body("b", 4000)


def run(control):
    with (
        Cluster(masters=1, nodes=3, size="128MiB", master_args=["--max-records", "4000"]) as c,
        kvkeep.Client(c.addrs, tenant="b", timeout=2) as other,
    ):

        def save(n):
            with kvkeep.Client(c.addrs, timeout=10) as client:
                return client.save_prefix([f"{n}/{i}" for i in range(2000)], [BLOCK] * 2000)

        start, lone = now(), []
        with concurrent.futures.ThreadPoolExecutor(1 if control else 8) as pool:
            saves = [pool.submit(save, n) for n in range(8)]
            while not all(it.done() for it in saves):
                lone.append(other.put(f"lone/{len(lone)}", BLOCK).name)
                time.sleep(0.1)
        blocks = collections.Counter(status.name for it in saves for status in it.result())
        return "UNAVAILABLE" in [
            *blocks,
            *lone,
        ], f"blocks {dict(blocks)}, lone puts {dict(collections.Counter(lone))}, in {now() - start:.1f} s"


main(run)

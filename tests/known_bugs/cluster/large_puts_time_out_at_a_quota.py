"""With no fault, saves time out at a full quota if their blocks are over a 32nd of it and many workers save at once.

--control: the blocks are just under a 32nd.
"""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from rig import *

import kvkeep

WORKERS = 32


def run(control):
    large = body("large", 900_000 if control else 1_200_000)
    with Cluster() as c:
        assert c.cli("quota", "default", "32000000").returncode == 0
        end = now() + 12

        def work(worker):
            seen = Counter()
            with kvkeep.Client(c.addrs) as client:
                while now() < end:
                    keys = [f"{worker} {seen.total() + block}" for block in range(4)]
                    seen.update(status.name for status in client.save_prefix(keys, [large] * 4))
                    time.sleep(0.2)
            return seen

        with ThreadPoolExecutor(WORKERS) as pool:
            seen = sum(pool.map(work, range(WORKERS)), Counter())
    return seen["UNAVAILABLE"] > 0, f"the blocks' saves gave {dict(seen)}"


main(run)

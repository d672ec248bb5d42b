"""A worker advertises an address that is not its own, and its tenant's other workers dial it. Here it is this script's listener.

--control: it advertises its own.
"""

import select
from concurrent.futures import ThreadPoolExecutor

from rig import *

import kvkeep


def run(control):
    with Cluster(nodes=0) as c, socket.create_server(("127.0.0.1", 0)) as bystander:
        # Only a busy node sends readers to peers.
        c.add_node("64MiB", "--bandwidth", "20MB")
        c.settle()
        own, keys = free_address(), [f"key {i}" for i in range(16)]
        advertised = own if control else f"127.0.0.1:{bystander.getsockname()[1]}"

        def worker(name, **more):
            return kvkeep.Client(c.addrs, local_cache=f"{c.dir}/{name}", local_cache_size="64MiB", **more)

        def read(name):
            with worker(name) as reader:
                return audit(reader, keys, 1_000_000)

        with worker("first", listen=own, advertise=advertised) as first:
            fill(first, keys, 1_000_000)
            time.sleep(1)
            gets = list(ThreadPoolExecutor().map(read, "abc"))
        was_dialled = bool(select.select([bystander], [], [], 1)[0])
        return (
            was_dialled,
            f"three other workers got {gets}, and the listener was {'' if was_dialled else 'not '}dialled",
        )


main(run)

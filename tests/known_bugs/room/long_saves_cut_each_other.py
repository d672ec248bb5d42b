"""Two workers each save a prompt that takes 70% of their quota. Blocks are `SAVED` behind a gap, and so can never be loaded.

--control: they save one after the other.
"""

from concurrent.futures import ThreadPoolExecutor

from rig import *

from kvkeep import Client

BLOCKS, SIZE = 700, 65_000


def scene():
    with Cluster("--election-timeout", "3s") as cluster:
        [cluster.node("64MiB") for _ in range(3)], cluster.settle()
        cluster.cli("quota", "default", "64MiB")
        block, saw = os.urandom(SIZE), []

        def save(keys):
            with Client(cluster.addresses, timeout=30) as worker:
                return tally(worker.save_prefix(keys, [block] * BLOCKS))

        with Client(cluster.addresses, timeout=30) as client, ThreadPoolExecutor(1 if CONTROL else 2) as workers:
            for turn in range(4):
                prompts = [[f"{turn}-{worker}-{n}" for n in range(BLOCKS)] for worker in range(2)]
                for keys, statuses in zip(prompts, list(workers.map(save, prompts)), strict=True):
                    stored = sum(client.exists(keys))
                    saw.append((statuses, stored, client.load_prefix(keys, [bytearray(SIZE) for _ in keys])))
        return any(loads < stored / 2 for _, stored, loads in saw), f"(statuses, stored, loaded) = {saw}"


main(scene)

"""B2081. Four workers save one new prompt at once, each with its own ending. Eviction then passes over it until their deadline, though all have ended.

Prompts that nobody reads push out the ones that are read all the time. --control: the workers save one after the other. TIMEOUT=0.5 passes too.
"""

from concurrent.futures import ThreadPoolExecutor

from rig import *

from kvkeep import Client

SIZE, BLOCKS, WORKERS, ENDING = 65536, 16, int(os.environ.get("WORKERS", 4)), int(os.environ.get("ENDING", 3))


def scene():
    with Cluster("--election-timeout", "2s") as cluster, ThreadPoolExecutor(WORKERS) as pool:
        for _ in range(3):
            cluster.node("24MiB")
        cluster.settle()
        block, buffers, hits = os.urandom(SIZE), [bytearray(SIZE) for _ in range(BLOCKS)], []
        workers = [Client(cluster.addresses, timeout=float(os.environ.get("TIMEOUT", 30))) for _ in range(WORKERS)]
        hot = [[f"hot-{n}-{at}" for at in range(BLOCKS)] for n in range(20)]
        for keys in hot:
            need(tally(workers[0].save_prefix(keys, [block] * BLOCKS)) == {"SAVED": BLOCKS}, "not saved")
        load_hot = lambda: sum(workers[0].load_prefix(keys, buffers) for keys in hot)
        need([load_hot() for _ in range(3)] == [320] * 3, "not loaded")
        for n in range(1, 421):
            head = [f"cold-{n}-{at}" for at in range(BLOCKS)]

            def save(w):
                keys = head + [f"cold-{n}-{w}-{at}" for at in range(ENDING)]
                workers[w].save_prefix(keys, [block] * len(keys))

            list((map if CONTROL else pool.map)(save, range(WORKERS)))
            if n % 30 == 0:
                hits.append(load_hot())
        for it in workers:
            it.close()
    return hits[-1] < 160, f"of 320 hot blocks (20 MiB of 72), each round loaded {hits}"


main(scene)

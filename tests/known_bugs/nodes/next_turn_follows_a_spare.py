"""Conversations in one rack are read so often that they get spare copies in others. Then each gains a turn.

The new blocks go to a spare's rack. Once the spares have gone, the conversation needs two racks, and the loss of either cuts it.
--control: nobody reads them.
"""

from rig import *

import kvkeep

SIZE = 1_100_000


def scene():
    with Cluster() as cluster:
        nodes = [cluster.node("--rack", "rack-0", "--bandwidth", "40MB", size="160MiB")]
        cluster.settle()
        with kvkeep.Client(cluster.addresses, timeout=30) as client:
            save = lambda keys: need(
                tally(client.save_prefix(keys, [body(keys[-1], SIZE)])) == {"SAVED": 1}, "a save failed"
            )
            # Each disk counts its own grants, and this one has had more than the others.
            client.remove_many(store(client, "old", 300, 1000))
            talks = [[f"{n}-first", f"{n}-second"] for n in range(12)]
            for talk in talks:
                save(talk[:1])
            nodes += [cluster.node("--rack", f"rack-{n}", "--bandwidth", "40MB", size="160MiB") for n in (1, 2)]
            cluster.settle()
            spares = lambda: sum(len(disks) - 1 for disks in homes(cluster).values())
            read_hard(cluster, [talk[0] for talk in talks], SIZE, 0 if CONTROL else 5)
            made = spares()
            need(CONTROL or made, "no spare was made")
            for talk in talks:
                save(talk)
            time.sleep(15)
            left = spares()
            for node in nodes[1:]:
                node.kill()
            time.sleep(2)
            loaded = [client.load_prefix(talk, [bytearray(SIZE) for _ in talk]) for talk in talks]
        text = f"{made} spares made, {left} left. From rack-0 alone, where they began, the conversations of two blocks load {loaded}"
        return 1 in loaded, text


main(scene)

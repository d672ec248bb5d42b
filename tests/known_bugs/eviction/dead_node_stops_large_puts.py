"""Three nodes are about half full of 8 KB objects, with the free room in small holes. One node is killed, and then 30 MB is put, twice.

The dead node's holes could not take it either, and the others' can be joined. --control kills no node.
"""

from rig import *

import kvkeep


def run(control):
    with Cluster(masters=1, nodes=3, size="128MiB") as c, kvkeep.Client(c.addrs) as client:
        keys, large = [f"k{i}" for i in range(44_000)], body("large", 30_000_000)
        assert set(client.put_many(keys, [large[:8000]] * len(keys), timeout=60)) == {kvkeep.Status.SAVED}
        client.remove_many(random.sample(keys, 17_000), timeout=30)
        if not control:
            c.nodes[0].kill()
        start, answers = now(), []
        for i in range(2):
            answers.append((client.put(f"large{i}", large).name, round(now() - start, 1), kvkeep.last_cause()))
        return answers[0][0] != "SAVED", str(answers)


main(run)

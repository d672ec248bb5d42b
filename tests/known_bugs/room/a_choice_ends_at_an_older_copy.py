"""B2720: a choice ends at a group with an older copy of a conversation, and does not ask the one with its last turn.

Such a copy is left when a conversation goes on elsewhere, as it does while its group is frozen. `--control` leaves none.
"""

import sys
import tempfile

import kvkeep
from kvkeep._local_cluster import LocalCluster

GROUPS, CONVERSATIONS = 4, 24


def save(client, keys):
    if not {it.name for it in client.save_prefix(keys, [b"block"] * len(keys))} <= {"SAVED", "EXISTS"}:
        sys.exit(2)


with (
    tempfile.TemporaryDirectory() as folder,
    LocalCluster(folder, masters=1, nodes=1, groups=GROUPS) as cluster,
    kvkeep.Client(cluster.cluster_file, "acme") as cache,
):
    short = 0
    for number in range(CONVERSATIONS):
        keys = [f"{number}.{at}" for at in range(50)]
        first = cache.choose(keys[:30]).target
        if "--control" not in sys.argv:
            save(first, keys[:30])
        save(cache.in_group((first.group + 1 + number % (GROUPS - 1)) % GROUPS), keys[:40])
        short += cache.choose(keys).matched < 40
print(f"{short} of {CONVERSATIONS} choices missed the last turn")
sys.exit(short * 4 > CONVERSATIONS)

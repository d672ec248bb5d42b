"""What the masters count of lookups."""

import time

from rig import wait_for

from kvkeep import Status


def test_a_master_that_wakes_counts_no_lookup_whose_caller_has_gone(start):
    """K11."""
    cluster = start(nodes=1)
    client = cluster.client()
    assert client.put("key", b"x") is Status.SAVED
    assert client.exists(["absent"] * 7) == [False] * 7
    with cluster.masters[0].frozen():
        client.exists([f"unanswered {number}" for number in range(90)], timeout=0.5)
        time.sleep(1)
    assert client.get("key") == b"x"
    wait_for(lambda: cluster.status()["totals"]["hits"])
    assert cluster.status()["totals"]["misses"] == 7

"""What `kvkeep status` says that the engines hit."""

from harness import wait_for


def assert_counted(cluster, loaded, missed):
    """Clients report every few seconds, so this waits for the counts."""

    def counts():
        outcomes = cluster.status()["outcomes"]
        return outcomes["loaded_blocks"], outcomes["missed_blocks"]

    wait_for(lambda: sum(counts()) >= loaded + missed, f"{loaded} hits and {missed} misses to be reported", 30)
    assert counts() == (loaded, missed)
    assert f"{100 * loaded / (loaded + missed):.1f}%" in cluster.ask("status").stdout

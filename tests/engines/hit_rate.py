"""What `kvkeep status` says that the engines hit."""

from harness import wait_for


def assert_counted(cluster, loaded, missed):
    """Clients report every few seconds, so this waits for the counts."""

    def counts():
        outcomes = cluster.status()["outcomes"]
        return outcomes["loaded_blocks"], outcomes["missed_blocks"]

    wait_for(lambda: sum(counts()) >= loaded + missed, f"{loaded} hits and {missed} misses to be reported", 30)
    assert counts() == (loaded, missed), counts()
    assert f"{100 * loaded / (loaded + missed):.1f}%" in cluster.ask("status").stdout

    def key_spaces():
        return [space for tenant in cluster.status()["tenants"] for space in tenant["key_spaces"] if space["workers"]]

    wait_for(lambda: any(space["recent"]["found"] for space in key_spaces()), "the key space's hits", 30)
    assert all(space["model"] != "unnamed" and space["of_model"] == 1 for space in key_spaces()), key_spaces()
    # Whichever process saved them, the blocks count under the key space that is listed. A few notes may not.
    for tenant in cluster.status()["tenants"]:
        counted = sum(space["used"] for space in tenant["key_spaces"])
        assert counted >= 0.8 * tenant["used"] or not tenant["key_spaces"], tenant

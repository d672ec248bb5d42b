"""With `renew_ttl`, a time to live counts from the last use."""

import asyncio
import uuid

import pytest
from rig import PATIENCE, wait_for

from kvkeep import AsyncClient, Client, ConfigError, Status

TTL = 4


def test_what_is_in_use_outlives_a_plain_ttl_and_expires_once_it_is_left(cluster, stack, tmp_path):
    tenant, local = uuid.uuid4().hex, {"local_cache": tmp_path / "cache", "local_cache_size": "64MiB"}
    worker = stack.enter_context(Client(cluster.addresses, tenant, PATIENCE, renew_ttl=True, **local))
    plain = stack.enter_context(Client(cluster.addresses, tenant, PATIENCE))
    chains = {name: [f"{name} {at}" for at in range(3)] for name in ("loaded", "awaited", "continued", "idle", "plain")}
    for name, keys in chains.items():
        for end in (2, 3):
            statuses = (plain if name == "plain" else worker).save_prefix(keys[:end], [b"kv"] * 2, ttl=TTL)
            assert statuses[-1] is Status.SAVED

    def load(client, name):
        return client.load_prefix(chains[name], [bytearray(2) for _ in range(3)])

    awaiting = AsyncClient(worker)

    def use_until_the_others_expire():
        assert load(worker, "loaded") == 3
        assert asyncio.run(load(awaiting, "awaited")) == 3
        assert worker.save_prefix([chains["continued"][-1], uuid.uuid4().hex], [b"kv"], skipped=2) == [Status.SAVED]
        return load(worker, "plain") + load(plain, "idle") == 0

    wait_for(use_until_the_others_expire)
    in_use = chains["loaded"] + chains["awaited"] + chains["continued"]
    assert all(worker.exists(in_use))
    wait_for(lambda: not any(worker.exists(in_use)))
    assert load(worker, "loaded") == 0


def test_renew_ttl_is_true_or_false():
    with pytest.raises(ConfigError, match="renew_ttl must be True or False"):
        Client("127.0.0.1:1", renew_ttl=60)

"""A caller that says how fast it could recompute does not wait out its timeout."""

import asyncio
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from rig import MIB, PATIENCE, value

from kvkeep import ArgumentError, AsyncClient, Client, Status, last_cause

KEYS = ["first", "second"]


def queued(client, buffers, **rate):
    with client.queue() as queue:
        queue.submit_load_prefix(KEYS, buffers, **rate)
        [completion] = queue.poll(None)
        return completion.count, completion.results[0].cause


def awaited(client, buffers, **rate):
    async def load():
        return await AsyncClient(client).load_prefix(KEYS, buffers, **rate), last_cause()

    return asyncio.run(load())


def in_parts(client, buffers, **rate):
    return len(client.read_prefix(client.locate_prefix(KEYS, **rate), 0, buffers)), last_cause()


def whole(client, buffers, **rate):
    return client.load_prefix(KEYS, buffers, **rate), last_cause()


def one_by_one(client, buffers, **rate):
    hits = sum(
        client.read_into(client.locate(key), buffer, **rate).status is Status.HIT
        for key, buffer in zip(KEYS, buffers, strict=True)
    )
    return hits, last_cause()


@pytest.mark.parametrize("load", [whole, in_parts, queued, awaited, one_by_one])
def test_a_load_is_whole_if_it_has_time_and_otherwise_ends_early(start, load):
    cluster = start(nodes=1)
    client = cluster.client(recompute_rate=1e12)
    bodies, buffers = [value(key, MIB) for key in KEYS], [bytearray(MIB) for _ in KEYS]
    assert client.save_prefix(KEYS, bodies) == [Status.SAVED] * 2
    assert [load(client, buffers, recompute_rate=rate) for rate in (0, MIB / PATIENCE)] == [(2, None)] * 2
    assert buffers == bodies

    with cluster.nodes[0].frozen():
        # Without a rate, it would have waited until the node was given up as unreachable.
        assert load(client, buffers) == (0, "the transfer did not finish in time")


def test_a_bad_rate_is_named(cache):
    for rate, error in (-1, ArgumentError), (float("nan"), ArgumentError), ("fast", TypeError):
        with pytest.raises(error, match="recompute_rate"):
            Client("127.0.0.1:1", recompute_rate=rate)
        with pytest.raises(error, match="recompute_rate"):
            cache.get("key", recompute_rate=rate)


def awaited_get(client, key, **terms):
    return asyncio.run(AsyncClient(client).get(key, **terms))


@pytest.mark.parametrize("get", [Client.get, awaited_get])
def test_a_gets_lookup_goes_by_its_rate(start, get):
    cluster = start(nodes=1)
    plain, paced = cluster.client(timeout=3600), cluster.client(timeout=3600, recompute_rate=1e12)
    assert plain.put("key", b"x") is Status.SAVED
    with ThreadPoolExecutor() as pool, cluster.masters[0].frozen():
        patient = pool.submit(get, paced, "key", recompute_rate=0)
        assert pool.submit(get, paced, "key").result(PATIENCE) is None
        assert pool.submit(get, plain, "key", recompute_rate=1e12).result(PATIENCE) is None
    assert patient.result() == b"x"


def test_a_prefixs_lookup_outlasts_a_pause_if_its_load_is_due_later(start):
    """B1803. One client has seen such blocks, and the other is told their size."""
    cluster = start(nodes=1)
    saver, newcomer = (cluster.client(recompute_rate=MIB / PATIENCE) for _ in range(2))
    assert saver.save_prefix(KEYS, [value(key, MIB) for key in KEYS]) == [Status.SAVED] * 2
    with ThreadPoolExecutor() as pool, cluster.masters[0].frozen():
        lookups = pool.submit(saver.locate_prefix, KEYS), pool.submit(newcomer.locate_prefix, KEYS, size=2 * MIB)
        time.sleep(1)
    assert [len(lookup.result()) for lookup in lookups] == [2, 2]

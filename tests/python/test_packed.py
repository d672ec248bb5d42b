"""Every way of saving a prefix packs its small blocks, and they hit through a failover."""

import asyncio

import pytest
from rig import KIB, PATIENCE, marked, value, wait_for

from kvkeep import AsyncClient, BackgroundSaver, Status

BLOCK, TURN = 16 * KIB, 24


def save_at_once(cluster, keys, bodies):
    return cluster.client().save_prefix(keys, bodies)


def save_by_queue(cluster, keys, bodies):
    with cluster.client().queue() as queue:
        queue.submit_save_prefix(keys, bodies)
        [completion] = queue.poll(PATIENCE)
        return completion.statuses


def save_by_asyncio(cluster, keys, bodies):
    async def save():
        async with AsyncClient(cluster.client()) as client:
            return await client.save_prefix(keys, bodies)

    return asyncio.run(save())


def save_in_the_background(cluster, keys, bodies):
    statuses = []
    with BackgroundSaver(cluster.client()) as saver:
        assert saver.save_prefix(keys, bodies, on_done=statuses.extend)
    return statuses


@pytest.mark.parametrize("save", [save_at_once, save_by_queue, save_by_asyncio, save_in_the_background])
def test_each_turn_is_one_object_whose_blocks_all_hit_after_a_failover(start, save):
    cluster = start(masters=3)
    cache, keys = cluster.client(), [f"block{number}" for number in range(3 * TURN)]
    bodies = [value(key, BLOCK) for key in keys]
    for end in (TURN, 2 * TURN):
        assert save(cluster, keys[:end], bodies[end - TURN : end]) == [Status.SAVED] * TURN
    assert cache.remove(keys[-TURN - 1]) is Status.REMOVED

    cluster.primary().kill()
    assert save(cluster, keys, bodies) == [Status.EXISTS] * (2 * TURN - 1) + [Status.SAVED] * (TURN + 1)
    buffers = [marked(BLOCK) for _ in keys]
    wait_for(lambda: cache.load_prefix(keys, buffers) == len(keys), "every block to hit")
    assert buffers == bodies
    assert cache.get(keys[30]) == bodies[30]
    assert (cluster.status()["objects"], cluster.count_runs()) == (len(keys), 3)

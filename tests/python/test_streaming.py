"""Loads that make one lookup, and are given their buffers a few at a time."""

import asyncio
import os
from concurrent.futures import ThreadPoolExecutor

import pytest

import kvkeep
from kvkeep import AsyncClient, Origin, Status

SIZE = 70_000


@pytest.fixture
def prompt(cache):
    """Twelve keys, of which the first ten are saved."""
    keys, blocks = [os.urandom(16) for _ in range(12)], [os.urandom(SIZE) for _ in range(10)]
    assert cache.save_prefix(keys[:10], blocks) == [Status.SAVED] * 10
    return keys, blocks


def buffers(count):
    return [bytearray(SIZE) for _ in range(count)]


def test_threads_read_one_load_in_batches(cache, prompt):
    keys, blocks = prompt
    into = buffers(10)
    with cache.open_load(keys, size=12 * SIZE) as load, ThreadPoolExecutor(4) as threads:
        assert load.sizes == [SIZE] * len(load) == [SIZE] * 10
        batches = threads.map(lambda first: load.read(first, into[first : first + 3]), range(0, 10, 3))
        assert [origin for batch in batches for origin in batch] == [Origin.NODE] * 10
    assert into == blocks
    assert load.read(0, buffers(1)) == []
    assert "closed" in kvkeep.last_cause()


def test_a_queue_and_an_event_loop_read_a_load_through_one_buffer(cache, prompt):
    keys, blocks = prompt
    into = bytearray(SIZE)
    with cache.queue() as queue:
        queue.submit_open_load(keys)
        [opened] = queue.poll(None)
        for place in range(len(opened.load)):
            queue.submit_read(opened.load, place, [into])
            [read] = queue.poll(None)
            assert (read.count, read.load, into) == (1, None, blocks[place])

    async def main():
        async with AsyncClient(cache) as calls:
            load = await calls.open_load(keys)
            return [bytes(into) for place in range(len(load)) if await calls.read(load, place, [into])]

    assert asyncio.run(main()) == blocks


def test_a_load_never_gives_what_its_client_has_removed(cache, prompt):
    keys, blocks = prompt
    load, into = cache.open_load(keys), buffers(10)
    assert cache.remove(keys[4]) is Status.REMOVED
    assert len(load.read(0, into[:6])) == 4
    assert load.read(6, into[6:]) == []
    assert into == blocks[:4] + buffers(6)


def test_a_load_ends_at_its_deadline_and_a_mistake_does_not_end_it(cache, prompt):
    keys, blocks = prompt
    assert len(cache.open_load(keys, timeout=0)) == len(cache.open_load(keys[10:])) == 0
    load = cache.open_load(keys)
    for first, wrong in [(0, [bytearray(SIZE - 1)]), (9, buffers(2)), (-1, buffers(1))]:
        with pytest.raises(kvkeep.Error):
            load.read(first, wrong)
    assert len(load.read(0, into := buffers(10))) == 10
    assert into == blocks

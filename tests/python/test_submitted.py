"""Queues, asyncio and background saves."""

import asyncio
import gc
import select
import threading

import pytest
from rig import KIB, PATIENCE, dead_address, marked, value

import kvkeep
from kvkeep import AsyncClient, BackgroundSaver, Client, Status


@pytest.fixture
def stuck():
    """A client whose calls wait until they are cancelled."""
    with dead_address() as address, Client([address], timeout=10 * PATIENCE) as client:
        yield client


def readable(queue, timeout):
    return bool(select.select([queue], [], [], timeout)[0])


def test_the_descriptor_is_readable_exactly_while_completions_wait(cache):
    queue, keys, buffers = cache.queue(), ["a", "b", "c"], [marked(1) for _ in range(3)]

    def complete(id):
        assert readable(queue, PATIENCE)
        [completion] = queue.poll()
        assert completion.id == id and not readable(queue, 0) and len(queue) == 0
        return completion

    assert queue.poll() == [] and not readable(queue, 0)
    assert complete(queue.submit_save_prefix(keys[:1], [b"1"])).statuses == [Status.SAVED]
    assert complete(queue.submit_put(keys[2:], [b"3"])).statuses == [Status.SAVED]
    assert complete(queue.submit_exists(keys)).statuses == [Status.HIT, Status.MISS, Status.HIT]
    assert complete(queue.submit_match_prefix(keys)).count == 1
    assert complete(queue.submit_load_prefix(keys, buffers)).count == 1
    assert [result.size for result in complete(queue.submit_get(keys, buffers)).results] == [1, 0, 1]
    assert buffers == [b"1", marked(1), b"3"]
    assert isinstance(complete(queue.submit_get(["a"], [bytearray()])).error, kvkeep.BufferSizeError)
    assert complete(queue.submit_remove(keys[:2])).statuses == [Status.REMOVED, Status.MISS]
    assert complete(queue.submit_exists([])).results == []


def test_each_of_many_submissions_completes_once(cache):
    queue = cache.queue()
    ids = {queue.submit_put([f"key{i}"], [value(i, 8 * KIB)]) for i in range(300)}
    while ids:
        completions = queue.poll(PATIENCE)
        assert completions
        for completion in completions:
            ids.remove(completion.id)
            assert completion.statuses == [Status.SAVED]
    assert cache.get("key299") == value(299, 8 * KIB)


def test_a_buffer_is_held_until_its_completion(stuck):
    queue, buffer = stuck.queue(), marked(8)
    id = queue.submit_get(["key"], [buffer])
    with pytest.raises(BufferError):
        buffer.clear()
    queue.cancel(id)
    assert "cancelled" in queue.poll(PATIENCE)[0].results[0].cause
    buffer.append(0)
    queue.submit_get(["key"], [buffer])
    del queue
    gc.collect()
    buffer.clear()


def test_closing_a_client_completes_its_calls(stuck):
    queue = stuck.queue()
    queue.submit_put(["key"], [b"body"])
    stuck.close()
    assert queue.poll(PATIENCE)[0].statuses == [Status.UNAVAILABLE]
    with pytest.raises(kvkeep.ClosedError):
        queue.submit_exists(["key"])


def test_asyncio_calls_run_side_by_side(cache):
    client = AsyncClient(cache)

    async def chat(name):
        keys, buffers = [f"{name}/0", f"{name}/1"], [marked(KIB), marked(KIB)]
        assert await client.get(keys[0]) is None
        assert await client.put(keys[0], value(keys[0], KIB)) is Status.SAVED
        assert await client.save_prefix(keys, [value(keys[1], KIB)]) == [Status.SAVED]
        assert await client.match_prefix(keys) == 2, kvkeep.last_cause()
        assert await client.load_prefix(keys, buffers) == 2, kvkeep.last_cause()
        assert buffers == [await client.get(key) for key in keys] == [value(key, KIB) for key in keys]
        with pytest.raises(kvkeep.BufferSizeError):
            await client.get_into(keys[0], marked(1))
        assert await client.remove(keys[0]) is Status.REMOVED
        assert await client.exists(keys) == [False, True]

    async def main(loop):
        await asyncio.gather(*(chat(f"{loop}/{i}") for i in range(20)))

    asyncio.run(main("first"))
    asyncio.run(main("second"))


def test_cancelling_a_task_gives_its_buffer_back(stuck):
    buffer = marked(8)

    async def main():
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(client.get_into("key", buffer), 0.02)

    client = AsyncClient(stuck)
    asyncio.run(main())
    buffer.clear()


def test_background_saves_report_and_survive_a_bad_callback(cache):
    reports, source = [], bytearray(b"first")
    with BackgroundSaver(cache) as saver:
        assert saver.put_many(["raises"], [b"body"], on_done=lambda _: 1 / 0)
        assert saver.save_prefix(["head", "tail"], [[source, b"!"]], on_done=reports.append, copy=True)
        source[:] = b"other"
        assert saver.flush(PATIENCE) and saver.pending_bytes == 0
    assert reports == [[Status.SAVED]] and cache.get("tail") == b"first!"
    with pytest.raises(kvkeep.ClosedError):
        saver.put_many(["late"], [b"body"])


def test_background_saves_are_shed_past_their_bounds(stuck):
    saver, reports = BackgroundSaver(stuck, max_bytes=10, max_saves=2), []
    taken = [saver.put_many(["key"], [bytes(size)], on_done=reports.append) for size in (6, 6, 1, 1)]
    assert taken == [True, False, True, False] and saver.shed == 2
    assert not saver.flush(0.01)
    saver.close(timeout=0)
    assert reports == [[Status.UNAVAILABLE]] * 2


def test_a_blocked_call_lets_other_threads_run(stuck):
    results = []
    caller = threading.Thread(target=lambda: results.append(stuck.put("key", b"body")))
    caller.start()
    caller.join(0.2)
    assert caller.is_alive()
    stuck.close()
    caller.join(PATIENCE)
    assert results == [Status.UNAVAILABLE]


def test_an_awaited_get_follows_its_key_to_a_larger_object(cache):
    class Overtaken(kvkeep.AsyncClient):
        async def get_into(self, key, buffer, **options):
            if len(buffer) == len(b"old"):
                cache.remove(key)
                assert cache.put(key, b"a larger one") is Status.SAVED
            return await super().get_into(key, buffer, **options)

    assert cache.put("key", b"old") is Status.SAVED
    assert asyncio.run(Overtaken(cache).get("key")) == b"a larger one"

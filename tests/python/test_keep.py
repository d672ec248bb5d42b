"""`keep` in each kind of client. That it holds is tested in Rust."""

import asyncio

import pytest

import kvkeep
from kvkeep import ArgumentError, AsyncClient, BackgroundSaver, Status

SAVED, EXISTS, DECLINED = Status.SAVED, Status.EXISTS, Status.DECLINED


def blocking(cache, call, *arguments, **options):
    return getattr(cache, call)(*arguments, **options), kvkeep.last_cause()


def awaited(cache, call, *arguments, **options):
    async def main():
        async with AsyncClient(cache) as client:
            return await getattr(client, call)(*arguments, **options), kvkeep.last_cause()

    return asyncio.run(main())


def queued(cache, call, *arguments, **options):
    with cache.queue() as queue:
        getattr(queue, f"submit_{call}".removesuffix("_many"))(*arguments, **options)
        [completion] = queue.poll(None)
    return completion.statuses, next((result.cause for result in completion.results if result.cause), None)


def in_background(cache, call, *arguments, **options):
    seen = []
    with BackgroundSaver(cache, keep=1) as saver:
        getattr(saver, call)(*arguments, on_done=lambda done: seen.append((done, kvkeep.last_cause())), **options)
    return seen[0]


@pytest.mark.parametrize("run", [blocking, awaited, queued, in_background])
def test_a_keep_is_granted_or_declined_with_its_reason(cache, run):
    assert run(cache, "save_prefix", ["a", "b"], [b"a", b"b"], keep=60) == ([SAVED, SAVED], None)
    assert run(cache, "save_prefix", ["a", "b", "c"], [b"b", b"c"], keep=90.5) == ([EXISTS, SAVED], None)
    statuses, cause = run(cache, "save_prefix", ["a", "gap", "d"], [b"d"], keep=60)
    assert statuses == [DECLINED] and "not stored" in cause
    assert cache.put("brief", b"x", ttl=600, keep=600) is SAVED
    statuses, cause = run(cache, "put_many", ["brief", "e"], [b"x", b"e"], keep=700)
    assert statuses == [DECLINED, SAVED] and "time to live" in cause


def test_a_key_that_comes_twice_is_kept_and_never_busy(cache):
    assert cache.put_many(["a", "a"], [b"a", b"a"], keep=5) == [SAVED, EXISTS]
    assert cache.save_prefix(["b", "b", "c"], [b"b", b"b", b"c"], keep=5) == [SAVED, EXISTS, SAVED]


def test_a_keep_that_makes_no_sense_raises_and_stores_nothing(cache):
    for keep in [0, -1, float("nan"), float("inf"), 8 * 24 * 3600, True, "60"]:
        with pytest.raises(TypeError if isinstance(keep, bool | str) else ArgumentError, match="keep"):
            cache.put("key", b"body", keep=keep)
    with pytest.raises(ArgumentError, match="keep"):
        cache.save_prefix(["head", "key"], [b"body"], skipped=1, keep=60)
    with pytest.raises(ArgumentError, match="keep"):
        cache.save_prefix(["key"], [], keep=60)
    assert cache.get("key") is None

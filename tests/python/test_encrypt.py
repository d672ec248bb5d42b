"""Every kind of client follows `encrypt`. The process tests scan the servers' files."""

import asyncio
import os
import pickle
import uuid
from pathlib import Path

import pytest
from rig import PATIENCE

from kvkeep import AsyncClient, BackgroundSaver, BufferSizeError, Client, ConfigError, ObjectSizeError, Status

SIZE = 256 << 10


def blocking(cache, keys, bodies):
    cache.save_prefix(keys, bodies)
    return [cache.get(key) for key in keys]


def in_parts(cache, keys, bodies):
    cache.save_prefix(keys[:2], bodies[:2])
    cache.save_prefix(keys[1:], bodies[2:], skipped=1)
    prefix, buffers = cache.locate_prefix(keys), [bytearray(SIZE) for _ in keys]
    assert all(cache.read_prefix(prefix, first, [buffer]) for first, buffer in enumerate(buffers))
    return buffers


def pinning(cache, keys, bodies):
    cache.save_prefix(keys[:2], bodies[:2])
    cache.save_prefix(keys, bodies[2:], pin=True)
    buffers = [bytearray(SIZE) for _ in keys]
    assert cache.load_prefix(keys, buffers) == len(keys)
    return buffers


def queued(cache, keys, bodies):
    buffers = [bytearray(SIZE) for _ in keys]
    with cache.queue() as queue:
        queue.submit_put(keys, bodies)
        queue.poll(PATIENCE)
        queue.submit_get(keys, buffers)
        assert [result.size for result in queue.poll(PATIENCE)[0].results] == [SIZE] * len(keys)
    return buffers


def awaited(cache, keys, bodies):
    async def run():
        async with AsyncClient(cache) as client:
            await client.save_prefix(keys, bodies)
            return [await client.get(key) for key in keys]

    return asyncio.run(run())


def in_the_background(cache, keys, bodies):
    with BackgroundSaver(cache) as saver:
        assert saver.save_prefix(keys, bodies, copy=True)
    return [cache.get(key) for key in keys]


@pytest.mark.parametrize("encrypt", [True, False])
@pytest.mark.parametrize("round_trip", [blocking, in_parts, pinning, queued, awaited, in_the_background])
def test_bodies_come_back_and_rest_in_the_clear_only_without_encrypt(cluster, folder, round_trip, encrypt):
    tenant, keys = uuid.uuid4().hex, ["a", "b", "c", "d"]
    bodies = [os.urandom(SIZE) for _ in keys]
    local = {"local_cache": folder, "local_cache_size": "32MiB"}
    with Client(cluster.addresses, tenant, PATIENCE, encrypt=encrypt, **local) as cache:
        assert round_trip(cache, keys, bodies) == bodies
        assert cache.prefetch(keys) == len(keys) and all(cache.exists_locally(keys))
    at_rest = b"".join(path.read_bytes() for path in Path(folder).rglob("*") if path.is_file())
    assert [body[:32] in at_rest for body in bodies] == [not encrypt] * len(keys)
    with Client(cluster.addresses, tenant, PATIENCE, encrypt=encrypt) as same:
        assert [same.get(key) for key in keys] == bodies
    with Client(cluster.addresses, tenant, PATIENCE, encrypt=not encrypt) as other:
        assert other.remove_many(keys) == [Status.MISS] * len(keys)


def test_a_location_shows_the_callers_size_and_gives_up_no_secret(cluster):
    with Client(cluster.addresses, uuid.uuid4().hex, PATIENCE, encrypt=True) as cache:
        cache.put("key", b"state")
        at, prefix = cache.locate("key"), cache.locate_prefix(["key"])
        assert repr(at) == f'Location(object="{at.object}", size=5, addresses=["{at.addresses[0]}"])'
        public = [name for holder in (at, prefix) for name in dir(holder) if not name.startswith("_")]
        assert public == ["addresses", "namespaces", "object", "size", "sizes"]
        assert prefix.sizes == [5]
        for holder in (at, prefix):
            with pytest.raises(TypeError):
                pickle.dumps(holder)
        with pytest.raises(BufferSizeError, match=r"is 4 bytes, but its object is 5$"):
            cache.read_into(at, bytearray(4))
        with pytest.raises(ObjectSizeError, match="this one is 0"):
            cache.put("empty", b"")


@pytest.mark.parametrize("value", ["false", 0, None])
def test_encrypt_is_true_or_false(value):
    with pytest.raises(ConfigError, match="encrypt must be True or False"):
        Client([], encrypt=value)

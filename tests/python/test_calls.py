"""Each call on a healthy cluster."""

import array
import ctypes
import itertools
import mmap
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from rig import KIB, MIB, PATIENCE, marked, value, wait_for

import kvkeep
from kvkeep import Client, Result, Span, Status


@pytest.mark.parametrize("size", [1, 4088, 4096, 256 * KIB - 1, 256 * KIB, 256 * KIB + 1, 9 * MIB + 7])
def test_an_object_reads_back_and_the_rest_of_the_buffer_is_untouched(cache, size):
    body, buffer = value("key", size), marked(size + 5)
    assert cache.put("key", body) is Status.SAVED
    assert cache.get(b"key") == body
    assert cache.get_into("key", buffer) == Result(Status.HIT, size)
    assert buffer == body + marked(5)


def test_a_256_mib_object(start):
    cache, body = start(nodes=1, disk_size="320MiB").client(), value("large", 256 * MIB)
    assert cache.put("large", body) is Status.SAVED
    assert cache.get("large") == body


def test_a_key_keeps_its_first_value_until_removed(cache):
    assert cache.get("clé") is None
    assert cache.remove("clé") is Status.MISS
    assert cache.put("clé", b"first") is Status.SAVED
    assert cache.put("clé".encode(), b"second") is Status.EXISTS
    assert cache.get("clé") == b"first"
    assert cache.remove("clé") is Status.REMOVED
    assert cache.get_into("clé", marked(8)) == Result(Status.MISS)
    assert cache.put("clé", b"second") is Status.SAVED
    assert cache.get("clé") == b"second"


def test_batches_longer_than_one_request(cache):
    keys = [f"key{i}" for i in range(2500)]
    stored = keys[:2200]
    assert cache.save_prefix(stored, [value(key, 16) for key in stored]) == [Status.SAVED] * 2200
    assert cache.remove("key5") is Status.REMOVED
    present = [i < 2200 and i != 5 for i in range(2500)]
    buffers = [marked(16) for _ in keys]
    assert [result.status is Status.HIT for result in cache.get_many_into(keys, buffers)] == present
    assert buffers == [value(key, 16) if hit else marked(16) for key, hit in zip(keys, present, strict=True)]
    assert cache.exists(keys) == present
    assert cache.match_prefix(keys) == 5
    assert cache.match_prefix(keys[6:]) == cache.load_prefix(keys[6:], buffers[6:]) == 2194
    assert cache.remove_many(keys).count(Status.REMOVED) == 2199


def test_empty_batches(cache):
    assert cache.put_many([], []) == cache.get_many_into([], []) == cache.save_prefix(["a"], []) == []
    assert cache.load_prefix([], []) == cache.match_prefix([]) == 0


def test_a_prefix_stops_at_its_first_gap(cache):
    keys = [f"block{i}" for i in range(6)]
    bodies = [value(key, 300 * KIB) for key in keys]
    assert cache.save_prefix(keys[:2], bodies[:2]) == [Status.SAVED] * 2
    assert cache.save_prefix(keys, bodies[3:]) == [Status.SAVED] * 3
    buffers = [marked(300 * KIB) for _ in keys]
    assert cache.load_prefix(keys, buffers) == 2
    assert buffers == bodies[:2] + [marked(300 * KIB)] * 4
    assert cache.save_prefix(keys[:4], bodies[2:4]) == [Status.SAVED, Status.EXISTS]
    assert cache.load_prefix(keys, buffers) == cache.match_prefix(keys) == 6
    assert buffers == bodies


def test_one_key_twice_in_a_batch_is_saved_once(cache):
    first, second = cache.put_many(["key", "key"], [b"first", b"second"])
    assert first is Status.SAVED and second in (Status.BUSY, Status.EXISTS)
    assert cache.get("key") == b"first"


def test_a_location_reads_only_its_own_object(cache):
    assert cache.locate("key") is None
    cache.put("key", b"first")
    location, buffer = cache.locate("key"), marked(5)
    assert cache.read_into(location, buffer) == Result(Status.HIT, location.size)
    assert buffer == b"first"
    cache.remove("key")
    cache.put("key", b"other")
    buffer = marked(5)
    assert (cache.read_into(location, buffer).status, buffer) == (Status.MISS, marked(5))


def test_tenants_are_apart(cluster, cache):
    cache.put("key", b"secret")
    with Client(",".join(cluster.addresses), tenant="another", timeout=PATIENCE) as other:
        buffer = marked(6)
        assert other.get("key") is None
        assert other.read_into(cache.locate("key"), buffer).status is Status.MISS
        assert other.remove("key") is Status.MISS
    assert buffer == marked(6) and cache.get("key") == b"secret"


def test_any_one_master_leads_to_the_others(cluster):
    for address in cluster.addresses:
        with Client([address], tenant="one-master", timeout=PATIENCE) as cache:
            assert cache.put(address, b"body") is Status.SAVED


def test_copies_go_to_different_nodes_and_too_many_are_explained(cache):
    assert cache.put("key", b"body", copies=3, pin=True) is Status.SAVED
    assert len(set(cache.locate("key").addresses)) == 3
    assert kvkeep.last_cause() is None
    assert cache.put("more", b"body", copies=4) is Status.UNAVAILABLE
    assert "too few hosts" in kvkeep.last_cause()


def test_an_object_goes_after_its_time_to_live(cache):
    assert cache.put("brief", b"body", ttl=0.5) is cache.put("lasting", b"body", ttl=3600) is Status.SAVED
    wait_for(lambda: cache.get("brief") is None)
    assert cache.get("lasting") == b"body"


@pytest.mark.parametrize(
    "make",
    [
        lambda: memoryview(bytearray(8192))[4096:],
        lambda: array.array("f", bytes(4096)),
        lambda: mmap.mmap(-1, 4096),
        lambda: (ctypes.c_char * 4096)(),
        lambda: np.zeros((4, 8, 64), np.float16),
    ],
)
def test_kinds_of_buffer(cache, make):
    body, buffer = value("key", 4096), make()
    cache.put("key", body)
    assert cache.get_into("key", buffer) == Result(Status.HIT, 4096)
    assert cache.put("again", buffer) is Status.SAVED
    assert cache.get("again") == body


def test_slices_are_taken_as_their_concatenation(cache):
    body = value("key", 3 * MIB)
    cuts = [0, 0, 1, 256 * KIB, 256 * KIB + 3, 2 * MIB, len(body)]
    assert cache.put("key", [memoryview(body)[a:b] for a, b in itertools.pairwise(cuts)]) is Status.SAVED
    layers = np.zeros((64, 2, 48 * KIB), np.uint8)
    assert cache.load_prefix(["key"], [[Span(row.ctypes.data, row.nbytes) for row in layers[:, 1]]]) == 1
    assert layers[:, 1].tobytes() == body and not layers[:, 0].any()


def test_one_client_serves_many_threads(cache):
    def work(thread):
        for round in range(10):
            keys = [f"{thread}/{round}/{i}" for i in range(3)]
            bodies, buffers = [value(key, 100 * KIB) for key in keys], [marked(100 * KIB) for _ in keys]
            assert cache.save_prefix(keys, bodies) == [Status.SAVED] * 3
            assert cache.load_prefix(keys, buffers) == 3 and buffers == bodies

    with ThreadPoolExecutor(24) as pool:
        list(pool.map(work, range(24)))


def test_a_get_after_a_removal_never_gives_the_old_bytes(cluster):
    writer, reader = cluster.client("versions"), cluster.client("versions")
    bodies = [value("hot", 600 * KIB, version) for version in range(30)]
    oldest, done, seen = 0, False, set()

    def read():
        while not done:
            floor = oldest
            if (body := reader.get("hot")) is not None:
                assert bodies.index(body) >= floor
                seen.add(bodies.index(body))

    with ThreadPoolExecutor(3) as pool:
        readers = [pool.submit(read) for _ in range(3)]
        try:
            for version, body in enumerate(bodies):
                assert writer.put("hot", body) is Status.SAVED
                wait_for(lambda version=version: version in seen or any(r.done() for r in readers))
                assert writer.remove("hot") is Status.REMOVED
                oldest = version + 1
        finally:
            done = True
    assert [reader.result() for reader in readers] and len(seen) == 30

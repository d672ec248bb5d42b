"""Faults in the cluster are statuses. No buffer ever holds another object's bytes, or changes after its call."""

import contextlib
import itertools
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from rig import KIB, MIB, PATIENCE, dead_address, foreign_bytes, marked, value, wait_for

import kvkeep
from kvkeep import Client, Status

HIT, MISS, SAVED, UNAVAILABLE = Status.HIT, Status.MISS, Status.SAVED, Status.UNAVAILABLE


def fill(cache, name, count, size, **options):
    bodies = {f"{name}{i}": value(f"{name}{i}", size) for i in range(count)}
    for key, body in bodies.items():
        assert cache.put(key, body, **options) is SAVED, kvkeep.last_cause()
    return bodies


def holds(cache, bodies):
    buffers = [marked(len(body)) for body in bodies.values()]
    results = cache.get_many_into(list(bodies), buffers)
    assert not any(map(foreign_bytes, buffers, bodies.values()))
    return all(result.status is HIT for result in results) and buffers == list(bodies.values())


def test_without_a_cluster_every_call_ends_with_a_status():
    with dead_address() as address, Client([address], timeout=0.02) as cache:
        assert cache.put("key", b"body") is cache.remove("key") is UNAVAILABLE
        assert "no primary" in kvkeep.last_cause()
        assert cache.get_into("key", marked(4)).status is UNAVAILABLE
        assert cache.get("key") is cache.locate("key") is None
        assert cache.match_prefix(["key"]) == cache.load_prefix(["key"], [marked(4)]) == 0
        assert cache.exists(["key"]) == [False]


def test_readers_held_across_an_eviction_get_their_own_bytes_or_none(start):
    cluster = start(nodes=1)
    proxy, cache, size = cluster.proxy(cluster.nodes[0]), cluster.client(), 24 * MIB
    body = value("victim", size)
    assert cache.put("victim", body) is SAVED
    location = cache.locate("victim")
    forms = [
        lambda reader, buffer: reader.get_into("victim", buffer).status is HIT,
        lambda reader, buffer: reader.load_prefix(["victim"], [[memoryview(buffer)[:99], memoryview(buffer)[99:]]]),
        lambda reader, buffer: reader.read_into(location, buffer).status is HIT,
        lambda reader, buffer: buffer.__setitem__(slice(None), reader.get("victim") or buffer),
    ]
    buffers, holds_, reads = [marked(size) for _ in forms], [], []
    with ThreadPoolExecutor(len(forms)) as pool:
        try:
            for form, buffer in zip(forms, buffers, strict=True):
                holds_.append(proxy.hold("replies", after=600 * KIB, connections=1))
                reads.append(pool.submit(form, cluster.client(streams=1), buffer))
                holds_[-1].wait()
            assert cache.remove("victim") is Status.REMOVED
            fill(cache, "filler", 40, 3 * MIB)
            assert cache.put("victim", value("victim", size, version=1)) is SAVED
        finally:
            for hold in holds_:
                hold.release()
    assert [foreign_bytes(buffer, body) for buffer in buffers] == [0] * len(forms)
    assert all(buffer == body for read, buffer in zip(reads, buffers, strict=True) if read.result())
    assert buffers[0][: 256 * KIB] == body[: 256 * KIB], "the read was held mid-transfer"

    buffer = marked(size)
    assert cache.read_into(location, buffer).status is MISS
    assert buffer == marked(size)


def test_readers_held_for_longer_than_a_lease_get_no_other_bytes(start):
    cluster = start(nodes=1)
    proxy, cache, size, lease = cluster.proxy(cluster.nodes[0]), cluster.client(), 24 * MIB, 10
    body = value("victim", size)
    assert cache.put("victim", body) is SAVED
    location, reads = cache.locate("victim"), []
    with contextlib.ExitStack() as stack:
        holds_ = stack.enter_context(contextlib.ExitStack())
        # Between lookup and read, and in mid-transfer.
        for direction, after in ("requests", 0), ("replies", 600 * KIB):
            for form in "submit_get", "submit_load_prefix":
                hold = holds_.enter_context(proxy.hold(direction, after=after, connections=1))
                queue, buffer = stack.enter_context(cluster.client(streams=1).queue()), marked(size)
                getattr(queue, form)(["victim"], [buffer])
                hold.wait()
                reads.append((queue, buffer))
        began, names = time.monotonic(), itertools.count()
        wait_for(lambda: fill(cache, f"filler{next(names)}-", 2, size) and cache.exists(["victim"]) == [False])
        fill(cache, "refill", 40, 3 * MIB)
        time.sleep(max(0, began + lease + 1 - time.monotonic()))
        holds_.close()
        for queue, buffer in reads:
            [completion] = queue.poll(PATIENCE)
            assert foreign_bytes(buffer, body) == 0 and (completion.statuses != [HIT] or buffer == body)
    assert all(buffer[: 256 * KIB] == body[: 256 * KIB] for _, buffer in reads[2:]), "they were held mid-transfer"
    assert cache.read_into(location, marked(size)).status is MISS


@pytest.mark.parametrize("ending", ["deadline", "cancel"])
def test_a_late_reply_reaches_no_buffer_and_no_other_call(start, ending):
    cluster = start(nodes=1)
    proxy, cache = cluster.proxy(cluster.nodes[0]), cluster.client()
    bodies, buffer = fill(cache, "key", 2, 300 * KIB), marked(300 * KIB)
    with proxy.hold("replies") as hold, cache.queue() as queue:
        if ending == "deadline":
            wait_for(
                lambda: cache.get_into("key0", buffer, timeout=0.2).status is UNAVAILABLE and hold.reached.is_set()
            )
        else:
            id = queue.submit_get(["key0"], [buffer])
            hold.wait()
            queue.cancel(id)
            assert queue.poll(PATIENCE)[0].statuses == [UNAVAILABLE]
        proxy.current = None
        assert cache.get_into("key1", buffer).status is HIT
    for _ in range(20):
        assert cache.get("key1") == bodies["key1"]
    assert buffer == bodies["key1"]


def test_a_put_source_is_not_read_after_the_call(start):
    cluster = start(nodes=1)
    proxy, cache = cluster.proxy(cluster.nodes[0]), cluster.client()
    body = value("key", 32 * MIB)
    source = bytearray(body)
    with proxy.hold("requests") as hold:
        wait_for(lambda: cache.put("key", source, timeout=0.3) is UNAVAILABLE and hold.reached.is_set())
        source[:] = value("other", len(source))
        source.clear()
    assert cache.get("key") is None
    assert cache.put("key", body) is SAVED
    assert cache.get("key") == body


def test_bytes_damaged_on_the_wire_reach_no_buffer(start):
    cluster = start(nodes=1)
    proxy, cache = cluster.proxy(cluster.nodes[0]), cluster.client()
    bodies, buffer = fill(cache, "key", 1, MIB), marked(MIB)
    proxy.flip_replies = True
    assert cache.get_into("key0", buffer).status is MISS
    assert buffer == marked(MIB)
    proxy.flip_replies = False
    assert holds(cache, bodies)


def test_a_frozen_node_costs_only_its_own_keys(start):
    cluster = start(nodes=3)
    # Each key must lie only where it was put.
    cluster.masters[0].kill()
    cluster.masters[0].start("--extra-copies=0")
    for node in cluster.nodes:
        cluster.wait_open(node.address)
    cache = cluster.client()
    bodies = fill(cache, "key", 90, 64 * KIB)
    frozen = cache.locate("key0").addresses
    expected = [UNAVAILABLE if cache.locate(key).addresses == frozen else HIT for key in bodies]
    assert HIT in expected
    with cluster.node_at(frozen[0]).frozen(), cache.queue() as queue:
        fresh = {f"new{i}": value(f"new{i}", MIB) for i in range(12)}
        queue.submit_put(list(fresh), fresh.values())
        began = time.monotonic()
        results = cache.get_many_into(list(bodies), [marked(64 * KIB) for _ in bodies], timeout=10 * PATIENCE)
        assert time.monotonic() - began < PATIENCE, "the call waited for its deadline"
        assert [result.status for result in results] == expected
        assert queue.poll(PATIENCE)[0].statuses == [SAVED] * 12
        assert holds(cache, fresh)
    wait_for(lambda: holds(cache, bodies))


def test_a_stalled_node_that_still_heartbeats_is_routed_round(start):
    cluster = start(nodes=2)
    proxy, cache = cluster.proxy(cluster.nodes[0]), cluster.client()
    copied = fill(cache, "copied", 12, MIB, copies=2)
    with proxy.hold("requests", after=0) as hold:
        assert holds(cache, copied)
        fresh = {f"new{i}": value(f"new{i}", 64 * KIB) for i in range(40)}
        assert cache.put_many(list(fresh), fresh.values()) == [SAVED] * 40
        assert holds(cache, fresh)
        assert hold.reached.is_set()


@pytest.mark.parametrize("copies", [1, 2])
def test_a_node_killed_mid_read(start, copies):
    cluster = start(nodes=copies)
    proxies, cache = [cluster.proxy(node) for node in cluster.nodes], cluster.client()
    [body] = fill(cache, "key", 1, 32 * MIB, copies=copies).values()
    assert cache.exists(["key0"]) == [True]
    buffer = marked(len(body))
    with cache.queue() as queue:
        with contextlib.ExitStack() as stack:
            # The client chooses the copy.
            holds = [stack.enter_context(proxy.hold("replies", after=300 * KIB)) for proxy in proxies]
            queue.submit_get(["key0"], [buffer], timeout=10 * PATIENCE)
            reached = wait_for(lambda: [at for at, hold in enumerate(holds) if hold.reached.is_set()], "a read")
            cluster.nodes[reached[0]].kill()
        [completion] = queue.poll(PATIENCE)
    expected = HIT if copies == 2 else UNAVAILABLE
    assert completion.statuses == [expected]
    assert foreign_bytes(buffer, body) == 0 and (buffer == body) == (copies == 2)
    assert cache.get_into("key0", buffer, timeout=10 * PATIENCE).status is expected


def test_pooled_connections_survive_a_node_restart(start):
    cluster = start(nodes=1)
    cache, [node] = cluster.client(), cluster.nodes
    bodies = fill(cache, "key", 16, MIB)
    assert holds(cache, bodies)
    node.kill()
    node.start()
    wait_for(lambda: cluster.client().get("key0"))
    assert holds(cache, bodies)
    fill(cache, "more", 4, MIB)


def test_calls_carry_on_through_a_frozen_and_then_a_killed_primary(start):
    cluster = start(masters=3)
    cache = cluster.client()
    bodies = fill(cache, "before", 8, MIB)
    with cluster.primary().frozen():
        assert holds(cache, bodies)
        bodies |= fill(cache, "frozen", 4, MIB)
    wait_for(lambda: sorted(m["role"] for m in cluster.status()["masters"]) == ["primary", "standby", "standby"])
    cluster.primary().kill()
    assert holds(cache, bodies)
    bodies |= fill(cache, "killed", 4, MIB)
    assert holds(cache, bodies)


def test_a_refusal_amid_small_reads_costs_only_its_own_key(start):
    cluster = start(nodes=1)
    cache = cluster.client()
    bodies = fill(cache, "key", 12, 4 * KIB)
    with open(cluster.nodes[0].data, "r+b") as disk:
        disk.seek(disk.read().index(bodies["key3"]))
        disk.write(b"damage")
    buffers = [marked(4 * KIB) for _ in bodies]
    assert [r.status for r in cache.get_many_into(list(bodies), buffers)] == [HIT] * 3 + [MISS] + [HIT] * 8
    assert buffers == list((bodies | {"key3": marked(4 * KIB)}).values())


def test_cancelling_one_call_spares_those_on_its_connection(start):
    cluster = start(nodes=1)
    proxy, cache = cluster.proxy(cluster.nodes[0]), cluster.client(streams=1)
    bodies, queue = fill(cache, "key", 30, 16 * KIB), cache.queue()
    buffers = [marked(16 * KIB) for _ in bodies]
    with proxy.hold("replies", after=40 * KIB) as hold:
        ids = [queue.submit_get([key], [buffer]) for key, buffer in zip(bodies, buffers, strict=True)]
        hold.wait()
        for id in ids[::2]:
            queue.cancel(id)
        at_cancel = [bytes(buffer) for buffer in buffers[::2]]
    while len(queue):
        assert queue.poll(PATIENCE)
    assert buffers[::2] == at_cancel and buffers[1::2] == list(bodies.values())[1::2]


def test_a_very_long_batch_ends_whether_its_node_is_up_or_not(start):
    """Watching such a batch for slow reads once took longer than the pause between two watches."""
    cluster = start(nodes=1)
    cache, keys = cluster.client(), ["key"] * 100_000
    assert cache.put("key", b"body") is SAVED
    buffers = [bytearray(4) for _ in keys]
    assert {result.status for result in cache.get_many_into(keys, buffers, timeout=4 * PATIENCE)} == {HIT}
    with cache.queue() as queue:
        buffers = [bytearray(4) for _ in keys]
        queue.submit_get(keys, buffers, timeout=10 * PATIENCE)
        wait_for(lambda: buffers[0] == b"body")
        cluster.nodes[0].kill()
        [completion] = queue.poll(4 * PATIENCE)
    assert set(completion.statuses) <= {HIT, UNAVAILABLE}

"""Torch tensors as buffers, whose memory can move during a call."""

import _thread
import contextlib
import operator
import select
import signal
import uuid
import warnings
from functools import partial

import pytest
import torch

from kvkeep import Client, InvalidBufferError, Status
from kvkeep.adapter.tensors import peak

SIZE = 60_000
MOVES = {
    "shared": lambda tensor: tensor.share_memory_(),
    "assigned": lambda tensor: setattr(tensor, "data", tensor.clone()),
    "set": lambda tensor: tensor.set_(tensor.clone()),
    "grown and shrunk": lambda tensor: tensor.resize_(100 * SIZE).resize_(SIZE),
}
moves = pytest.mark.parametrize("move", MOVES.values(), ids=MOVES)


@pytest.fixture
def cache(cluster):
    with Client(cluster.masters, uuid.uuid4().hex, 60) as client:
        yield client


def noise(size=SIZE):
    return torch.randint(0, 256, (size,), dtype=torch.uint8)


def others():
    """They take the memory that has just been freed."""
    return [torch.full((SIZE,), 83, dtype=torch.uint8) for _ in range(50)]


@contextlib.contextmanager
def stopped(cluster):
    """No call can get past its first request."""
    addresses = cluster.masters.split(",")
    for address in addresses:
        cluster.signal(address, signal.SIGSTOP)
    try:
        yield
    finally:
        for address in addresses:
            cluster.signal(address, signal.SIGCONT)


@moves
def test_a_put_saves_its_own_tensor(cluster, cache, move):
    queue, tensor = cache.queue(), noise()
    values = bytes(tensor.tolist())
    with stopped(cluster):
        queue.submit_put(["key"], [tensor])
        move(tensor)
        _bystanders = others()
    assert queue.poll(60)[0].statuses == [Status.SAVED] and cache.get("key") == values


@moves
def test_a_get_fills_its_own_tensor_and_no_other(cluster, cache, move):
    queue, values, tensor = cache.queue(), noise(), noise()
    assert cache.put("key", values) is Status.SAVED
    with stopped(cluster):
        queue.submit_get(["key"], [tensor])
        move(tensor)
        bystanders = others()
    assert queue.poll(60)[0].statuses == [Status.HIT] and torch.equal(tensor, values)
    assert all(bystander.eq(83).all() for bystander in bystanders)


@pytest.mark.parametrize("view", [torch.Tensor.numpy, lambda tensor: memoryview(tensor.numpy()[:].view("i1"))])
def test_an_array_over_a_tensor_follows_the_tensor(cluster, cache, view):
    queue, source, sink = cache.queue(), noise(), noise()
    head, stale = sink[:8].clone(), view(source)
    assert cache.put("stored", source[8:]) is Status.SAVED
    with stopped(cluster):
        queue.submit_put(["key"], [view(source[8:])])
        queue.submit_get(["stored"], [view(sink[8:])])
        source.share_memory_(), sink.share_memory_()
        bystanders = others()
    statuses = set()
    while len(queue):
        statuses.update(*(completion.statuses for completion in queue.poll(60)))
    assert statuses == {Status.SAVED, Status.HIT} and cache.get("key") == bytes(source[8:].tolist())
    assert torch.equal(sink, torch.cat([head, source[8:]])) and all(bystander.eq(83).all() for bystander in bystanders)
    with pytest.raises(InvalidBufferError, match="moved"):
        cache.put("stale", stale)


def test_a_tensor_that_shrinks_during_a_get_is_no_hit(cache):
    queue, tensor = cache.queue(), noise()
    assert cache.put("key", noise()) is Status.SAVED
    queue.submit_get(["key"], [tensor])
    tensor.set_(noise(8))
    [completion] = queue.poll(60)
    assert isinstance(completion.error, InvalidBufferError) and completion.results == []


def test_only_the_objects_bytes_are_written(cache):
    values = noise(10)
    assert cache.put("key", [values[:3], bytes(values[3:5].tolist()), values[5:]]) is Status.SAVED
    reads = [
        lambda buffer: cache.get_many_into(["missing", "key"], [missed, buffer])[1],
        lambda buffer: cache.read_into(cache.locate("key"), buffer),
    ]
    for read in reads:
        whole, middle, missed = torch.zeros(20, dtype=torch.uint8), bytearray(2), torch.ones(10)
        assert read([whole[1:5], middle, whole[7:15], whole[16:]]).status is Status.HIT
        assert whole.tolist() == [0, *values[:4].tolist(), 0, 0, *values[6:].tolist(), *[0] * 9]
        assert list(middle) == values[4:6].tolist() and missed.eq(1).all()
    halves = torch.zeros(2, 5, dtype=torch.bfloat16)
    assert len(cache.read_prefix(cache.locate_prefix(["key"]), 0, [halves[1]])) == 1
    assert halves.view(torch.uint8).tolist() == [[0] * 10, values.tolist()]


def test_a_cancel_hands_over_the_hits_and_nothing_is_written_later(cache):
    queue, values, tensor = cache.queue(), noise(), noise()
    assert cache.put("key", values) is Status.SAVED
    id = queue.submit_get(["key"], [tensor])
    assert select.select([queue], [], [], 60)[0]
    queue.cancel(id)
    assert torch.equal(tensor, values)
    tensor.zero_()
    assert queue.poll()[0].statuses == [Status.HIT] and not tensor.any()


def test_a_tensor_whose_memory_is_not_its_values_is_refused(cache):
    with warnings.catch_warnings(action="ignore"):
        packed = torch.quantize_per_tensor(torch.rand(2048), 0.25, 0, torch.quint2x4)
    emptied = noise()
    emptied.untyped_storage().resize_(8)
    assert cache.put("stored", b"body") is Status.SAVED
    for tensor in packed, emptied, torch.ones(4, 4).T, torch.ones(4, device="meta"):
        for call, key in (cache.put, "key"), (cache.get_into, "stored"):
            with pytest.raises(InvalidBufferError):
                call(key, tensor)


def test_a_signals_handler_waits_until_the_tensors_are_filled(cache):
    def stop(*_):
        raise TimeoutError

    body, tensor, queue, taken = noise(), noise(), cache.queue(), []
    assert cache.put("key", body) is Status.SAVED
    queue.submit_get(["key"], [tensor])
    select.select([queue], [], [])
    earlier = signal.signal(signal.SIGUSR1, stop)
    # No bytecode runs between the two calls, so the signal is still pending as the hit is copied.
    with pytest.raises(TimeoutError):
        list(map(operator.call, [partial(_thread.interrupt_main, signal.SIGUSR1), partial(queue._native.take, taken)]))
    signal.signal(signal.SIGUSR1, earlier)
    assert taken[0].outcome()[1] is None and torch.equal(tensor, body)


@pytest.mark.parametrize("dtype", [torch.float8_e4m3fn, torch.float8_e4m3fnuz, torch.float8_e5m2])
def test_each_nan_of_8_bits_is_seen_among_all_the_numbers(dtype):
    every = torch.arange(256, dtype=torch.uint8)
    is_nan = every.view(dtype).float().isnan()
    assert [bool(peak(torch.cat([every[~is_nan], it[None]]).view(dtype)).isnan()) for it in every] == is_nan.tolist()

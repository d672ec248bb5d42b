"""Workers that share a folder. A proxy before the only node counts what crosses the link."""

import asyncio
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pytest
from rig import KIB, MIB, PATIENCE, marked, states, value, wait_for

from kvkeep import ArgumentError, AsyncClient, BufferSizeError, Client, ConfigError, Origin, Status

BLOCK = 2 * MIB
KEYS = [f"block-{number}" for number in range(8)]

WORKER = """
import sys
from test_local_cache import *
with Client(sys.argv[1], "acme", PATIENCE, local_cache=sys.argv[2], local_cache_size=64 * MIB) as client:
    print("ready", flush=True)
    sys.stdin.readline()
    load(client, KEYS)
"""


def state(key, size=BLOCK, version=0):
    """Normal values in bfloat16."""
    normal = np.random.default_rng(list(value(key, 8, version))).standard_normal(size // 2, np.float32)
    return (normal.view(np.uint32) >> 16).astype(np.uint16).tobytes()


def save(client, keys):
    assert client.save_prefix(keys, [state(key) for key in keys]) == [Status.SAVED] * len(keys)


def load(client, keys):
    buffers = [marked(BLOCK) for _ in keys]
    slices = [[memoryview(buffer)[:100_001], memoryview(buffer)[100_001:]] for buffer in buffers]
    assert client.load_prefix(keys, slices) == len(keys)
    assert all(buffer == state(key) for key, buffer in zip(keys, buffers, strict=True))


class Machine:
    def __init__(self, cluster, folder, stack):
        self.cluster, self.folder, self.stack = cluster, Path(folder, "made", "here"), stack
        self.proxy = cluster.proxy(cluster.nodes[0])
        self.remote = cluster.client()

    def client(self, size=64 * MIB, **options):
        return self.cluster.client(local_cache=self.folder, local_cache_size=size, **options)

    def fetched(self, action):
        """How many blocks' worth of bytes the node sent meanwhile.

        Each connection counts in whole KiB. Clients dial in the background, and a handshake's few bytes are no fetch.
        """
        with self.proxy.hold("replies", after=sys.maxsize) as counter:
            action()
        return sum(passed // KIB * KIB for passed in list(counter.passed.values())) / BLOCK

    def workers(self, count):
        """Processes that load the prefix once their input is closed."""
        argv = [sys.executable, "-c", WORKER, ",".join(self.cluster.addresses), self.folder]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "cwd": Path(__file__).parent}
        workers = [self.stack.enter_context(subprocess.Popen(argv, **pipes)) for _ in range(count)]
        for worker in workers:
            self.stack.callback(worker.kill)
            assert worker.stdout.readline() == b"ready\n"
        return workers

    def bytes_held(self):
        return sum(max(file.stat().st_size, file.stat().st_blocks * 512) for file in self.folder.iterdir())


@pytest.fixture
def machine(start, folder, stack):
    return Machine(start(nodes=1, disk_size="384MiB"), folder, stack)


def test_what_one_loads_or_saves_the_others_read_without_the_network(machine):
    first, second = machine.client(), machine.client()
    save(machine.remote, KEYS[:4])
    save(first, KEYS[4:])
    assert second.exists_locally([*KEYS, "absent"]) == [False] * 4 + [True] * 4 + [False]
    assert not any(machine.remote.exists_locally(KEYS))
    assert 4 / 1.5 < machine.fetched(lambda: load(second, KEYS)) < 4 / 1.4
    first.close()
    with machine.proxy.hold("replies", after=0):
        load(machine.client(), KEYS)
        assert second.get(KEYS[0]) == state(KEYS[0])


@pytest.mark.parametrize("size", [1, 4097, 256 * KIB, 256 * KIB + 1, 20 * MIB + 3])
def test_objects_of_any_size_are_shared(machine, size):
    first, second = machine.client(), machine.client()
    assert first.put("saved", value("saved", size), copies=1) == Status.SAVED
    assert machine.remote.put("loaded", value("loaded", size)) == Status.SAVED
    assert first.get("loaded") == value("loaded", size)
    with machine.proxy.hold("replies", after=0):
        assert all(second.get(key) == value(key, size) for key in ("saved", "loaded"))


def test_eight_workers_that_miss_together_make_one_fetch(machine):
    save(machine.remote, KEYS)
    workers = machine.workers(8)

    def run():
        for worker in workers:
            worker.stdin.close()
        assert [worker.wait(PATIENCE) for worker in workers] == [0] * 8

    # On a busy machine a stalled worker may be relieved, which costs a second fetch. Unshared, it would be 5.4.
    assert machine.fetched(run) / len(KEYS) < 1.5


@pytest.mark.parametrize("fault", ["SIGKILL", "SIGSTOP"])
def test_a_worker_that_stops_in_mid_fetch_holds_up_no_one(machine, fault):
    save(machine.remote, KEYS)
    (victim,) = machine.workers(1)
    with machine.proxy.hold("replies", after=300 * KIB) as hold:
        victim.stdin.close()
        hold.wait()
        victim.send_signal(getattr(signal, fault))
        wait_for(lambda: states(victim.pid) <= {"T", "Z"}, "the worker to stop")
    other = machine.client()
    load(other, KEYS)
    if fault == "SIGSTOP":
        victim.send_signal(signal.SIGCONT)
        assert victim.wait(PATIENCE) == 0
    load(other, KEYS)
    assert machine.fetched(lambda: load(other, KEYS)) == 0


def test_a_load_that_gives_up_leaves_its_blocks_to_those_that_wait(machine):
    save(machine.remote, KEYS)
    hurried, patient = machine.client(), machine.client()
    with machine.proxy.hold("replies", after=300 * KIB):
        assert hurried.load_prefix(KEYS, [marked(BLOCK) for _ in KEYS], timeout=0.3) == 0
    load(patient, KEYS)


def test_a_removed_or_replaced_value_is_never_served(machine):
    near, buffer = machine.client(), marked(BLOCK)
    for version in range(6):
        writer = (near, machine.remote)[version % 2]
        assert writer.put("key", state("key", version=version)) == Status.SAVED
        assert near.put("key", state("refused")) == Status.EXISTS
        assert [near.get("key") for _ in range(2)] == [state("key", version=version)] * 2
        location = near.locate("key")
        assert machine.remote.remove("key") == Status.REMOVED
        assert near.get("key") is None
        assert near.exists_locally(["key"]) == [False]
        assert near.load_prefix(["key"], [buffer]) == 0
        assert near.read_into(location, buffer).status == Status.MISS
        assert buffer == marked(BLOCK)


def test_tenants_share_no_object(machine):
    ours, theirs, buffer = machine.client(), machine.client(tenant="globex"), marked(BLOCK)
    save(ours, ["key"])
    assert theirs.get("key") is None
    assert theirs.read_into(ours.locate("key"), buffer).status == Status.MISS
    assert buffer == marked(BLOCK)


def scribble(path):
    with path.open("r+b") as file:
        for offset in range(0, path.stat().st_size, 1009):
            os.pwrite(file.fileno(), random.randbytes(1), offset)


DAMAGE = {
    "wiped": shutil.rmtree,
    "emptied": lambda folder: [os.truncate(path, 0) for path in folder.iterdir()],
    "cut": lambda folder: [os.truncate(path, path.stat().st_size // 2) for path in folder.iterdir()],
    "scribbled": lambda folder: [scribble(path) for path in folder.iterdir()],
    "bodies scribbled": lambda folder: scribble(folder / "data-v1"),
}


@pytest.mark.parametrize("damage", DAMAGE)
def test_damage_costs_a_fetch_and_heals(machine, damage):
    old = machine.client()
    save(old, KEYS)
    DAMAGE[damage](machine.folder)
    assert machine.fetched(lambda: load(old, KEYS)) > 0
    # A newcomer that can't read the index starts an empty one.
    new = machine.client()
    load(new, KEYS)
    assert machine.fetched(lambda: [load(client, KEYS) for client in (old, new)]) == 0


def test_it_stays_within_its_size_and_keeps_what_is_reused_through_a_scan(machine):
    near, scan = machine.client(24 * MIB), [f"scan-{number}" for number in range(64)]
    save(machine.remote, KEYS + scan[:32])
    load(near, KEYS)
    load(near, KEYS)
    for loaded, saved in zip(scan[:32], scan[32:], strict=True):
        load(near, [loaded])
        save(near, [saved])
        assert machine.bytes_held() <= 24 * MIB
    assert machine.fetched(lambda: load(near, KEYS)) == 0
    load(near, scan)
    assert machine.bytes_held() <= 24 * MIB


def test_a_local_hit_keeps_the_object_in_the_cluster(start, folder, stack):
    machine = Machine(start(nodes=1, disk_size="32MiB"), folder, stack)
    near = machine.client()
    save(near, ["hot"])
    for number in range(100):
        assert machine.fetched(lambda: load(near, ["hot"])) == 0
        machine.remote.put(f"cold-{number}", value(number, MIB))
        time.sleep(0.02)
    assert not all(machine.remote.exists([f"cold-{number}" for number in range(100)]))


def test_bad_settings_are_named(folder):
    Path(folder, "file").touch()
    for options, named in [
        ({"local_cache": folder}, "local_cache_size"),
        ({"local_cache_size": MIB}, "local_cache"),
        ({"local_cache": folder, "local_cache_size": 1000}, "1 MiB"),
        ({"local_cache": folder, "local_cache_size": "lots"}, "local_cache_size"),
        ({"local_cache": "", "local_cache_size": MIB}, "local cache"),
        ({"local_cache": f"{folder}/file", "local_cache_size": MIB}, "file"),
    ]:
        with pytest.raises(ConfigError, match=named):
            Client("127.0.0.1:1", **options)


def test_a_prefetched_prefix_loads_without_the_network(machine):
    router, worker = machine.client(), machine.client()
    save(machine.remote, KEYS)
    load(worker, KEYS[:1])
    machine.remote.remove(KEYS[6])
    assert worker.origins(KEYS, prefix=True) == [Origin.LOCAL] + [Origin.NODE] * 5 + [None] * 2
    assert 5 / 1.5 < machine.fetched(lambda: router.prefetch(KEYS)) < 5 / 1.4
    assert worker.origins(KEYS) == [Origin.LOCAL] * 6 + [None, Origin.NODE]
    with machine.proxy.hold("replies", after=0):
        assert router.prefetch(KEYS) == 6
        load(worker, KEYS[:6])
    assert machine.fetched(lambda: machine.remote.prefetch(KEYS)) == machine.remote.prefetch(KEYS) == 0


def test_prefetch_by_queue_and_asyncio(machine):
    client = machine.client()
    save(machine.remote, KEYS)
    with client.queue() as queue:
        queue.submit_prefetch(KEYS[:3])
        assert [completion.count for completion in queue.poll(None)] == [3]
    assert asyncio.run(AsyncClient(client).prefetch([*KEYS, "absent"])) == 8
    assert client.prefetch([]) == 0


def test_a_prefetch_keeps_the_head_of_what_does_not_fit(machine):
    client = machine.client(size=9 * MIB)
    save(machine.remote, KEYS)
    assert client.prefetch(KEYS) == 4
    assert client.exists_locally(KEYS) == [True] * 4 + [False] * 4


def test_a_prefetch_longer_than_the_writers_backlog_is_whole(machine):
    keys, body = [f"long-{number}" for number in range(40)], value("long", 8 * MIB)
    assert machine.remote.save_prefix(keys, [body] * 40) == [Status.SAVED] * 40
    assert machine.client(size=400 * MIB).prefetch(keys) == 40


def test_a_prefetch_that_is_cut_short_counts_what_it_has(machine):
    client = machine.client()
    save(machine.remote, KEYS)
    assert client.prefetch(KEYS[:2]) == 2
    with machine.proxy.hold("replies", after=0):
        assert client.prefetch(KEYS, timeout=3) == 2


def test_a_prefix_read_in_parts(machine):
    client, buffers = machine.client(), [marked(BLOCK) for _ in KEYS]
    save(client, KEYS[:2])
    save(machine.remote, KEYS[2:6])
    prefix = client.locate_prefix(KEYS)
    assert len(prefix) == 6
    assert client.read_prefix(prefix, 3, buffers[3:6]) == [Origin.NODE] * 3
    assert client.read_prefix(prefix, 0, buffers[:3]) == [Origin.LOCAL, Origin.LOCAL, Origin.NODE]
    assert buffers[:6] == [state(key) for key in KEYS[:6]]
    with pytest.raises(ArgumentError):
        client.read_prefix(prefix, 5, buffers[5:])
    with pytest.raises(BufferSizeError):
        client.read_prefix(prefix, 0, [marked(BLOCK + 1)])


def test_a_prefix_past_its_deadline_gives_no_removed_object(machine):
    client = machine.client()
    save(client, KEYS[:1])
    prefix = wait_for(lambda: client.locate_prefix(KEYS[:1], timeout=0.2))
    assert client.remove(KEYS[0]) is Status.REMOVED
    time.sleep(0.2)
    assert client.read_prefix(prefix, 0, [marked(BLOCK)]) == []


def test_a_block_that_another_worker_was_fetching_counts_as_from_a_node(machine):
    first, second = machine.client(), machine.client()
    save(machine.remote, KEYS[:1])
    save(first, KEYS[1:2])
    buffers = [marked(BLOCK), marked(BLOCK)]
    with first.queue() as fetching, second.queue() as waiting:
        with machine.proxy.hold("replies") as hold:
            fetching.submit_prefetch(KEYS[:1])
            hold.wait()
            waiting.submit_get(KEYS[:2], buffers)
            # The blocks are sought in order, so the first has been missed by now.
            wait_for(lambda: buffers[1] == state(KEYS[1]))
        assert waiting.poll(None)[0].origins == [Origin.NODE, Origin.LOCAL]


def test_a_prefetch_that_is_repeated_keeps_its_head(machine):
    keys, client = [f"long-{number}" for number in range(40)], machine.client(size=24 * MIB)
    assert machine.remote.save_prefix(keys, [value(key, MIB) for key in keys]) == [Status.SAVED] * 40
    assert [client.prefetch(keys) for _ in range(3)] == [22] * 3
    assert client.exists_locally(keys) == [True] * 22 + [False] * 18

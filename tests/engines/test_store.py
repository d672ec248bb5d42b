"""What every adapter gets from its store: the start-up line, outages, options, counters, the trace, and its choices."""

import json
import os
import signal
import subprocess
import time
from collections import Counter
from types import SimpleNamespace

import pytest
from harness import PATIENT, free_port, wait_for
from watched_cluster import WatchedCluster

from kvkeep import Origin, last_cause
from kvkeep._local_cluster import KVKEEP
from kvkeep.adapter.costs import GRACE_S, Costs, ends_to_weigh, local_head, sizes_of
from kvkeep.adapter.counters import counters
from kvkeep.adapter.identity import Keyspace, Unsupported
from kvkeep.adapter.load_clock import LoadClock, Measurement
from kvkeep.adapter.settings import Settings
from kvkeep.adapter.store import Store

KEYS = Keyspace().chain(range(3), 1)
BODIES = [os.urandom(1000) for _ in KEYS]


@pytest.fixture
def connect():
    stores = []
    counters.take()
    yield lambda options, rank=0: stores.append(Store(Settings.parse(options), rank)) or stores[-1]
    for store in stores:
        store.close()


def soon():
    return time.monotonic() + 20


def test_counts_what_it_moves(connect, options, caplog):
    store = connect(options)
    store.announce("an engine", Keyspace())
    assert f"reached the masters at {options['masters']}; an engine" in caplog.text
    assert f"key space {Keyspace()}" in caplog.text
    assert store.save(KEYS[:2], BODIES[:2], soon()) == len(store.match(KEYS)) == 2
    assert store.load(KEYS, [bytearray(1000) for _ in KEYS], soon()) == 2
    counts = counters.take()
    assert counts.pop("load_seconds") > 0
    assert counts == {
        **{"queried_objects": 3, "hit_objects": 2, "saved_objects": 2, "saved_bytes": 2000},
        **{"loaded_objects": 2, "loaded_bytes": 2000, "node_bytes": 2000, "failed_loads": 1},
    }


def test_copies_and_ttl_reach_the_cluster(connect, options):
    store = connect(options | {"ttl": 2})
    assert store.save(KEYS, BODIES, soon()) == 3
    wait_for(lambda: len(store.match(KEYS)) == 0, "the blocks to expire")
    store = connect(options | {"copies": 2})
    assert store.save(KEYS, BODIES, soon()) == 3
    assert len(store.client.locate(KEYS[0]).addresses) == 2


def test_state_rests_encrypted_by_default(connect, cluster, options):
    bodies, buffers = [os.urandom(1000) for _ in KEYS], [bytearray(1000) for _ in KEYS]
    assert connect(options).save(KEYS, bodies, soon()) == 3
    assert connect(options | {"encrypt": False}).match(KEYS) == []
    assert (connect(options).load(KEYS, buffers, soon()), buffers) == (3, bodies)
    for extent in cluster.extents():
        with open(cluster.processes[cluster.node_of(extent)]["data"], "rb") as disk:
            assert bodies[0][:32] not in os.pread(disk.fileno(), extent["length"], extent["offset"])


def test_a_keep_is_declined_unless_all_is_stored(connect, options, caplog):
    store = connect(options)
    assert store.save(KEYS[:2], BODIES[:2], soon()) == 2
    assert (store.keep(KEYS[:2], 60), store.keep(KEYS, 60), store.keep(KEYS[:2], 90)) == (True, False, True)
    assert counters.take()["declined_keeps"] == caplog.text.count("a keep was declined") == 1


def test_an_outage_is_reported_once_and_its_end_is_noticed(connect, cluster, options, caplog):
    store = connect(options | {"lookup_timeout": 1})
    assert store.save(KEYS, BODIES, soon()) == 3
    for master in cluster.addresses:
        cluster.signal(master, signal.SIGSTOP)
    try:
        assert [len(store.match(KEYS)) for _ in range(100)] == [0] * 100
        assert not store.available
    finally:
        for master in cluster.addresses:
            cluster.signal(master, signal.SIGCONT)
    assert caplog.text.count("nothing is cached") == 1
    assert counters.take()["failed_lookups"] == 100
    wait_for(lambda: store.available, "the probe")
    wait_for(lambda: len(store.match(KEYS)) == 3, "a hit")


def test_starts_without_masters_and_says_so(connect, dead_options, caplog):
    store = connect(dead_options)
    store.announce("an engine", Keyspace())
    assert f"can't reach {dead_options['masters']}" in caplog.text
    assert len(store.match(KEYS)) == store.save(KEYS, BODIES, soon()) == 0
    assert len(caplog.records) == 1
    assert counters.take()["dropped_saves"] == 3


def test_runs_without_a_cluster_on_another_wire_version_until_it_matches(connect, tmp_path, caplog):
    with WatchedCluster(tmp_path) as cluster:
        cluster.wire_version = 6
        store = connect({"masters": cluster.masters, **PATIENT, "disk": str(tmp_path / "lent"), "disk_size": "32MiB"})
        store.announce("an engine", Keyspace())
        assert (store.match(KEYS), store.save(KEYS, BODIES, soon())) == ([], 0)
        [warning] = caplog.records
        assert warning.levelname == "WARNING"
        assert "wire version 6" in warning.message and "nothing is cached" in warning.message
        cluster.wire_version = None
        wait_for(lambda: store.save(KEYS, BODIES, soon()) == 3, "a save")
        assert store.match(KEYS) == [Origin.NODE] * 3
        assert "the masters answer again" in caplog.text


def test_a_refused_credential_stops_the_start(connect, tmp_path, caplog):
    for name in "ours", "theirs":
        subprocess.run([KVKEEP, "credentials", "create", "--dir", tmp_path / name, "--tenant", "acme"], check=True)
    address = f"127.0.0.1:{free_port()}"
    flags = ["--dir", tmp_path / "master", "--listen", address]
    options = {"masters": str(tmp_path / "cluster"), "tenant": "acme"}
    ours = ["--masters", address, "--credentials", tmp_path / "ours"]
    witness = ["--witness", "--disk", tmp_path / "disk", "--listen", f"127.0.0.1:{free_port()}"]
    with (
        subprocess.Popen([KVKEEP, "master", *flags, *ours]) as master,
        subprocess.Popen([KVKEEP, "node", *witness, *ours]) as node,
    ):
        try:
            subprocess.run([KVKEEP, "init", *ours, "--cluster-file", options["masters"], "--timeout=1m"], check=True)
            good = connect(options | {"credentials": str(tmp_path / "ours")})
            wait_for(lambda: good.client.exists(["any"]) and last_cause() is None, "the master")
            store = connect(options | {"credentials": str(tmp_path / "theirs")})
            with pytest.raises(Unsupported, match="refuse this client"):
                store.announce("an engine", Keyspace())
            # One that is revoked later is an outage.
            assert len(store.match(KEYS) + store.match(KEYS)) == store.save(KEYS, BODIES, soon()) == 0
            assert caplog.text.count("nothing is cached") == 1
        finally:
            master.kill()
            node.kill()


def test_a_trace_is_read_by_bench_policy_and_gives_no_key_away(connect, dead_options, tmp_path, monkeypatch):
    monkeypatch.setenv("HOME", str(tmp_path))
    for name in "one", "one", "other":
        connect(dead_options | {"trace": f"~/{name}"}).record(KEYS)
    first, second, other = (
        json.loads(line)["hash_ids"] for name in ("one", "other") for line in (tmp_path / name).read_text().splitlines()
    )
    assert first == second
    assert len({*first, *other}) == 6
    command = [KVKEEP, "bench", "policy", "--trace", tmp_path / "one", "--capacity-blocks", "10", "--json"]
    assert json.loads(subprocess.check_output(command))["hit_rate"] == 0.5


def test_a_slow_link_loses_to_recomputing_until_it_recovers(connect, cluster):
    store = connect({"masters": cluster.masters, "tenant": "link", "lookup_timeout": 10})
    assert store.save(KEYS, BODIES, soon()) == 3
    store.costs.computed(1000, 1.0)
    assert (store.worth_loading(KEYS, 1000, 500), store.costs.load_timeout(1000)) == (3, 1 + GRACE_S)
    store.costs.loaded(from_nodes(3000), 5.0)
    assert store.worth_loading(KEYS, 1000, 500) == 0
    wait_for(lambda: store.worth_loading(KEYS, 1000, 500) == 3, "the link to be measured again")


def from_nodes(size):
    return Counter({Origin.NODE: size})


def test_one_late_load_is_enough_to_stop_loading():
    costs = Costs(Settings.parse({"masters": "127.0.0.1:1"}))
    costs.computed(1000, 1.0)
    for _ in range(100):
        costs.loaded(from_nodes(50e6), 0.01)
    assert costs.best_load({1000: from_nodes(50e6)}, Counter())
    costs.loaded(from_nodes(2e6), 1.0)
    assert not costs.best_load({1000: from_nodes(50e6)}, Counter())


def test_each_origin_has_its_own_rate_and_queue():
    costs, local = Costs(Settings.parse({"masters": "127.0.0.1:1"})), Counter({Origin.LOCAL: 1e9})
    costs.computed(1000, 1.0)
    costs.loaded(local, 0.1)
    costs.loaded(local + from_nodes(1e6), 0.6)
    assert (costs.load_seconds(Origin.LOCAL, 1e9), costs.load_seconds(Origin.NODE, 1e6)) == pytest.approx((0.1, 0.5))
    assert costs.best_load({1000: local}, queued=from_nodes(1e9))
    assert costs.best_load({1000: local + from_nodes(1e6)}, Counter())
    assert not costs.best_load({1000: local + from_nodes(2e6)}, Counter())


def test_as_much_is_loaded_as_pays():
    """An 8B model on an H200. A tenth of the prefix lies behind a link of 0.25 GB/s."""
    costs, origins = Costs(Settings.parse({"masters": "127.0.0.1:1"})), [Origin.LOCAL] * 225 + [Origin.NODE] * 25
    costs.computed(32_000, 1.34)
    costs.loaded(Counter({Origin.LOCAL: 20e9}), 1)
    costs.loaded(from_nodes(0.25e9), 1)
    ends = ends_to_weigh(range(1, 251), local_head(origins))
    loads = {128 * end: sizes_of(origins[:end], 16 << 20) for end in ends}
    assert [costs.best_load(loads, Counter(), wait) for wait in (0, 1, 2)] == [28_800, 29_952, 32_000]


def test_loads_side_by_side_count_their_time_once_for_each_origin(monkeypatch):
    clock = LoadClock(Costs(Settings.parse({"masters": "127.0.0.1:1"})))
    monkeypatch.setattr("kvkeep.adapter.load_clock.time", SimpleNamespace(monotonic=iter([0, 1, 2, 5, 6, 10]).__next__))
    counters.take()
    with clock.timing() as long:
        long[Origin.NODE] = 100
        for origin in Origin.LOCAL, Origin.NODE:
            with clock.timing() as short:
                short[origin] = 10
    assert clock.take_totals() == [Measurement({Origin.LOCAL: 10}, 1), Measurement({Origin.NODE: 110}, 10)]
    assert counters.take() == {"loaded_bytes": 120, "local_bytes": 10, "node_bytes": 110, "load_seconds": 10}


def test_a_peers_bytes_are_counted_apart_and_timed_with_the_nodes(monkeypatch):
    clock = LoadClock(Costs(Settings.parse({"masters": "127.0.0.1:1"})))
    monkeypatch.setattr("kvkeep.adapter.load_clock.time", SimpleNamespace(monotonic=iter([0, 2]).__next__))
    counters.take()
    with clock.timing() as sizes:
        sizes.update({Origin.PEER: 30, Origin.NODE: 10})
    assert clock.take_totals() == [Measurement({Origin.NODE: 40}, 2)]
    assert counters.take() == {"loaded_bytes": 40, "peer_bytes": 30, "node_bytes": 10, "load_seconds": 2}


def test_a_request_waits_for_a_lookup_as_long_as_that_pays():
    costs = Costs(Settings.parse({"masters": "127.0.0.1:1"}))
    costs.computed(1000, 0.4)
    for _ in range(2):
        costs.looked_up(asked=10, found=0, seconds=0.001)
    assert costs.lookup_wait(1000) == GRACE_S
    for _ in range(2):
        costs.looked_up(asked=10, found=0, seconds=0.1)
    assert costs.lookup_wait(1000) == 0
    costs.looked_up(asked=10, found=10, seconds=0.1)
    assert costs.lookup_wait(1000) > 0.1
    assert costs.lookup_wait(100) == 0


def test_each_rank_lends_its_own_disk(connect, cluster, options, tmp_path):
    lending = options | {"disk": str(tmp_path / "lent"), "disk_size": 64 << 20}
    for rank in None, 0, 1:
        connect(lending, rank)
    wait_for(lambda: len(cluster.status()["namespaces"]) == 4, "two more disks")
    assert {path.name for path in tmp_path.iterdir()} == {"lent", "lent.1"}


def test_a_load_tells_the_cluster_its_rate_unless_the_user_set_a_timeout(connect, options, monkeypatch):
    rates = []
    measured = {name: value for name, value in options.items() if name != "timeout"}
    for store in connect(measured), connect(measured | {"timeout": 20}):

        def open_load(keys, open_load=store.client.open_load, **terms):
            rates.append(terms["recompute_rate"])
            return open_load(keys, **terms)

        monkeypatch.setattr(store.client, "open_load", open_load)
        assert store.save(KEYS, BODIES, soon()) == store.load(KEYS, [bytearray(1000) for _ in KEYS], soon()) == 3
    assert rates == [pytest.approx(3000 / 20, rel=0.2), None]

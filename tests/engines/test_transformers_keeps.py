"""What is kept stays loadable, so the note that all of a model's keys depend on outlasts it."""

import contextlib
import os
import signal
import subprocess
import sys
import time
from pathlib import Path
from unittest import mock

import pytest
import torch
from harness import PATIENT, Cluster, tiny_model, wait_for
from test_transformers import IDS

from kvkeep import Client, Status
from kvkeep.adapter.identity import Keyspace
from kvkeep.adapter.probe import Reference
from kvkeep.adapter.settings import Settings
from kvkeep.adapter.store import Store
from kvkeep.transformers import PrefixCache

STATE = torch.randn(4, 256, generator=torch.Generator().manual_seed(0))


def connected(cluster, **options):
    return contextlib.closing(Store(Settings.parse({"masters": cluster.masters, **PATIENT, **options})))


def worker(store, scale):
    """Its last bits differ with the scale."""
    return Reference(store, Keyspace(), list(STATE * scale), torch.finfo(torch.bfloat16).eps)


@contextlib.contextmanager
def paused(cluster, nodes):
    for node in nodes:
        cluster.signal(node, signal.SIGSTOP)
    try:
        wait_for(lambda: sum(disk["silent"] for disk in cluster.status()["namespaces"]) >= len(nodes), "silence")
        yield
    finally:
        for node in nodes:
            cluster.signal(node, signal.SIGCONT)
    cluster.wait_for_nodes()


@torch.no_grad()
def save(model, cache, ids=IDS, **terms):
    model(ids, past_key_values=(past := cache.load(ids)))
    return cache.save(ids, past, **terms)


def test_a_note_that_is_away_is_not_replaced(tmp_path):
    with Cluster(tmp_path, nodes=4, disk_size="32MiB") as cluster, connected(cluster) as store:
        [first] = worker(store, 1).keyspaces()
        nodes = list(map(cluster.node_of, cluster.extents()))
        with paused(cluster, nodes[:1]):
            assert worker(store, 1.01).keyspaces() == [first]
        with paused(cluster, nodes):
            # Its disks may never return, so those who start meanwhile share and keep.
            [second] = (late := worker(store, 1.02)).keyspaces()
            assert worker(store, 1.03).keyspaces() == [second] != [first]
            assert late.keep(second, 60)
        wait_for(lambda: worker(store, 1.01).keyspaces() == [first, second], "both notes to be read", 30)


def test_a_worker_puts_its_note_back(cluster, options):
    with connected(cluster, **options) as store:
        [first] = (old := worker(store, 1)).keyspaces()
        store.remove(Keyspace().key("probe 0"))
        assert (old.keep(first, 60), old.keep(Keyspace(), 60)) == (True, False)
        assert worker(store, 1.01).keyspaces() == [first]


def test_a_prompt_is_loaded_under_whichever_note_it_was_saved(options):
    with PrefixCache(model := tiny_model(), **options) as cache:
        [reference] = cache._references.values()
        cache._store.put_note(reference._keys[1], (reference._ours * (1 + 1e-6)).numpy().tobytes())
        assert save(model, cache) == 384
        cache._store.remove(reference._keys[0])
        with PrefixCache(model, **options) as late:
            assert (late.load(IDS).get_seq_length(), save(model, late, IDS + 1, keep=600)) == (0, 384)
        assert save(model, cache, keep=600) == 384
    with PrefixCache(model, **options) as cache:
        assert [cache.load(ids).get_seq_length() for ids in (IDS, IDS + 1, IDS + 2)] == [384, 384, 0]


@pytest.mark.parametrize("nodes", [1, 2])
def test_a_note_outlasts_a_flood_and_the_servers_ttl(tmp_path, nodes):
    with Cluster(tmp_path, nodes=nodes, disk_size="32MiB") as cluster, connected(cluster, ttl=1) as store:
        first, body = worker(store, 1).keyspaces(), os.urandom(1 << 19)
        assert cluster.status()["tenants"][0]["pinned"]
        for number in range(400):
            store.client.put(str(number), body)
            store.client.get(str(number))
        time.sleep(3)
        assert worker(store, 1.01).keyspaces() == first


def test_blocks_that_another_worker_is_still_sending_do_not_count_as_cached(options):
    with PrefixCache(model := tiny_model(), **options) as cache:
        with mock.patch.object(Client, "save_prefix", return_value=[Status.BUSY] * 3):
            assert save(model, cache) == 0
        assert save(model, cache) == 384


def test_a_thread_that_outlives_the_main_one_loads_saves_and_keeps(cluster, options):
    program = f"""
import threading
from test_transformers_keeps import IDS, PrefixCache, save, tiny_model

def serve():
    threading.main_thread().join()
    model.load_state_dict(tiny_model(1).state_dict())
    print(save(model, cache), cache.load(IDS).get_seq_length())

cache = PrefixCache(model := tiny_model(), keep=600, **{options!r})
threading.Thread(target=serve).start()
"""
    result = subprocess.run([sys.executable, "-c", program], cwd=Path(__file__).parent, capture_output=True, check=True)
    assert result.stdout.split() == [b"384", b"384"], result.stderr.decode()
    assert cluster.kept_bytes(options["tenant"]) > 3 * 300_000


def test_a_worker_is_listed_under_the_key_space_that_it_now_uses(cluster, options):
    def listed():
        tenants = [it for it in cluster.status()["tenants"] if it["name"] == options["tenant"]]
        return {space["id"] for tenant in tenants for space in tenant["key_spaces"]}

    with PrefixCache(model := tiny_model(), **options) as cache:
        save(model, cache)
        first = wait_for(listed, "a key space")
        model.load_state_dict(tiny_model(1).state_dict())
        save(model, cache)
        wait_for(lambda: listed() - first, "the new key space", 60)


def test_a_keep_may_equal_the_ttl_however_long_the_save_takes(options, monkeypatch):
    store = Store.save
    monkeypatch.setattr(Store, "save", lambda *arguments: (store(*arguments), time.sleep(2))[0])
    with PrefixCache(model := tiny_model(), **options) as cache:
        assert save(model, cache, ttl=300, keep=300) == 384
        assert save(model, cache, IDS + 1, ttl=300, keep=303) == 0


def test_the_keep_option_covers_a_turn_whose_prefix_has_less_time_left(cluster, options):
    with PrefixCache(model := tiny_model(), **options, ttl=300, keep=300) as cache:
        assert save(model, cache, IDS[:, :200]) == 128
        time.sleep(4)
        assert save(model, cache) == 384
    # A block has 384 KiB, and barely compresses.
    wait_for(lambda: cluster.kept_bytes(options["tenant"]) > 3 * 300_000, "all three blocks to be kept", 30)

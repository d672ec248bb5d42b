"""What is kept stays loadable, since a block depends on no other object and on no worker's memory."""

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
from kvkeep.adapter.probe import Stamp
from kvkeep.adapter.store import Store
from kvkeep.transformers import PrefixCache, trial
from kvkeep.transformers.blocks import Chains


def worker(options, scale):
    """Its state for the fixed prompt is so many times the model's. Up to 1.0001, that passes for rounding."""
    with mock.patch.object(trial, "Stamp", lambda states, rounding: Stamp([it * scale for it in states], rounding)):
        return PrefixCache(tiny_model(), **options)


def loads(cache, ids=IDS):
    return cache.load(ids).get_seq_length()


@torch.no_grad()
def save(model, cache, ids=IDS, **terms):
    model(ids, past_key_values=(past := cache.load(ids)))
    return cache.save(ids, past, **terms)


def test_a_kept_prompt_needs_nothing_but_its_own_blocks(tmp_path):
    with Cluster(tmp_path, disk_size="32MiB") as cluster:
        options = {"masters": cluster.masters, **PATIENT}
        with worker(options, 1), worker(options, 1.00001) as keeper:
            assert cluster.extents() == []
            assert save(keeper._model, keeper, keep=600) == 384
        # One more asks for the keep.
        assert len(cluster.objects()) == 3 + 1
        for scale, loaded in (1.00002, 384), (1.00001, 384), (1.001, 0):
            with worker(options, scale) as late:
                assert loads(late) == loaded


@pytest.mark.parametrize("has_read", [False, True])
@torch.no_grad()
def test_workers_with_equal_facts_and_other_state_each_keep_their_own(options, caplog, has_read):
    with worker(options, 1) as plain, worker(options, 1.5) as other:
        early = plain.load(IDS)
        assert save(other._model, other, IDS[:, :300]) == 256
        plain._model(IDS, past_key_values=(past := plain.load(IDS) if has_read else early))
        assert past.get_seq_length() == 400
        assert plain.save(IDS, past, keep=600) == 384
        assert (loads(plain), loads(other)) == (384, 256)
        assert (save(other._model, other), loads(plain), loads(other)) == (384, 384, 384)
        plain._store.client.remove_many(Chains.of(past.trial, IDS[0].tolist(), "").shared)
    assert caplog.text.count("computes other state") == 1
    with worker(options, 1) as plain, worker(options, 1.5) as other:
        assert (loads(plain), loads(other)) == (384, 0)


def test_a_load_ends_at_the_first_foreign_block(options):
    with worker(options, 1) as plain, worker(options, 1.5) as other:
        assert save(other._model, other) == 384
        plain._store.remove(Chains.of(plain._state.trial(), IDS[0].tolist(), "").shared[0])
        assert save(plain._model, plain, IDS[:, :200]) == 128
        assert (loads(plain), loads(other)) == (128, 0)
        assert (save(plain._model, plain), loads(plain)) == (384, 384)


def test_a_keep_covers_all_that_save_reports_though_its_pass_fails(cluster, options):
    with PrefixCache(model := tiny_model(), **options) as cache:
        past = cache.load(IDS[:, :200])
        output = model.generate(IDS[:, :200], past_key_values=past, max_new_tokens=200, min_new_tokens=200)
        assert save(model, cache, output[:, :300]) == 256
        with mock.patch("kvkeep.transformers.prefix_cache.feed", side_effect=MemoryError):
            assert cache.save(output, past, keep=600) == 256
    assert cluster.kept_bytes(options["tenant"]) > 2 * 300_000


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

"""A server's `keep` is asked for after its save. It must hold as if it had come with it."""

import os
import signal
from unittest import mock

import pytest
from harness import PATIENT, Cluster, wait_for
from test_store import BODIES, KEYS, connect, soon  # noqa: F401

from kvkeep.adapter.counters import counters
from kvkeep.adapter.identity import Keyspace
from kvkeep.adapter.store import SaveOptions


@pytest.fixture
def one_node(tmp_path):
    with Cluster(tmp_path, nodes=1, disk_size="16MiB") as cluster:
        yield cluster


@pytest.fixture
def server(one_node, connect):  # noqa: F811
    return lambda **options: connect({"masters": one_node.masters, **PATIENT, **options})


def test_a_save_is_kept_though_its_node_is_away_when_the_keep_is_asked_for(one_node, server):
    with mock.patch.object(store := server(keep=600), "_keep_threads") as threads:
        assert store.save(KEYS, BODIES, soon()) == 3
    one_node.signal(node := one_node.node_of(one_node.extents()[0]), signal.SIGSTOP)
    try:
        wait_for(lambda: not any(store.exists(KEYS)), "the blocks to be hidden")
        keep, *arguments = threads.submit.call_args.args
        keep(*arguments)
        assert one_node.kept_bytes() == 0
    finally:
        one_node.signal(node, signal.SIGCONT)
    wait_for(lambda: one_node.kept_bytes() >= 3000, "the keep", 60)


@pytest.mark.parametrize("keeper", ["the server", "the request", None])
def test_a_lender_saves_on_the_nodes_what_it_will_keep(one_node, server, tmp_path, keeper):
    [node] = one_node.status()["namespaces"]
    store = server(disk=str(tmp_path / "lent"), disk_size="16MiB", keep=600 if keeper == "the server" else None)
    wait_for(lambda: len(one_node.status()["namespaces"]) == 2, "the lent disk")
    one_node.wait_for_nodes()
    options = SaveOptions(is_for_keep=keeper == "the request")
    # The last block overtakes the one before it.
    assert store.save(KEYS[:1], BODIES[:1], soon(), options) == 1
    assert store.save(KEYS[1:], BODIES[2:], soon(), options._replace(skipped=1)) == 1
    assert store.save(KEYS[:2], BODIES[1:2], soon(), options) == 1
    assert [store.client.locate(key).addresses == [node["address"]] for key in KEYS] == [bool(keeper)] * 3


def test_a_lender_goes_on_saving_past_the_limit_on_keeps(server, tmp_path):
    store, body = server(disk=str(tmp_path / "lent"), disk_size="16MiB", keep=600), os.urandom(1 << 19)
    for number in range(40):
        assert store.save(Keyspace().chain([number] * 2, 1), [body] * 2, soon()) == 2
    wait_for(lambda: counters.take().get("declined_keeps"), "a keep to be declined", 60)

"""Workers that serve their local caches to each other."""

import itertools
import socket
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from rig import KIB, dead_address, marked, value, wait_for

from kvkeep import Client, ConfigError, Origin, Status, last_cause
from kvkeep.adapter.identity import Unsupported
from kvkeep.adapter.settings import Settings

BLOCK = 300 * KIB


def is_listening(address):
    host, port = address.split(":")
    with socket.socket() as probe:
        return probe.connect_ex((host, int(port))) == 0


def test_a_block_comes_from_a_peer_when_its_node_is_busy(start, folder):
    cluster = start(nodes=1)
    node = cluster.nodes[0]
    node.kill()
    node.start("--bandwidth", "8MB")
    remote = cluster.client()
    wait_for(lambda: remote.put("filler", value("filler", BLOCK)) in (Status.SAVED, Status.EXISTS))
    worker = cluster.client(local_cache=f"{folder}/near", local_cache_size="16MiB")
    is_over, keys = threading.Event(), (f"block-{number}" for number in itertools.count())

    def keep_busy(client):
        while not is_over.is_set():
            client.get("filler")

    def located(reader, key):
        """Only a node that got no CPU for a second is an excuse."""
        prefix = reader.locate_prefix([key])
        assert prefix or last_cause() == "it is held only on disks that are offline"
        return prefix

    def comes_from_the_worker():
        key, buffer = next(keys), marked(BLOCK)
        assert worker.put(key, value(key, BLOCK)) is Status.SAVED
        with Client(cluster.addresses, "acme", worker.timeout) as reader:
            origins = reader.read_prefix(wait_for(lambda: located(reader, key)), 0, [buffer])
        assert buffer == value(key, BLOCK)
        return origins == [Origin.PEER]

    with ThreadPoolExecutor(4) as pool:
        readers = [pool.submit(keep_busy, cluster.client()) for _ in range(4)]
        try:
            wait_for(comes_from_the_worker, "a block to come from the worker")
        finally:
            is_over.set()
    assert [reader.result() for reader in readers] == [None] * 4


@pytest.mark.parametrize("serve_peers", [True, False])
def test_a_worker_listens_where_it_is_told_unless_it_serves_no_peers(folder, serve_peers):
    with dead_address() as master, dead_address() as address:
        options = {"local_cache": folder, "local_cache_size": "2MiB", "listen": address, "serve_peers": serve_peers}
        with Client(master, **options):
            assert is_listening(address) == serve_peers
        # An engine's process that has no rank must leave the port to rank 0.
        settings = Settings.parse({"masters": master, **options})
        wait_for(lambda: not is_listening(address), "the port to close")
        with settings.connect(rank=None):
            assert not is_listening(address)
        with settings.connect(rank=0):
            assert is_listening(address) == serve_peers


def test_bad_settings_are_named(folder):
    cache = {"local_cache": folder, "local_cache_size": "2MiB"}
    with dead_address() as master:
        for options, named in [
            ({"listen": "127.0.0.1:0"}, "local_cache"),
            (cache | {"serve_peers": "no"}, "serve_peers"),
            (cache | {"listen": "nowhere"}, "nowhere"),
            (cache | {"listen": "0.0.0.0:0"}, "credentials"),
        ]:
            with pytest.raises(ConfigError, match=named):
                Client(master, **options)
        with pytest.raises(Unsupported, match="serve_peers"):
            Settings.parse({"masters": master, "serve_peers": "no", **cache})

"""LMCache's own checks, its server under vLLM, and the connector's failure paths."""

import contextlib
import importlib.metadata
import json
import os
import select
import signal
import socket
import subprocess
import sys
from pathlib import Path

import pytest
from harness import PATIENT, Cluster, Vllm, assert_same, document, end, free_port, wait_for

from kvkeep.adapter.identity import Unsupported
from kvkeep.lmcache import Connector

LMCACHE = Path(sys.executable).with_name("lmcache")
QUIET = os.environ | {"LMCACHE_TRACK_USAGE": "false", "DO_NOT_TRACK": "1"}


def adapter(options):
    plugin = {"type": "native_plugin", "module_path": "kvkeep.lmcache", "class_name": "Connector"}
    return ["--l2-adapter", json.dumps(plugin | {"adapter_params": options | {"model_id": "m@1"}})]


def run(command, folder):
    done = subprocess.run(command, env=QUIET, cwd=folder, capture_output=True, text=True, check=False)
    output = done.stdout + done.stderr
    print(output)
    assert done.returncode == 0
    return output


def finish(connector, number):
    assert select.select([connector.event_fd()], [], [], 60)[0]
    [(done, ok, _, results)] = connector.drain_completions()
    assert done == number
    return ok, results


def test_bench_l2_verifies(cluster, options, tmp_path):
    before = len(cluster.objects())
    output = run([LMCACHE, "bench", "l2", "--no-skip-verify", *adapter(options)], tmp_path)
    assert "Verify" in output
    assert len(cluster.objects()) > before


def test_basic_check(options, tmp_path):
    check = [sys.executable, "-m", "lmcache.inprocess.v1.basic_check", "--mode", "test_l2_adapter"]
    output = run([*check, *adapter(options)], tmp_path)
    assert "FAIL" not in output


def test_vllm_hits_through_the_lmcache_server(cluster, options, tmp_path):
    port = free_port()
    command = [LMCACHE, "server", "--host", "127.0.0.1", "--port", str(port), "--l1-size-gb", "1"]
    command += ["--http-host", "127.0.0.1", "--http-port", str(free_port())]
    command += ["--eviction-policy", "LRU", "--supported-transfer-mode", "auto"]
    command += ["--l2-store-policy", "skip_l1", *adapter(options)]
    connector = {
        "kv_connector": "LMCacheMPConnector",
        "kv_connector_module_path": "lmcache.integration.vllm.lmcache_mp_connector",
        "kv_role": "kv_both",
        "kv_connector_extra_config": {"lmcache.mp.host": "tcp://127.0.0.1", "lmcache.mp.port": port},
    }
    flags = ["--dtype", "float32", "--no-enable-prefix-caching"]
    flags += ["--kv-transfer-config", json.dumps(connector)]

    def listening():
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    with (tmp_path / "lmcache.log").open("w") as log:
        lmcache = subprocess.Popen(command, env=QUIET, stdout=log, stderr=log, start_new_session=True)
    try:
        wait_for(listening, "LMCache", 300)
        with Vllm(tmp_path / "vllm.log", {}, *flags) as server:
            prompt, before = document(0, shelves=70), len(cluster.objects())
            expected, cold = server.ask(prompt)
            cluster.wait_for_objects(before + 3)
            answer, warm = server.ask(prompt)
    finally:
        end(lmcache)
    assert (cold, warm) == (0, 768)
    assert_same(answer, expected)


def test_lmcache_finds_the_keys_that_outlive_a_node(tmp_path):
    from lmcache.v1.distributed.api import ObjectKey
    from lmcache.v1.distributed.l2_adapters.native_connector_l2_adapter import (
        NativeConnectorL2Adapter,
        _object_key_to_string,
    )

    keys = [ObjectKey(chunk_hash=bytes([n]) * 32, model_name="m", kv_rank=0) for n in range(24)]
    names = list(map(_object_key_to_string, keys))
    with contextlib.ExitStack() as stack:
        stack.callback((cluster := Cluster(tmp_path, nodes=4, disk_size="64MiB")).stop)
        connector = Connector(cluster.masters, model_id="m@1", **PATIENT)
        assert finish(connector, connector.submit_batch_set(names, [memoryview(bytes(4096))] * 24))[0]
        nodes = [cluster.node_of(extent) for extent in cluster.extents()]
        survivors = 24 - nodes.count(nodes[0])
        assert 0 < survivors < 24
        cluster.signal(nodes[0], signal.SIGKILL)
        stack.callback((lmcache := NativeConnectorL2Adapter(connector, memory_tags=())).close)

        def found():
            task = lmcache.submit_lookup_and_lock_task(keys, {})
            return wait_for(lambda: [r] if (r := lmcache.query_lookup_and_lock_result(task)) is not None else [], "it")

        assert wait_for(lambda: (n := found()[0].popcount()) < 24 and [n], "the node to be missed") == [survivors]


def test_the_clients_options_apply(cluster, options, tmp_path):
    lent = {"disk": str(tmp_path / "lent.disk"), "disk_size": "32MiB"}
    with contextlib.closing(Connector(**options, model_id="m@1", ttl=1, **lent)) as connector:
        assert finish(connector, connector.submit_batch_set(["a"], [memoryview(b"chunk")])) == (True, [True])
        assert (tmp_path / "lent.disk").stat().st_size == 32 << 20
        wait_for(lambda: finish(connector, connector.submit_batch_exists(["a"])) == (True, [False]), "it to expire")
    with contextlib.closing(Connector(**options, model_id="m@1", copies=2)) as connector:
        before = len(cluster.extents()), len(cluster.objects())
        assert finish(connector, connector.submit_batch_set(["b"], [memoryview(b"chunk")])) == (True, [True])
        assert len(cluster.extents()) - before[0] == len(cluster.objects()) - before[1] + 1


def test_another_release_is_refused_by_name(options, monkeypatch):
    import lmcache  # noqa: F401

    monkeypatch.setattr(importlib.metadata, "version", lambda _: "0.6.0")
    with pytest.raises(Unsupported, match=r"LMCache 0\.6\.0 is not supported"):
        Connector(**options, model_id="m@1")


def test_each_key_has_its_own_result(options, internal_errors):
    connector = Connector(**options, model_id="m@1")
    values = [memoryview(name * 100) for name in (b"a", b"b")]
    assert finish(connector, connector.submit_batch_set(["a", "b"], values)) == (True, [True, True])
    assert finish(connector, connector.submit_batch_exists(["x", "b"])) == (True, [False, True])
    buffers = [memoryview(bytearray(size)) for size in (100, 100, 101)]
    assert finish(connector, connector.submit_batch_get(["x", "a", "b"], buffers))[1] == [False, True, False]
    assert buffers[1] == values[0]
    for bad in (bytearray(99), bytes(100)):
        assert finish(connector, connector.submit_batch_get(["a"], [memoryview(bad)])) == (False, [False])
    assert "read-only" in internal_errors.pop()
    assert finish(connector, connector.submit_batch_delete(["a", "x"])) == (True, [True, False])

    for change, found in [({}, True), ({"model_id": "m@2"}, False), ({"tenant": "other"}, False)]:
        other = Connector(**options | {"model_id": "m@1"} | change)
        assert finish(other, other.submit_batch_exists(["b"])) == (True, [found])
        other.close()
    connector.close()


def test_a_dead_cluster_is_a_miss(dead_options):
    connector = Connector(**dead_options, model_id="m@1")
    buffers = [memoryview(bytearray(10))]
    assert finish(connector, connector.submit_batch_set(["a"], buffers)) == (False, [False])
    assert finish(connector, connector.submit_batch_exists(["a"]))[1] == [False]
    assert finish(connector, connector.submit_batch_get(["a"], buffers)) == (False, [False])
    connector.close()


def test_lookups_stop_waiting_once_the_masters_are_gone(tmp_path, caplog):
    with contextlib.ExitStack() as stack:
        stack.callback((cluster := Cluster(tmp_path, disk_size="64MiB")).stop)
        connector = stack.enter_context(contextlib.closing(Connector(cluster.masters, model_id="m@1", timeout=20)))
        assert finish(connector, connector.submit_batch_set(["a"], [memoryview(b"chunk")]))[0]
        cluster.stop()
        assert finish(connector, connector.submit_batch_exists(["a"])) == (False, [False])
        wait_for(lambda: "nothing is cached until" in caplog.text, "the outage")
        cluster.start()
        wait_for(lambda: finish(connector, connector.submit_batch_exists(["a"])) == (True, [True]), "a hit")


def test_refuses_to_start_without_a_model_id(dead_options):
    with pytest.raises(Unsupported, match="model_id"):
        Connector(**dead_options)

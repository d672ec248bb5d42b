"""LMCache's own checks, its server under vLLM, and the connector's failure paths."""

import contextlib
import importlib.metadata
import json
import os
import re
import select
import signal
import subprocess
import sys
import urllib.request
from unittest import mock

import pytest
import torch
import vllm_models as models
from harness import (
    PATIENT,
    Cluster,
    Vllm,
    assert_feeds_the_dashboard,
    together,
    tokens,
    wait_for,
)
from lmcache_harness import LMCACHE, QUIET, adapter, connector_to, count, serving
from router import Router

from kvkeep.adapter.identity import Unsupported
from kvkeep.lmcache import Connector

#: For keys that kvkeep's connector to vLLM did not make.
ANY = {"any_connector": True}


def run(command, folder):
    done = subprocess.run(command, env=QUIET, cwd=folder, capture_output=True, text=True, check=False)
    output = done.stdout + done.stderr
    print(output)
    assert done.returncode == 0
    return output


def finish(connector, number):
    """As LMCache waits. The descriptor also signals the end of each part of a batch."""
    completions = []
    while not completions:
        assert select.select([connector.event_fd()], [], [], 60)[0]
        completions = connector.drain_completions()
    [(done, ok, _, results)] = completions
    assert done == number
    return ok, results


def test_bench_l2_verifies(cluster, options, tmp_path):
    before = len(cluster.objects())
    output = run([LMCACHE, "bench", "l2", "--no-skip-verify", *adapter(options | ANY)], tmp_path)
    assert "Verify" in output
    assert len(cluster.objects()) > before


def test_basic_check(options, tmp_path):
    check = [sys.executable, "-m", "lmcache.inprocess.v1.basic_check", "--mode", "test_l2_adapter"]
    output = run([*check, *adapter(options | ANY)], tmp_path)
    assert "FAIL" not in output


def test_each_serde_has_its_own_keys(options):
    from lmcache.v1.distributed.l2_adapters import create_l2_adapter
    from lmcache.v1.distributed.l2_adapters.native_plugin_l2_adapter import NativePluginL2AdapterConfig

    def is_first_to_save(**serde):
        spec = json.loads(adapter(options | ANY)[1]) | ({"serde": serde} if serde else {})
        config = NativePluginL2AdapterConfig.from_dict(spec)
        config.serde_config = config._parse_serde_config(spec)
        with mock.patch(
            "lmcache.v1.distributed.l2_adapters.native_connector_l2_adapter.NativeConnectorL2Adapter"
        ) as made:
            create_l2_adapter(config)
        with contextlib.closing(made.call_args.args[0]) as connector:
            _, [is_there] = finish(connector, connector.submit_batch_exists(["key"]))
            assert finish(connector, connector.submit_batch_set(["key"], [memoryview(b"state")])) == (True, [True])
        return not is_there

    serdes = [{}, {"type": "fp8"}, {"type": "fp8", "fp8_dtype": "float8_e5m2"}, {"type": "turboquant"}]
    assert [is_first_to_save(**serde) for serde in serdes * 2] == [True] * 4 + [False] * 4
    assert not is_first_to_save(type="fp8", max_workers=4)


@pytest.fixture(scope="module")
def lmcache_server(cluster):
    with serving(cluster.folder, {"masters": cluster.masters, **PATIENT}) as addresses:
        yield addresses


def vllm(folder, port, *flags, module="kvkeep.lmcache.vllm", name="LMCacheConnector", model=None, **env):
    flags = ["--dtype", "bfloat16", "--no-enable-prefix-caching", *flags]
    # Rounding depends on where a step starts. With one of LMCache's chunks in each, a hit moves no step's start.
    flags += ["--max-num-batched-tokens", "256", "--max-num-seqs", "8"]
    flags += [] if model else ["--skip-tokenizer-init", "--enable-lora"]
    transfer = connector_to(port, module, name)
    if {"--worker-cls", "--worker-extension-cls"} & set(flags):
        transfer["kv_connector_extra_config"]["kvkeep.model_id"] = "chat@1"
    flags += ["--kv-transfer-config", json.dumps(transfer)]
    env = {"VLLM_ALLOW_RUNTIME_LORA_UPDATING": "1", **env}
    return Vllm(folder / "vllm.log", {}, *flags, model=model or models.llama(folder / "model"), env=env)


def assert_same(answer, expected):
    """To the last bit."""
    assert (answer["token_ids"], answer["logprobs"]) == (expected["token_ids"], expected["logprobs"])


def miss_then_hit(cluster, server, prompt, objects=2, **fields):
    before = len(cluster.objects())
    expected, cold = server.ask(prompt, **fields)
    assert cold == 0
    cluster.wait_for_objects(before + objects)
    answer, warm = server.ask(prompt, **fields)
    assert warm == 512
    assert_same(answer, expected)
    return expected


def test_nothing_is_stored_for_lmcaches_own_connector_even_if_the_operator_allows_it(cluster, options, tmp_path):
    module, before = "lmcache.integration.vllm.lmcache_mp_connector", cluster.objects()
    with (
        serving(tmp_path, options | ANY) as (port, metrics),
        vllm(tmp_path, port, module=module, name="LMCacheMPConnector") as server,
    ):
        server.ask(tokens(0, 600))
        wait_for(lambda: count(metrics, "dropped_saves") or count(metrics, "saved_objects"), "the store to end")
        assert cluster.objects() - before == set()


def test_vllm_hits_through_our_connector_and_feeds_the_dashboard(cluster, options, tmp_path):
    with serving(tmp_path, options | ANY) as (port, metrics), vllm(tmp_path, port) as server:
        expected = miss_then_hit(cluster, server, prompt := tokens(0, 600))

        def has_loaded():
            answer, loaded = server.ask(prompt)
            assert loaded == 512
            assert_same(answer, expected)
            return count(metrics, "loaded_objects")

        # LMCache keeps a chunk in its memory until it has heard that the save ended.
        wait_for(has_loaded, "a load from the cluster")
        with urllib.request.urlopen(metrics) as reply:
            assert_feeds_the_dashboard(page := reply.read().decode())
        # A whole salt would open the prompt's objects.
        assert set(map(len, re.findall('cache_salt="([0-9a-f]+)-', page))) == {12}


def test_the_models_path_is_in_no_key_that_our_connector_made(options):
    saved = ["/a#kvkeep-0@0@0@00@salt", "/a@0@0@00"]
    asked = ["/b#kvkeep-0@0@0@00@salt", "/a#kvkeep-1@0@0@00@salt", "/a#kvkeep-0@0@0@00@other", "/b@0@0@00"]
    with contextlib.closing(Connector(**options, model_id="m@1", **ANY)) as connector:
        assert finish(connector, connector.submit_batch_set(saved, [memoryview(b"chunk")] * 2))[0]
        assert finish(connector, connector.submit_batch_exists(asked))[1] == [True, False, False, False]


def test_a_purge_tells_apart_the_key_spaces_of_one_batch(cluster, options):
    """LMCache stores together whatever the engines of one model name have just written."""
    old, new = "a" * 12, "b" * 12
    keys = [f"m#kvkeep-0@0@0@0{number}@salt-{space}" for number, space in enumerate([old, new, new, old, new])]
    values, buffers = [os.urandom(100) for _ in keys], [bytearray(100) for _ in keys]
    with contextlib.closing(Connector(**options, model_id="m@1")) as connector:
        assert finish(connector, connector.submit_batch_set(keys, list(map(memoryview, values)))) == (True, [True] * 5)
        assert cluster.ask("purge", options["tenant"], "--key-space", old, "--force").returncode == 0
        hits = finish(connector, connector.submit_batch_get(keys, list(map(memoryview, buffers))))[1]
    assert hits == [False, True, True, False, True]
    assert [buffer == value for buffer, value in zip(buffers, values, strict=True)] == hits


def test_what_is_saved_is_kept_if_the_server_asks(cluster, options):
    with contextlib.closing(Connector(**options, model_id="m@1", keep=60, encrypt=False, **ANY)) as connector:
        assert finish(connector, connector.submit_batch_set(["key"], [memoryview(os.urandom(10**5))]))[0]
        wait_for(lambda: cluster.kept_bytes(options["tenant"]) > 10**5, "the keep")
        assert finish(connector, connector.submit_batch_get(["key"], [memoryview(bytearray(10**5))]))[1] == [True]


def test_what_a_lender_keeps_goes_to_the_nodes(tmp_path, request):
    request.addfinalizer((cluster := Cluster(tmp_path, nodes=1, disk_size="16MiB")).stop)
    options = {"masters": cluster.masters, **PATIENT}
    nodes, lent = cluster.status()["namespaces"], {"disk": str(tmp_path / "lent"), "disk_size": "16MiB"}
    with contextlib.closing(Connector(**options, model_id="m@1", keep=600, **lent, **ANY)) as connector:
        wait_for(lambda: sum(it["state"] == "open" for it in cluster.status()["namespaces"]) > len(nodes), "its disk")
        assert finish(connector, connector.submit_batch_set(["key"], [memoryview(b"chunk")]))[0]
    with contextlib.closing(Connector(**options, model_id="m@1", **ANY)) as twin:
        assert finish(twin, twin.submit_batch_get(["key"], [memoryview(bytearray(5))]))[1] == [True]


def test_keys_that_our_connector_did_not_make_are_neither_served_nor_saved(options, caplog):
    """An engine's callers choose the salt, so a mark in that would not do."""
    own, forged, ours = "m@0@0@00", "m@0@0@00@#kvkeep-0", "m#kvkeep-0@0@0@00@salt"
    with (
        contextlib.closing(Connector(**options, model_id="m@1")) as strict,
        contextlib.closing(Connector(**options, model_id="m@1", **ANY)) as lenient,
    ):
        for key, is_taken in (ours, True), (own, False), (forged, False):
            assert finish(strict, strict.submit_batch_set([key], [memoryview(b"chunk")]))[1] == [is_taken]
            assert finish(lenient, lenient.submit_batch_exists([key]))[1] == [is_taken]
            assert finish(lenient, lenient.submit_batch_set([key], [memoryview(b"chunk")]))[1] == [True]
            assert finish(strict, strict.submit_batch_exists([key]))[1] == [is_taken]
            assert finish(strict, strict.submit_batch_get([key], [memoryview(bytearray(5))]))[1] == [is_taken]
    assert caplog.text.count("NOT CACHING for an engine that lacks kvkeep's connector") == 1


def test_our_connector_keeps_adapters_and_weights_apart(cluster, lmcache_server, tmp_path):
    prompt = tokens(1, 600)
    with vllm(tmp_path, lmcache_server[0]) as server:

        def load(name, folder, seed):
            path = models.adapter(tmp_path / folder, seed)
            server.post("/v1/load_lora_adapter", lora_name=name, lora_path=str(path))

        miss_then_hit(cluster, server, prompt)
        miss_then_hit(cluster, server, prompt, cache_salt="another user")
        load("tuned", "here", seed=0)
        miss_then_hit(cluster, server, prompt, model="tuned")
        load("renamed", "there", seed=0)
        assert server.ask(prompt, model="renamed")[1] == 512
        load("other", "elsewhere", seed=1)
        expected = miss_then_hit(cluster, server, prompt, model="other")
        # The workers still hold the adapter that these files replace, so its state must not pass for theirs.
        models.adapter(tmp_path / "elsewhere", seed=2)
        answer, loaded = server.ask(prompt, model="other")
        assert loaded == 512
        assert_same(answer, expected)
        miss_then_hit(cluster, server, second := tokens(4, 600), model="other")
        load("newer", "apart", seed=2)
        miss_then_hit(cluster, server, prompt, model="newer")
        miss_then_hit(cluster, server, second, model="newer")
        assert "shares nothing" not in server.log()
        models.llama(tmp_path / "model", seed=1)
        server.post("/collective_rpc", method="reload_weights")
        miss_then_hit(cluster, server, prompt)


def test_our_connector_knows_images_and_embeddings_by_their_contents(cluster, lmcache_server, tmp_path):
    with vllm(tmp_path, lmcache_server[0], "--enable-prompt-embeds", model=models.llava(tmp_path / "model")) as server:
        for seed in 0, 1:
            miss_then_hit(cluster, server, None, prompt_embeds=models.embeddings(seed))
            before = len(cluster.objects())
            expected, loaded = models.ask_about(server, seed)
            assert loaded == 0
            cluster.wait_for_objects(before + 1)
            assert models.ask_about(server, seed) == (expected, 256)


def test_our_connector_keeps_stages_and_shards_apart(cluster, lmcache_server, tmp_path):
    """Each of two workers holds half of the state either way, so LMCache gives their chunks the same keys and size."""
    model, prompt = models.llama(tmp_path / "model", num_hidden_layers=4), tokens(3, 600)

    def serve(split):
        (tmp_path / split).mkdir()
        flags = ("--skip-tokenizer-init", "--worker-cls", "vllm_pipeline.Worker", split, "2")
        return vllm(tmp_path / split, lmcache_server[0], *flags, model=model)

    # LMCache's server keeps one layout for each model's name and number of workers.
    with together(serve("-tp"), serve("-pp")) as servers:
        for server in servers:
            miss_then_hit(cluster, server, prompt, objects=4)
            loaded = count(lmcache_server[1], "loaded_objects")
            wait_for(
                lambda s=server, n=loaded: s.complete(prompt) and count(lmcache_server[1], "loaded_objects") > n,
                "a load",
            )


def test_servers_that_cut_a_hybrids_chunks_differently_share_nothing(options, tmp_path):
    model, prompt = models.gemma3(tmp_path / "model", window=256), tokens(0, 1030)
    apart = ["--separate-object-groups"]
    setups = [("engine_driven", apart), ("lmcache_driven", apart), ("lmcache_driven", []), ("lmcache_driven", apart)]
    with contextlib.ExitStack() as stack:
        engines, pages = [], []
        for number, (mode, flags) in enumerate(setups):
            (folder := tmp_path / str(number)).mkdir()
            port, page = stack.enter_context(serving(folder, options, flags=flags))
            engines.append(in_mode(mode, folder, port, model))
            stack.callback(engines[-1].stop)
            pages.append(page)
        *firsts, twin = stack.enter_context(together(*engines))
        for engine, page in zip(firsts, pages, strict=False):
            expected, loaded = engine.ask(prompt)
            assert loaded == 0
            wait_for(lambda page=page: count(page, "saved_objects"), "the saves")
            assert count(page, "hit_objects") == 0
        wait_for(lambda: count(pages[1], "saved_objects") >= 4 * 2, "both objects of each chunk")
        answer, loaded = twin.ask(prompt)
        assert (answer["token_ids"], loaded) == (expected["token_ids"], 1024)


def in_mode(mode, folder, port, model, *more):
    (transfer := connector_to(port))["kv_connector_extra_config"]["lmcache.mp.mp_transfer_mode"] = mode
    if "--worker-extension-cls" in more:
        transfer["kv_connector_extra_config"]["kvkeep.model_id"] = "chat@1"
    flags = "--skip-tokenizer-init", "--dtype", "float32", "--block-size", "32", *more
    return Vllm(folder / "vllm.log", {}, *flags, "--kv-transfer-config", json.dumps(transfer), model=model, threads=1)


def test_a_windows_blocks_are_copied_before_the_next_step_can_reuse_them(options, tmp_path):
    model = models.gemma3(tmp_path / "model", window=300)
    flags = (
        "--max-num-batched-tokens",
        "256",
        "--max-num-seqs",
        "8",
        "--worker-extension-cls",
        "lmcache_copies.Extension",
    )
    with serving(tmp_path, options) as (port, page), in_mode("lmcache_driven", tmp_path, port, model, *flags) as server:
        server.complete(tokens(0, 4 * 256 + 3))
        # One after each chunk's step, and one for this call.
        assert json.loads(server.post("/collective_rpc", method="count_waits"))["results"] == ["5"]
        wait_for(lambda: count(page, "saved_objects") == 4, "the saves")


def test_requests_that_are_parked_for_loads_leave_each_other_room(options, tmp_path):
    """vLLM would load two of these at once, into 56 blocks. Neither could then get the 27 that it needs to go on."""
    model, heads = models.gemma3(tmp_path / "model", window=64), [tokens(seed, 768) for seed in range(6)]
    flags = ["--max-num-batched-tokens", "300", "--max-num-seqs", "8"]
    flags += ["--max-model-len", "1200", "--num-gpu-blocks-override", "80"]
    with (
        serving(tmp_path, options, "default") as (port, _),
        in_mode("engine_driven", tmp_path, port, model, *flags) as server,
    ):
        for head in heads:
            server.complete([*head, 0], max_tokens=1)
            server.settle()
        server.post("/reset_prefix_cache")
        answer, loaded = server.ask(batch := [head + tokens(9, 280) for head in heads])
        assert loaded >= 6 * 768
        assert answer["token_ids"] == server.complete(batch[0], cache_salt="new")["token_ids"]


@pytest.mark.parametrize("window", [None, 64])
def test_a_hit_leaves_two_tokens_if_there_is_a_draft(options, tmp_path, window):
    """vLLM would pad a lone token with empty guesses, which it gets wrong beside other requests."""
    model = models.gemma3(tmp_path / "model", window=window) if window else models.llama(tmp_path / "model")
    prompt = tokens(0, 514)
    draft = "--speculative-config", json.dumps({"method": "ngram", "num_speculative_tokens": 3})
    with (
        serving(tmp_path, options, "default") as (port, _),
        in_mode("engine_driven", tmp_path, port, model, *draft) as server,
    ):
        server.complete(prompt)
        for length in 512, 513, 514:
            server.settle()
            server.post("/reset_prefix_cache")
            answer, loaded = server.ask(prompt[:length])
            # It begins with the blocks that the hit has left in vLLM's own cache.
            branch = prompt[: length - 30] + tokens(1, 3)
            for got, asked in (answer, prompt[:length]), (server.complete(branch), branch):
                assert got["token_ids"] == server.complete(asked, cache_salt=f"new {len(asked)}")["token_ids"]
            # Token 510 would need more of the last chunk's window than is loaded.
            assert loaded == (256 if window and length == 512 else length - 2)


@pytest.mark.parametrize(("name", "dtype"), [("lfm2", "float32"), ("qwen3_next", "bfloat16")])
def test_a_model_with_recurrent_layers_runs_without_the_cache(options, tmp_path, name, dtype):
    """LMCache's own connector would refuse the second's layout."""
    model, prompt = getattr(models, name)(tmp_path / "model"), tokens(0, 1027)
    with (
        serving(tmp_path, options) as (port, page),
        in_mode("lmcache_driven", tmp_path, port, model, "--dtype", dtype) as server,
    ):
        server.complete(prompt)
        server.post("/reset_prefix_cache")
        assert (server.ask(prompt[:771])[1], count(page, "saved_objects")) == (0, 0)
        assert "RUNNING WITHOUT THE CACHE, as the model has recurrent layers" in server.log()


def test_a_model_that_can_hide_a_nan_runs_without_the_cache(options, tmp_path):
    model, prompt = models.static_int8(tmp_path / "model"), tokens(0, 600)
    with (
        serving(tmp_path, options, "default") as (port, page),
        in_mode("lmcache_driven", tmp_path, port, model, "--dtype", "bfloat16") as server,
    ):
        server.complete(prompt)
        server.post("/reset_prefix_cache")
        assert (server.ask(prompt)[1], count(page, "saved_objects")) == (0, 0)
        assert server.log().count("RUNNING WITHOUT THE CACHE, as the model has quantised layers") == 1


def test_lmcaches_prefetch_finds_what_our_connector_saved(cluster, options, tmp_path):
    """The second server is new, and has seen no lookup to learn the engine's key space from."""
    prompt, model = tokens(3, 600), models.llama(tmp_path / "model")

    def prefetch(metrics, salt):
        url = metrics.replace("/metrics", "/cache/prefetches")
        body = json.dumps({"model_name": str(model), "world_size": 1, "token_ids": prompt, "cache_salt": salt})
        request = urllib.request.Request(url, body.encode(), {"Content-Type": "application/json"})
        with urllib.request.urlopen(request) as reply:
            job = json.load(reply)["request_id"]

        def result():
            with urllib.request.urlopen(f"{url}/{job}") as reply:
                return (status := json.load(reply))["status"] == "completed" and status

        return wait_for(result, "the prefetch")["found_keys"]

    with contextlib.ExitStack() as stack:
        flags, starting, metrics = (
            ("--skip-tokenizer-init", "--worker-extension-cls", "lmcache_copies.Extension"),
            [],
            [],
        )
        for folder in tmp_path / "a", tmp_path / "b":
            folder.mkdir()
            port, address = stack.enter_context(serving(folder, options))
            starting.append(vllm(folder, port, *flags, model=model))
            stack.callback(starting[-1].stop)
            metrics.append(address)
        first, second = map(stack.enter_context, starting)
        expected = first.complete(prompt, cache_salt="user")
        wait_for(lambda: count(metrics[0], "saved_objects") == 2, "the saves")
        for address in metrics:
            wait_for(lambda address=address: prefetch(address, "user") == 2, "a prefetch that finds both chunks")
            assert prefetch(address, "another user") == 0
        assert count(metrics[1], "loaded_objects") == 2
        answer, hit = second.ask(prompt, cache_salt="user")
        assert (hit, count(metrics[1], "loaded_objects")) == (512, 2)
        assert_same(answer, expected)

        # A call that could take the KV cache back, as sleep does, follows LMCache's copies out of it.
        assert json.loads(second.post("/collective_rpc", method="copies_have_ended")) == {"results": ["True"]}


def test_routers_hear_of_what_lmcaches_memory_holds(options, tmp_path):
    router = Router(endpoint := f"ipc://{tmp_path}/events")
    events = ("--kv-events-config", json.dumps({"enable_kv_cache_events": True, "endpoint": endpoint}))
    # As on a GPU. LMCache sends no events in the mode that it chooses for a CPU.
    mode = {"LMCACHE_MP_TRANSFER_MODE": "lmcache_driven"}
    with serving(tmp_path, options, "default") as (port, _), vllm(tmp_path, port, *events, **mode) as server:
        server.complete(prompt := tokens(2, 600))
        # Events leave only with a step.
        held = wait_for(lambda: server.complete([5]) and len(held := router.holds("CPU")) == 2 and held, "the events")
        assert [run for _, run in held.values()] == [prompt[:256], prompt[256:512]]


def test_a_hit_behind_a_slow_link_is_recomputed(slow_cluster, tmp_path):
    model = models.llama(tmp_path / "model", **slow_cluster.WIDE)
    with (
        serving(tmp_path, slow_cluster.options) as (port, metrics),
        vllm(tmp_path, port, "--skip-tokenizer-init", model=model) as server,
    ):
        expected = server.complete(prompt := tokens(0, 1600), max_tokens=1)
        slow_cluster.wait_for_objects(6)
        slow_cluster.slow_down()

        def declines():
            assert_same(server.complete(prompt, max_tokens=1), expected)
            return count(metrics, "declined_loads")

        wait_for(declines, "a load to be declined")
        # The link's rate was learnt from a load that was cut short at what recomputing costs.
        assert count(metrics, "failed_loads") > 0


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
        connector = Connector(cluster.masters, model_id="m@1", **ANY, **PATIENT)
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


@pytest.mark.parametrize("freed", ["during the save", "before the save"])
def test_a_forced_clear_saves_no_other_chunks_bytes(cluster, options, freed):
    from lmcache.v1.distributed.api import ObjectKey
    from lmcache.v1.distributed.l2_adapters.native_connector_l2_adapter import (
        NativeConnectorL2Adapter,
        _object_key_to_string,
    )
    from lmcache.v1.memory_allocators.tensor_memory_allocator import TensorMemoryAllocator

    memory = torch.empty(1 << 20, dtype=torch.uint8)
    allocator = TensorMemoryAllocator(memory)
    key = ObjectKey(chunk_hash=bytes(32), model_name="m", kv_rank=0)
    ours, theirs = torch.randint(256, (2, len(memory)), dtype=torch.uint8)

    def allocate(contents):
        chunk = allocator.allocate(memory.shape, torch.uint8)
        memory.copy_(contents)
        return chunk

    def reuse(chunk):
        allocator.batched_free([chunk])
        return allocate(theirs)

    connector = Connector(**options, model_id="m@1", **ANY)
    with contextlib.closing(NativeConnectorL2Adapter(connector, memory_tags=())) as lmcache:
        chunks = [allocate(ours)]
        # The save can read nothing for good until the masters have given it room.
        for master in cluster.addresses:
            cluster.signal(master, signal.SIGSTOP)
        try:
            chunks += [reuse(chunks[0])] if freed == "before the save" else []
            lmcache.submit_store_task([key], chunks[:1])
            chunks += [reuse(chunks[0])] if freed == "during the save" else []
        finally:
            for master in cluster.addresses:
                cluster.signal(master, signal.SIGCONT)
        wait_for(lmcache.pop_completed_store_tasks, "the save to end")
    chunks[-1].ref_count_down()
    with contextlib.closing(Connector(**options, model_id="m@1", **ANY)) as reader:
        assert finish(reader, reader.submit_batch_exists([_object_key_to_string(key)]))[1] == [False]


def test_the_clients_options_apply(cluster, options, tmp_path):
    lent = {"disk": str(tmp_path / "lent.disk"), "disk_size": "32MiB"}
    with contextlib.closing(Connector(**options, model_id="m@1", **ANY, ttl=1, **lent)) as connector:
        assert finish(connector, connector.submit_batch_set(["a"], [memoryview(b"chunk")])) == (True, [True])
        assert (tmp_path / "lent.disk").stat().st_size == 32 << 20
        wait_for(lambda: finish(connector, connector.submit_batch_exists(["a"])) == (True, [False]), "it to expire")
    with contextlib.closing(Connector(**options, model_id="m@1", **ANY, copies=2)) as connector:
        before = {run for run, _ in cluster.objects()}
        assert finish(connector, connector.submit_batch_set(["b"], [memoryview(b"chunk")])) == (True, [True])
        first, second = (extent["object"] for extent in cluster.extents() if extent["object"] not in before)
        assert first == second


def test_another_release_runs_without_the_cache_unless_it_is_tried(options, monkeypatch, caplog):
    import lmcache  # noqa: F401

    monkeypatch.setattr(importlib.metadata, "version", lambda _: "0.6.0")
    for more, is_cached in ({}, False), ({"try_release": "0.6.0"}, True), ({}, False):
        with contextlib.closing(Connector(**options, **more, model_id="m@1", **ANY)) as connector:
            assert finish(connector, connector.submit_batch_set(["a"], [memoryview(b"chunk")]))[1] == [is_cached]
            assert finish(connector, connector.submit_batch_exists(["a"]))[1] == [is_cached]
    assert "WITHOUT THE CACHE. kvkeep is tested with LMCache 0.5.7.post1, and this is 0.6.0" in caplog.text


def test_each_key_has_its_own_result(options, internal_errors):
    connector = Connector(**options, model_id="m@1", **ANY)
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
        other = Connector(**options | ANY | {"model_id": "m@1"} | change)
        assert finish(other, other.submit_batch_exists(["b"])) == (True, [found])
        other.close()
    connector.close()


def test_a_dead_cluster_is_a_miss(dead_options):
    connector = Connector(**dead_options, model_id="m@1", **ANY)
    buffers = [memoryview(bytearray(10))]
    assert finish(connector, connector.submit_batch_set(["a"], buffers)) == (False, [False])
    assert finish(connector, connector.submit_batch_exists(["a"]))[1] == [False]
    assert finish(connector, connector.submit_batch_get(["a"], buffers)) == (False, [False])
    connector.close()


def test_lookups_stop_waiting_once_the_masters_are_gone(tmp_path, caplog):
    with contextlib.ExitStack() as stack:
        stack.callback((cluster := Cluster(tmp_path, disk_size="64MiB")).stop)
        connector = stack.enter_context(
            contextlib.closing(Connector(cluster.masters, model_id="m@1", **ANY, timeout=20))
        )
        assert finish(connector, connector.submit_batch_set(["a"], [memoryview(b"chunk")]))[0]
        cluster.stop()
        assert finish(connector, connector.submit_batch_exists(["a"])) == (False, [False])
        wait_for(lambda: "nothing is cached until" in caplog.text, "the outage")
        cluster.start()
        wait_for(lambda: finish(connector, connector.submit_batch_exists(["a"])) == (True, [True]), "a hit")


def test_refuses_to_start_without_a_model_id(dead_options):
    with pytest.raises(Unsupported, match="model_id"):
        Connector(**dead_options)


def test_multiconnector_finds_the_class_of_our_connectors_statistics():
    """It knows only the name, and vLLM's HTTP server fails every request if that is not registered."""
    from vllm.distributed.kv_transfer.kv_connector.v1.multi_connector import MultiConnector

    from kvkeep.lmcache.vllm import LMCacheConnector

    theirs = LMCacheConnector.build_kv_connector_stats({})
    stats = MultiConnector.build_kv_connector_stats({"LMCacheConnector": theirs.data})
    assert type(stats["LMCacheConnector"]) is type(theirs)


def test_an_engine_that_spans_several_servers_is_refused():
    from lmcache.integration.vllm.vllm_multi_process_adapter import ParallelStrategy

    from kvkeep.lmcache.salted import require_one_server

    ranks = [ParallelStrategy(False, 2, rank, tp_size=2, pp_size=1, n_servers=2) for rank in (0, 1)]
    assert {(rank.kv_world_size, rank.kv_worker_id) for rank in ranks} == {(1, 0)}
    require_one_server({"lmcache.mp.server_urls": "tcp://a:1,"})
    for urls in "tcp://a:1,tcp://b:1", ["tcp://a:1", "tcp://b:1"]:
        with pytest.raises(Unsupported, match="server_urls"):
            require_one_server({"lmcache.mp.server_urls": urls})


@pytest.mark.parametrize(
    ("kind", "window", "blocks", "start"),
    [
        ("SlidingWindowManager", 512, [1, 2, 3, 4, 5, 6], 0),
        ("SlidingWindowManager", 512, [0, 0, 0, 4, 5, 6], 512),
        ("SlidingWindowManager", 512, [0, 0, 0, 0, 0, 6], None),
        ("SlidingWindowManager", 128, [0, 2, 3, 4, 5, 6], 0),
        # A chunk's last token needs blocks that the token after it does not.
        ("SlidingWindowManager", 129, [0, 2, 3, 4, 5, 6], 256),
        ("ChunkedLocalAttentionManager", 512, [0, 0, 0, 0, 5, 6], 512),
        ("ChunkedLocalAttentionManager", 512, [1, 2, 3, 4, 5, 6], 0),
    ],
)
def test_a_store_leaves_out_chunks_whose_needed_blocks_were_dropped(kind, window, blocks, start):
    from lmcache.integration.vllm.vllm_multi_process_adapter import LoadStoreOp
    from vllm.v1.core import single_type_kv_cache_manager as managers

    from kvkeep.lmcache.dropped import trim_store

    def group(kind, window):
        manager = object.__new__(getattr(managers, kind))
        vars(manager).update(
            block_size=128, sliding_window=window, attention_chunk_size=window, extra_retained_tokens=0
        )
        return manager

    full = [11, 12, 13, 14, 15, 16]
    store = LoadStoreOp(token_bytes=b"", block_ids=[full, blocks], start=0, end=768)
    assert trim_store(store, [group("FullAttentionManager", 768), group(kind, window)], 256) == (start is not None)
    if start is not None:
        assert (store.start, store.end, store.block_ids) == (start, 768, [full[start // 128 :], blocks[start // 128 :]])

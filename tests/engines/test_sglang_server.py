"""Whole SGLang servers: whose weights, adapter and layers a page belongs to."""

import itertools
import json
import random
import re
import shutil
import urllib.error
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
from harness import PATIENT, assert_feeds_the_dashboard, tiny_model, tokens, wait_for
from hit_rate import assert_counted
from router import Router
from sglang_harness import HIT, LENGTH, PAGE, Sglang, not_in, running

import kvkeep

FLAGS = ["--enable-lora", "--max-lora-rank", "8", "--lora-target-modules", "o_proj", "--lora-backend", "torch_native"]
FLAGS += ["--max-device-loras", "2", "--enable-streaming-session"]


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    return tmp_path_factory.mktemp("sglang")


def fleet_options(cluster):
    return {"masters": cluster.masters, "harmless": ["SGLANG_OUR_*"], **PATIENT}


@pytest.fixture(scope="class")
def pair(cluster, folder):
    """Two servers, each with its own copy of one model, and its own name and sizes."""
    options = fleet_options(cluster)
    for name in "ab":
        tiny_model().save_pretrained(folder / name)
    other = ["--max-total-tokens", "6400", "--max-running-requests", "5", "--context-length", "3000"]
    other += ["--hicache-ratio", "3", "--schedule-policy", "lpm", "--log-requests", "--chunked-prefill-size", "2048"]
    other += ["--served-model-name", "another"]
    a = Sglang(folder / "a.log", folder / "a", options, *FLAGS)
    host = {"SGLANG_ROUTER_SERVICE_HOST": "127.0.0.1", "SGLANG_OUR_RACK": "7"}
    b = Sglang(folder / "b.log", folder / "b", options, *FLAGS, *other, **host)
    with running(a, b) as servers:
        yield servers


class TestFullAttention:
    def test_a_second_server_hits(self, pair, cluster):
        a, b = pair
        b.assert_hit(prompt := tokens(0, LENGTH), a.fill(prompt))
        # It has more pages than SGLang moves in one batch.
        a.fill(tokens(100, 140 * PAGE), pages=140)
        assert_counted(cluster, loaded=HIT // PAGE, missed=HIT // PAGE + 139)
        wait_for(lambda: b.count("loaded_objects") == b.count("hit_objects") == HIT // PAGE, "the metrics")
        assert min(b.count("loaded_bytes"), b.count("load_seconds"), a.count("saved_bytes")) > 0
        assert_feeds_the_dashboard(b.call("/metrics"))
        [ours], [theirs] = (re.findall(r"kvkeep: reached the masters .* key space (\w+)", s.log()) for s in pair)
        assert ours == theirs
        b.fill(prompt, cache_salt="another user")

    def test_a_server_that_hooks_steer_caches_nothing(self, pair, cluster, folder):
        (a, _), prompt, later = pair, tokens(9, LENGTH), tokens(10, LENGTH)
        hooks = [{"target_modules": ["*.0.mlp"], "hook_factory": "steering:scale_output", "config": {"factor": 2}}]
        options, flags = fleet_options(cluster), [*FLAGS, "--forward-hooks", json.dumps(hooks)]
        with running(Sglang(folder / "steered.log", folder / "a", options, *flags)) as (steered,):
            assert not torch.allclose(steered.ask(prompt)[1], a.fill(prompt), atol=0.01)
            a.fill(later)
            assert steered.ask(later)[0] == 0
            wait_for(lambda: steered.count("dropped_saves") >= 2 * LENGTH // PAGE, "the saves to be dropped")
            assert steered.count("saved_objects") == 0
            assert "as it has a hook or patch on model0.model.layers.0.mlp" in steered.log()

    def test_adapters_loaded_at_run_time_are_known_by_their_contents(self, pair, folder):
        from peft import LoraConfig, get_peft_model

        def load(server, name, seed, alpha=8):
            config = LoraConfig(target_modules=["o_proj"], init_lora_weights=False, lora_alpha=alpha)
            get_peft_model(tiny_model(seed), config).save_pretrained(folder / name)
            server.call("/load_lora_adapter", {"lora_name": name, "lora_path": str(folder / name)})

        (a, b), prompt = pair, tokens(1, LENGTH)
        plain = a.fill(prompt)
        load(a, "tuned", seed=1)
        tuned = a.fill(prompt, lora_path="tuned")
        assert not torch.allclose(tuned, plain, atol=0.01)
        load(b, "renamed", seed=1)
        b.assert_hit(prompt, tuned, lora_path="renamed")
        for change in {"seed": 2}, {"seed": 1, "alpha": 16}:
            load(b, "tuned", **change)
            b.fill(prompt, lora_path="tuned")
            b.call("/unload_lora_adapter", {"lora_name": "tuned"})

    def test_an_adapter_stays_what_it_was_when_its_file_is_overwritten(self, pair, folder):
        from peft import LoraConfig, get_peft_model

        (a, b), prompt = pair, tokens(11, LENGTH)
        for name, seed in {"live": 3, "kept": 3, "next": 4, "other1": 5, "other2": 6}.items():
            config = LoraConfig(target_modules=["o_proj"], init_lora_weights=False)
            get_peft_model(tiny_model(seed), config).save_pretrained(folder / name)
        for server, name in (a, "live"), (a, "other1"), (a, "other2"), (b, "kept"):
            server.call("/load_lora_adapter", {"lora_name": name, "lora_path": str(folder / name)})
        a.fill(tokens(12, LENGTH), lora_path="live")
        shutil.copyfile(*(folder / name / "adapter_model.safetensors" for name in ("next", "live")))
        # These take its slot, so that it is read again.
        for name in "other1", "other2":
            a.fill(tokens(12, LENGTH), lora_path=name)
        a.fill(prompt, lora_path="live")
        b.assert_hit(prompt, b.fill(prompt, lora_path="kept", cache_salt="recomputed"), lora_path="kept")

    @not_in("0.5.21", "it does not say which turn is the first, so no turn loads")
    def test_a_streaming_session_loads_its_first_turn_and_goes_on(self, pair):
        (a, b), prompt, more = pair, tokens(13, LENGTH), tokens(14, 100)
        first = a.fill(prompt)
        session = {"id": json.loads(b.call("/open_session", {"capacity_of_str_len": 10000, "streaming": True}))}
        b.assert_hit(prompt, first, session_params=session)
        expected = a.fill(prompt + first[:, 1].int().tolist() + more, cache_salt="recomputed")
        b.assert_hit(more, expected, 0, session_params=session)
        b.call("/close_session", {"session_id": session["id"]})

    @not_in("0.", "its sessions have no share_history")
    @pytest.mark.parametrize(("second", "loaded"), [({}, 368), ({"lora_path": "for a turn"}, 112)])
    def test_a_session_shares_nothing_after_a_turn_with_another_adapter(self, pair, folder, second, loaded):
        from peft import LoraConfig, get_peft_model

        (a, b), chat, salt = pair, [], {"cache_salt": f"session {loaded}"}
        config = LoraConfig(target_modules=["o_proj"], init_lora_weights=False, lora_alpha=32)
        get_peft_model(tiny_model(1), config).save_pretrained(folder / "turn")
        a.call("/load_lora_adapter", {"lora_name": "for a turn", "lora_path": str(folder / "turn")})
        session = {"id": json.loads(a.call("/open_session", {"capacity_of_str_len": 10000, "streaming": True}))}
        before = a.count("saved_objects")
        for turn, fields in enumerate([{}, second, {}]):
            shared = session | {"share_history": True}
            answer = a.ask(said := tokens(20 + turn, 120), session_params=shared, **fields, **salt)[1]
            chat += said + answer[:, 1].int().tolist()
        a.call("/close_session", {"session_id": session["id"]})
        a.call("/unload_lora_adapter", {"lora_name": "for a turn"})
        a.flush()
        wait_for(lambda: a.count("saved_objects") >= before + loaded // PAGE, "the saves")
        b.assert_hit(chat, b.fill(chat, pages=len(chat) // PAGE, cache_salt=f"computed {loaded}"), loaded, **salt)

    def test_keys_follow_weights_that_are_replaced_under_the_same_path(self, pair, folder):
        def replace(server, name, seed, **fields):
            server.flush()
            tiny_model(seed).save_pretrained(folder / name)
            server.call("/update_weights_from_disk", {"model_path": str(folder / name), **fields})

        (a, b), prompt, later = pair, tokens(2, LENGTH), tokens(3, LENGTH)
        old = a.fill(prompt)
        replace(a, "a", seed=1)
        new = a.fill(prompt)
        a.fill(later)
        b.assert_hit(prompt, old)
        b.fill(later)
        replace(b, "b", seed=1, flush_cache=False)
        b.assert_hit(prompt, new)
        b.fill(tokens(4, LENGTH))
        replace(a, "a", seed=0)
        a.assert_hit(prompt, old)

    def test_an_update_session_that_changes_nothing_keeps_the_pages(self, pair):
        (_, b), prompt = pair, tokens(6, LENGTH)
        expected = b.fill(prompt)
        b.flush()
        b.call("/begin_weight_update", {})
        b.call("/end_weight_update", {})
        b.assert_hit(prompt, expected)

    def test_a_backend_that_is_attached_later_knows_the_weights(self, pair):
        (_, b), prompt = pair, tokens(7, LENGTH)
        expected = b.fill(prompt)
        b.flush()
        b.call("/hicache/storage-backend", method="DELETE")
        backend = {"hicache_storage_backend": "dynamic", "hicache_storage_backend_extra_config_json": b.backend}
        b.call("/hicache/storage-backend", backend, method="PUT")
        b.assert_hit(prompt, expected)
        b.flush()
        b.fill(tokens(8, LENGTH))

    def test_nothing_is_saved_while_old_weights_state_is_in_the_cache(self, pair, folder):
        (a, _), prompt = pair, tokens(5, LENGTH)
        a.fill(prompt[: LENGTH // 2], pages=LENGTH // 2 // PAGE)
        tiny_model(7).save_pretrained(folder / "a")
        a.call("/update_weights_from_disk", {"model_path": str(folder / "a"), "flush_cache": False})
        saved, dropped = a.count("saved_objects"), a.count("dropped_saves")
        a.ask(prompt)
        wait_for(lambda: a.count("dropped_saves") > dropped, "the save to be dropped")
        assert a.count("saved_objects") == saved
        assert "nothing is saved until /flush_cache" in a.log()
        a.flush()
        a.fill(prompt)

    @not_in("0.5.21", "it ends its scheduler if that flush fails")
    def test_old_state_is_not_used_after_an_update_whose_flush_failed(self, pair, folder):
        (a, _), prompt = pair, tokens(15, LENGTH)
        a.flush()
        a.fill(prompt)
        tiny_model(8).save_pretrained(folder / "a")
        with ThreadPoolExecutor() as pool:
            steps = a.log().count("Decode batch")
            running_request = pool.submit(a.ask, [5], sampling_params={"max_new_tokens": 4000, "ignore_eos": True})
            wait_for(lambda: a.log().count("Decode batch") > steps, "a request to run")
            a.call("/pause_generation", {"mode": "in_place"})
            with pytest.raises(urllib.error.HTTPError):
                a.call("/update_weights_from_disk", {"model_path": str(folder / "a")})
            a.call("/continue_generation", {})
            a.call("/abort_request", {"abort_all": True})
            running_request.exception()
        a.assert_hit(prompt, a.ask(prompt, cache_salt="recomputed")[1], 0)
        a.flush()
        a.fill(prompt)


def test_pipeline_stages_that_hold_other_layers_miss(options, tmp_path):
    tiny_model(num_hidden_layers=4).save_pretrained(model := tmp_path / "model")
    prompt = tokens(0, LENGTH)
    splits = "1,1,2", "2,1,1"
    for split in splits:
        with running(
            Sglang(tmp_path / f"{split}.log", model, options, "--pp-size", "3", SGLANG_PP_LAYER_PARTITION=split)
        ) as (server,):
            expected = server.fill(prompt, pages=3 * LENGTH // PAGE)
            assert server.count("hit_objects") == 0
            server.flush()
            server.assert_hit(prompt, expected)


def test_a_slow_link_costs_no_answer_and_no_weight_update(slow_cluster, tmp_path):
    tiny_model(**slow_cluster.WIDE).save_pretrained(model := tmp_path / "model")
    with running(Sglang(tmp_path / "log", model, slow_cluster.options)) as (server,):
        expected = server.fill(prompt := tokens(0, 2 * LENGTH), pages=2 * LENGTH // PAGE)
        slow_cluster.slow_down()

        def declines():
            server.flush()
            torch.testing.assert_close(server.ask(prompt)[1], expected, atol=2e-3, rtol=0)
            return server.count("declined_loads")

        wait_for(declines, "a load to be declined")
        assert server.count("failed_loads") > 0

        # Their saves queue up behind the link.
        tiny_model(1, **slow_cluster.WIDE).save_pretrained(tmp_path / "new")
        for seed in range(1, 9):
            server.ask(tokens(seed, LENGTH))
        server.call("/update_weights_from_disk", {"model_path": str(tmp_path / "new")})
        server.assert_hit(prompt, server.ask(prompt, cache_salt="recomputed")[1], 0)


@not_in("0.", "it publishes no events of a backend's")
def test_a_router_follows_the_local_cache_of_two_ranks(options, tmp_path):
    tiny_model().save_pretrained(model := tmp_path / "model")
    # A page takes 32 KiB on each rank, and a prompt 1.6 MiB.
    options |= {"local_cache": str(tmp_path / "local"), "local_cache_size": "4MiB"}
    router = Router(endpoint := f"ipc://{tmp_path}/events")
    flags = ["--tp-size", "2", "--kv-events-config", json.dumps({"publisher": "zmq", "endpoint": endpoint})]
    with running(Sglang(tmp_path / "log", model, options, *flags)) as (server,):
        server.fill(prompt := tokens(0, LENGTH), pages=2 * LENGTH // PAGE)
        wait_for(lambda: len(router.holds("DISK")) == LENGTH // PAGE, "the prompt to be announced")
        first = dict(router.holds("DISK"))
        assert first == router.holds("GPU")

        # A flush tells routers to forget everything, and a load then shows that the pages are still here.
        server.flush()
        wait_for(lambda: not router.holds("GPU") and not router.holds("DISK"), "the flush")
        assert server.ask(prompt)[0] == HIT
        wait_for(lambda: len(router.holds("DISK")) == LENGTH // PAGE, "the prompt to be announced again")
        assert router.holds("DISK") == first

        server.fill(tokens(1, LENGTH), pages=2 * LENGTH // PAGE)
        only_saved = wait_for(lambda: router.holds("DISK").keys() - first.keys(), "another prompt to be announced")
        seeds = itertools.count(2)

        def has_left():
            server.fill(tokens(seed := next(seeds), LENGTH))
            # The local cache protects what was read again, so only objects that are read too can take its place.
            assert neighbour.put(f"rival {seed}", value := random.randbytes(1 << 19)) == kvkeep.Status.SAVED
            assert neighbour.get(f"rival {seed}") == neighbour.get(f"rival {seed}") == value
            return not any(pages <= router.holds("DISK").keys() for pages in (first.keys(), only_saved))

        shared = {name: options[name] for name in ["masters", "tenant", "local_cache", "local_cache_size"]}
        with kvkeep.Client(**shared) as neighbour:
            wait_for(has_left, "other objects to push it out")


@not_in("0.", "it publishes no events of a backend's")
def test_a_router_hears_of_what_the_cluster_has(options, tmp_path):
    tiny_model().save_pretrained(model := tmp_path / "model")
    router = Router(endpoint := f"ipc://{tmp_path}/events")
    flags = ["--kv-events-config", json.dumps({"publisher": "zmq", "endpoint": endpoint})]
    with running(Sglang(tmp_path / "log", model, options | {"announce_saves": True}, *flags)) as (server,):
        server.fill(tokens(0, LENGTH))
        wait_for(lambda: len(router.holds("DISK")) == LENGTH // PAGE, "the prompt to be announced")
        assert router.holds("DISK") == router.holds("GPU")

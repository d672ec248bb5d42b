"""Whole SGLang servers as a trainer uses them: it asks for the routed experts, and updates the weights under load."""

import base64
import json
from concurrent.futures import ThreadPoolExecutor
from importlib.util import find_spec
from pathlib import Path

import pytest
import torch
import transformers
from harness import tiny_model, tokens, wait_for
from inputs_review import assert_reviewed, sglang_inputs
from sglang_harness import LENGTH, Sglang, not_in, running


def generate(server, prompt, count=4, **fields):
    sampling = {"max_new_tokens": count, "temperature": 0, "ignore_eos": True}
    return json.loads(server.call("/generate", {"input_ids": prompt, "sampling_params": sampling} | fields))


def experts_model():
    shape = {"hidden_size": 128, "intermediate_size": 128, "moe_intermediate_size": 128, "num_hidden_layers": 3}
    shape |= {"num_attention_heads": 4, "num_key_value_heads": 2, "head_dim": 64, "vocab_size": 1024}
    config = transformers.Qwen3MoeConfig(**shape, initializer_range=0.1, num_experts=16, num_experts_per_tok=2)
    torch.manual_seed(0)
    return transformers.AutoModelForCausalLM.from_config(config)


def test_all_that_sglang_reads_from_a_request_is_reviewed():
    assert_reviewed("sglang", sglang_inputs(Path(find_spec("sglang").origin).with_name("srt")))


def test_routed_experts_are_never_those_of_a_slots_last_user(options, tmp_path):
    def routes(prompt, **fields):
        reply = generate(server, prompt, return_routed_experts=True, **fields)
        return base64.b64decode(reply["meta_info"]["routed_experts"])[: LENGTH * 3 * 2 * 4]

    def let_another_use_the_slots():
        server.flush()
        assert routes(tokens(1, LENGTH)) != expected
        server.flush()

    experts_model().save_pretrained(model := tmp_path / "model")
    flags = "--enable-return-routed-experts", "--enable-streaming-session", "--chunked-prefill-size", "256"
    with running(Sglang(tmp_path / "log", model, options, *flags)) as (server,):
        answer, expected = server.fill(prompt := tokens(0, LENGTH)), routes(prompt)
        let_another_use_the_slots()
        assert routes(prompt) == expected
        # A request that does not ask for them hits, and leaves its slots in SGLang's own cache.
        let_another_use_the_slots()
        server.assert_hit(prompt, answer)
        assert routes(prompt) == expected
        session = {"id": json.loads(server.call("/open_session", {"capacity_of_str_len": 10000, "streaming": True}))}
        generate(server, prompt, session_params=session)
        assert routes(tokens(2, 20), session_params=session) == expected


@pytest.mark.parametrize("mode", ["cache", "buffer_only"])
def test_an_update_in_a_pause_flushes_whatever_the_requests_have_looked_up(options, tmp_path, mode):
    for seed, name in enumerate(["old", "new"]):
        tiny_model(seed).save_pretrained(tmp_path / name)
    flags = "--max-running-requests", "1", "--decode-log-interval", "10", "--hicache-host-memory-mode", mode
    with (
        running(Sglang(tmp_path / "log", tmp_path / "old", options, *flags)) as (server,),
        ThreadPoolExecutor() as pool,
    ):
        server.fill(stored := tokens(0, LENGTH))
        server.flush()
        long = pool.submit(generate, server, tokens(1, LENGTH), 3600, rid="long")
        wait_for(lambda: server.log().count("Decode batch") > 5, "a few pages of an answer")
        queued = pool.submit(server.ask, stored)
        wait_for(lambda: "#queue-req: 1" in server.log().rpartition("Decode batch")[2], "a request to queue")
        server.call("/pause_generation", {"mode": "retract"})
        try:
            server.call("/update_weights_from_disk", {"model_path": str(tmp_path / "new")})
            assert not queued.done()
        finally:
            server.call("/abort_request", {"rid": "long"})
            server.call("/continue_generation", {})
        long.exception()
        _, answer = queued.result()
        server.assert_hit(stored, answer, 0, cache_salt="recomputed")
        server.flush()
        server.assert_hit(stored, answer)


@not_in("0.5.21", "it does not page experts out")
def test_experts_that_are_paged_out_are_in_the_keys(options, tmp_path):
    (model := experts_model()).save_pretrained(tmp_path / "base")
    model.save_pretrained(tmp_path / "twin")
    for layer in model.model.layers:
        layer.mlp.experts.down_proj.data[8:].normal_(0, 0.3)
    model.save_pretrained(tmp_path / "tuned")
    flags = ["--enable-paged-experts", "--paged-experts-num-resident", "4"]
    flags += ["--cuda-graph-backend-decode", "disabled", "--cuda-graph-backend-prefill", "disabled"]
    names = "base", "twin", "tuned"
    servers = (Sglang(tmp_path / f"{it}.log", tmp_path / it, options, *flags, PAGED_EXPERTS="1") for it in names)
    with running(*servers) as (base, twin, tuned):
        twin.assert_hit(prompt := tokens(0, LENGTH), expected := base.fill(prompt))
        assert not torch.allclose(tuned.fill(prompt), expected, atol=0.01)

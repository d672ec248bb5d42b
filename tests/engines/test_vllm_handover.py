"""Prefill and decode on separate vLLM servers, through kvkeep alone and beside NIXL."""

import itertools
import json

import pytest
import vllm_models as models
from harness import Vllm, assert_same, byte_tokenizer, connector, free_port, together, tokens

FLAGS = ("--dtype", "float32", "--block-size", "32")
#: What the proxies of vLLM, llm-d and Dynamo send to the prefill server.
TO_PREFILL = {"max_tokens": 1, "kv_transfer_params": {"do_remote_decode": True, "do_remote_prefill": False}}


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    byte_tokenizer().save_pretrained(folder := tmp_path_factory.mktemp("model"))
    return models.llama(folder)


@pytest.mark.parametrize("roles", [("kv_producer", "kv_consumer"), ("kv_both", "kv_both")], ids=["apart", "both"])
def test_the_decode_server_waits_for_the_prefill_servers_saves(tmp_path, cluster, model, options, roles):
    servers = [Vllm(tmp_path / f"{n}.log", options, *FLAGS, model=model, threads=1, role=roles[n]) for n in (0, 1)]
    with together(*servers) as (prefill, decode):
        for seed in range(6):
            prompt, before = tokens(seed, 3000), decode.loaded_tokens()
            prefill.complete(prompt, **TO_PREFILL if seed % 2 else {"max_tokens": 1})
            answer = decode.complete(prompt)
            assert decode.loaded_tokens() - before == 2944
            assert_same(answer, prefill.complete(prompt))

        # Only a whole server shows this, as it is there that a beam search loses its limits.
        prompt, before = tokens(6, 300), cluster.objects()
        prefill.complete(prompt, max_tokens=2, n=2, use_beam_search=True, kv_transfer_params={"max_offload_tokens": 0})
        prefill.settle()
        assert cluster.objects() <= before
        assert decode.ask(prompt)[1] == 0


def hand_over(prefill, decode, prompt, **changes):
    """The decode server's answer, which must be right, the tokens that it loaded, and whether NIXL failed."""

    def failures():
        return decode.metric("nixl_num_failed_transfers_total")

    handed, before = prefill.complete(prompt, **TO_PREFILL)["kv_transfer_params"], failures()
    answer, loaded = decode.ask(prompt, kv_transfer_params=handed | changes, max_tokens=20)
    assert_same(answer, prefill.complete(prompt, max_tokens=20, cache_salt="recomputed"))
    return answer, loaded, failures() > before


def test_beside_nixl_in_either_order(tmp_path, cluster, model, options):
    nixl = {"kv_connector": "NixlConnector", "kv_role": "kv_both", "kv_buffer_device": "cpu"}
    nixl["kv_connector_extra_config"] = {"kv_lease_duration": 60}

    def serve(name, *children):
        both = {"kv_connector": "MultiConnector", "kv_role": "kv_both", "kv_buffer_device": "cpu"}
        flag = ("--kv-transfer-config", json.dumps(both | {"kv_connector_extra_config": {"connectors": children}}))
        env = {"VLLM_NIXL_SIDE_CHANNEL_HOST": "127.0.0.1", "VLLM_NIXL_SIDE_CHANNEL_PORT": str(free_port())}
        env |= {"UCX_TLS": "tcp", "UCX_NET_DEVICES": "lo"}
        return Vllm(tmp_path / name, None, *FLAGS, *flag, model=model, threads=1, env=env)

    ours, prompts = connector(options), (tokens(seed, 630) for seed in itertools.count())
    with together(serve("first.log", nixl, ours), serve("second.log", ours, nixl)) as servers:
        for prefill, decode in servers, reversed(servers):
            # NIXL connects during the first hand-over, within a limit of 5 s that can't be raised.
            assert any(not hand_over(prefill, decode, next(prompts))[2] for _ in range(3))

            prompt, before = next(prompts), decode.metric("kvkeep_loaded_objects_total")
            answer, loaded, has_failed = hand_over(prefill, decode, prompt)
            assert (has_failed, loaded >= 629, decode.metric("kvkeep_loaded_objects_total")) == (False, True, before)

            # Nothing says whose weights made the state that NIXL brought, so the chunk that ends after it is not saved.
            next_turn = prompt + answer["token_ids"]
            decode.complete(next_turn)
            for server in servers:
                server.settle()
                server.post("/reset_prefix_cache")
            assert decode.ask(next_turn)[1] == 512

        # A hand-over that NIXL fails is answered all the same. Its blocks stay held, so this comes last.
        stranger = {"remote_engine_id": "gone", "remote_port": free_port()}
        for prefill, decode in servers, reversed(servers):
            assert hand_over(prefill, decode, next(prompts), **stranger)[2]
            assert "would turn a cache miss into a failed request" in decode.log()

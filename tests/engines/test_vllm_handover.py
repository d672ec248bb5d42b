"""Prefill and decode on separate vLLM servers, through kvkeep alone and beside NIXL."""

import json

import pytest
import vllm_models as models
from harness import Vllm, assert_same, connector, free_port, together, tokens

FLAGS = ("--skip-tokenizer-init", "--dtype", "float32", "--block-size", "32")
#: What the proxies of vLLM, llm-d and Dynamo send to the prefill server.
TO_PREFILL = {"max_tokens": 1, "kv_transfer_params": {"do_remote_decode": True, "do_remote_prefill": False}}


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    return models.llama(tmp_path_factory.mktemp("model"))


@pytest.mark.parametrize("roles", [("kv_producer", "kv_consumer"), ("kv_both", "kv_both")], ids=["apart", "both"])
def test_the_decode_server_waits_for_the_prefill_servers_saves(tmp_path, model, options, roles):
    servers = [Vllm(tmp_path / f"{n}.log", options, *FLAGS, model=model, threads=1, role=roles[n]) for n in (0, 1)]
    with together(*servers) as (prefill, decode):
        for seed in range(6):
            prompt, before = tokens(seed, 3000), decode.loaded_tokens()
            prefill.complete(prompt, **TO_PREFILL if seed % 2 else {"max_tokens": 1})
            answer = decode.complete(prompt)
            assert decode.loaded_tokens() - before == 2944
            assert_same(answer, prefill.complete(prompt))


def test_beside_nixl_in_either_order(tmp_path, cluster, model, options):
    nixl = {"kv_connector": "NixlConnector", "kv_role": "kv_both", "kv_buffer_device": "cpu"}

    def serve(name, *children):
        both = {"kv_connector": "MultiConnector", "kv_role": "kv_both", "kv_buffer_device": "cpu"}
        flag = ("--kv-transfer-config", json.dumps(both | {"kv_connector_extra_config": {"connectors": children}}))
        env = {"VLLM_NIXL_SIDE_CHANNEL_HOST": "127.0.0.1", "VLLM_NIXL_SIDE_CHANNEL_PORT": str(free_port())}
        env |= {"UCX_TLS": "tcp", "UCX_NET_DEVICES": "lo"}
        return Vllm(tmp_path / name, None, *FLAGS, *flag, model=model, threads=1, env=env)

    ours = connector(options)
    with together(serve("first.log", nixl, ours), serve("second.log", ours, nixl)) as servers:
        for seed, (prefill, decode) in enumerate([servers, reversed(servers)]):
            prompt, before = tokens(seed, 600), decode.metric("kvkeep_loaded_objects_total")
            handed = prefill.complete(prompt, **TO_PREFILL)["kv_transfer_params"]
            answer, loaded = decode.ask(prompt, kv_transfer_params=handed, max_tokens=200)
            assert (loaded >= 599, decode.metric("kvkeep_loaded_objects_total")) == (True, before)
            assert_same(answer, prefill.complete(prompt, max_tokens=200, cache_salt="recomputed"))

            # Nothing says whose weights made the state that NIXL brought, so what follows it is not saved.
            next_turn = prompt + answer["token_ids"]
            decode.complete(next_turn)
            for server in servers:
                server.settle()
                server.post("/reset_prefix_cache")
            assert decode.ask(next_turn)[1] == 512
            assert "would turn a cache miss into a failed request" in decode.log()

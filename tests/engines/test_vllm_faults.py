"""Real vLLM servers on a real cluster: a second process hits, and no fault changes the output.

float32 keeps rounding, which depends on where a prefill starts, far below any choice of token.
vLLM's own prefix cache is off, so that every repeated prompt goes to the connector, and the policy
for failed loads is left at vLLM's default of failing the request.
"""

import itertools
import json
import signal

import pytest
import vllm_models as models
from harness import PARTS, PATIENT, Vllm, assert_same, byte_tokenizer, tokens, wait_for
from hit_rate import assert_counted

FLAGS = ("--dtype", "float32", "--no-enable-prefix-caching")
CHUNKS = 6
SEEDS = itertools.count()


def prompt_of(chunks):
    return tokens(next(SEEDS), chunks * 128 + 40)


def start(cluster, name):
    options = {"masters": cluster.masters, "max_request_keep": 60, **PATIENT}
    return Vllm(cluster.folder / name, options, *FLAGS, model=cluster.folder / "model")


@pytest.fixture(scope="module")
def server(cluster):
    # An object has many layers and many chunks, as with a real model.
    models.llama(cluster.folder / "model", num_hidden_layers=30, head_dim=64 * PARTS)
    # Without one, vLLM logs a traceback of its own.
    byte_tokenizer().save_pretrained(cluster.folder / "model")
    with start(cluster, "vllm.log") as server:
        yield server
        assert "Traceback" not in server.log()


def save(cluster, server, chunks=CHUNKS):
    """A new prompt, its answer computed from nothing, and the ids of its objects."""
    # An earlier test's saves may still be replacing objects, which would be counted here.
    server.settle()
    prompt, before = prompt_of(chunks), cluster.objects()
    answer, loaded = server.ask(prompt)
    assert loaded == 0
    wait_for(lambda: len(cluster.objects() - before) == PARTS * chunks, "the saves")
    return prompt, answer, cluster.objects() - before


def assert_recovers(server, prompt, expected):
    """Every answer on the way is right, so nothing bad was saved during the fault."""

    def hits():
        answer, loaded = server.ask(prompt)
        assert_same(answer, expected)
        return loaded == CHUNKS * 128

    wait_for(hits, "a full hit")


def test_status_gives_the_true_hit_rate(cluster, server):
    """This comes first, as it counts from the cluster's start. A request for one token also puts a marker."""
    for _ in range(7):
        server.complete(prompt_of(2), max_tokens=1)
    prompt, _, _ = save(cluster, server, chunks=2)
    assert server.ask(prompt + prompt_of(1))[1] == 2 * 128
    assert_counted(cluster, loaded=PARTS * 2, missed=PARTS * (8 * 2 + 1))


def test_a_request_that_asks_not_to_be_stored_is_not(cluster, server):
    server.settle()
    prompt, before = prompt_of(CHUNKS), cluster.objects()
    expected = server.complete(prompt, kv_transfer_params={"max_offload_tokens": 0})
    server.settle()
    assert cluster.objects() <= before
    assert server.ask(prompt)[1] == 0
    assert_recovers(server, prompt, expected)


def test_an_answer_says_how_much_is_kept(cluster, server):
    expected = server.complete(prompt := prompt_of(CHUNKS), max_tokens=1, kv_transfer_params={"kvkeep.keep": 60})
    assert expected["kv_transfer_params"] == {"kvkeep.kept_tokens": CHUNKS * 128}
    answer, loaded = server.ask(prompt, max_tokens=1)
    assert (loaded, cluster.kept_bytes() > 0) == (CHUNKS * 128, True)
    assert_same(answer, expected)


def test_a_second_process_hits(cluster, server):
    prompt, expected, _ = save(cluster, server, chunks=13)
    with start(cluster, "second.log") as second:
        answer, loaded = second.ask(prompt)
    assert loaded == 13 * 128
    assert_same(answer, expected)


def test_says_that_the_default_policy_would_fail_requests(server):
    assert "would turn a cache miss into a failed request" in server.log()


def test_primary_killed(cluster, server):
    prompt, expected, _ = save(cluster, server)
    cluster.signal(cluster.status()["primary"], signal.SIGKILL)
    assert_same(server.complete(prompt), expected)
    assert_recovers(server, prompt, expected)
    cluster.restart()
    assert_recovers(server, prompt, expected)


def test_node_frozen(cluster, server):
    prompt, expected, objects = save(cluster, server)
    node = cluster.node_of(next(e for e in cluster.extents() if (e["object"], 0) in objects))
    cluster.signal(node, signal.SIGSTOP)
    try:
        assert_same(server.complete(prompt), expected)
        assert_recovers(server, prompt, expected)
    finally:
        cluster.signal(node, signal.SIGCONT)
    cluster.wait_for_nodes()
    assert_recovers(server, prompt, expected)


@pytest.mark.parametrize("damaged", [1, PARTS * CHUNKS])
def test_objects_damaged_on_disk(cluster, server, damaged):
    """With all of them damaged the load fails at its first block, and vLLM asks again."""
    prompt, expected, objects = save(cluster, server)
    cluster.damage(sorted(objects)[:damaged])
    failures = server.log().count("kvkeep: recomputing")

    def load_failed():
        assert_same(server.complete(prompt), expected)
        return server.log().count("kvkeep: recomputing") > failures

    wait_for(load_failed, "a load that finds the damage")
    assert_recovers(server, prompt, expected)


def test_cluster_down(cluster, server):
    prompt, expected, _ = save(cluster, server)
    cluster.stop()
    try:
        for _ in range(2):
            answer, loaded = server.ask(prompt)
            assert loaded == 0
            assert_same(answer, expected)
        answer = server.complete(prompt, kv_transfer_params={"kvkeep.keep": 60})
        assert answer["kv_transfer_params"] == {"kvkeep.kept_tokens": 0}
        assert server.is_up()
    finally:
        cluster.start()
    assert_recovers(server, prompt, expected)


def test_a_server_that_starts_without_masters_says_so_once(cluster, server):
    prompt, expected, _ = save(cluster, server)
    cluster.stop()
    with start(cluster, "late.log") as late:
        try:
            for _ in range(3):
                assert_same(late.complete(prompt), expected)
            assert late.log().count("nothing is cached") == 1
            assert f"can't reach {cluster.masters}" in late.log()
            assert "Traceback" not in late.log()
            assert late.state() == ("off", "masters_unreachable")
        finally:
            cluster.start()
        assert_recovers(late, prompt, expected)
        assert late.state() == ("sharing", "none")


def test_a_hit_behind_a_slow_link_is_recomputed_and_a_local_one_is_not(slow_cluster, tmp_path):
    model = models.llama(tmp_path / "model", **slow_cluster.WIDE)
    options = slow_cluster.options | {"local_cache": str(tmp_path / "local"), "local_cache_size": "64MiB"}
    with Vllm(tmp_path / "log", options, *FLAGS, "--skip-tokenizer-init", model=model, threads=1) as server:

        def compute():
            answer = server.complete(prompt := tokens(next(SEEDS), 900))
            server.settle()
            return prompt, answer

        # A prompt's state is 21 MiB, so the local cache keeps only the last two or three.
        far, *_, near = [compute() for _ in range(5)]
        slow_cluster.slow_down()

        def declines(prompt, expected):
            before = server.metric("kvkeep_declined_loads_total")
            assert_same(server.complete(prompt), expected)
            return server.metric("kvkeep_declined_loads_total") > before

        wait_for(lambda: declines(*far), "a load to be declined")
        # The link's rate was learnt from a load that was cut short at what recomputing costs.
        assert server.metric("kvkeep_failed_loads_total") > 0
        loaded = server.loaded_tokens()
        assert not declines(*near)
        assert server.loaded_tokens() - loaded == 896


def test_no_block_stays_held(server):
    server.complete(prompt_of(2))
    wait_for(lambda: server.metric("kv_cache_usage_perc") == 0, "the blocks to be freed")


def test_packed_state_hits_through_a_failover(cluster, options, tmp_path):
    """The other tests' model has objects too large to pack."""
    flags, model = (*FLAGS, "--skip-tokenizer-init"), models.llama(tmp_path / "model")
    with Vllm(tmp_path / "vllm.log", options | {"trace": str(tmp_path / "trace")}, *flags, model=model) as small:
        prompt, expected, objects = save(cluster, small)
        line = json.loads((tmp_path / "trace").read_text())
        assert (line["block_tokens"], line["block_bytes"]) == (128, 128 * 3 * 1024)
        assert len({run for run, _ in objects}) < CHUNKS
        cluster.signal(cluster.status()["primary"], signal.SIGKILL)
        assert_recovers(small, prompt, expected)
        cluster.restart()
        assert_recovers(small, prompt, expected)

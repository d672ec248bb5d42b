"""LMCache's server fails a load, or never answers, under a model whose only KV cache group has a sliding window."""

from unittest import mock

import msgspec
import pytest
from harness import PATIENT, tokens, wait_for
from lmcache_harness import connector_to, serving
from test_lmcache_engine import CHUNK, SEEDS, Engine, get_kv_transfer_group, models


@pytest.fixture(scope="module")
def engine(cluster):
    with serving(cluster.folder, {"masters": cluster.masters, **PATIENT}, "default") as (port, metrics):
        options = (transfer := connector_to(port, model_id="chat@1"))["kv_connector_extra_config"]
        options |= {"lmcache.mp.mp_transfer_mode": "lmcache_driven", "lmcache.mp.heartbeat_interval": 3}
        engine = Engine(cluster.folder, transfer, metrics, models.mistral, block_size=32, step_tokens=2048)
        yield engine
        engine.core.shutdown()


def cached_prompt(engine):
    """A busy machine can make a heartbeat fail, so it asks until there is a hit."""
    prompt = tokens(next(SEEDS), 600)
    wait_for(lambda: engine.llm.reset_prefix_cache() and engine.ask(prompt)[1] == 2 * CHUNK, "a hit")
    assert engine.llm.reset_prefix_cache()
    return prompt


def test_a_failed_load_rewinds_no_other_request(engine):
    """Each has the null block in place of those before its window."""
    prompt, other = cached_prompt(engine), tokens(next(SEEDS), 400)
    expected = engine.computed(prompt), engine.computed(other, max_tokens=60)

    def with_a_failed_load():
        engine.pool.evict_blocks(set(range(engine.pool.num_gpu_blocks)))
        neighbour = engine.add(other, salt=str(next(SEEDS)), max_tokens=60)
        engine.step_until(lambda: any(request.num_output_tokens for request in engine.scheduler.running))
        # No copy starts without a permit.
        with mock.patch("kvkeep.lmcache.permits.Permit.__init__", side_effect=OSError) as permit:
            loader = engine.add(prompt)
            engine.step_until(lambda: permit.called or loader in engine.ended)
            is_beside_it = permit.called and neighbour not in engine.ended
        assert (engine.finish(loader)[0], engine.finish(neighbour)[0]) == expected
        return is_beside_it

    # So few are left that those which leave a window are soon reused.
    taken = engine.pool.get_new_blocks(engine.pool.get_num_free_blocks() - 26)
    try:
        wait_for(with_a_failed_load, "a load beside a running request")
    finally:
        engine.pool.free_blocks(taken)


def test_a_request_whose_lookup_is_never_answered_is_computed(engine):
    """As after a restart of the server that no heartbeat has noticed."""
    # Not at the top, where numba, which LMCache imports, would trip vLLM's search for CPU kernels.
    from lmcache.v1.multiprocess.futures import MessagingFuture

    prompt = cached_prompt(engine)
    (client,) = engine.scheduler.connector.scheduler_adapter.req_clients.values()
    with mock.patch.object(client, "lookup", return_value=MessagingFuture()):
        answer = engine.ask(prompt)
    assert answer == (engine.computed(prompt), 0)
    cached_prompt(engine)


def test_a_window_that_the_server_would_refuse_in_silence_is_an_error_at_once(engine, monkeypatch):
    adapter = get_kv_transfer_group().worker_adapter
    monkeypatch.setattr(adapter, "_mq_timeout", 10)
    monkeypatch.setattr(adapter, "engine_group_infos", adapter.engine_group_infos)
    groups = [msgspec.structs.replace(group, sw_size_tokens=65) for group in adapter.engine_group_infos]
    with pytest.raises(ValueError, match="window size 65"):
        adapter.register_kv_caches(adapter.kv_caches, groups)
    # With one group, a worker that makes the copies itself takes any window.
    monkeypatch.setattr(adapter, "_mp_transfer_mode", "engine_driven")
    adapter.register_kv_caches(adapter.kv_caches, groups)


def test_loads_are_stranded_only_while_the_longest_request_still_fits(engine, monkeypatch):
    adapter = get_kv_transfer_group().worker_adapter
    half = range(adapter._spare_blocks // 2)
    # The longest request has 2,048 tokens, all in one step.
    assert 0 < 2 * len(half) <= engine.pool.get_num_free_blocks() - 2048 // 32
    copies = [mock.Mock(request_id=name, stranded_blocks=0) for name in "abc"]
    monkeypatch.setattr(adapter, "_copies", copies)
    monkeypatch.setattr(adapter, "retrieve_futures", dict.fromkeys("abc", (None, half)))
    for copy in copies:
        adapter._strand(copy)
    assert adapter.take_strandings().begun == ["a", "b"]

"""The LMCache connector beside kvkeep's own, in a `MultiConnector`."""

import pytest
from harness import PATIENT, connector, tokens
from lmcache_harness import connector_to, serving
from test_lmcache_engine import CHUNK, SEEDS, Engine


@pytest.fixture(scope="module")
def engine(cluster):
    options = {"masters": cluster.masters, **PATIENT}
    keys = {"model_id": "chat@1", "harmless": ["VLLM_OUR_*"]}
    with serving(cluster.folder, options, "default") as (port, metrics):
        # kvkeep's own connector then sees a reset first, while LMCache still has the request's blocks.
        children = {"connectors": [connector_to(port, **keys), connector(options | keys)]}
        both = {"kv_connector": "MultiConnector", "kv_role": "kv_both", "kv_connector_extra_config": children}
        engine = Engine(cluster.folder, both, metrics, step_tokens=2048)
        yield engine
        engine.llm.llm_engine.engine_core.shutdown()


def just_ended(engine, prompt):
    engine.add(prompt, max_tokens=1)
    (request,) = engine.scheduler.requests.values()
    while not request.is_finished():
        engine.llm.llm_engine.step()
    return request


@pytest.mark.parametrize("chunks", [0, 2])
def test_a_forced_reset_just_after_a_request_has_ended(engine, chunks):
    just_ended(engine, prompt := tokens(next(SEEDS), chunks * CHUNK + 40))
    assert engine.pool.get_usage() > 0
    assert engine.llm.reset_prefix_cache(reset_running_requests=True)
    engine.finish()
    engine.assert_loads(prompt, chunks)


def test_a_reset_leaves_the_blocks_that_a_sibling_has_asked_for(engine):
    request = just_ended(engine, tokens(next(SEEDS), 40))
    # As NIXL answers, whose decode server has yet to read them.
    engine.scheduler.connector._connectors[0]._finish_in_sibling(lambda _: (True, None), request)
    assert not engine.llm.reset_prefix_cache()
    assert any(engine.scheduler.kv_cache_manager.get_block_ids(request.request_id))
    engine.finish()
    assert engine.llm.reset_prefix_cache()


def key_spaces(engine):
    """Each connector's, once it has inspected the workers again."""
    assert engine.llm.reset_prefix_cache()
    engine.ask([5])
    lmcaches, own = engine.scheduler.connector._connectors
    return {lmcaches._tracker.weights.keyspace, own._scheduler._tracker.weights.keyspace}


def test_each_connector_leaves_out_what_it_was_told_is_harmless(engine, monkeypatch):
    prompt, before = engine.cached_prompt(), key_spaces(engine)
    monkeypatch.setenv("VLLM_OUR_RACK", "7")
    assert key_spaces(engine) == before
    engine.assert_loads(prompt, 2)
    monkeypatch.setenv("VLLM_THEIR_RACK", "7")
    assert not key_spaces(engine) & before
    engine.assert_loads(prompt, 0)

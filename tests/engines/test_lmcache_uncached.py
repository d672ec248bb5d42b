"""A bug in kvkeep's part of the way to LMCache costs the cache, and never the server."""

import contextlib
from unittest import mock

import pytest
from harness import PATIENT, connector, tokens
from lmcache_harness import connector_to, serving
from test_lmcache_engine import SEEDS, Engine


@pytest.fixture(scope="module", autouse=True)
def cpu_kernels():
    """Each engine would search for them again, and trip over the numba that LMCache has imported since."""
    from vllm.platforms import current_platform

    current_platform.register_triton_kernel_overrides()
    with mock.patch.object(type(current_platform), "register_triton_kernel_overrides"):
        yield


@pytest.fixture(scope="module")
def server(cluster):
    with serving(cluster.folder, {"masters": cluster.masters, **PATIENT}, "default") as addresses:
        yield addresses


@contextlib.contextmanager
def with_a_bug(place, folder, transfer, metrics, internal_errors):
    with mock.patch(f"kvkeep.lmcache.salted.{place}", side_effect=KeyError("a bug")):
        engine = Engine(folder, transfer, metrics, step_tokens=2048)
    try:
        assert "a bug" in internal_errors[0]
        internal_errors.clear()
        yield engine
    finally:
        engine.llm.llm_engine.engine_core.shutdown()


@pytest.mark.parametrize("place", ["marked_name", "Inspector", "Inspector.register", "Tracker", "Stranded"])
def test_a_bug_in_the_connectors_set_up(tmp_path, server, internal_errors, place):
    port, metrics = server
    with with_a_bug(place, tmp_path, connector_to(port, model_id="chat@1"), metrics, internal_errors) as engine:
        engine.ask(prompt := tokens(next(SEEDS), 600))
        engine.assert_loads(prompt, 0)


def test_a_sibling_goes_on_caching(tmp_path, server, named, internal_errors):
    port, metrics = server
    children = {"connectors": [connector_to(port, model_id="chat@1"), connector(named)]}
    both = {"kv_connector": "MultiConnector", "kv_role": "kv_both", "kv_connector_extra_config": children}
    with with_a_bug("Stranded", tmp_path, both, metrics, internal_errors) as engine:
        engine.ask(prompt := tokens(next(SEEDS), 600))
        engine.assert_loads(prompt, 2)


def test_an_error_of_lmcaches_own_still_stops_the_start(tmp_path, server):
    port, metrics = server
    place = "lmcache.integration.vllm.lmcache_mp_connector.LMCacheMPConnector.register_kv_caches"
    with mock.patch(place, side_effect=TimeoutError("no server")), pytest.raises(Exception, match="no server"):
        Engine(tmp_path, connector_to(port, model_id="chat@1"), metrics)

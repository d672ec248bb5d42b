"""Whole SGLang servers that must go on serving without the cache."""

import os

import pytest
import transformers
from harness import tiny_model, tokens
from sglang_harness import LENGTH, Sglang, running
from test_sglang_models import SHAPE, save_model

from kvkeep.adapter.errors import INTERNAL_ERROR


def assert_serves_without_the_cache(server, cluster, before, length=LENGTH):
    _, expected = server.ask(prompt := tokens(0, length))
    server.flush()
    server.assert_hit(prompt, expected, length=0)
    assert cluster.objects() <= before


def test_an_untested_release(cluster, options, tmp_path):
    tiny_model().save_pretrained(tmp_path / "model")
    before = cluster.objects()
    with running(Sglang(tmp_path / "log", tmp_path / "model", options, PRETEND_VERSION="1.0.3")) as [server]:
        assert_serves_without_the_cache(server, cluster, before)
        assert (
            "WITHOUT THE CACHE. kvkeep is tested with SGLang 0.5.21, 0.5.23, 1.0.1, 1.0.2, and this is 1.0.3"
            in server.log()
        )
        assert "Traceback" not in server.log()
        assert server.state() == ("off", "untested_release")


def test_recurrent_states_that_are_stored_in_8_bits(cluster, options, tmp_path):
    mamba = {"mamba_n_heads": 4, "mamba_d_head": 64, "mamba_d_state": 16, "mamba_n_groups": 1, "mamba_chunk_size": 64}
    layers = {"layer_types": ["mamba", "attention"], "num_hidden_layers": 2, "num_key_value_heads": 2}
    config = transformers.GraniteMoeHybridConfig(**SHAPE | layers, **mamba, num_local_experts=0)
    flags = ["--max-mamba-cache-size", "64", "--page-size", "1", "--disable-overlap-schedule"]
    model, before = save_model(tmp_path / "model", config), cluster.objects()
    with running(Sglang(tmp_path / "log", model, options, *flags, "--hicache-mamba-dtype", "int8")) as [server]:
        assert_serves_without_the_cache(server, cluster, before, length=40)
        assert "WITHOUT THE CACHE, as --hicache-mamba-dtype" in server.log()
        assert server.state() == ("off", "unsupported_setup")


#: SGLang imports it in each rank. It breaks a function of the backend's in the last one.
BUG = """
import torch.distributed as ranks
from kvkeep.sglang import server

sound = server.{0}

def broken(*args, **kwargs):
    if ranks.get_rank() == ranks.get_world_size() - 1:
        raise KeyError("a bug")
    return sound(*args, **kwargs)

server.{0} = broken
"""


@pytest.mark.parametrize(("place", "ranks"), [("require_causal", "2"), ("Requests.before_match", "1")])
def test_a_bug_in_the_backend(cluster, options, tmp_path, monkeypatch, place, ranks):
    """The first is met before the ranks compare their models, and the second by a request."""
    tiny_model().save_pretrained(model := tmp_path / "model")
    (package := tmp_path / "site-packages/with_a_bug").mkdir(parents=True)
    (package / "__init__.py").write_text(BUG.format(place))
    environment = {"SGLANG_EXTERNAL_MODEL_PACKAGE": "with_a_bug"}
    environment["PYTHONPATH"] = f"{package.parent}:{os.environ['PYTHONPATH']}"
    monkeypatch.setattr("sglang_harness.INTERNAL_ERROR", "Scheduler hit an exception")
    before = cluster.objects()
    with running(Sglang(tmp_path / "log", model, options, "--tp-size", ranks, **environment)) as [server]:
        assert_serves_without_the_cache(server, cluster, before)
        assert all(text in server.log() for text in (INTERNAL_ERROR, "a bug", "RUNNING WITHOUT THE CACHE"))
        assert server.state() == ("off", "internal_error")

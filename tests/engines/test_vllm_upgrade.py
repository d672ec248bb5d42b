"""A new release inherits the cache of an old one. Run this under a later release than the base's."""

import contextlib
import os
import re
import shlex
import sys
from pathlib import Path

import pytest
from harness import _list_as_vllm, vllm_environment

os.environ |= vllm_environment(threads=1)

import vllm_models as models
from qualifying import qualify
from test_vllm_qualify import WRONG_BLOCKS, failures
from test_vllm_requests import SEEDS, Engine, prompt_of
from vllm import SamplingParams
from vllm.lora.request import LoRARequest

from kvkeep.adapter.identity import Unsupported
from kvkeep.adapter.settings import Settings

FLAGS = "--skip-tokenizer-init --enforce-eager --kv-cache-memory-bytes 64M --max-model-len 1024 --dtype bfloat16"


@pytest.mark.parametrize("is_sound", [True, False])
def test_qualify_compares_two_releases_in_both_directions(tmp_path, is_sound):
    """In the unsound case only the old release loads wrongly, which would show only during a rolling upgrade."""
    env, serve = vllm_environment(threads=1), ["serve", str(models.llama(tmp_path / "model")), *FLAGS.split()]
    (tmp_path / "sitecustomize.py").write_text("import engine_process, sys\n" + ("" if is_sound else WRONG_BLOCKS))
    path = os.pathsep.join([str(tmp_path), env["PYTHONPATH"], _list_as_vllm("0.32.0")])
    notes = os.environ["VLLM_CACHE_ROOT"].rpartition("-")[0]
    old = ["env", f"PYTHONPATH={path}", f"VLLM_CACHE_ROOT={notes}", str(Path(sys.base_prefix, "bin/vllm")), *serve]
    code, lines = qualify("--upgrade-from", shlex.join(old), Path(sys.executable).with_name("vllm"), *serve, env=env)
    assert sum("loaded at least 512 of each prompt's 516 tokens" in line for line in lines) == 2
    if is_sound:
        assert (code, failures(lines)) == (0, set())
        new, inherited = re.fullmatch(r'It is safe to set "inherit": "(\w+)=(\w+)" for this .*', lines[-1]).groups()
        assert new != inherited
    else:
        assert code == 1
        assert [line.split(":")[0] for line in lines if "FAILED" in line] == [
            "FAILED log-probabilities of the old release"
        ]
        assert "=" not in lines[-1]


def test_only_plain_text_and_only_the_qualified_weights_inherit(tmp_path, options, monkeypatch):
    """Two names stand for two releases."""
    monkeypatch.setenv("KVKEEP_EXPLAIN_KEYS", str(tmp_path / "facts"))
    model, prompt = models.llama(tmp_path / "model"), prompt_of(2)
    lora = LoRARequest("tuned", 1, str(models.adapter(tmp_path / "adapter", seed=1)))

    def start(name, **more):
        return contextlib.closing(Engine(model, options | {"model_id": name} | more, enable_lora=True))

    def ask_tuned(engine):
        sampling = SamplingParams(max_tokens=1, temperature=0, logprobs=0)
        engine.llm.llm_engine.add_request(name := str(next(SEEDS)), {"prompt_token_ids": prompt}, sampling, None, lora)
        return engine.finish(name)[1]

    spaces = []
    for name in "new", "old":
        with start(name) as engine:
            score, loaded = engine.ask(prompt if name == "old" else [5])
            assert loaded == 0
            assert name == "new" or [ask_tuned(engine), ask_tuned(engine)] == [0, 2]
            spaces.append((tmp_path / "facts/key-space").read_text().split("=")[0])
    with start("new", inherit="=".join(spaces)) as engine:
        assert engine.ask(prompt) == (score.expected, 2)
        assert [ask_tuned(engine), ask_tuned(engine)] == [0, 2]
        engine.llm.apply_model(lambda model: model.model.layers[0].input_layernorm.weight.data.mul_(2).shape)
        assert engine.ask(prompt)[1] == 0


@pytest.mark.parametrize("mistake", ["abc=def", True, [1], "a" * 64])
def test_a_malformed_pair_stops_the_start(mistake):
    with pytest.raises(Unsupported, match="inherit"):
        Settings.parse({"masters": "127.0.0.1:1", "inherit": mistake})

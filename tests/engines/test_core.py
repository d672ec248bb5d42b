"""The shared core: keys, the identity of weights, and options."""

import hashlib
import json
import subprocess
import sys
import time

import pytest
import torch

from kvkeep.adapter.facts import Facts
from kvkeep.adapter.harmless import Harmless
from kvkeep.adapter.identity import Keyspace, Unsupported
from kvkeep.adapter.releases import Release
from kvkeep.adapter.settings import Settings
from kvkeep.adapter.tensors import digest_tensors
from kvkeep.adapter.weights import TouchedWeights, served_weights


def test_importing_kvkeep_imports_no_engine():
    engines = "{'torch', 'numpy', 'vllm', 'sglang', 'lmcache', 'transformers'}"
    check = f"import sys, kvkeep, kvkeep.lmcache; assert not {engines} & set(sys.modules)"
    subprocess.run([sys.executable, "-c", check], check=True)


def test_settings_and_weights_have_the_digests_of_the_last_release():
    """tests/python/test_released_keys.py says when they may change."""
    facts = Facts(Harmless())
    config = {"rope": {"theta": 1e4, "kind": None}, "dtype": torch.bfloat16, "layers": [1, 2], "names": {"b", "a"}}
    facts.add("config", config)
    assert facts.digest("server").startswith("290c66782cdac8d0")
    assert digest_tensors([("w", torch.arange(12).reshape(3, 4).bfloat16())]).startswith("6943a885f3fe2dd3")


def test_a_block_key_covers_every_token_before_it():
    first, second = Keyspace().chain([1, 2, 3, 4, 5], 2), Keyspace().chain([9, 2, 3, 4], 2)
    assert len(first) == len(second) == 2
    assert not set(first) & set(second)
    assert Keyspace().chain([1, 2, 3], 2) == first[:1]


def test_facts_cannot_run_together():
    spaces = [{"a": "1", "b": "23"}, {"a": "12", "b": "3"}, {"a": 1, "b": 23}, {"a": "1"}]
    assert len({Keyspace().narrow(**facts).key("k") for facts in spaces}) == len(spaces)


def identify(path, **changes):
    arguments = {"revision": None, "download_dir": None, "load_format": "auto", "model_id": None}
    return served_weights(str(path), **arguments | {"started": time.time() + 1} | changes)


def test_weights_count_by_content_and_not_by_place(tmp_path):
    for name, last in [("a", b"0"), ("b", b"0"), ("c", b"1")]:
        (tmp_path / name).mkdir()
        (tmp_path / name / "model.safetensors").write_bytes(bytes(3 << 20) + last)
    assert identify(tmp_path / "a") == identify(tmp_path / "b") != identify(tmp_path / "c")
    assert identify(tmp_path / "a", model_id="x") != identify(tmp_path / "c", model_id="x")


def test_sampling_defaults_are_no_part_of_the_weights(tmp_path):
    (tmp_path / "model.safetensors").write_bytes(b"weights")
    before = identify(tmp_path)
    (tmp_path / "generation_config.json").write_text('{"temperature": 0.3}')
    assert identify(tmp_path) == before
    (tmp_path / "config.json").write_text('{"rope_theta": 1}')
    assert identify(tmp_path) != before


def test_tensors_count_by_every_value_and_not_by_strides():
    weight = torch.randn(1, 3000, 4000)
    before = digest_tensors([("w", weight), ("scale", torch.tensor(1.0))])
    assert digest_tensors([("scale", torch.tensor(1.0)), ("w", weight.mT.contiguous().mT)]) == before
    weight[0, 2999, 1234] += 1
    assert digest_tensors([("w", weight), ("scale", torch.tensor(1.0))]) != before


def test_a_release_that_was_not_tested_is_admitted_only_by_its_name(caplog):
    tested = "0.32.0", "0.36.0"
    for version in "0.32.0", "0.36.0+cpu":
        assert Release("vLLM", version, tested).admit({})
    assert not caplog.records
    for version in "0.31.9", "0.34.0", "0.36.1", "0.36.0rc1", "0.36.0.post1", "0.36.0.dev3+g1f", "1.0", "dev":
        release = Release("vLLM", version, tested)
        assert not any(map(release.admit, ({}, {"try_release": True}, {"try_release": version + "1"})))
        assert f"WITHOUT THE CACHE. kvkeep is tested with vLLM 0.32.0, 0.36.0, and this is {version}" in caplog.text
        assert release.admit({"try_release": version}) and release.admit({"try_release": ["2", version]})


def test_weights_on_the_hub_count_by_commit(tmp_path):
    repo = tmp_path / "models--acme--chat"
    (repo / "refs").mkdir(parents=True)
    for commit in ("a" * 40, "b" * 40):
        (repo / "snapshots" / commit).mkdir(parents=True)
        (repo / "snapshots" / commit / "config.json").write_text("{}")
        (repo / "refs" / "main").write_text(commit)
        assert identify("acme/chat", download_dir=str(tmp_path))[0] == f"acme/chat@{commit}"


@pytest.mark.parametrize("model_id", [None, "v7"])
def test_no_name_stands_in_for_files_that_were_touched(tmp_path, model_id):
    with pytest.raises(TouchedWeights, match="no weight files"):
        identify(tmp_path, model_id=model_id)
    (tmp_path / "model.safetensors").write_bytes(b"weights")
    with pytest.raises(TouchedWeights, match="changed after the engine started"):
        identify(tmp_path, started=time.time() - 60, model_id=model_id)


def test_the_hubs_cache_is_known_by_its_commit_unless_it_was_edited(tmp_path):
    """Under `HF_HUB_OFFLINE`, vLLM gives the snapshot's path in the place of the model's name."""
    (snapshot := tmp_path / "models--acme--chat/snapshots" / ("a" * 40)).mkdir(parents=True)
    # The second is git's id of "{}".
    blobs = {
        "model.safetensors": hashlib.sha256(b"{}").hexdigest(),
        "config.json": "9e26dfeeb6e641a33dae4961196235bdb965b21b",
    }
    for name, blob in blobs.items():
        (tmp_path / blob).write_text("{}")
        (snapshot / name).symlink_to(tmp_path / blob)
    online = identify("acme/chat", revision="a" * 40)
    assert identify(snapshot) != online
    listed = {name: {"blob_id": blob} for name, blob in blobs.items()}
    listed["pytorch_model.bin"] = listed["model.safetensors"] = {"lfs_sha256": blobs["model.safetensors"]}
    (tree := snapshot.parents[1] / f"trees/{snapshot.name}.json").parent.mkdir()
    tree.write_text(json.dumps({"files": listed | {"model.safetensors.index.json": {"blob_id": "0" * 40}}}))
    # Without the index, vLLM would load whichever shards have arrived.
    assert identify(snapshot) != online
    tree.write_text(json.dumps({"files": listed}))
    assert identify(snapshot) == online
    for name in blobs:
        (snapshot / name).write_text("{ }")
        assert identify(snapshot) != online
        (snapshot / name).write_text("{}")
    (snapshot / "model.safetensors").rename(snapshot / "pytorch_model.bin")
    assert identify(snapshot) != online
    (snapshot / "added.safetensors").write_text("{}")
    assert identify(snapshot) != online


def test_a_snapshot_with_a_link_to_other_weights_in_the_hubs_cache_is_not_its_commit(tmp_path):
    (snapshot := tmp_path / "models--acme--chat/snapshots" / ("a" * 40)).mkdir(parents=True)
    blobs = [hashlib.sha256(weights).hexdigest() for weights in (b"base", b"tuned")]
    (tree := snapshot.parents[1] / f"trees/{snapshot.name}.json").parent.mkdir()
    tree.write_text(json.dumps({"files": {"model.safetensors": {"lfs_sha256": blobs[0]}}}))

    def linked(blob, weights):
        (tmp_path / blob).write_bytes(weights)
        (snapshot / "model.safetensors").unlink(missing_ok=True)
        (snapshot / "model.safetensors").symlink_to(tmp_path / blob)
        return identify(snapshot)

    assert linked(blobs[0], b"base") == identify("acme/chat", revision="a" * 40) != linked(blobs[1], b"tuned")


def test_unknown_weights_are_refused_unless_named(tmp_path):
    with pytest.raises(Unsupported, match="dummy"):
        identify(tmp_path, load_format="dummy")
    with pytest.raises(Unsupported, match="model_id"):
        identify("s3://bucket/model")
    assert identify("s3://bucket/model", model_id="v7") == (None, "v7")


@pytest.mark.parametrize(
    ("given", "named"),
    [
        ({}, "masters"),
        ({"masters": "127.0.0.1:1", "tennant": "acme"}, "tennant"),
        ({"masters": "127.0.0.1:1", "timeout": "5"}, "timeout"),
        ({"masters": "127.0.0.1:1", "copies": 0}, "copies"),
        ({"masters": "127.0.0.1:1", "copies": 9}, "copies"),
        ({"masters": "127.0.0.1:1", "harmless": "VLLM_OURS"}, "harmless"),
        ({"masters": "127.0.0.1:1", "harmless": ["*"]}, "harmless"),
        ({"masters": "127.0.0.1:1", "harmless": ["$*"]}, "harmless"),
        ({"masters": "127.0.0.1:1", "ttl": -1}, "ttl"),
        ({"masters": "127.0.0.1:1", "keep": 1e-12}, "keep"),
        ({"masters": "127.0.0.1:1", "ttl": 60, "keep": 61}, "keep"),
        ({"masters": "127.0.0.1:1", "local_cache_size": 1 << 30}, "local_cache"),
    ],
)
def test_bad_options_are_refused_by_name(given, named):
    with pytest.raises(Unsupported, match=named):
        Settings.parse(given)

"""Every field of vLLM's configuration classes, and every variable that it declares, is in the keys or is reviewed."""

import copy
import dataclasses
import os
import time
import typing
from unittest import mock

# The newest vLLM has no CPU build, and picks its platform on import.
os.environ.update(VLLM_TARGET_DEVICE="cpu", CUDA_VISIBLE_DEVICES="", TRITON_INTERPRET="1")

import pytest
import vllm.config
import vllm.envs
from harness import tiny_model
from settings_review import assert_reviewed, variables_left_out
from vllm.engine.arg_utils import EngineArgs

from kvkeep.vllm.identity import model_keyspace


@pytest.fixture(scope="module")
def config(tmp_path_factory):
    tiny_model().save_pretrained(folder := tmp_path_factory.mktemp("model"))
    time.sleep(0.1)
    return EngineArgs(str(folder), skip_tokenizer_init=True, enforce_eager=True).create_engine_config()


def fields_within(annotation):
    """Leaving a whole part out leaves out each of its fields."""
    for kind in annotation, *typing.get_args(annotation):
        if dataclasses.is_dataclass(kind):
            for field in dataclasses.fields(kind):
                yield f"{kind.__name__}.{field.name}"
                yield from fields_within(field.type)


def test_each_field_is_in_the_key_or_reviewed(config):
    classes = {kind for kind in vars(vllm.config).values() if isinstance(kind, type) and dataclasses.is_dataclass(kind)}
    assert len(classes) > 30

    def key(kind, **fields):
        """Most parts are absent from a plain server, so each is tried in a place that every server has."""
        changed = copy.copy(config)
        if kind is type(config):
            vars(changed).update(fields)
        else:
            changed.additional_config = object.__new__(kind)
            vars(changed.additional_config).update(fields)
        return model_keyspace(changed, "weights")

    left_out = []
    for kind in classes:
        before = key(kind)
        assert key(kind) == before != key(kind, added_by_a_new_release=True)
        for field in dataclasses.fields(kind):
            value = "changed"
            if kind is type(config) and dataclasses.is_dataclass(part := getattr(config, field.name)):
                vars(value := copy.copy(part))["added_by_a_new_release"] = True
            # It counts only with a draft, which test_vllm_config.py tries.
            elif kind is type(config) and field.name == "speculative_config":
                continue
            if key(kind, **{field.name: value}) == before:
                left_out.append(f"{kind.__name__}.{field.name}")
                left_out += fields_within(field.type)
    assert_reviewed("vllm", left_out)


def test_each_variable_is_in_the_key_or_reviewed(config):
    names = [*vllm.envs.environment_variables, "VLLM_ADDED_BY_A_NEW_RELEASE", "NVIDIA_TF32_OVERRIDE", "ZAYA_KERNEL"]
    assert_reviewed("vllm", variables_left_out(names, lambda: model_keyspace(config, "weights")))


def test_the_variables_of_a_pod_are_left_out(config):
    names = ["HOSTNAME", "VLLM_SERVICE_HOST", "VLLM_DECODE_SERVICE_PORT_HTTP", "VLLM_DECODE_PORT_8000_TCP_ADDR"]
    assert list(variables_left_out(names, lambda: model_keyspace(config, "weights"))) == names


def test_a_setting_that_cannot_be_read_is_named_and_nothing_is_shared(config, caplog):
    with mock.patch.object(config, "additional_config", {"source": (number for number in range(3))}):
        assert model_keyspace(config, "weights") != model_keyspace(config, "weights")
    assert "caches nothing, as it has config.additional_config['source']" in caplog.text

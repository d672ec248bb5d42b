"""vLLM's real configuration objects, with no server: the facts in a key, the refusals, and when transfers start."""

import copy
import functools
import importlib.metadata
import itertools
import sys
import time
from types import SimpleNamespace
from unittest import mock

import pytest
import torch
from harness import connector, tiny_model, wait_for
from vllm import SamplingParams
from vllm import _custom_ops as ops
from vllm.config import KVTransferConfig
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorRole
from vllm.engine.arg_utils import EngineArgs
from vllm.model_executor import custom_op
from vllm.model_executor.layers import attention  # noqa: F401
from vllm.model_executor.model_loader import DefaultModelLoader
from vllm.utils.hashing import sha256
from vllm.v1.attention.backends import cpu_attn
from vllm.v1.attention.backends import utils as attention_utils
from vllm.v1.core.kv_cache_utils import get_request_block_hasher, init_none_hash
from vllm.v1.core.single_type_kv_cache_manager import CrossAttentionManager
from vllm.v1.executor.uniproc_executor import UniProcExecutor
from vllm.v1.kv_cache_interface import FullAttentionSpec, KVCacheConfig, KVCacheGroupSpec
from vllm.v1.request import Request

from kvkeep.adapter import code
from kvkeep.adapter.costs import GRACE_S
from kvkeep.adapter.counters import counters
from kvkeep.adapter.facts import BuiltModelFacts
from kvkeep.adapter.heads import sizes_of_rank, without
from kvkeep.adapter.identity import Keyspace, Unsupported
from kvkeep.adapter.joined import Joined
from kvkeep.adapter.pages import Pages, _copy
from kvkeep.adapter.places import vllm_places
from kvkeep.adapter.store import Settings, Store
from kvkeep.adapter.weights import TouchedWeights, digest_files
from kvkeep.vllm import KvkeepConnector, identity
from kvkeep.vllm.canary import Canary
from kvkeep.vllm.cpu_rope import watch_cpu_rope
from kvkeep.vllm.groups import describe_groups
from kvkeep.vllm.lookup import Lookup, Lookups
from kvkeep.vllm.messages import Inspection, Load, Plan, Report, Save, Transfer, Weights
from kvkeep.vllm.names import Medium, Names
from kvkeep.vllm.nans import _has_nan
from kvkeep.vllm.provenance import Provenance
from kvkeep.vllm.tracked import Tracked
from kvkeep.vllm.tracker import Tracker
from kvkeep.vllm.weights import ServerWeights, identify_weights
from kvkeep.vllm.worker_weights import WorkerWeights, digest_weights

BLOCKS = 16


@pytest.fixture(scope="module")
def engine_config(tmp_path_factory):
    folder = tmp_path_factory.mktemp("model")
    tiny_model().save_pretrained(folder)
    time.sleep(0.1)
    return EngineArgs(str(folder), skip_tokenizer_init=True, enforce_eager=True).create_engine_config()


@pytest.fixture
def config(engine_config):
    config = copy.deepcopy(engine_config)
    use_backend(config, "CPU_ATTN")
    return config


def use_backend(config, name):
    backend = SimpleNamespace(get_name=lambda: name)
    config.compilation_config.static_forward_context["layer"] = SimpleNamespace(get_attn_backend=lambda: backend)


def cache(layout="LBHNC", **changes):
    spec = FullAttentionSpec(**{"block_size": 32, "num_kv_heads": 2, "head_size": 64, "dtype": torch.float16} | changes)
    groups = [KVCacheGroupSpec(["layer"], spec)]
    return KVCacheConfig(BLOCKS, [], groups, kv_cache_layout=layout)


def model_key(config, model_id=None, executor=None):
    return identity.model_keyspace(config, identify_weights(config, model_id, executor), model_id)


def test_each_fact_of_the_model_makes_another_key(config):
    keys = [model_key(config), model_key(config, "a name")]
    config.model_config.max_model_len = 2000
    assert model_key(config) == keys[0]
    for part, name, value in [
        (config.model_config, "quantization", "fp8"),
        (config.model_config, "enable_prompt_embeds", True),
        (config.cache_config, "cache_dtype", "fp8_e4m3"),
        (config.cache_config, "cache_dtype", "fp8_e5m2"),
        (config.model_config.hf_config, "rms_norm_eps", 0.1),
        (config.model_config.hf_config, "rope_parameters", {"rope_type": "longrope"}),
        (config.model_config, "max_model_len", 1000),
    ]:
        setattr(part, name, value)
        keys.append(model_key(config))
    assert len(set(keys)) == len(keys)


def test_a_setting_counts_as_its_default_only_where_it_changes_nothing(config, tmp_path):
    def key(load_format="auto", cache_dtype="auto"):
        config.load_config.load_format, config.cache_config.cache_dtype = load_format, cache_dtype
        return identity.model_keyspace(config, "weights")

    config.model_config.dtype, config.model_config.model = torch.bfloat16, str(tmp_path)
    (tmp_path / "model.safetensors").touch()
    assert key() == key("safetensors") == key("runai_streamer") == key(cache_dtype="bfloat16")
    assert key() not in (key("pt"), key("mistral"), key(cache_dtype="float16"))
    # The loaders would now choose different files, and a quantised checkpoint may name a type for its KV cache.
    (tmp_path / "consolidated.safetensors").touch()
    config.model_config.quantization = "fp8"
    assert len({key(), key("safetensors"), key("runai_streamer"), key(cache_dtype="bfloat16")}) == 4


def test_a_plug_in_that_is_not_allowed_makes_another_key(config, monkeypatch):
    entry = importlib.metadata.EntryPoint("kernels", "other_kernels:register", "vllm.general_plugins")
    monkeypatch.setattr("kvkeep.adapter.facts._plugins", lambda group: [entry])
    keys = [model_key(config)]
    for allowed in "kernels", "kvkeep,kernels", "kvkeep":
        monkeypatch.setenv("VLLM_PLUGINS", allowed)
        keys.append(model_key(config))
    assert keys[0] == keys[1] == keys[2] != keys[3]


def test_what_a_worker_in_the_schedulers_process_writes_changes_no_key(config):
    before = model_key(config)
    config.model_config.hf_config._attn_implementation = config.model_config.hf_config._experts_implementation = "vllm"
    assert model_key(config) == before


@pytest.mark.parametrize("model_id", [None, "a name"])
def test_files_that_were_touched_give_way_to_the_tensors(config, tmp_path, model_id):
    def key(files, memory):
        tiny_model(files).save_pretrained(tmp_path)
        config.model_config.model = str(tmp_path)
        worker = SimpleNamespace(get_model=lambda: tiny_model(memory), get_draft_model=lambda: None)
        return model_key(config, model_id, SimpleNamespace(collective_rpc=lambda call: [call(worker)]))

    assert key(files=0, memory=0) == key(files=1, memory=0) != key(files=1, memory=1)


@pytest.mark.parametrize("place", ["another checkpoint", "a subfolder", "a pattern", "an unknown suffix"])
def test_weights_count_wherever_the_model_reads_them(config, tmp_path, place):
    tiny_model().save_pretrained(main := tmp_path / "main")
    config.model_config.model = str(main)
    folder = {"another checkpoint": tmp_path / "second", "an unknown suffix": main}.get(place, main / "part")
    folder.mkdir(exist_ok=True)
    model = torch.nn.Module()
    if place == "a pattern":
        model.allow_patterns_overrides = ["p*/*.safetensors"]
    elif place == "a subfolder":
        model.secondary_weights = [DefaultModelLoader.Source(str(main), None, subfolder="part")]
    elif place == "another checkpoint":
        model.secondary_weights = [DefaultModelLoader.Source(str(folder), None)]
    worker = SimpleNamespace(get_model=lambda: model, get_draft_model=lambda: None)

    def key(contents):
        (folder / ("table.npy" if folder == main else "model.safetensors")).write_bytes(contents)
        # As a data-parallel replica has it under Ray.
        config.instance_id = f"{time.time_ns() + 10**9}_dp0"
        places = vllm_places(config, str(folder))
        return model_key(
            config, None, SimpleNamespace(collective_rpc=lambda call: [call(worker)], kvkeep_places=places)
        )

    assert key(b"old") == key(b"old") != key(b"new")


@pytest.mark.parametrize("switched", ["a parent", "a second link", "a link to a file's link"])
def test_a_release_that_is_switched_during_the_start_is_noticed(tmp_path, switched):
    for release in "live", "next":
        (tmp_path / release / "model").mkdir(parents=True)
        (tmp_path / release / "model/model.safetensors").write_text(release)
        (tmp_path / f"{release}-link").symlink_to(f"{release}/model")
    (tmp_path / "served").symlink_to("live-link")
    (tmp_path / "linked").mkdir()
    (tmp_path / "linked/model.safetensors").symlink_to("../served/model.safetensors")
    path = tmp_path / {"a parent": "live/model", "a second link": "served"}.get(switched, "linked")
    time.sleep(0.05)
    started = time.time()
    time.sleep(0.05)

    # Parents that are merely busy change nothing.
    before = digest_files(path, unchanged_since=started)
    for folder in tmp_path, tmp_path / "live":
        (folder / "server.log").touch()
    assert digest_files(path, unchanged_since=started) == before

    if switched == "a parent":
        (tmp_path / "live").rename(tmp_path / "retired")
        (tmp_path / "next").rename(tmp_path / "live")
    else:
        (tmp_path / "next-link").rename(tmp_path / "live-link")
    with pytest.raises(TouchedWeights):
        digest_files(path, unchanged_since=started)


@pytest.mark.parametrize("flag", [None, True, False])
@pytest.mark.parametrize("switched", ["model", "linked"])
def test_a_parent_that_is_switched_and_then_written_to_is_noticed(tmp_path, monkeypatch, flag, switched):
    """In any engine of a process, and whether or not vLLM imports the connector before it reads the weights."""
    for seed, release in enumerate(["live", "next"]):
        tiny_model(seed).save_pretrained(tmp_path / release / "model")
    (tmp_path / "linked").mkdir()
    for file in (tmp_path / "live/model").iterdir():
        (tmp_path / "linked" / file.name).symlink_to(file)
    time.sleep(0.05)
    config = EngineArgs(
        str(tmp_path / {"model": "live/model"}.get(switched, switched)),
        skip_tokenizer_init=True,
        disable_hybrid_kv_cache_manager=flag,
        kv_transfer_config=KVTransferConfig(**connector({})),
    ).create_engine_config()
    worker = SimpleNamespace(get_model=lambda: tiny_model(0), get_draft_model=lambda: None)
    monkeypatch.setattr(UniProcExecutor, "_init_executor", lambda self: None)
    monkeypatch.setattr(UniProcExecutor, "collective_rpc", lambda self, call: [call(worker)])
    executor = UniProcExecutor(config)
    by_files, by_tensors = identify_weights(config, None, None), [[digest_weights(worker)], None]
    assert identify_weights(config, None, executor) == by_files != by_tensors
    # One that kvkeep's plug-in did not see.
    assert identify_weights(config, None, object.__new__(UniProcExecutor)) == by_tensors

    (tmp_path / "live").rename(tmp_path / "retired")
    (tmp_path / "next").rename(tmp_path / "live")
    (tmp_path / "live/ready").touch()
    assert identify_weights(config, None, executor) == by_tensors


GENERIC = """
class Kernel:
    def __call__(self, *arguments): pass

def kernel(*arguments): pass
"""
#: Each gives a place in vLLM and what is put there. `library` is installed, and knows nothing of vLLM.
PATCHES = {
    "a library's function": lambda library: (ops, "rotary_embedding", library.kernel),
    "a library's object": lambda library: (ops, "rotary_embedding", library.Kernel()),
    "a method": lambda library: (cpu_attn.CPUAttentionBackendImpl, "forward", library.kernel),
    "a static method": lambda library: (cpu_attn.CPUAttentionBackend, "get_impl_cls", library.kernel),
    "a class": lambda library: (cpu_attn, "CPUAttentionBackendImpl", library.Kernel),
    "an imported name": lambda library: (cpu_attn, "init_logger", library.kernel),
    "another of vLLM's": lambda library: (ops, "rms_norm", ops.fused_add_rms_norm),
    "a partial": lambda library: (ops, "rms_norm", functools.partial(ops.rms_norm, epsilon=1)),
    "an operator": lambda library: (torch.ops.aten, "silu", lambda values: values),
    "a constant": lambda library: (attention_utils, "PAD_SLOT_ID", 7),
}


@pytest.fixture
def install(tmp_path, monkeypatch):
    """Imports a package with this source."""
    (site := tmp_path / "site-packages").mkdir()
    monkeypatch.syspath_prepend(site)

    def install(source):
        (site / f"{tmp_path.name}.py").write_text(source)
        return importlib.import_module(tmp_path.name)

    yield install
    del sys.modules[tmp_path.name]


def code_key(config, model_id=None, **models):
    facts = identity.describe_models(config, models, model_id)
    facts.add_patches(["vllm"])
    return facts.digest_or_secret("worker")


def assert_needs_a_name(config, plain, **models):
    """Without one it shares with no server, and with one only with its like."""
    assert len({code_key(config, **models), code_key(config, **models), plain}) == 3
    assert code_key(config, "a name", **models) == code_key(config, "a name", **models) != plain


@pytest.mark.parametrize("name", PATCHES)
def test_whatever_is_put_into_vllms_files_makes_another_key(config, install, name):
    plain = code_key(config)
    patch = PATCHES[name](install(GENERIC))
    assert code_key(config) == plain
    with mock.patch.object(*patch):
        if name == "an operator":
            assert_needs_a_name(config, plain)
        else:
            assert code_key(config) == code_key(config) != plain
    assert code_key(config) == plain


@pytest.mark.parametrize(("name", "counts"), [("STEERING_URL", True), ("LOCAL_RANK", True), ("HF_HUB_OFFLINE", False)])
def test_an_installed_patchs_global_counts_though_it_is_named_like_a_harmless_variable(config, install, name, counts):
    library = install(f"{name} = 1\ndef kernel(*arguments): return {name}")
    with mock.patch.object(ops, "rotary_embedding", library.kernel):
        before = code_key(config)
        setattr(library, name, 2)
        assert (code_key(config) != before) == counts


@pytest.mark.parametrize("function", [ops.rms_norm, cpu_attn.CPUAttentionBackendImpl.forward])
def test_a_function_whose_code_was_edited_in_memory_needs_a_name(config, function, monkeypatch):
    plain, original = code_key(config), function.__code__
    monkeypatch.setattr(function, "__code__", original.replace(co_consts=(*original.co_consts, 0.5)))
    assert_needs_a_name(config, plain)
    monkeypatch.undo()
    assert code_key(config) == plain


def test_a_package_that_imports_vllm_counts_whatever_it_does(config, install):
    plain = code_key(config)
    install("def tune():\n    import vllm")
    assert code_key(config) == code_key(config) != plain


def test_an_edit_of_vllms_own_files_makes_another_key(config, tmp_path, monkeypatch):
    plain = code_key(config)
    (tmp_path / "edited.py").touch()
    with monkeypatch.context() as patch:
        patch.setattr("vllm.__path__", [*sys.modules["vllm"].__path__, str(tmp_path)])
        patch.setattr("kvkeep.adapter.code.digest_sources", code.digest_sources.__wrapped__)
        assert code_key(config) == code_key(config) != plain


def own_kernel(values, *rest):
    return -values


def through_a_library(name, key, **options):
    (library := torch.library.Library(name.partition("::")[0], "IMPL")).impl(name, own_kernel, key, **options)
    return library


def through_torch(name, key):
    """The dispatcher then names one of torch's files as the place of the registration."""
    torch.library.impl(name, key)(own_kernel)
    return torch.library._keep_alive.pop()


KERNELS = {
    "in the place of torch's": lambda: through_a_library("aten::erfc", "CPU"),
    "before a composite one": lambda: through_a_library("aten::embedding", "CPU"),
    "for autograd": lambda: through_torch("aten::embedding", "AutogradCPU"),
    "by torch's decorator": lambda: through_torch("aten::embedding", "cpu"),
    "in the place of a compiled one of vLLM's": lambda: through_torch("_C::rms_norm", "cpu"),
    "for one of vLLM's in Python": lambda: through_torch("vllm::unified_kv_cache_update", "BackendSelect"),
}


@pytest.mark.parametrize("name", KERNELS)
def test_a_kernel_that_is_registered_with_torch_needs_a_name(config, name):
    plain, named = code_key(config), code_key(config, "a name")
    library = KERNELS[name]()
    try:
        assert len({code_key(config), code_key(config), plain}) == 3
        assert code_key(config, "a name") == code_key(config, "a name") != named
    finally:
        library._destroy()
    assert code_key(config) == plain


def test_a_kernel_that_an_installed_package_registers_counts_by_its_files(config, install):
    plain = code_key(config)
    package = install("import torch\nlibrary = torch.library.Library('aten', 'IMPL')")
    package.library.impl("erfc", own_kernel, "CPU")
    try:
        assert code_key(config) == code_key(config) != plain
    finally:
        package.library._destroy()


def test_an_operator_of_ones_own_counts_once_a_patch_calls_it(config):
    plain, library = code_key(config), torch.library.Library("mine", "FRAGMENT")
    library.define("norm(Tensor values) -> Tensor")
    library.impl("norm", own_kernel, "CPU")
    assert code_key(config) == plain
    with mock.patch.object(ops, "rms_norm", lambda values: torch.ops.mine.norm(values)):
        assert code_key(config) != code_key(config)
        assert code_key(config, "a name") == code_key(config, "a name")


def test_a_kernel_that_is_added_to_a_custom_operator_makes_another_key(config, monkeypatch):
    schema = "(Tensor values) -> Tensor"
    operator = torch.library.custom_op("mine::added", torch.neg, mutates_args=(), schema=schema)
    monkeypatch.setattr(ops, "added", operator, raising=False)
    plain = code_key(config)
    operator.register_kernel("cpu", own_kernel)
    assert_needs_a_name(config, plain)


def test_an_entry_in_one_of_vllms_tables_makes_another_key(config):
    plain = code_key(config)
    with mock.patch.dict(custom_op.op_registry, rms_norm=own_kernel):
        assert_needs_a_name(config, plain)
    assert code_key(config) == plain


def test_a_plug_in_of_ones_own_needs_a_name(config, monkeypatch):
    plain, entry = code_key(config), importlib.metadata.EntryPoint("ours", f"{__name__}:own_kernel", "group")
    monkeypatch.setattr("kvkeep.adapter.facts._plugins", lambda group: [entry])
    assert_needs_a_name(config, plain)


class OwnExecutor(UniProcExecutor):
    pass


@pytest.mark.parametrize("executor", [OwnExecutor, f"{__name__}.OwnExecutor"])
def test_an_executor_of_ones_own_needs_a_name(config, executor):
    config.parallel_config.distributed_executor_backend = UniProcExecutor
    assert model_key(config) == model_key(config)
    config.parallel_config.distributed_executor_backend = executor
    assert model_key(config) != model_key(config)
    assert model_key(config, "a name") == model_key(config, "a name")


def test_a_scheduler_of_ones_own_needs_a_name(config):
    config.scheduler_config.scheduler_cls = "vllm.v1.core.sched.async_scheduler.AsyncScheduler"
    assert model_key(config) == model_key(config)
    config.scheduler_config.scheduler_cls = f"{__name__}.Wrapper"
    assert model_key(config) != model_key(config)
    assert model_key(config, "a name") == model_key(config, "a name")


@pytest.mark.parametrize(
    ("method", "model_id", "shares"),
    [
        *((method, None, True) for method in ("sleep", digest_weights)),
        *((method, name, bool(name)) for method in ("apply_model", own_kernel) for name in (None, "a name")),
    ],
)
def test_a_function_that_the_workers_are_given_ends_sharing_unless_it_is_named(config, method, model_id, shares):
    def key(*calls):
        executor = SimpleNamespace(collective_rpc=lambda method: [], kvkeep_places=vllm_places(config))
        weights = ServerWeights(config, model_id, executor)
        for call in calls:
            executor.collective_rpc(call)
        weights.update([Inspection(0, [], {}, Weights((None, None), None, None, is_unstable=False))])
        return weights.keyspace

    assert key() == key()
    assert (key(method) == key(), key(method) == key(method)) == (shares, shares)


def test_what_is_declared_harmless_is_left_out_among_servers_that_declare_it(config, monkeypatch):
    def key(*names):
        config.kv_transfer_config = KVTransferConfig(**connector({"harmless": list(names)}))
        return model_key(config)

    names = "config.cache_config.cache_dtype", "$VLLM_OURS", "weights"
    undeclared, declared = key(), key(*names)
    config.cache_config.cache_dtype = "fp8"
    monkeypatch.setenv("VLLM_OURS", "1")
    assert key(*reversed(names)) == declared != undeclared != key()
    assert identity.model_keyspace(config, "some weights") != identity.model_keyspace(config, "other weights")
    before = key(*names)
    monkeypatch.setenv("VLLM_OURS_TOO", "1")
    assert key(*names) != before


@pytest.mark.parametrize("company", ["none", "a name", "a package that is built on vLLM"])
def test_the_search_for_patches_is_kept_only_while_no_other_code_can_run(config, install, monkeypatch, company):
    # This test's own file is built on vLLM.
    if company != "a package that is built on vLLM":
        monkeypatch.setattr("kvkeep.adapter.addons.dependants", lambda packages: set())
    weights = WorkerWeights(None, model_id := "a name" if company == "a name" else None, [], [])

    def key():
        weights._add_patches(facts := identity.describe_models(config, {}, model_id))
        return facts.digest_or_secret("worker")

    plain = key()
    with mock.patch.object(attention_utils, "PAD_SLOT_ID", 7):
        assert (key() == plain) == (company == "none")
        install(GENERIC)
        assert key() != plain


def test_a_parser_of_ones_own_changes_no_key(config):
    from vllm.reasoning import ReasoningParserManager

    plain = code_key(config)
    with mock.patch.dict(ReasoningParserManager.reasoning_parsers, ours=lambda: time.time()):
        assert code_key(config) == plain


class Wrapper:
    build = own_kernel


@pytest.mark.parametrize(
    ("name", "patch", "counts"),
    [
        ("_preprocess", lambda: mock.Mock(side_effect=own_kernel), True),
        ("_preprocess", lambda: mock.create_autospec(ops.rms_norm, side_effect=own_kernel), True),
        ("_init_model_kwargs", lambda: own_kernel, True),
        ("builder", Wrapper, True),
        ("drafter", Wrapper, False),
    ],
)
def test_the_users_code_in_the_runner_counts_in_any_form(name, patch, counts):
    def key(**fields):
        facts = BuiltModelFacts(identity.HARMLESS, ["vllm"])
        facts.add_runner("runner", SimpleNamespace(**fields), ["vllm"])
        return facts.digest_or_secret("worker")

    assert (key(**{name: patch()}) != key()) == counts


def test_a_mode_that_sees_torchs_calls_shares_nothing(config):
    class Mode(torch.overrides.TorchFunctionMode):
        def __torch_function__(self, function, types, args=(), kwargs=None):
            return function(*args, **kwargs or {})

    plain = code_key(config, model=torch.nn.Identity())
    with torch.device("cpu"):
        assert code_key(config, model=torch.nn.Identity()) == plain
    with Mode():
        assert code_key(config, model=torch.nn.Identity()) != plain


def test_a_layers_helper_counts_by_its_code(config):
    class Own(cpu_attn.CPUAttentionBackendImpl):
        forward = own_kernel

    def key(kind, model_id="a name", **patches):
        layer = torch.nn.Identity()
        vars(helper := object.__new__(kind)).update(patches)
        layer.impl = helper
        return code_key(config, model_id, model=layer)

    kind = cpu_attn.CPUAttentionBackendImpl
    keys = [key(kind), key(Own), key(kind, forward=own_kernel)]
    assert keys == [key(kind), key(Own), key(kind, forward=own_kernel)]
    assert len(set(keys)) == 3
    assert key(kind, None) == key(kind, None)
    assert key(Own, None) != key(Own, None)
    assert key(kind, None, forward=own_kernel) != key(kind, None, forward=own_kernel)


LIBRARY = """
import os

class Bar:
    def __call__(self): return os.getpid()
"""


@pytest.mark.parametrize("how", ["vLLM imports it", "an installer lists it", "neither"])
def test_a_library_outside_site_packages_is_no_patch(config, tmp_path, monkeypatch, how):
    name, source = tmp_path.name, "from {} import Bar" if how == "vLLM imports it" else "Bar = __import__('{}').Bar"
    (tmp_path / f"{name}.py").write_text(LIBRARY)
    if how == "an installer lists it":
        (tmp_path / f"{name}-1.dist-info").mkdir()
        (tmp_path / f"{name}-1.dist-info/RECORD").write_text(f"{name}.py,,\n")
    monkeypatch.syspath_prepend(tmp_path)
    (file := tmp_path / "user.py").write_text(source.format(name))
    user = importlib.util.module_from_spec(spec := importlib.util.spec_from_file_location("vllm.user", file))
    spec.loader.exec_module(user)
    monkeypatch.setitem(sys.modules, "vllm.user", user)
    assert (code_key(config) == code_key(config)) == (how != "neither")


def test_vllms_own_late_imports_change_no_key(config):
    plain = code_key(config)
    for name in "distributed.kv_transfer.kv_connector.v1.nixl", "v1.structured_output.backend_xgrammar", "lora.layers":
        importlib.import_module(f"vllm.{name}")
    for name in "xgrammar", "torchvision", "torch.distributed.fsdp", "torch._prims.debug_prims", "torch._inductor.ir":
        importlib.import_module(name)
    assert code_key(config) == plain


def test_the_hubs_cache_names_only_what_the_engine_has_read_from_it(config, tmp_path, monkeypatch):
    def download(commit):
        (snapshot := tmp_path / "models--acme--chat/snapshots" / commit).mkdir(parents=True)
        (snapshot / "config.json").write_text("{}")
        (refs := snapshot.parents[1] / "refs").mkdir(exist_ok=True)
        (refs / "main").write_text(commit)

    config.model_config.model, config.load_config.download_dir = "acme/chat", str(tmp_path)
    download("a" * 40)
    assert identify_weights(config, None, None) == [("acme/chat@" + "a" * 40, None)]
    with monkeypatch.context() as patch:
        patch.setattr("vllm.envs.VLLM_USE_MODELSCOPE", True)
        assert identify_weights(config, "a name", None) == [(None, "a name")]
    # Another process moves the branch while this engine starts.
    download("b" * 40)
    assert identify_weights(config, None, None) != identify_weights(config, None, None)


@pytest.mark.parametrize(("first_step", "is_saved"), [(100, True), (200, False), (300, True)])
def test_an_image_that_attends_both_ways_is_saved_only_if_it_is_computed_whole(first_step, is_saved):
    provenance = Provenance()
    provenance.bind(hash_tokens=32, block_tokens=32)

    def admit(local_tokens):
        request = SimpleNamespace(lora_request=None, resumable=False, block_hashes=list(range(10)), max_tokens=16)
        request.num_computed_tokens, request.prompt_is_token_ids, request.kv_transfer_params = local_tokens, None, None
        request.request_id, request.sampling_params, request.pooling_params = "a", SamplingParams(), None
        names = SimpleNamespace(media=[Medium("image", 100, 300, "digest", is_adapted=False)])
        tracked = Tracked(request, 0, Keyspace(), None, names, is_named=True, local_tokens=local_tokens)
        provenance.admit(tracked, Keyspace())
        return tracked

    provenance.computes(first := admit(0), first_step, are_media_bidirectional=True)
    hits_before_it, hits_within_it = admit(96), admit(128)
    assert list(map(provenance.may_save, (first, hits_before_it, hits_within_it))) == [is_saved, True, is_saved]


@pytest.mark.parametrize(("token", "is_saved"), [(0, False), (9, True)])
def test_an_embedding_is_not_saved_on_the_state_of_a_token_that_vllm_hashes_alike(token, is_saved):
    init_none_hash(sha256)
    provenance, embeddings = Provenance(), torch.ones(100, 8)
    provenance.bind(hash_tokens=32, block_tokens=32)

    def admit(is_token, hit=None):
        prompt = {"prompt_embeds": embeddings, "prompt_is_token_ids": [True] * 40 + [is_token] + [False] * 59}
        hasher = get_request_block_hasher(32, sha256)
        request = Request("a", [5] * 40 + [token] * 60, SamplingParams(), None, **prompt, block_hasher=hasher)
        request.num_computed_tokens = local = 32 * len(set(request.block_hashes) & set(hit or ()))
        tracked = Tracked(request, 0, Keyspace(), None, SimpleNamespace(media=[]), is_named=True, local_tokens=local)
        provenance.admit(tracked, Keyspace())
        return tracked

    second = admit(False, hit=admit(True).request.block_hashes)
    assert (second.local_tokens, provenance.may_save(second)) == (32 if is_saved else 96, is_saved)


def test_a_draft_model_counts_by_its_weights(config, tmp_path):
    def key(seed):
        tiny_model(seed).save_pretrained(tmp_path / "draft")
        time.sleep(0.1)
        draft = {"method": "draft_model", "model": str(tmp_path / "draft"), "num_speculative_tokens": 2}
        arguments = EngineArgs(config.model_config.model, skip_tokenizer_init=True, speculative_config=draft)
        return model_key(arguments.create_engine_config())

    assert key(1) == key(1) != key(2) != model_key(config)


def test_each_fact_of_a_worker_makes_another_key(config):
    def key(rank=0, **changes):
        return identity.shard_keyspaces(config, cache(**changes), {"layer": torch.empty(BLOCKS, 2, 32, 128)}, rank)[0]

    keys = [key(), key(layout="LBNHC"), key(block_size=64), key(dtype=torch.bfloat16), key(rank=1)]
    assert key() == keys[0]
    config.parallel_config.tensor_parallel_size = 2
    assert key() != key(rank=1)
    assert key(max_tp_shards=1) == key(rank=1, max_tp_shards=1) != key(rank=2, max_tp_shards=1)
    keys.append(key())
    use_backend(config, "FLASH_ATTN")
    keys.append(key())
    config.parallel_config.decode_context_parallel_size = config.parallel_config.prefill_context_parallel_size = 2
    keys += [key(rank, max_tp_shards=1) for rank in range(4)]
    config.parallel_config.cp_kv_cache_interleave_size = 32
    keys.append(key(max_tp_shards=1))
    assert len(set(keys)) == len(keys)


def test_a_size_that_follows_from_the_parallelism_counts_once_it_is_changed():
    def digest(model, sizes):
        (facts := BuiltModelFacts(identity.HARMLESS)).add_model("model", model)
        return without(facts.values, sizes)

    models = [torch.nn.Sequential(torch.nn.Identity()) for _ in range(2)]
    for ranks, model in enumerate(models, 1):
        vars(model[0]).update(tp_size=ranks, num_heads=8 // ranks, sliding_window=64)
    sizes = [sizes_of_rank({"model": model}) for model in models]
    assert digest(models[0], sizes[0]) == digest(models[1], sizes[1])
    models[1][0].num_heads = 2
    assert digest(models[0], sizes[0]) != digest(models[1], sizes[1])
    assert not any("sliding_window" in path for path in sizes[0])


def connect(config, options, kv_cache):
    config.kv_transfer_config = KVTransferConfig(**connector(options))
    return KvkeepConnector(config, KVConnectorRole.WORKER, kv_cache)


def test_refuses_what_it_cannot_cache(config, dead_options):
    with pytest.raises(Unsupported, match="causal"):
        connect(config, dead_options, cache(non_causal=True))
    with pytest.raises(Unsupported, match="CrossAttentionManager"):
        describe_groups(cache(), [object.__new__(CrossAttentionManager)])
    # In the reverse of the order in which they are checked, since each change stays.
    for part, name, value, reason in [
        (config.scheduler_config, "scheduler_cls", "PrefixLMScheduler", "plain prefix"),
        (config.attention_config, "use_non_causal", True, "use_non_causal"),
        (config.cache_config, "prefix_caching_hash_algo", "xxhash", "collide"),
        (config.parallel_config, "decode_context_parallel_size", 2, "context parallelism"),
    ]:
        setattr(part, name, value)
        with pytest.raises(Unsupported, match=reason):
            connect(config, dead_options, cache())


@pytest.mark.parametrize(
    ("rope", "by_transformers", "is_cached"),
    [("dynamic", False, True), ("dynamic", True, False), ("default", True, True), ("unheard of", False, False)],
)
def test_only_position_encodings_that_ignore_later_tokens_are_cached(
    config, monkeypatch, rope, by_transformers, is_cached
):
    config.model_config.hf_config.rope_parameters = {"rope_type": rope, "factor": 2.0}
    config.model_config.max_model_len = 8192
    monkeypatch.setattr(type(config.model_config), "using_transformers_backend", lambda _: by_transformers)
    assert_cached(Tracker(config, "chat@1", "finish", on_forget=None), is_cached)


@pytest.mark.parametrize(
    ("device", "quantization", "cache_dtype", "can_hide"),
    [
        ("cpu", None, "auto", False),
        ("cpu", None, "bfloat16", False),
        ("cpu", None, "fp8", True),
        ("cpu", "compressed-tensors", "auto", True),
        ("cuda", None, "auto", False),
        ("cuda", None, "fp8", True),
        ("cuda", "fp8", "auto", True),
    ],
)
@pytest.mark.parametrize(("stages", "ranks", "has_marks"), [(1, 1, True), (2, 1, True), (1, 2, True), (1, 1, False)])
def test_a_model_that_can_hide_a_nan_is_cached_only_where_a_mark_stops_every_save(
    config, device, quantization, cache_dtype, can_hide, stages, ranks, has_marks
):
    config.device_config.device_type, config.parallel_config.pipeline_parallel_size = device, stages
    config.parallel_config.tensor_parallel_size = ranks
    config.model_config.quantization, config.cache_config.cache_dtype = quantization, cache_dtype
    is_marked = device == "cpu" and stages == ranks == 1 and has_marks
    assert_cached(Tracker(config, None, "finish", None, has_marks), not can_hide or is_marked)
    for name in "experimental", "kvkeep.experimental":
        with mock.patch.object(config, "kv_transfer_config", mock.Mock(kv_connector_extra_config={name: True})):
            with mock.patch("kvkeep.vllm.weights.model_keyspace", return_value=Keyspace()):
                tracker = Tracker(config, None, "finish", None, has_marks)
            assert_cached(tracker, not can_hide or is_marked or device == "cuda")


def assert_cached(tracker, is_cached):
    tracker._chunk_tokens, tracker.engines_scheduler = 128, None
    tracker.start_inspection({})
    tracker.update(Report(inspections=[Inspection(0, [], {}, Weights((None, None), None, None, is_unstable=False))]))
    request = Request("request", [5] * 300, SamplingParams(), None)
    assert (tracker.track(request).is_named, tracker.may_save(tracker.track(request))) == (is_cached, is_cached)


def test_a_load_starts_before_the_forward_pass_and_a_save_after_it(config, options):
    """On a GPU, a transfer follows all the work that was queued when it started."""
    pool = torch.zeros(BLOCKS, 2, 32, 128, dtype=torch.float16)
    worker = connect(config, options, cache())
    worker.register_kv_caches({"layer": pool})

    worker.bind_connector_metadata(Plan(saves={0: Save(Keyspace(), [Transfer(0, [b"chunk"], [[0, 1, 2, 3]])])}))
    worker.start_load_kv(None)
    # With a draft model, this comes before its layers have been written.
    worker.get_transfer_results(set())
    time.sleep(0.5)
    pool[:4].normal_()
    worker.wait_for_save()
    wait_for(lambda: worker.get_transfer_results(set()) and worker.build_connector_worker_meta(), "the save")

    load = Load(Keyspace(), [Transfer(0, [b"chunk"], [[8, 9, 10, 11]])], timeout=20, keeps_prefix=True)
    worker.bind_connector_metadata(Plan(loads={"request": load}))
    assert wait_for(lambda: worker.get_transfer_results(set()).finished_recving, "the load") == {"request"}
    assert not worker.get_block_ids_with_load_errors()
    assert torch.equal(pool[8:12], pool[:4])
    worker.shutdown()


def test_a_save_is_counted_by_the_step_that_reports_it(config, options):
    """No step may follow that one, so a later count would not reach `/metrics` until the next request."""
    worker = connect(config, options, cache())
    worker.register_kv_caches({"layer": torch.zeros(BLOCKS, 2, 32, 128, dtype=torch.float16)})
    worker.bind_connector_metadata(Plan(saves={0: Save(Keyspace(), [Transfer(0, [b"chunk"], [[0, 1, 2, 3]])])}))
    counters.take()

    def end_step():
        """vLLM's calls in their order. The save runs just after the first step has taken the counters."""
        worker.get_transfer_results(set())
        stats = worker.get_kv_connector_stats()
        worker.wait_for_save()
        worker.unregister_kv_caches()
        report = worker.build_connector_worker_meta()
        return stats and stats.data["saved_objects"], report and report.saves

    assert [end_step(), end_step()] == [(None, None), (1, [0])]
    worker.shutdown()


def test_no_option_makes_the_whole_engine_wait_longer_for_a_marker(options, monkeypatch):
    store, waits = Store(Settings.parse(options)), []
    monkeypatch.setattr("kvkeep.vllm.lookup.wait", lambda futures, seconds: waits.append(seconds))
    Lookups(store, []).await_marker(Lookup(Keyspace(), [], [], most=1))
    assert waits == [GRACE_S]
    store.close()


def test_a_batch_waits_only_once_while_a_marker_is_overdue(options, monkeypatch):
    store, waits = Store(Settings.parse(options)), []
    monkeypatch.setattr("kvkeep.vllm.lookup.wait", lambda futures, seconds: waits.extend(futures))
    lookups, (*batch, later) = Lookups(store, []), [Lookup(Keyspace(), [], [], most=1) for _ in range(200)]
    for lookup in batch:
        lookups.await_marker(lookup)
    batch[0].marker.set_result(None)
    lookups.await_marker(later)
    assert waits == [batch[0].marker, later.marker]
    store.close()


def test_a_folder_for_explanations_that_cannot_be_written_changes_no_key(config, tmp_path, monkeypatch, caplog):
    before = model_key(config)
    (tmp_path / "file").touch()
    monkeypatch.setenv("KVKEEP_EXPLAIN_KEYS", str(tmp_path / "file"))
    assert model_key(config) == before
    assert "can't write to the folder of KVKEEP_EXPLAIN_KEYS" in caplog.text


@pytest.mark.parametrize("answers_before", [1, 2, 3])
def test_a_lookup_finds_a_prefill_servers_saves_whenever_they_end(options, monkeypatch, answers_before):
    store = Store(Settings.parse(options))
    lookups = Lookups(store, [SimpleNamespace(number=0, is_full=True)])
    lookup = Lookup(Keyspace(), [[Keyspace()]], [b"chunk"], most=1)
    marker = lookup.marker_keys()[-1]
    assert store.mark(marker, ttl=600)
    answers = itertools.count(1)

    def counting(ask):
        def counted(*args):
            answer = ask(*args)
            if next(answers) == answers_before:
                assert store.save(lookup.keys(0, range(1))[0], [b"state"], time.monotonic() + store.timeout) == 1
                store.remove(marker)
            return answer

        return counted

    for name in "exists", "match":
        monkeypatch.setattr(store, name, counting(getattr(store, name)))
    lookups.start(lookup, awaits_peers=True, is_prefill=False)
    assert lookup.found.result(120).chunks == 1
    lookups.close()
    store.close()


@pytest.mark.parametrize(
    ("guesses", "stages", "limit", "saved"),
    [(2, 2, None, [128]), (0, 2, None, [128, 256]), (2, 1, None, [128, 256]), (0, 1, 255, [128])],
)
def test_no_recurrent_state_is_saved_past_a_limit_or_before_an_early_stage_has_it(guesses, stages, limit, saved):
    from vllm.v1.core.kv_cache_utils import make_block_hash_with_group_id

    from kvkeep.vllm.scheduler import Scheduler

    hashes, scheduler = [b"prompt", b"output"], mock.Mock(_chunk_tokens=128)
    scheduler._config.num_speculative_tokens, scheduler._config.parallel_config.pipeline_parallel_size = guesses, stages
    blocks = [mock.Mock(block_hash=make_block_hash_with_group_id(name, 0)) for name in hashes]
    scheduler._pool = mock.Mock(hash_block_size=128, blocks=blocks)
    request = mock.Mock(num_prompt_tokens=200, num_tokens=260, block_hashes=hashes)
    request.kv_transfer_params = {"max_offload_tokens": limit}
    tracked = Tracked(request, 0, Keyspace(), None, mock.Mock(count=lambda tokens: tokens // 128), is_named=True)
    assert [
        end for block, end in enumerate([128, 256]) if Scheduler._is_state_of(scheduler, tracked, block, end)
    ] == saved


@pytest.mark.parametrize("how", [{"backend": "eager"}, {"backend": "aot_eager"}, {"options": {"cpp_wrapper": True}}])
def test_the_cpus_rope_kernel_is_watched_in_a_model_that_is_already_compiled(how):
    """vLLM compiles before it makes the connector. The graphs call the operator, its overload, and from C++."""

    def rotate(query):
        ops.rotary_embedding(torch.arange(2), query, None, 64, torch.ones(4, 64), True)
        return query

    # An earlier test may have begun the watch.
    watch_cpu_rope()._library._destroy()
    watch_cpu_rope.cache_clear()
    compiled = torch.compile(rotate, **how, fullgraph=True, dynamic=False)
    shapes = (2, 2 * 64), (2, 2, 64)
    expected = [compiled(torch.ones(shape)) for shape in shapes]
    rope = watch_cpu_rope()
    try:
        for shape, rotated, is_wrong in zip(shapes, expected, [False, True], strict=True):
            assert torch.equal(compiled(torch.ones(shape)), rotated)
            assert rope.has_gone_wrong == is_wrong
    finally:
        rope.has_gone_wrong = False


def test_a_chunk_has_the_name_that_the_last_release_gave_it():
    """tests/python/test_released_keys.py says when it may change."""
    request = SimpleNamespace(mm_features=[], cache_salt="salt", all_token_ids=list(range(40)), prompt_embeds=None)
    names = Names(SimpleNamespace(num_prefill_lookahead_tokens=0), request, 16, None)
    assert names.of(1).hex().startswith("86f66a3b5b4639e2")


def make_layers(dtype, is_scattered):
    shape = (BLOCKS, 2, 32, 8)
    layers = [torch.randn(shape).to(dtype) for _ in range(4)]
    return layers if is_scattered else list(torch.stack(layers))


@pytest.mark.parametrize("is_on_gpu", [False, True])
@pytest.mark.parametrize("is_scattered", [False, True])
@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float16, torch.float32, torch.float8_e5m2])
def test_one_scan_finds_a_nan_of_either_sign_in_any_layer(dtype, is_scattered, is_on_gpu):
    layers = make_layers(dtype, is_scattered)
    (joined := Joined(layers, BLOCKS)).is_cpu = not is_on_gpu
    for layer, bits in itertools.product(layers, [-1, 2 ** (8 * dtype.itemsize - 1) - 1]):
        layer[3, 1, 0, :2] = torch.tensor([torch.inf, -torch.inf])
        assert not _has_nan(joined, [*range(BLOCKS)])
        layer[BLOCKS - 1, -1, -1].view(getattr(torch, f"int{8 * dtype.itemsize}"))[-1] = bits
        assert (_has_nan(joined, [2, BLOCKS - 1]), _has_nan(joined, [*range(BLOCKS - 1)])) == (True, False)
        layer[BLOCKS - 1] = 0


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float16])
def test_the_scan_knows_every_value(dtype):
    values = torch.arange(-(2**15), 2**15).short().view(dtype)
    joined = Joined([values[:, None]], len(values))
    assert [_has_nan(joined, [page]) for page in range(len(values))] == values.isnan().tolist()


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float32])
@pytest.mark.parametrize("view", [lambda it: it, lambda it: it.transpose(1, 2), lambda it: it[:, :, 1:]])
def test_the_scan_reads_all_of_a_page_and_nothing_else(dtype, view):
    memory = torch.ones(9, 3, 3, 23, dtype=dtype)
    layers = list(map(view, memory))
    joined = Joined(layers, 3)
    for place in range(memory.numel()):
        memory.view(-1)[place] = torch.nan
        assert _has_nan(joined, [1]) == any(layer[1].isnan().any() for layer in layers)
        memory.view(-1)[place] = 1


@pytest.mark.parametrize("is_on_gpu", [False, True])
@pytest.mark.parametrize("is_scattered", [False, True])
def test_the_canary_dies_with_any_layer(is_scattered, is_on_gpu):
    canary = Canary(layers := make_layers(torch.float16, is_scattered))
    for layer in layers:
        canary.plant(-1)
        if is_on_gpu:
            canary._marks._on_host = []
        assert not canary.has_died()
        layer.zero_()
        assert (canary.has_died(), canary.has_moved()) == (True, False)


def test_layers_are_found_again_after_their_memory_was_released():
    layers = make_layers(torch.float32, is_scattered=True)
    pages, canary, joined = Pages(layers), Canary(layers), Joined(layers, BLOCKS)
    canary.plant(-1)
    assert _copy(pages, [1]).any() and not _has_nan(joined, [1])
    for storage in (layer.untyped_storage() for layer in layers):
        storage.resize_(2 * storage.nbytes()).fill_(255)
    assert canary.has_moved() and (_copy(pages, [1]) == 255).all() and _has_nan(joined, [1])

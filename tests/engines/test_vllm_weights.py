"""Weights and LoRA adapters that change in a running vLLM server. Keys follow what the workers really hold."""

import functools
import itertools
import shutil
import signal
import sys
import types

import pytest
import torch
import vllm_models as models
from harness import PATIENT, Vllm, assert_same, tiny_model, together, tokens, wait_for
from vllm.v1.executor.abstract import Executor

SEEDS = itertools.count()
CACHED = 512


def copy_input(out, hidden, *_):
    out.copy_(hidden)


def passing_on(builder, *arguments, **options):
    return type(builder).build(builder, *arguments, **options)


class WorkerExtension:
    """What a reinforcement-learning trainer adds to vLLM's workers."""

    def scale_first_norm(self, factor):
        norm = next(p for name, p in self.get_model().named_parameters() if "layers.0.input_layernorm" in name)
        norm.data[7] *= float(factor)

    def steer(self):
        self.steering = self.get_model().model.layers[0].mlp.register_forward_hook(lambda _, inputs, output: output * 2)

    def stop_steering(self):
        self.steering.remove()

    def swap_kernel(self):
        """In a file that defines none of the model's modules. A second call swaps it back."""
        from vllm import _custom_ops

        _custom_ops.rms_norm, self.spare_kernel = getattr(self, "spare_kernel", copy_input), _custom_ops.rms_norm

    def use_package(self, site):
        """Has an installed package patch a kernel, or with no folder, take its patch back."""
        if site:
            sys.path.append(site)
            __import__("fast_kernels").swap()
        else:
            sys.modules.pop("fast_kernels").swap()

    def negate_rope(self):
        next(table for name, table in self.get_model().named_buffers() if "rotary_emb" in name).neg_()

    def negate_attention_scale(self):
        self.get_model().model.layers[0].self_attn.attn.impl.scale *= -1

    def narrow_window(self):
        """A second call restores it."""
        impl = self.get_model().model.layers[0].self_attn.attn.impl
        impl.sliding_window, self.spare_window = vars(self).get("spare_window", 16), impl.sliding_window

    def choose_kernel(self, limit):
        """One of torch's, so that it leaves no code of its own behind. With no limit, vLLM's is put back."""
        norm = self.get_model().model.layers[0].input_layernorm
        first = vars(self).setdefault("first_kernel", norm._forward_method)
        norm._forward_method = functools.partial(torch.clamp, max=float(limit)) if limit else first

    def patch_runner(self):
        """A method of one object, which only the runner leads to. A second call takes it back."""
        builder = self.model_runner.attn_groups[0][0].metadata_builders[0]
        if vars(builder).pop("build", None) is None:
            builder.build = types.MethodType(passing_on, builder)

    def replace_rope(self):
        """With a negated table in float32, which vLLM's own Llama casts as it steps. A second call swaps it back."""
        name, table = next(pair for pair in self.get_model().named_buffers() if "rotary_emb" in pair[0])
        path, _, attribute = name.rpartition(".")
        setattr(self.get_model().get_submodule(path), attribute, getattr(self, "spare_table", -table.float()))
        self.spare_table = table

    def set_vector(self, value):
        """As for a model that steers if it has one. With no value it is taken away."""
        layer = self.get_model().model.layers[0]
        vars(layer).pop("vector", None)
        if value:
            layer.vector = torch.full([4], float(value))

    def add_scratch_space(self):
        """As some models have on a GPU. The next step makes it, and each step writes to it."""
        norm, runner = self.get_model().model.layers[0].input_layernorm, self.model_runner
        sample = runner.sample_tokens

        def count_and_sample(*arguments):
            vars(norm).setdefault("rows_seen", torch.zeros(4)).add_(1)
            if hasattr(self, "frees_scratch_space"):
                del norm.rows_seen, runner.sample_tokens
            return sample(*arguments)

        runner.sample_tokens = count_and_sample

    def free_scratch_space(self):
        """The next step does."""
        self.frees_scratch_space = True

    def derive_from(self, source):
        """The next step makes a second tensor from the first layer's RoPE table, or from a weight, and keeps it."""
        layer, runner = self.get_model().model.layers[0], self.model_runner
        sample = runner.sample_tokens
        table = next(table for name, table in self.get_model().named_buffers() if "rotary_emb" in name)
        tensor = table if source == "a buffer" else layer.input_layernorm.weight

        def derive_and_sample(*arguments):
            vars(layer.input_layernorm).setdefault("derived", tensor.data * 2)
            return sample(*arguments)

        runner.sample_tokens = derive_and_sample

    def stop_deriving(self):
        vars(self.model_runner).pop("sample_tokens")
        vars(self.get_model().model.layers[0].input_layernorm).pop("derived", None)

    def scale_adapters(self, place):
        if place == "slots":
            tensors = [slots for layer in self.get_model().modules() for slots in getattr(layer, "lora_b_stacked", ())]
        else:
            adapters = self.model_runner.lora_manager._adapter_manager.list_adapters().values()
            held = [weights.lora_b for adapter in adapters for weights in adapter.loras.values()]
            tensors = [tensor for each in held for tensor in (each if isinstance(each, list) else [each])]
        with torch.inference_mode():
            for tensor in tensors:
                if tensor is not None:
                    tensor.mul_(-4)

    def empty_kv_cache(self):
        for layer in self.vllm_config.compilation_config.static_forward_context.values():
            layer.kv_cache.zero_()

    def move_first_norm(self, path):
        """Into a file that another process can map, or with no path back out of it."""
        weight = self.get_model().model.layers[0].input_layernorm.weight
        memory = torch.from_file(path, True, len(weight), dtype=weight.dtype) if path else torch.empty_like(weight)
        weight.data = memory.copy_(weight.data)


@pytest.fixture(scope="module")
def servers(cluster):
    options = {"masters": cluster.masters, "model_id": "trainer@1", **PATIENT}
    flags = ("--skip-tokenizer-init", "--dtype", "bfloat16", "--enable-lora", "--max-cpu-loras", "2")
    flags += ("--worker-extension-cls", f"{__name__}.WorkerExtension")
    env = {"VLLM_ALLOW_RUNTIME_LORA_UPDATING": "1"}
    with together(
        *(
            Vllm(
                cluster.folder / f"{n}.log", options, *flags, model=models.llama(cluster.folder / n), threads=1, env=env
            )
            for n in ("first", "second")
        )
    ) as servers:
        yield servers


@pytest.fixture
def prompt(servers):
    for server in servers:
        server.post("/reset_prefix_cache")
    return tokens(next(SEEDS), 600)


def hit(server, prompt, **fields):
    """The tokens that a server loads when its own cache is empty. Its saves have ended on return."""
    server.post("/reset_prefix_cache")
    loaded = server.ask(prompt, **fields)[1]
    server.settle()
    return loaded


@pytest.fixture
def load(cluster):
    def load(server, name, folder, seed, dtype=torch.float32, **flags):
        path = models.adapter(cluster.folder / folder, seed, dtype)
        server.post("/v1/load_lora_adapter", lora_name=name, lora_path=str(path), **flags)
        return path / "adapter_model.safetensors"

    return load


def call(server, method, *args, **kwargs):
    server.post("/collective_rpc", method=method, args=args, kwargs=kwargs)


def test_sharing_survives_a_pause(servers, prompt):
    first, second = servers
    for server in servers:
        server.post("/pause")
        server.post("/resume")
    assert (hit(first, prompt), hit(second, prompt)) == (0, CACHED)


def test_saves_on_top_of_vllms_cache_survive_a_health_probe(servers, prompt):
    first, second = servers
    first.complete(prompt[:300])
    first.settle()
    # Only the newer probe runs the model.
    first._call("/health_generate" if hasattr(Executor, "probe_forward") else "/health")
    first.complete(prompt)
    first.settle()
    assert hit(second, prompt) == CACHED


def test_the_prefix_cache_can_be_reset_while_saves_hold_blocks(cluster, servers, prompt):
    first, second = servers
    nodes = [address for address, process in cluster.processes.items() if process["role"] == "node"]
    for node in nodes:
        cluster.signal(node, signal.SIGSTOP)
    try:
        # The saves give up when the nodes' leases end.
        first.complete(prompt, max_tokens=2)
        assert first.metric("kv_cache_usage_perc") > 0
        resets = first.log().count("Successfully reset prefix cache")
        first.post("/reset_prefix_cache")
        assert first.log().count("Successfully reset prefix cache") == resets + 1
    finally:
        for node in nodes:
            cluster.signal(node, signal.SIGCONT)
    # This takes the blocks that the saves were reading.
    first.complete(tokens(next(SEEDS), 600))
    cluster.wait_for_nodes()
    first.post("/reset_prefix_cache")
    expected = [first.complete(prompt, cache_salt="recomputed") for _ in range(2)][1]
    wait_for(lambda: hit(second, prompt) == CACHED, "a hit")
    assert_same(second.complete(prompt), expected)


def test_one_value_written_in_place_changes_the_keys(servers, prompt):
    first, second = servers
    assert (hit(first, prompt), hit(second, prompt)) == (0, CACHED)
    call(first, "scale_first_norm", "2")
    other = tokens(next(SEEDS), 600)
    assert (hit(first, prompt), hit(first, other), hit(second, other)) == (0, 0, 0)

    # The same change gives the same keys, and undoing it gives the first ones again.
    third = tokens(next(SEEDS), 600)
    call(second, "scale_first_norm", "2")
    assert (hit(first, third), hit(second, third)) == (0, CACHED)
    for server in servers:
        call(server, "scale_first_norm", "0.5")
    assert (hit(first, other), hit(first, third)) == (CACHED, 0)


@pytest.mark.parametrize("change", ["negate_rope", "negate_attention_scale", "narrow_window"])
def test_a_buffer_written_in_place_changes_the_keys(servers, prompt, change):
    first, second = servers
    call(first, change)
    try:
        assert (hit(first, prompt), hit(first, prompt), hit(second, prompt)) == (0, CACHED, 0)
    finally:
        call(first, change)
    other = tokens(next(SEEDS), 600)
    assert (hit(first, other), hit(second, other)) == (0, CACHED)


def test_another_kernel_for_a_layer_changes_the_keys(servers, prompt):
    first, second = servers
    assert hit(second, prompt) == 0
    try:
        for limit in "0.1", "0.2":
            for server in servers:
                call(server, "choose_kernel", limit)
            assert (hit(first, prompt), hit(second, prompt)) == (0, CACHED)
    finally:
        for server in servers:
            call(server, "choose_kernel", "")
    assert hit(first, prompt) == CACHED


def test_a_patch_within_the_model_runner_changes_the_keys(servers, prompt):
    first, second = servers
    call(first, "patch_runner")
    try:
        assert (hit(first, prompt), hit(first, prompt), hit(second, prompt)) == (0, CACHED, 0)
    finally:
        call(first, "patch_runner")
    other = tokens(next(SEEDS), 600)
    assert (hit(first, other), hit(second, other)) == (0, CACHED)


def test_a_change_still_counts_after_a_step_has_rewritten_the_buffer(servers, prompt):
    first, second = servers
    other = tokens(next(SEEDS), 600)
    assert hit(second, prompt) == 0
    call(first, "replace_rope")
    try:
        assert (hit(first, other), hit(first, prompt), hit(first, other), hit(second, other)) == (0, 0, CACHED, 0)
    finally:
        call(first, "replace_rope")
    third = tokens(next(SEEDS), 600)
    assert (hit(first, third), hit(second, third)) == (0, CACHED)


def test_a_tensor_that_a_call_adds_counts_by_its_contents(servers, prompt):
    first, second = servers
    assert hit(second, prompt) == 0
    try:
        for value in "1", "2":
            for server in servers:
                call(server, "set_vector", value)
            assert (hit(first, prompt), hit(second, prompt)) == (0, CACHED)
        call(first, "set_vector", "")
        assert hit(first, prompt) == CACHED
    finally:
        for server in servers:
            call(server, "set_vector", "")


def test_a_patch_in_any_of_vllms_files_changes_the_keys(servers, prompt):
    first, second = servers
    assert hit(second, prompt) == 0
    call(first, "swap_kernel")
    try:
        assert (hit(first, prompt), hit(first, prompt)) == (0, CACHED)
    finally:
        call(first, "swap_kernel")
    other = tokens(next(SEEDS), 600)
    assert (hit(first, other), hit(second, other)) == (0, CACHED)


FAST_KERNELS = """
from vllm import _custom_ops as ops

rotate = ops.rotary_embedding

def swap():
    halved = lambda positions, *rest: rotate(positions // 2, *rest)
    ops.rotary_embedding = halved if ops.rotary_embedding is rotate else rotate
"""


def test_an_installed_packages_patch_changes_the_keys(servers, prompt, tmp_path):
    first, second = servers
    (site := tmp_path / "site-packages").mkdir()
    (site / "fast_kernels.py").write_text(FAST_KERNELS)
    assert hit(second, prompt) == 0
    for server in servers:
        call(server, "use_package", str(site))
    try:
        assert (hit(first, prompt), hit(first, other := tokens(next(SEEDS), 600))) == (0, 0)
        assert hit(second, other) == CACHED
    finally:
        for server in servers:
            call(server, "use_package", "")
    assert (hit(first, other), hit(first, prompt)) == (0, CACHED)


@pytest.mark.parametrize("source", ["a buffer", "a weight"])
def test_a_tensor_that_a_step_derived_from_a_change_outlasts_it(servers, prompt, source):
    first, second = servers
    change, undo = [["negate_rope"]] * 2 if source == "a buffer" else [["scale_first_norm", f] for f in ("2", "0.5")]
    other, third = (tokens(next(SEEDS), 600) for _ in range(2))
    assert hit(second, prompt) == 0
    call(first, "derive_from", source)
    try:
        call(first, *change)
        first.complete([5])
        call(first, *undo)
        assert (hit(first, prompt), hit(first, other), hit(first, other), hit(second, other)) == (0, 0, CACHED, 0)
    finally:
        call(first, "stop_deriving")
    assert (hit(first, third), hit(second, third)) == (0, CACHED)


def test_a_tensor_to_which_steps_write_changes_no_key(servers, prompt):
    first, second = servers
    call(first, "add_scratch_space")
    assert [hit(second, prompt), *(hit(first, prompt) for _ in range(3))] == [0, CACHED, CACHED, CACHED]

    # What a changed model left there counts until the next step has written over it.
    call(first, "negate_rope")
    first.complete([5])
    call(first, "negate_rope")
    assert (hit(first, prompt), hit(first, prompt)) == (0, CACHED)
    assert (hit(first, other := tokens(next(SEEDS), 600)), hit(second, other)) == (0, CACHED)
    call(first, "free_scratch_space")
    first.complete([5])


def test_nothing_is_cached_while_another_process_can_write_a_weight(servers, prompt, tmp_path):
    first, second = servers
    other = tokens(next(SEEDS), 600)
    assert hit(second, other) == 0
    call(first, "move_first_norm", path := str(tmp_path / "norm"))
    first.complete([5])
    norm = torch.from_file(path, True, 256, dtype=torch.bfloat16).mul_(2)
    try:
        assert (first.ask(other)[1], first.ask(prompt)[1]) == (0, 0)
        first.settle()
        assert hit(second, prompt) == 0
        assert "nothing is cached while another process can write to model.model.layers.0.input_l" in first.log()
    finally:
        norm.div_(2)
        call(first, "move_first_norm", "")
    assert hit(first, prompt) == CACHED


def test_state_on_top_of_blocks_that_a_call_has_emptied_is_not_saved(servers, prompt):
    first, second = servers
    first.complete(prompt[:300])
    first.settle()
    call(first, "empty_kv_cache")
    first.complete(prompt)
    first.settle()
    assert hit(second, prompt) == 256
    other = tokens(next(SEEDS), 600)
    assert (hit(first, other), hit(second, other)) == (0, CACHED)


def test_a_server_shares_nothing_while_a_hook_steers_it(servers, prompt):
    first, second = servers
    other = tokens(next(SEEDS), 600)
    assert hit(second, prompt) == 0
    call(first, "steer")
    assert (hit(first, prompt), hit(first, other), hit(second, other)) == (0, 0, 0)
    assert "caches nothing, as it has a hook or patch on model.model.layers.0.mlp" in first.log()
    call(first, "stop_steering")
    assert hit(first, prompt) == CACHED


def test_state_on_top_of_vllms_stale_cache_is_not_saved(servers, prompt):
    first, second = servers
    first.complete(prompt[:300])
    first.settle()
    for server in servers:
        call(server, "scale_first_norm", "4")
    first.complete(prompt)
    first.settle()
    assert "Requests that hit it are not saved" in first.log()
    assert hit(second, prompt) == 0
    for server in servers:
        call(server, "scale_first_norm", "0.25")


def test_an_adapter_loaded_at_run_time_counts_by_its_contents(cluster, servers, prompt, load):
    first, second = servers
    load(first, "tuned", "here", seed=0)
    load(second, "renamed", "there", seed=0)
    assert (hit(first, prompt), hit(first, prompt, model="tuned")) == (0, 0)
    assert hit(second, prompt, model="renamed") == CACHED

    # The worker still holds what it read.
    models.adapter(cluster.folder / "here", seed=1)
    assert hit(first, prompt, model="tuned") == CACHED

    # vLLM's own cache now holds the earlier adapter's state under this name and path.
    load(first, "tuned", "here", seed=1, load_inplace=True)
    longer = prompt + tokens(next(SEEDS), 300)
    first.complete(longer, model="tuned")
    first.settle()
    load(second, "other", "elsewhere", seed=1)
    assert hit(second, longer, model="other") == 0
    assert hit(first, longer, model="tuned") == 896


def test_what_a_scoring_request_left_in_vllms_cache_is_on_record(servers, prompt, load):
    """vLLM runs it without waiting for the workers to say what they hold."""
    first, second = servers
    load(first, "scored", "scored", seed=2)
    first.complete(prompt, model="scored", prompt_logprobs=0, max_tokens=1)
    load(first, "scored", "scored", seed=3, load_inplace=True)
    first.complete(prompt, model="scored")
    first.settle()
    load(second, "scored", "scored-elsewhere", seed=3)
    assert (hit(second, prompt, model="scored"), hit(first, prompt, model="scored")) == (0, CACHED)


def test_an_adapter_whose_file_is_overwritten_stays_what_was_read(servers, prompt, load):
    """In the server's own data type vLLM would go on mapping the file, and copy from it into each new slot."""
    first, second = servers
    file = load(first, "mapped", "mapped", seed=4, dtype=torch.bfloat16)
    load(second, "mapped", "mapped-elsewhere", seed=4, dtype=torch.bfloat16)
    shutil.copyfile(load(first, "takes the slot", "next", seed=5, dtype=torch.bfloat16), file)
    assert (hit(first, prompt, model="mapped"), hit(second, prompt, model="mapped")) == (0, CACHED)
    expected = [second.complete(prompt, model="mapped", cache_salt="recomputed") for _ in range(2)][1]
    assert_same(second.complete(prompt, model="mapped"), expected)


@pytest.mark.parametrize("place", ["slots", "own tensors"])
def test_an_adapter_that_a_call_has_written_to_is_not_cached(servers, prompt, load, place):
    first, second = servers
    other = tokens(next(SEEDS), 600)
    for server in servers:
        load(server, place, f"{place} {server is first}", seed=6)
    assert (hit(second, prompt, model=place), hit(first, prompt, model=place)) == (0, CACHED)
    call(first, "scale_adapters", place)
    assert [hit(first, prompt, model=place), *(hit(server, other, model=place) for server in servers)] == [0, 0, 0]
    assert (hit(first, other), hit(second, other)) == (0, CACHED)
    load(first, place, f"{place} True", seed=6, load_inplace=True)
    assert hit(first, prompt, model=place) == CACHED


def test_a_reload_without_a_path_reads_the_last_one_given(cluster, servers, prompt):
    """The fine-tune differs only in a linear layer, which a CPU's kernels keep out of sight."""
    first, second = servers
    tuned = tiny_model()
    tuned.model.layers[0].mlp.up_proj.weight.data *= 2
    tuned.save_pretrained(cluster.folder / "tuned")
    try:
        for arguments in {"weights_path": str(cluster.folder / "tuned"), "is_checkpoint_format": True}, {}:
            call(first, "reload_weights", **arguments)
            hit(first, prompt)
        assert (hit(first, prompt), hit(second, prompt)) == (CACHED, 0)
    finally:
        call(first, "reload_weights", weights_path=str(cluster.folder / "first"))
    other = tokens(next(SEEDS), 600)
    assert (hit(first, other), hit(second, other)) == (0, CACHED)


def test_weights_reloaded_from_the_same_path(cluster, servers, prompt):
    first, second = servers
    assert (hit(first, prompt), hit(second, prompt)) == (0, CACHED)
    other = tokens(next(SEEDS), 600)
    models.llama(cluster.folder / "first", seed=1)
    call(first, "reload_weights")
    assert (hit(first, prompt), hit(first, other), hit(second, other)) == (0, 0, 0)

    third = tokens(next(SEEDS), 600)
    models.llama(cluster.folder / "second", seed=1)
    call(second, "reload_weights")
    assert (hit(first, third), hit(second, third)) == (0, CACHED)

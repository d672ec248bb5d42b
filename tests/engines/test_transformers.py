import collections
import contextlib
import copy
import functools
import json
import pickle
import re
import subprocess
import sys
import types
from pathlib import Path
from unittest import mock

import numpy
import pytest
import torch
import transformers
from harness import byte_tokenizer, tiny_model, tokens, wait_for
from transformers import DynamicCache, MistralConfig, MistralForCausalLM

from kvkeep import Client, InvalidBufferError, Status
from kvkeep.adapter.counters import counters
from kvkeep.adapter.identity import Keyspace, Unsupported
from kvkeep.transformers import PrefixCache, PrefixMismatch
from kvkeep.transformers.model_state import ModelState

GPU = pytest.param("cuda", marks=pytest.mark.gpu)
PROMPT = tokens(0, 400)


def run(model, cache, prompt=PROMPT, **salt):
    """The tokens loaded, and the logits of what follows."""
    ids = torch.tensor([prompt], device=model.device)
    past = cache.load(ids, **salt)
    loaded = past.get_seq_length()
    output = model.generate(
        ids, past_key_values=past, max_new_tokens=8, output_logits=True, return_dict_in_generate=True
    )
    cache.save(output.sequences, past, **salt)
    return loaded, torch.cat(output.logits)


def run_once(model, options, **salt):
    with PrefixCache(model, **options) as cache:
        return run(model, cache, **salt)


@pytest.mark.parametrize("device", ["cpu", GPU])
def test_a_hit_gives_the_same_logits(options, device):
    cold, expected = run_once(tiny_model().to(device), options)
    warm, logits = run_once(tiny_model().to(device), options)
    assert (cold, warm) == (0, 384)
    torch.testing.assert_close(logits, expected, atol=1e-3, rtol=0)


def test_only_the_common_prefix_is_loaded_and_never_the_last_token(options):
    model = tiny_model()
    with PrefixCache(model, **options) as cache:
        run(model, cache)
        assert run(model, cache, PROMPT[:200] + tokens(1, 200))[0] == 128
        assert run(model, cache, PROMPT[:384])[0] == 256
        assert run(model, cache, PROMPT[:5])[0] == 0


def test_a_save_learns_that_its_keep_was_declined(cluster, options):
    model = tiny_model()
    with PrefixCache(model, **options, encrypt=False) as cache:
        model(torch.tensor([PROMPT]), past_key_values=(past := cache.load(PROMPT)))
        with pytest.raises(ValueError, match='"keep" must be'):
            cache.save(PROMPT, past, keep=-1)
        assert cache.save(PROMPT, past, salt="brief", ttl=300, keep=600) == cluster.kept_bytes(options["tenant"]) == 0
        before = cluster.objects()
        assert cache.save(PROMPT, past, keep=600) == 384
        # No block is shared with the other salt's. One more object asks to keep the blocks.
        new = cluster.objects() - before
        assert len(new) == 4
        size = sum(extent["length"] for extent in cluster.runs() if (extent["object"], 0) in new)
        assert cluster.kept_bytes(options["tenant"]) == size
        assert run(model, cache)[0] == run(model, cache, salt="brief")[0] == 384


def test_each_variation_misses(options):
    run_once(tiny_model(), options)
    one_weight = tiny_model()
    one_weight.model.layers[1].mlp.up_proj.weight.data[100, 100] += 1e-3
    rope = {"rope_type": "default", "rope_theta": 5e5}
    for model in (one_weight, tiny_model().half(), tiny_model().bfloat16(), tiny_model(rope_parameters=rope)):
        assert run_once(model, options)[0] == 0
    assert run_once(tiny_model(), options | {"tenant": "someone-else"})[0] == 0
    assert run_once(tiny_model(), options, salt="another user")[0] == 0
    assert run_once(tiny_model(), options)[0] == 384


def test_weights_changed_in_place_miss(options):
    model = tiny_model()
    weight = model.model.layers[0].self_attn.k_proj.weight
    with PrefixCache(model, **options) as cache:
        run(model, cache)
        weight.data.mul_(2)
        assert run(model, cache)[0] == 0
        with torch.no_grad():
            weight[50, 50] += 1
        assert run(model, cache)[0] == 0
        weight.data[70, 70] += 1
        assert run(model, cache)[0] == 0
        weight.data[[20, 21]] = weight.data[[21, 20]]
        assert run(model, cache)[0] == 0
        weight.data[:, 3].neg_()
        assert run(model, cache)[0] == 0
        model.model.layers[0].self_attn.scaling *= 2
        assert run(model, cache)[0] == 0
        model.model.layers[0].self_attn.scaling /= 2
        model.load_state_dict(tiny_model().state_dict())
        assert run(model, cache)[0] == 384


def test_switching_adapters_misses(options):
    from peft import LoraConfig

    model = tiny_model()
    for name in ("first", "second"):
        model.add_adapter(LoraConfig(target_modules=["v_proj"], init_lora_weights=False), name)
    with PrefixCache(model.eval(), **options) as cache:
        assert run(model, cache)[0] == 0
        model.disable_adapters()
        assert run(model, cache)[0] == 0
        model.enable_adapters()
        model.set_adapter("first")
        assert run(model, cache)[0] == 0
        model.set_adapter("second")
        assert run(model, cache)[0] == 384


def assert_only_equals_share(options, make, values):
    """`make(value)` gives a model. Each value's misses the others' state, and hits that of a model made like it."""
    answers = [run_once(make(value), options) for value in values]
    assert [loaded for loaded, _ in answers] == [0] * len(values)
    assert not torch.allclose(answers[0][1], answers[1][1], atol=1e-3)
    assert run_once(make(values[0]), options)[0] == 384


def test_packed_weights_count_by_their_values(options):
    def quantised(change):
        model = tiny_model()
        model.model.layers[0].self_attn.v_proj.weight.data[:20] += change
        return torch.ao.quantization.quantize_dynamic(model, {torch.nn.Linear}, torch.float16)

    assert_only_equals_share(options, quantised, [0, 0.05])


def test_each_setting_of_an_adapter_counts(options):
    from peft import FourierFTConfig, get_peft_model

    def adapted(scaling):
        config = FourierFTConfig(target_modules=["v_proj"], scaling=scaling, task_type="CAUSAL_LM")
        return get_peft_model(tiny_model(), config).eval()

    assert_only_equals_share(options, adapted, [150.0, 300.0])


class Steered(torch.nn.Module):
    """Keeps what decides its output in places that `state_dict` knows nothing of."""

    def __init__(self, inner, holder):
        super().__init__()
        self.inner, self._holder = inner, holder

    def forward(self, hidden):
        return self.inner(hidden) * float(self._holder[1](self._holder[0]))


def labelled(holder, factor):
    holder.factor = factor
    return holder


HOLDERS = {
    "a tensor": lambda factor: (torch.tensor(factor), float),
    "an array": lambda factor: (numpy.array(factor), float),
    "a string": lambda factor: (str(factor), float),
    "an object": lambda factor: (types.SimpleNamespace(parts={"factor": [factor]}), lambda it: it.parts["factor"][0]),
    "a closure": lambda factor: (None, lambda _: factor),
    "a tensor's attribute": lambda factor: (labelled(torch.ones(1), factor), lambda it: it.factor),
    "a mapping's attribute": lambda factor: (labelled(collections.OrderedDict(), factor), lambda it: it.factor),
    "a global": lambda factor: (None, eval("lambda _: FACTOR", {"FACTOR": factor})),
    "code": lambda factor: (None, (lambda _: 1.0) if factor == 1 else (lambda _: 2.0)),
}


@pytest.mark.parametrize("holder", HOLDERS)
def test_whatever_a_module_holds_counts(named, holder):
    def steered(factor):
        model = tiny_model()
        model.model.layers[0].mlp = Steered(model.model.layers[0].mlp, HOLDERS[holder](factor))
        return model.eval()

    assert_only_equals_share(named, steered, [1.0, 2.0])


@pytest.mark.parametrize("name", ["LlamaMLP.forward", "rotate_half"])
def test_a_patch_on_a_class_or_on_the_models_file_counts(named, name):
    run_once(tiny_model(), named)
    with mock.patch(f"transformers.models.llama.modeling_llama.{name}", lambda *arguments: arguments[-1]):
        assert run_once(tiny_model(), named)[0] == 0
    assert run_once(tiny_model(), named)[0] == 384


def test_an_attention_function_counts_by_its_code(named):
    sdpa = transformers.AttentionInterface()["sdpa"]

    def registered(scaling):
        transformers.AttentionInterface.register("mine", lambda *args, **_: sdpa(*args, scaling=scaling))
        transformers.AttentionMaskInterface.register("mine", transformers.AttentionMaskInterface()["sdpa"])
        return tiny_model(attn_implementation="mine")

    assert_only_equals_share(named, registered, [0.1, 0.2])


@pytest.mark.parametrize("layers", [1, 3])
def test_an_attention_function_without_a_mask_gives_the_uncached_output(options, layers):
    """It is then causal only in a call that starts at the first token."""
    transformers.AttentionInterface.register("unmasked", transformers.AttentionInterface()["sdpa"])
    run_once(model := tiny_model(attn_implementation="unmasked", num_hidden_layers=layers), options)
    with PrefixCache(model, **options) as cache:
        output = model.generate(IDS, past_key_values=cache.load(IDS), **GREEDY)
    assert_same_output(output, model.generate(IDS, **GREEDY))


def test_what_is_declared_harmless_is_left_out_but_for_tensors(options):
    def loaded(options, label, seed=0):
        (model := tiny_model(seed)).model.layers[1].mlp.label = label
        return run_once(model, options)[0]

    declared = options | {"harmless": ["model.model.layers.*.mlp.label", "model.*.weight"]}
    assert [loaded(options, label) for label in "aab"] == [0, 384, 0]
    assert [loaded(declared, "a"), loaded(declared, "b"), loaded(declared, "a", seed=1)] == [0, 384, 0]


def test_the_order_of_a_quantisers_layers_is_left_out(options):
    def loaded(*layers):
        model = tiny_model()
        model.hf_quantizer = object.__new__(transformers.quantizers.quantizer_awq.AwqQuantizer)
        model.hf_quantizer.modules_to_not_convert = list(layers)
        return run_once(model, options)[0]

    assert [loaded("lm_head", "gate"), loaded("gate", "lm_head"), loaded("gate")] == [0, 384, 0]


def test_one_checkpoint_is_shared_from_any_folder(options, tmp_path):
    loaded = []
    for name, temperature in ("here", 0.5), ("there", 0.9):
        tiny_model().save_pretrained(tmp_path / name)
        model = transformers.AutoModelForCausalLM.from_pretrained(tmp_path / name)
        model.generation_config.temperature = temperature
        loaded.append(run_once(model, options)[0])
    assert loaded == [0, 384]


def test_each_field_of_the_configuration_is_in_the_key_or_reviewed():
    model = tiny_model()
    state = ModelState(model, Keyspace())
    before, left_out = state.keyspace(), set()
    for name in [*vars(model.config), "added_by_a_new_release"]:
        with mock.patch.dict(vars(model.config), {name: "changed"}):
            if state.keyspace() == before:
                left_out.add(name)
    assert left_out <= {"_name_or_path", "_commit_hash", "transformers_version", "architectures"}


def test_attention_that_is_not_causal_is_refused(dead_options):
    with pytest.raises(Unsupported, match="is_causal=False"):
        PrefixCache(tiny_model(is_causal=False), **dead_options)
    model = tiny_model()
    with PrefixCache(model, **dead_options) as cache:
        model.model.layers[2].self_attn.is_causal = False
        with pytest.raises(Unsupported, match=r"layers\.2\.self_attn is not causal"):
            cache.load(PROMPT)


def test_state_that_cannot_be_hashed_is_refused_by_name(dead_options):
    model = tiny_model()
    model.model.layers[1].mlp.noise = (number for number in range(3))
    with pytest.raises(Unsupported, match=r"can't hash model\.model\.layers\.1\.mlp\.noise"):
        PrefixCache(model, **dead_options)


IDS = torch.tensor([PROMPT])
GREEDY = {"max_new_tokens": 8, "do_sample": False, "output_logits": True, "return_dict_in_generate": True}


def assert_same_output(output, expected):
    assert torch.equal(output.sequences, expected.sequences)
    torch.testing.assert_close(torch.cat(output.logits), torch.cat(expected.logits), atol=1e-3, rtol=0)


def assert_harmless(model, options, call, saves):
    """On a miss and on a hit, `call(past)` gives its uncached output, and a plain caller then still gets its own."""
    expected, plain = call(None), model.generate(IDS, **GREEDY)
    with PrefixCache(model, **options) as cache:
        for loaded in 0, 256:
            salt = {"salt": f"{loaded} loaded"}
            if loaded:
                run(model, cache, PROMPT[:300], **salt)
            past = cache.load(IDS, **salt)
            assert past.get_seq_length() == loaded
            assert_same_output(call(past), expected)
            cache.save(IDS, past, **salt)
            past = cache.load(IDS, **salt)
            assert past.get_seq_length() == (384 if saves else loaded)
            assert_same_output(model.generate(IDS, past_key_values=past, **GREEDY), plain)


def changed(position, value, tensor=IDS):
    return tensor.index_fill(-1, torch.tensor([position]), value)


CALLS = {
    "prompt lookup": (True, lambda model: {"prompt_lookup_num_tokens": 3}),
    "an assistant": (True, lambda model: {"assistant_model": tiny_model(1, num_hidden_layers=1)}),
    "beams": (True, lambda model: {"num_beams": 2}),
    "a chunked prefill": (True, lambda model: {"prefill_chunk_size": 100}),
    "hidden states": (True, lambda model: {"output_hidden_states": True}),
    "a full mask": (True, lambda model: {"attention_mask": torch.ones_like(IDS)}),
    "no cache": (False, lambda model: {"use_cache": False}),
    "another early token": (False, lambda model: {"inputs": changed(5, 7)}),
    "a batch": (False, lambda model: {"inputs": torch.cat([IDS, changed(5, 7)])}),
    "a shorter prompt": (False, lambda model: {"inputs": IDS[:, :100]}),
    "a masked token": (False, lambda model: {"attention_mask": changed(5, 0, torch.ones_like(IDS))}),
    "other positions": (False, lambda model: {"position_ids": changed(5, 900, torch.arange(400)[None])}),
    "embeddings": (False, lambda model: {"inputs_embeds": changed(5, 1, model.model.embed_tokens(IDS).detach())}),
}


@pytest.mark.parametrize("name", CALLS)
def test_every_way_to_generate_gives_its_uncached_output(options, name):
    model, (saves, arguments) = tiny_model(), CALLS[name]

    def call(past):
        return model.generate(**{"inputs": IDS, "past_key_values": past} | GREEDY | arguments(model))

    assert_harmless(model, options, call, saves)


@pytest.mark.parametrize("arguments", [{}, {"prompt_lookup_num_tokens": 3}, {"num_beams": 2}])
def test_a_hit_is_not_computed_again(options, arguments):
    model = tiny_model()
    with PrefixCache(model, **options) as cache:
        run(model, cache)
        past = cache.load(IDS)
        # A hook would turn caching off, and another class would change the keys.
        with mock.patch("torch.embedding", wraps=torch.embedding) as embed:
            model.generate(IDS, past_key_values=past, **GREEDY, **arguments)
    assert 16 <= embed.call_args_list[0].args[1].shape[1] <= 16 + 3


@pytest.mark.parametrize("name", ["x", "__base__"])
def test_an_adapter_chosen_for_one_call(options, name):
    from peft import LoraConfig, get_peft_model

    config = LoraConfig(target_modules=["v_proj"], init_lora_weights=False, task_type="CAUSAL_LM")
    model = get_peft_model(tiny_model(), config, "b")
    model.add_adapter("x", config)
    model.eval()

    def call(past):
        return model.generate(IDS, past_key_values=past, adapter_names=[name], **GREEDY)

    assert_harmless(model, options, call, saves=False)


@pytest.mark.parametrize("how", ["a hook", "a patch", "an edit", "autocast"])
def test_a_model_that_is_different_for_one_call(options, how):
    model = tiny_model()
    layer = model.model.layers[0].mlp

    def call(past):
        with contextlib.ExitStack() as stack:
            if how == "a hook":
                stack.enter_context(layer.register_forward_hook(lambda module, inputs, output: output + 1))
            elif how == "a patch":
                stack.enter_context(mock.patch.object(layer, "forward", functools.wraps(layer.forward)(lambda x: x)))
            elif how == "an edit":
                stack.callback(torch.no_grad()(layer.up_proj.weight.neg_))
                torch.no_grad()(layer.up_proj.weight.neg_)()
            else:
                stack.enter_context(torch.autocast("cpu"))
            return model.generate(IDS, past_key_values=past, **GREEDY)

    expected = call(None)
    with PrefixCache(model, **options) as cache:
        for loaded in 0, 384:
            past = cache.load(IDS)
            assert past.get_seq_length() == loaded
            assert_same_output(call(past), expected)
            assert cache.save(IDS, past) == (384 if how in ("an edit", "autocast") else 0)
            assert run(model, cache)[0] == loaded


def test_a_model_whose_forward_was_patched_is_not_cached(options):
    model = tiny_model()
    forward = model.forward
    model.forward = functools.wraps(forward)(lambda input_ids, **rest: forward(input_ids=input_ids + 1, **rest))
    run_once(model, options)
    assert run_once(tiny_model(), options)[0] == 0
    assert run_once(model, options)[0] == 0


def test_the_same_text_with_other_images(options):
    vision = {"hidden_size": 32, "intermediate_size": 32, "num_hidden_layers": 1, "num_attention_heads": 2}
    vision |= {"image_size": 32, "patch_size": 8, "initializer_range": 0.5}
    text = tiny_model(pad_token_id=0).config.to_dict()
    config = transformers.Idefics3Config(vision_config=vision, text_config=text, image_token_id=9, pad_token_id=0)
    model = transformers.Idefics3ForConditionalGeneration(config).eval()
    ids = IDS.index_fill(1, torch.arange(10, 14), 9)
    with PrefixCache(model, **options) as cache:
        outputs = []
        for loaded in 0, 0, 384:
            if loaded:
                run(model, cache, ids[0].tolist())
            image = {"pixel_values": torch.randn(1, 1, 3, 32, 32)}
            past = cache.load(ids)
            assert past.get_seq_length() == loaded
            outputs.append(model.generate(ids, past_key_values=past, **image, **GREEDY))
            assert_same_output(outputs[-1], model.generate(ids, **image, **GREEDY))
            assert cache.save(outputs[-1].sequences, past) == 0
    assert not torch.allclose(outputs[0].logits[0], outputs[1].logits[0], atol=1e-3)


@torch.no_grad()
def test_calling_the_model_directly(options):
    model = tiny_model()
    expected, rest = model(IDS).logits, IDS[:, 384:]
    with PrefixCache(model, **options) as cache:
        past = cache.load(IDS)
        for chunk in IDS.split(150, dim=1):
            model(chunk, past_key_values=past)
        assert cache.save(IDS, past) == 384
        for ids in IDS, rest:
            logits = model(ids, past_key_values=cache.load(IDS)).logits
            torch.testing.assert_close(logits, expected[:, -ids.shape[1] :], atol=1e-3, rtol=0)
        for refused in [
            lambda past: model(changed(3, 7, rest), past_key_values=past),
            lambda past: model(rest, changed(5, 0, torch.ones_like(IDS)), past_key_values=past),
            lambda past: model(rest, position_ids=torch.arange(16)[None] + 500, past_key_values=past),
            lambda past: model(inputs_embeds=model.model.embed_tokens(rest), past_key_values=past),
            lambda past: model(rest, is_causal=False, past_key_values=past),
            lambda past: tiny_model(1)(rest, past_key_values=past),
        ]:
            with pytest.raises(PrefixMismatch, match="can't be used"):
                refused(cache.load(IDS))


def test_an_edit_that_torch_does_not_count_between_load_and_use(options):
    model = tiny_model()
    with PrefixCache(model, **options) as cache:
        run(model, cache, PROMPT[:300])
        hit, miss = cache.load(IDS), cache.load(IDS, salt="cold")
        model.model.layers[0].mlp.up_proj.weight.data[100, 100] += 1
        with pytest.raises(PrefixMismatch, match="changed"):
            model.generate(IDS, past_key_values=hit, **GREEDY)
        assert cache.save(IDS, hit) == 256
        model.generate(IDS, past_key_values=miss, **GREEDY)
        cache.save(IDS, miss, salt="cold")
    assert run_once(tiny_model(), options, salt="cold")[0] == 0


def test_only_state_that_is_known_to_be_the_tokens_is_saved(options):
    model = tiny_model()
    with PrefixCache(model, **options) as cache:

        def filled():
            model.generate(IDS, past_key_values=(past := cache.load(IDS[:, :1])), max_new_tokens=1)
            return past

        assert cache.save(changed(200, 7), filled()) == 128
        (past := filled()).layers[1].keys[0, 0, 300] += 1
        assert cache.save(IDS, past) == 0
        (past := filled()).layers[1].values = past.layers[1].values * 2
        assert cache.save(IDS, past) == 0
        (past := filled()).crop(-100)
        model(changed(0, 7, IDS[:, 300:]), past_key_values=past)
        assert cache.save(IDS, past) == 256
        assert cache.save(IDS, copy.deepcopy(filled())) == 384
        for plain in DynamicCache(), pickle.loads(pickle.dumps(filled())):
            with pytest.raises(ValueError, match="must come from"):
                cache.save(IDS, plain)


def test_a_second_turn_on_the_same_cache_is_saved(options):
    model = tiny_model()
    with PrefixCache(model, **options) as cache:
        past = cache.load(IDS)
        ids = torch.cat([model.generate(IDS, past_key_values=past, max_new_tokens=8), IDS], dim=1)
        assert cache.save(model.generate(ids, past_key_values=past, max_new_tokens=8), past) == 768


def test_a_copy_of_a_guarded_model_runs_its_own_weights(dead_options):
    model = tiny_model()
    PrefixCache(model, **dead_options).close()
    twin = copy.deepcopy(model)
    twin.load_state_dict(tiny_model(1).state_dict())
    assert_same_output(twin.generate(IDS, **GREEDY), tiny_model(1).generate(IDS, **GREEDY))


def test_the_client_takes_torch_tensors(options):
    layers = torch.randn(4, 2, 64, 128).to(torch.bfloat16)
    loaded = torch.zeros_like(layers)
    with Client(options["masters"], options["tenant"], 60) as client:
        assert client.put("block", list(layers[:, 1])) is Status.SAVED
        assert client.load_prefix(["block"], [list(loaded[:, 0])]) == 1
        assert torch.equal(loaded[:, 0], layers[:, 1]) and not loaded[:, 1].any()
        for tensor in layers[:, 1], torch.zeros(4, device="meta"), torch.eye(4).to_sparse():
            with pytest.raises(InvalidBufferError):
                client.put("refused", tensor)


def test_the_client_refuses_a_tensor_whose_memory_is_not_its_values(options):
    values = torch.randn(1, dtype=torch.complex64)
    with Client(options["masters"], options["tenant"], 60) as client:
        for view, remedy in (values.conj(), "resolve_conj"), (values.conj().imag, "resolve_neg"):
            for call in client.put, client.get_into:
                with pytest.raises(InvalidBufferError, match=remedy):
                    call(remedy, view)
            resolved = getattr(view, remedy)()
            client.put(remedy, resolved)
            client.get_into(remedy, fresh := torch.zeros_like(resolved))
            assert torch.equal(fresh, view)


ANOTHER_RELEASE = """
import json, sys, torch, transformers
transformers.__version__ = "5.99.0"
from harness import tiny_model, tokens
from kvkeep.transformers import PrefixCache

model, prompt, options = tiny_model(), torch.tensor([tokens(0, 300)]), json.loads(sys.argv[1])
expected = model.generate(prompt, max_new_tokens=4)
for more, cached in ({}, 0), ({"try_release": "5.99.0"}, 256):
    assert "kvkeep.transformers.guards" not in sys.modules
    with PrefixCache(model, **options, **more) as cache:
        past = cache.load(prompt)
        assert torch.equal(model.generate(prompt, past_key_values=past, max_new_tokens=4), expected)
        assert cache.save(prompt, past) == cache.load(prompt).get_seq_length() == cached
"""


def test_another_release_runs_without_the_cache_unless_it_is_tried(options):
    command = [sys.executable, "-c", ANOTHER_RELEASE, json.dumps(options)]
    ran = subprocess.run(command, cwd=Path(__file__).parent, capture_output=True, text=True)
    assert ran.returncode == 0, ran.stderr
    assert re.search("WITHOUT THE CACHE. kvkeep is tested with transformers 5.17.0, .*, and this is 5.99.0", ran.stderr)


@pytest.mark.parametrize("place", ["prefix_cache.install_guards", "prefix_cache.Blocks", "model_state.try_model"])
def test_a_bug_in_the_set_up_costs_only_the_cache(options, internal_errors, place):
    expected = run_once(tiny_model(), options)[1]
    with mock.patch(f"kvkeep.transformers.{place}", side_effect=KeyError("a bug")):
        loaded, logits = run_once(tiny_model(), options)
    assert (loaded, torch.equal(logits, expected)) == (0, True)
    assert "RUNNING WITHOUT THE CACHE" in internal_errors.pop()


def test_a_dead_cluster_is_a_miss(options, dead_options):
    loaded, logits = run_once(tiny_model(), dead_options)
    assert loaded == 0
    torch.testing.assert_close(logits, run_once(tiny_model(), options)[1])


def test_a_hit_behind_a_slow_link_is_recomputed(slow_cluster):
    model, prompt, counts = tiny_model(**slow_cluster.WIDE), tokens(0, 900), collections.Counter()
    with PrefixCache(model, **slow_cluster.options) as cache:
        expected = run(model, cache, prompt)[1]
        slow_cluster.slow_down()
        counters.take()

        def declines():
            torch.testing.assert_close(run(model, cache, prompt)[1], expected, atol=1e-3, rtol=0)
            counts.update(counters.take())
            return counts["declined_loads"]

        wait_for(declines, "a load to be declined")
        # The link's rate was learnt from a load that was cut short at what recomputing costs.
        assert counts["failed_loads"] > 0


def test_refuses_what_it_cannot_cache(dead_options):
    shape = {"hidden_size": 64, "intermediate_size": 64, "num_hidden_layers": 1, "vocab_size": 64}
    rope = {"rope_type": "dynamic", "factor": 2.0, "rope_theta": 1e4}
    for model, reason in [
        (MistralForCausalLM(MistralConfig(**shape, sliding_window=64)).eval(), "full attention"),
        (tiny_model(rope_parameters=rope), "length of the prompt"),
        (tiny_model().train(), "eval"),
    ]:
        with pytest.raises(Unsupported, match=reason):
            PrefixCache(model, **dead_options)
    with PrefixCache(tiny_model(), **dead_options) as cache, pytest.raises(ValueError, match="one sequence"):
        cache.load(torch.tensor([PROMPT, PROMPT]))


def test_the_example_hits_in_a_second_process(cluster, tmp_path):
    tiny_model(vocab_size=256).save_pretrained(tmp_path)
    byte_tokenizer().save_pretrained(tmp_path)
    example = Path(__file__).parents[2] / "examples" / "transformers_prefix.py"
    command = [sys.executable, example, "--masters", cluster.masters, "--model", tmp_path]
    first, second = (subprocess.check_output(command, text=True).splitlines() for _ in range(2))
    assert first[0].startswith("loaded 0 of")
    assert not second[0].startswith("loaded 0 of")
    assert first[1:] == second[1:]


def test_a_local_cache_serves_blocks_whose_disks_are_damaged(cluster, options, tmp_path):
    near, before = options | {"local_cache": str(tmp_path / "near"), "local_cache_size": "64MB"}, cluster.objects()
    expected = run_once(tiny_model(), near)[1]
    assert run_once(tiny_model(), near)[0] == 384
    assert len({run for run, _ in cluster.objects() - before}) < len(cluster.objects() - before)
    cluster.damage(cluster.objects() - before)
    loaded, logits = run_once(tiny_model(), near)
    assert loaded == 384
    torch.testing.assert_close(logits, expected, atol=1e-3, rtol=0)
    assert run_once(tiny_model(), options)[0] == 0

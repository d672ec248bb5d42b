"""Patches on transformers itself, models that are compiled as one graph, and calls that can't use their prefix."""

import contextlib
import re
import sys
from unittest import mock

import pytest
import torch
import transformers
from harness import tiny_model
from test_transformers import GREEDY, IDS, assert_same_output, run_once
from test_transformers_generate import experts_model
from transformers import Cache, DynamicLayer, masking_utils
from transformers.integrations import moe, sdpa_attention

from kvkeep.adapter.identity import Keyspace
from kvkeep.transformers import PrefixCache, PrefixMismatch
from kvkeep.transformers.model_state import ModelState


def wrapped(owner, name):
    original = getattr(owner, name)
    return mock.patch.object(owner, name, lambda *args, **kwargs: original(*args, **kwargs))


@contextlib.contextmanager
def edited(function):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(function, "__code__", function.__code__.replace(co_consts=(*function.__code__.co_consts, 0.5)))
        yield


def registered():
    table = moe.ExpertsInterface._global_mapping
    return mock.patch.dict(table, dict.fromkeys(table, lambda *args: moe.batched_mm_experts_forward(*args) + 0))


#: None changes the state of the trial's prompt, as one that acts only on long prompts would not.
PATCHES = {
    "a layer of the cache": lambda: wrapped(DynamicLayer, "update"),
    "the cache": lambda: wrapped(Cache, "update"),
    "masks": lambda: wrapped(masking_utils, "causal_mask_function"),
    "attention": lambda: wrapped(sdpa_attention, "repeat_kv"),
    "code": lambda: edited(sdpa_attention.sdpa_attention_forward),
    "experts": registered,
}


@pytest.mark.parametrize("name", PATCHES)
@pytest.mark.parametrize("is_late", [False, True])
@torch.no_grad()
def test_a_patch_on_transformers_is_not_saved_under_the_plain_keys(options, name, is_late):
    model = experts_model() if name == "experts" else tiny_model()
    with contextlib.ExitStack() as stack:
        stack.enter_context(contextlib.nullcontext() if is_late else PATCHES[name]())
        past = (cache := stack.enter_context(PrefixCache(model, **options))).load(IDS)
        stack.enter_context(PATCHES[name]() if is_late else contextlib.nullcontext())
        model(IDS, past_key_values=past)
        assert cache.save(IDS, past) == 0
    assert [run_once(model, options)[0] for _ in range(2)] == [0, 384]


def test_a_named_patch_shares_only_with_its_like(named):
    with PATCHES["a layer of the cache"]():
        assert [run_once(tiny_model(), named)[0] for _ in range(2)] == [0, 384]
    assert run_once(tiny_model(), named)[0] == 0


def subclassed(past):
    past.__class__ = type("Rounding", (type(past),), {})
    return contextlib.nullcontext()


@contextlib.contextmanager
def with_a_mixin(past):
    bases = type(past).__bases__
    type(past).__bases__ = (type("Rounding", bases, {}),)
    yield
    type(past).__bases__ = bases


class Descriptor:
    def __get__(self, cache, kind):
        return super(kind, cache).get_mask_sizes


OWN_PATCHES = {
    "a layer": lambda past: wrapped(past.layers[0], "update"),
    "its class": lambda past: wrapped(type(past), "update"),
    "a subclass": subclassed,
    "a mixin": with_a_mixin,
    "a descriptor": lambda past: mock.patch.object(type(past), "get_mask_sizes", Descriptor()),
    "its list": lambda past: mock.patch.object(past, "layers", type("Layers", (list,), {})(past.layers)),
}


def test_a_hit_does_not_drop_a_patch_on_the_caches_layers(options):
    run_once(model := tiny_model(), options)
    with PrefixCache(model, **options) as cache:
        past = cache.load(IDS)
        with OWN_PATCHES["a layer"](past), pytest.raises(PrefixMismatch, match="patched"):
            model.generate(IDS, past_key_values=past, **GREEDY)


@pytest.mark.parametrize("name", OWN_PATCHES)
@torch.no_grad()
def test_a_cache_with_a_patch_of_its_own_is_not_saved(options, name):
    with PrefixCache(model := tiny_model(), **options) as cache:
        with OWN_PATCHES[name](past := cache.load(IDS)):
            model(IDS, past_key_values=past)
        assert cache.save(IDS, past) == 0
        model(IDS, past_key_values=(past := cache.load(IDS)))
        assert cache.save(IDS, past) == 384


@pytest.mark.parametrize(("change", "saved"), [(torch.clone, 256), (torch.round, 0), (torch.Tensor.round_, 0)])
@torch.inference_mode()
def test_a_patch_that_changes_the_state_as_it_is_cropped(options, change, saved):
    def crop(layer, *_):
        layer.keys, layer.values = change(layer.keys[:, :, :300]), layer.values[:, :, :300]

    with PrefixCache(model := tiny_model(), **options) as cache:
        model(IDS, past_key_values=(past := cache.load(IDS)))
        with mock.patch.object(DynamicLayer, "crop", crop):
            past.crop(-100)
        assert cache.save(IDS, past) == saved


@pytest.mark.parametrize("make", [tiny_model, experts_model])
def test_each_function_of_transformers_that_is_given_a_tensor_is_in_the_keys(make):
    def note(frame, event, _):
        if event == "call" and any(isinstance(value, torch.Tensor) for value in frame.f_locals.values()):
            called.add(f"{frame.f_globals['__name__']}.{frame.f_code.co_qualname.partition('.<')[0]}")

    model, called = make(), set()
    sys.setprofile(note)
    try:
        model(IDS, attention_mask=torch.ones_like(IDS), use_cache=True)
    finally:
        sys.setprofile(None)
    facts = " ".join(ModelState(model, Keyspace())._survey().values.values())
    # Those two only build the outputs, and ask what kind of thing a tensor is.
    called = {name for name in called if re.match(r"transformers\.(?!utils|modeling_outputs)", name)}
    assert len(called) > 10
    assert {name for name in called if name not in facts} == set()


@pytest.mark.parametrize("how", ["forward", "module", "wrapper", "body", "later"])
@torch.no_grad()
def test_a_model_that_is_one_graph_hits_and_stays_compiled_for_other_calls(options, how):
    torch.compiler.reset()
    graphs, model = [], tiny_model(num_hidden_layers=1)
    whole = {"fullgraph": True, "backend": "eager"}
    expected = model(IDS).logits[:, -1]
    if how == "forward":
        model.forward = torch.compile(model.forward, **whole)
    elif how == "module":
        model.compile(**whole)
    elif how == "body":
        model.model = torch.compile(model.model, **whole)
    elif how == "wrapper":
        model = torch.compile(model, **whole)
    with PrefixCache(model, **options) as cache, torch._dynamo.config.patch(recompile_limit=1):
        if how == "later":
            model.forward = torch.compile(model.forward, **whole)
        for loaded in 0, 384:
            past = cache.load(IDS)
            assert past.get_seq_length() == loaded
            logits = model(IDS[:, loaded:], past_key_values=past).logits[:, -1]
            torch.testing.assert_close(logits, expected, atol=1e-3, rtol=0)
            assert cache.save(IDS, past) == 384
            graphs.append(torch._dynamo.utils.counters["stats"]["unique_graphs"])
            torch.testing.assert_close(model(IDS).logits[:, -1], expected, atol=1e-3, rtol=0)
    assert graphs[1] == graphs[0] + 1


@pytest.mark.parametrize("mask", [{}, {"attention_mask": torch.ones_like(IDS)}])
def test_only_the_new_tokens_are_refused_if_the_cache_is_off(options, mask):
    run_once(model := tiny_model(), options)
    model.generation_config.use_cache = False
    with PrefixCache(model, **options) as cache:
        with pytest.raises(PrefixMismatch, match="only the tokens after it"):
            model.generate(IDS[:, 384:], past_key_values=(past := cache.load(IDS)), **mask, **GREEDY)
        assert_same_output(model.generate(IDS, past_key_values=past, **GREEDY), model.generate(IDS, **GREEDY))


@pytest.mark.parametrize("use_cache", [False, True])
@pytest.mark.parametrize("mask", [{}, {"attention_mask": torch.ones_like(IDS)}])
def test_only_the_new_tokens_are_refused_as_embeddings(options, use_cache, mask):
    run_once(model := tiny_model(), options)
    tail = {"inputs_embeds": model.model.embed_tokens(IDS[:, 384:]), **mask}
    with PrefixCache(model, **options) as cache, pytest.raises(PrefixMismatch):
        model.generate(**tail, past_key_values=cache.load(IDS), use_cache=use_cache, **GREEDY)


class IgnoresLogitsToKeep(transformers.LlamaForCausalLM):
    def forward(self, input_ids=None, **kwargs):
        return super().forward(input_ids, **kwargs | {"logits_to_keep": 0})


@torch.no_grad()
def test_a_model_that_ignores_logits_to_keep_returns_all_its_rows_after_a_hit(named):
    (model := tiny_model()).__class__ = IgnoresLogitsToKeep
    with PrefixCache(model, **named) as cache:
        expected = model(IDS, past_key_values=(past := cache.load(IDS)), logits_to_keep=1).logits
        assert cache.save(IDS, past) == 384
        torch.testing.assert_close(model(IDS, past_key_values=cache.load(IDS), logits_to_keep=1).logits, expected)


EARLIER_CALLS = {
    "refused by generate": lambda model, past: model.generate(IDS, past_key_values=past, max_length=100),
    "refused by the guards": lambda model, past: model.generate(IDS[:, 384:], past_key_values=past, **GREEDY),
    "refused by forward": lambda model, past: model(IDS, inputs_embeds=torch.ones(1, 400, 256), past_key_values=past),
    "without the cache": lambda model, past: model.generate(IDS, past_key_values=past, use_cache=False, **GREEDY),
}


@pytest.mark.parametrize("name", EARLIER_CALLS)
@torch.no_grad()
def test_a_call_that_adds_nothing_to_the_cache_leaves_its_prefix(options, name):
    run_once(model := tiny_model(), options)
    with PrefixCache(model, **options) as cache:
        past = cache.load(IDS)
        with contextlib.suppress(ValueError, PrefixMismatch):
            EARLIER_CALLS[name](model, past)
        logits = model(IDS[:, 384:], past_key_values=past).logits
    torch.testing.assert_close(logits, model(IDS).logits[:, 384:], atol=1e-3, rtol=0)

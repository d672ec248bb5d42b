"""Whatever code runs in or beside `generate`, a hit gives the call's own output and nothing foreign is saved."""

import contextlib
import functools
import itertools
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest
import torch
import transformers
from harness import tiny_model, tokens
from peft import LoraConfig, get_peft_model
from test_transformers import GREEDY, IDS, PROMPT, assert_same_output, changed, run, run_once
from tqdm import TMonitor, tqdm
from transformers.models.llama import modeling_llama

from kvkeep.transformers import PrefixCache, PrefixMismatch, trial
from kvkeep.transformers.eager import eager_in_this_thread
from kvkeep.transformers.tracked import _METHODS, TrackedCache

LORA = {"target_modules": ["q_proj", "v_proj"], "lora_alpha": 64, "init_lora_weights": False}
LONG = {"max_new_tokens": 130, "min_new_tokens": 130, "do_sample": False}


def with_idle_adapter():
    model = tiny_model()
    model.add_adapter(LoraConfig(**LORA))
    model.disable_adapters()
    return model.eval()


def tuned():
    model = get_peft_model(tiny_model(), LoraConfig(task_type="CAUSAL_LM", **LORA))
    model.add_adapter("other", LoraConfig(task_type="CAUSAL_LM", **LORA))
    # The first switch leaves other attributes than the constructor, and so other keys.
    model.set_adapter("default")
    return model.eval()


def assert_loads(model, options, ids, expected):
    with PrefixCache(model, **options) as cache:
        past = cache.load(ids)
        assert past.get_seq_length() == expected
        assert_same_output(model.generate(ids, past_key_values=past, **GREEDY), model.generate(ids, **GREEDY))


def switch_adapter(model, generate, inputs, **rest):
    model.enable_adapters()
    try:
        return generate(inputs, **rest)
    finally:
        model.disable_adapters()


#: What a wrapper does, and how much a plain model may load of what it leaves.
WRAPPERS = {
    "nothing": (lambda model, generate, inputs, **rest: generate(inputs, **rest), 384),
    "an adapter": (switch_adapter, 0),
    "a token": (lambda model, generate, inputs, **rest: generate(changed(200, 7, inputs), **rest), 128),
    "a mask": (
        lambda model, generate, inputs, **rest: generate(
            inputs, attention_mask=changed(5, 0, torch.ones_like(inputs)), **rest
        ),
        0,
    ),
}


def before_the_guards(method):
    """As it was before the first `PrefixCache` of the process."""
    return method.__wrapped__ if method.__globals__["__name__"].startswith("kvkeep") else method


def wrap(model, wrapper, place):
    if place == "a subclass":

        class Wrapped(type(model)):
            def generate(self, inputs, **rest):
                return wrapper(self, super().generate, inputs, **rest)

        model.__class__ = Wrapped
        return model
    generate = type(model).generate
    if place == "before the guards":
        generate = before_the_guards(generate)
    model.generate = functools.partial(wrapper, model, functools.partial(generate, model))
    return model


@pytest.mark.parametrize("place", ["an instance", "before the guards", "a subclass"])
@pytest.mark.parametrize("name", WRAPPERS)
def test_a_wrapper_of_generate(options, name, place):
    wrapper, shared = WRAPPERS[name]
    model = wrap(with_idle_adapter(), wrapper, place)
    expected = model.generate(IDS, **GREEDY)
    with PrefixCache(model, **options | {"model_id": "wrapped"}) as cache:
        past = cache.load(IDS)
        assert_same_output(model.generate(IDS, past_key_values=past, **GREEDY), expected)
        cache.save(IDS, past)
        past = cache.load(IDS)
        assert past.get_seq_length() == shared
        with torch.no_grad():
            model(IDS, past_key_values=past)
        assert cache.save(IDS, past) == 384
        past = cache.load(IDS)
        assert past.get_seq_length() == 384
        assert_same_output(model.generate(IDS, past_key_values=past, **GREEDY), expected)


def test_a_wrapper_that_hides_a_call_with_only_new_tokens_is_refused(options):
    model = tiny_model()
    generate = model.generate
    model.generate = lambda request, **rest: generate(**request, **rest)
    request = {"inputs": IDS[:, 384:], "attention_mask": torch.ones_like(IDS)}
    run_once(tiny_model(), options)
    with PrefixCache(model, **options) as cache:
        with pytest.raises(PrefixMismatch, match="only the tokens after it"):
            model.generate(request, past_key_values=cache.load(IDS), **GREEDY)
        del model.generate
        output = model.generate(**request, past_key_values=cache.load(IDS), **GREEDY)
    torch.testing.assert_close(output.logits, model.generate(IDS, **GREEDY).logits, atol=1e-3, rtol=0)


@pytest.mark.parametrize("ids", [IDS, torch.full_like(IDS, 7)])
def test_only_the_new_tokens_without_a_mask_are_refused(options, ids):
    model = tiny_model()
    with PrefixCache(model, **options) as cache:
        cache.save(model.generate(ids, past_key_values=(past := cache.load(ids)), **GREEDY).sequences, past)
        with pytest.raises(PrefixMismatch, match="only the tokens after it"):
            model.generate(ids[:, 384:], past_key_values=cache.load(ids), **GREEDY)
    assert_loads(model, options, ids, 384)


def test_a_call_with_a_static_cache_changes_no_key(options):
    run_once(model := tiny_model(), options)
    model.generate(IDS[:, :10], cache_implementation="static", max_new_tokens=2)
    assert_loads(model, options, IDS, 384)


def patch_preparation(model, before):
    prepare = model.prepare_inputs_for_generation

    @functools.wraps(prepare)
    def patched(input_ids, **rest):
        past = next(value for value in rest.values() if isinstance(value, transformers.Cache))
        return prepare(before(input_ids, past), **rest)

    model.prepare_inputs_for_generation = patched
    return model


@pytest.mark.parametrize("is_loaded", [False, True])
def test_save_pretrained_changes_no_key(options, tmp_path, is_loaded, monkeypatch):
    # Its progress bar would leave a thread running beside later tests.
    monkeypatch.setattr("tqdm.tqdm.monitor_interval", 0)
    tiny_model().save_pretrained(tmp_path)
    model = transformers.AutoModelForCausalLM.from_pretrained(tmp_path) if is_loaded else tiny_model()
    with PrefixCache(model, **options) as cache:
        run(model, cache)
        model.save_pretrained(tmp_path / "again")
        assert cache.load(IDS).get_seq_length() == 384


def test_a_prepared_prompt_is_the_one_that_counts(options):
    run_once(tiny_model(), options)
    assert_loads(patch_preparation(tiny_model(), lambda ids, past: changed(5, 7, ids)), options, IDS, 384)


@pytest.mark.parametrize("what", ["cache", "weights"])
@pytest.mark.parametrize(("first", "last"), [(400, None), (420, None), (420, 440)])
@torch.inference_mode()
def test_an_edit_between_steps_is_not_saved(options, what, first, last):
    def edit(ids, past):
        if past.get_seq_length() in (first, last):
            (past.layers[0].values if what == "cache" else model.model.layers[0].mlp.up_proj.weight.data).neg_()
        return ids

    model = patch_preparation(tiny_model(), edit)
    with PrefixCache(model, **options) as cache:
        output = model.generate(IDS, past_key_values=(past := cache.load(IDS)), **LONG)
        saved = cache.save(output, past)
    assert saved == (512 if last else 0 if what == "cache" else 384)
    assert_loads(tiny_model(), options, output, saved)


class Meddler:
    """Stops the thread that generates at one place, while `meddle` runs in another."""

    def __init__(self, meddle):
        self.meddle, self.thread, self.has_run = meddle, threading.current_thread(), False

    def __call__(self):
        if threading.current_thread() is self.thread and not self.has_run:
            self.has_run = True
            with ThreadPoolExecutor(thread_name_prefix="kvkeep-user") as pool:
                pool.submit(self.meddle).result()


@contextlib.contextmanager
def unseen_update(update):
    """Lets a test act within a pass. The adapter would otherwise take that for a patch, and save nothing."""
    with mock.patch.object(TrackedCache, "update", update), mock.patch.dict(_METHODS, update=update):
        yield


@contextlib.contextmanager
def meddling(*steps):
    """Each step is (positions held, layer, function). The function runs in another thread as that layer begins."""
    meddlers, update = {step[:2]: Meddler(step[2]) for step in steps}, TrackedCache.update

    def stopping(self, keys, values, layer, *args, **kwargs):
        meddlers.get((self.get_seq_length(layer), layer), lambda: None)()
        return update(self, keys, values, layer, *args, **kwargs)

    with unseen_update(stopping):
        yield
    assert all(meddler.has_run for meddler in meddlers.values())


@contextlib.contextmanager
def between(change, restore):
    change()
    yield
    restore()


@contextlib.contextmanager
def running(model, change):
    with change:
        with torch.autocast("cpu"):
            model.generate(input_ids=IDS[:, :3], max_new_tokens=1)
        yield


def hooked(model):
    return model.get_base_model().model.layers[1].mlp.register_forward_hook(lambda module, inputs, output: -output)


#: What another thread does for a while, and whether that changes the model.
MEDDLINGS = {
    "no adapter": (lambda model: model.disable_adapter(), True),
    "another adapter": (lambda m: between(lambda: m.set_adapter("other"), lambda: m.set_adapter("default")), True),
    "a call with a hook": (lambda model: running(model, hooked(model)), True),
    "the same adapter": (lambda model: between(*[lambda: model.set_adapter("default")] * 2), False),
    "another model's adapter": (lambda model: tuned().disable_adapter(), False),
    "a plain call": (lambda model: running(model, contextlib.nullcontext()), False),
}


@pytest.mark.parametrize("when", ["within the prefill", "while decoding"])
@pytest.mark.parametrize("name", MEDDLINGS)
@pytest.mark.parametrize("is_named", [False, True])
def test_another_thread_changes_the_model_and_restores_it(options, named, is_named, name, when):
    model, stack, (meddle, changes) = tuned(), contextlib.ExitStack(), MEDDLINGS[name]
    options = named if is_named else options
    start, stop = ((0, 0), (0, 2)) if when == "within the prefill" else ((420, 0), (470, 0))
    saved = 0 if (changes or not is_named) and when == "within the prefill" else 512

    def begin():
        stack.enter_context(meddle(model))

    with PrefixCache(model, **options) as cache:
        past = cache.load(IDS)
        with meddling((*start, begin), (*stop, stack.close)):
            output = model.generate(input_ids=IDS, past_key_values=past, **LONG)
        assert cache.save(output, past) == saved
    assert_loads(tuned(), options, output, saved)


@contextlib.contextmanager
def flipping(flip):
    """In the next pass over the prompt, another thread calls `flip` as the first layer begins, and as the last does."""
    with meddling((0, 0, flip), (0, 2, flip)):
        yield


def flips(model):
    """Each undoes itself, and leaves no mark."""
    layer = model.model.layers[1]
    weight, spare = layer.mlp.up_proj.weight.data, [torch.nn.Parameter(-layer.mlp.up_proj.weight)]

    def swap():
        layer.mlp.up_proj.weight, spare[0] = spare[0], layer.mlp.up_proj.weight

    def scale():
        layer.self_attn.scaling = 0.5 if layer.self_attn.scaling == 0.125 else 0.125

    def swapping(owner, name, other):
        spare = [other]

        def flip():
            spare.append(getattr(owner, name))
            setattr(owner, name, spare.pop(0))

        return flip

    def hook():
        hooks = layer.mlp._forward_hooks
        hooks.clear() if hooks else layer.mlp.register_forward_hook(lambda module, inputs, output: -output)

    return {"nothing": lambda: None, "a weight": weight.neg_, "a parameter": swap, "a setting": scale} | {
        "a function": swapping(torch.nn.functional, "silu", torch.nn.functional.gelu),
        "a helper": swapping(modeling_llama, "rotate_half", torch.neg),
        "a method": swapping(type(layer.mlp), "forward", lambda self, values: values),
        "a module": swapping(layer.mlp, "act_fn", torch.nn.Tanh()),
        "a class": swapping(layer.mlp.act_fn, "__class__", torch.nn.Tanh),
        "a hook": hook,
    }


@pytest.mark.parametrize("name", flips(tiny_model()))
def test_without_a_name_nothing_is_saved_from_a_pass_beside_another_thread(options, name):
    model = tiny_model()
    with PrefixCache(model, **options) as cache:
        past = cache.load(IDS)
        with flipping(flips(model)[name]):
            output = model.generate(IDS, past_key_values=past, **LONG)
        assert cache.save(output, past) == 0
        assert run(model, cache)[0] == 0
    assert_loads(tiny_model(), options, IDS, 384)


@pytest.mark.parametrize("name", flips(tiny_model()))
def test_without_a_name_only_the_prompt_is_saved_if_another_thread_runs_while_save_computes(options, name):
    model = tiny_model()
    with PrefixCache(model, **options) as cache:
        output = model.generate(IDS, past_key_values=(past := cache.load(IDS)), **LONG)
        flip, held = flips(model)[name], IDS.shape[1]
        with meddling((held, 0, flip), (held, 2, flip)):
            assert cache.save(output, past) == 384
    assert_loads(tiny_model(), options, output, 384)


@pytest.mark.parametrize("is_in_a_thread", [True, False])
@pytest.mark.parametrize("is_edited", [True, False])
def test_a_class_that_is_restored_between_two_calls_to_torch(options, named, is_edited, is_in_a_thread):
    """No look at the model can see it. A program that edits nothing has a name, and hits."""
    model, options = tiny_model(), options if is_edited else named
    attention, kinds = model.model.layers[1].self_attn, []
    plain = type(attention)
    sharper = type("Sharper", (plain,), {"scaling": property(lambda self: 0.5)})

    def flip():
        attention.__class__ = sharper if is_edited and len(kinds) % 2 == 0 else plain
        kinds.append(type(attention))

    def meddle(frame, event, _):
        """Just before the layer reads its scale, and just after."""
        is_layer = frame.f_back is not None and frame.f_back.f_locals.get("self") is attention
        if event == "call" and is_layer and frame.f_code.co_name in ("get_interface", "sdpa_attention_forward"):
            Meddler(flip)() if is_in_a_thread else flip()

    with PrefixCache(model, **options) as cache:
        past = cache.load(IDS)
        sys.setprofile(meddle)
        try:
            model.generate(IDS, past_key_values=past, **GREEDY)
            cache.save(IDS, past)
        finally:
            sys.setprofile(None)
    assert kinds
    assert_loads(tiny_model(), options, IDS, 0 if is_edited else 384)


def test_weights_that_another_process_can_write_to_need_a_name(options, named):
    model = tiny_model().share_memory()
    assert [run_once(model, each)[0] for each in (options, options, named, named)] == [0, 0, 0, 384]


def test_a_trial_that_another_thread_disturbs_is_not_remembered(options):
    def run(*args):
        flip = edit if next(runs) == 1 else int
        pool.submit(flip).result()
        result = plain_run(*args)
        pool.submit(flip).result()
        return result

    edit, plain_run, runs = flips(model := tiny_model())["a setting"], trial._run, itertools.count()
    with PrefixCache(model, **options) as cache, ThreadPoolExecutor() as pool, mock.patch.object(trial, "_run", run):
        model.load_state_dict(tiny_model(1).state_dict())
        model.generate(IDS, past_key_values=(past := cache.load(IDS)), **GREEDY)
        assert cache.save(IDS, past) == 384
    assert_loads(tiny_model(1), options, IDS, 384)


def experts_model():
    shape = {"hidden_size": 64, "intermediate_size": 64, "num_hidden_layers": 3, "num_attention_heads": 4}
    config = transformers.MixtralConfig(**shape, num_key_value_heads=2, vocab_size=1024, num_local_experts=4)
    return transformers.MixtralForCausalLM(config).eval()


@pytest.mark.parametrize("kind", ["tiny_model", "tuned", "experts_model", "vision_model"])
def test_a_named_model_that_another_thread_only_runs_is_saved_with_no_second_pass(named, kind):
    model = globals()[kind]()
    with PrefixCache(model, **named) as cache:
        past = cache.load(IDS)
        with meddling((0, 0, lambda: model.generate(input_ids=IDS[:, :3], max_new_tokens=2))):
            model.generate(input_ids=IDS, past_key_values=past, **GREEDY)
        assert embedded(functools.partial(cache.save, IDS, past)) == (384, [])


@pytest.mark.parametrize("is_compiled", [False, True])
def test_a_thread_that_sleeps_and_those_of_kvkeep_and_tqdm_need_no_name(options, is_compiled):
    model, go, update = tiny_model(), threading.Event(), TrackedCache.update
    if is_compiled:
        model.forward = torch.compile(model.forward, backend="eager")
    (sleeper := threading.Thread(target=go.wait, daemon=True)).start()

    @torch.compiler.disable
    def beside_others(*args, **kwargs):
        for other in others:
            other()
        return update(*args, **kwargs)

    with PrefixCache(model, **options) as cache:
        stock = [lambda: cache._store.start_match([b"key"]).result(), lambda: TMonitor(tqdm, 0.001).exit()]
        for ids, others, saved in (IDS[:, :200], stock, 128), (IDS[:, 200:], [go.set, sleeper.join], 0):  # noqa: B007
            past = cache.load(ids)
            with unseen_update(beside_others):
                model.generate(ids, past_key_values=past, **GREEDY)
            assert cache.save(ids, past) == saved


def test_a_trial_leaves_other_threads_compiled(named):
    def run(*args):
        with eager_in_this_thread():
            Meddler(lambda: other(IDS))()
        return plain_run(*args)

    runs, plain_run = [], trial._run
    other = torch.compile(
        lambda x: x + 1, fullgraph=True, backend=lambda graph, _: lambda *x: runs.append(1) or graph(*x)
    )
    with mock.patch.object(trial, "_run", wraps=run) as trials:
        PrefixCache(tiny_model(), **named).close()
    assert len(runs) == trials.call_count > 0
    with torch.compiler.set_stance("force_eager"):
        other(IDS)
    assert len(runs) == trials.call_count


def test_a_kernel_that_is_registered_after_the_first_call_is_not_saved(options):
    model, ids = tiny_model(), IDS[:, :400]
    with PrefixCache(model, **options) as cache:
        library = torch.library.Library("aten", "IMPL")
        library.impl("embedding", lambda weight, tokens, *rest: -weight[tokens], "CPU")
        try:
            model.generate(ids, past_key_values=(past := cache.load(ids)), **GREEDY)
            assert cache.save(ids, past) == 0
        finally:
            library._destroy()
        run(model, cache)
    assert_loads(tiny_model(), options, ids, 384)


@pytest.mark.parametrize("more", [{}, {"num_beams": 2}, {"prompt_lookup_num_tokens": 3}])
def test_generated_tokens_are_saved(options, more):
    model = tiny_model()
    with PrefixCache(model, **options) as cache:
        output = model.generate(IDS, past_key_values=(past := cache.load(IDS)), **LONG, **more)
        assert cache.save(output, past) == 512
    assert_loads(tiny_model(), options, output, 512)


def test_a_save_that_cannot_compute_the_generated_tokens_keeps_the_prompt(options, caplog):
    model = tiny_model()
    with PrefixCache(model, **options) as cache:
        output = model.generate(IDS, past_key_values=(past := cache.load(IDS)), **LONG)
        with unseen_update(mock.Mock(side_effect=RuntimeError("can't allocate memory"))):
            assert cache.save(output, past) == 384
    assert "could not compute again (RuntimeError)" in caplog.text


def embedded(call):
    """What `call` returns, and how many tokens the model computed in each of its passes."""
    with mock.patch("torch.embedding", wraps=torch.embedding) as embed:
        return call(), [each.args[1].shape[1] for each in embed.call_args_list]


def test_a_talk_on_one_cache_computes_no_turn_a_third_time(options):
    model, ids = tiny_model(), IDS
    with PrefixCache(model, **options) as cache:
        past = cache.load(ids)
        for saved, computed in (512, 112), (768, 256), (1024, 256):
            output = model.generate(ids, past_key_values=past, **LONG)
            assert embedded(functools.partial(cache.save, output, past)) == (saved, [computed])
            ids = torch.cat([output, torch.tensor([tokens(saved, 126)])], dim=1)
    assert_loads(tiny_model(), options, output, 1024)


def test_a_chunked_prefill_computes_one_token_of_each_loaded_chunk(options):
    model = tiny_model()
    with PrefixCache(model, **options) as cache:
        run(model, cache)
        call = functools.partial(model.generate, IDS, prefill_chunk_size=100, **GREEDY)
        output, counts = embedded(functools.partial(call, past_key_values=cache.load(IDS)))
    assert counts[:4] == [1, 1, 1, 16]
    assert_same_output(output, call())


class AllLogits(transformers.LlamaForCausalLM):
    def forward(self, input_ids, attention_mask=None, position_ids=None, **rest):
        return super().forward(input_ids, attention_mask, position_ids, **rest)


@pytest.mark.parametrize("more", [{}, {"prompt_lookup_num_tokens": 3}])
def test_a_model_that_returns_all_logits_hits(named, more):
    model = tiny_model()
    model.__class__ = AllLogits
    with PrefixCache(model, **named) as cache:
        run(model, cache)
        call = functools.partial(model.generate, IDS, **GREEDY, **more)
        output, counts = embedded(functools.partial(call, past_key_values=cache.load(IDS)))
    assert 16 <= counts[0] <= 16 + 3
    assert_same_output(output, call())


@pytest.mark.parametrize("name", ["eos_token_id", "pad_token_id", "use_cache"])
def test_none_overrides_the_models_configuration(options, name):
    model = tiny_model()
    run_once(model, options)
    model.generation_config.pad_token_id = model.generation_config.eos_token_id = PROMPT[5]
    with PrefixCache(model, **options) as cache:
        past = cache.load(IDS)
        assert past.get_seq_length() == 384
        call = functools.partial(model.generate, IDS, **GREEDY, **{name: None})
        assert_same_output(call(past_key_values=past), call())


def vision_model():
    torch.manual_seed(0)
    text = {"hidden_size": 64, "intermediate_size": 64, "num_hidden_layers": 2, "num_attention_heads": 4}
    text |= {
        "num_key_value_heads": 2,
        "vocab_size": 1024,
        "initializer_range": 0.1,
        "bos_token_id": 1,
        "eos_token_id": 2,
    }
    text |= {"rope_parameters": {"rope_type": "default", "rope_theta": 1e4, "mrope_section": [2, 3, 3]}}
    vision = {"depth": 1, "hidden_size": 32, "intermediate_size": 32, "num_heads": 2, "out_hidden_size": 64}
    config = transformers.Qwen2_5_VLConfig(text_config=text, vision_config=vision)
    return transformers.Qwen2_5_VLForConditionalGeneration(config).eval()


@pytest.mark.parametrize("more", [{}, {"mm_token_type_ids": torch.zeros_like(IDS)}])
def test_a_vision_model_saves_and_hits_at_its_first_call(options, more):
    expected = vision_model().generate(IDS, **GREEDY, **more)
    for loaded in 0, 384:
        with PrefixCache(model := vision_model(), **options) as cache:
            past = cache.load(IDS)
            assert past.get_seq_length() == loaded
            output, counts = embedded(functools.partial(model.generate, IDS, past_key_values=past, **GREEDY, **more))
            assert_same_output(output, expected)
            assert (counts[0], cache.save(IDS, past)) == (400 - loaded, 384)


@torch.no_grad()
def test_a_vision_models_shifted_positions_are_not_shared(options):
    model = vision_model()
    with PrefixCache(model, **options) as cache:
        run(model, cache, PROMPT[:200])
        hit, miss = cache.load(IDS), cache.load(IDS, salt="cold")
        model(IDS[:, :128], past_key_values=miss)
        model.model.rope_deltas = torch.tensor([[-9]])
        with pytest.raises(PrefixMismatch, match="shifted"):
            model(IDS[:, 128:], past_key_values=hit)
        model(IDS[:, 128:], past_key_values=miss)
        assert cache.save(IDS, miss, salt="cold") == 0


@pytest.mark.parametrize("how", ["forward", "in place", "whole"])
def test_compiled_models_of_one_process_share(options, how):
    def compiled():
        model = tiny_model(num_hidden_layers=1)
        if how == "forward":
            model.forward = torch.compile(model.forward, backend="eager")
        elif how == "in place":
            model.compile(backend="eager")
        return torch.compile(model, backend="eager") if how == "whole" else model

    # The first model of a process is compiled before its class has a guard.
    kind = transformers.LlamaForCausalLM
    with mock.patch.object(kind, "forward", before_the_guards(kind.forward)):
        assert [run_once(compiled(), options)[0] for _ in range(3)] == [0, 384, 384]

"""Only state whose origin is on record is shared, and the guards leave the rest of the program as it was."""

import copy
import functools
import importlib
import io
import sys
import types
from unittest import mock

import pytest
import torch
import transformers
from harness import tiny_model, tokens
from test_transformers import GPU, GREEDY, IDS, assert_only_equals_share, assert_same_output, run, run_once
from test_transformers_generate import experts_model
from transformers.models.cohere import modeling_cohere as cohere
from transformers.models.llama import modeling_llama as llama

from kvkeep.adapter.code import digest_package
from kvkeep.adapter.identity import Keyspace
from kvkeep.transformers import PrefixCache

SMALL = {"hidden_size": 64, "intermediate_size": 64, "num_hidden_layers": 2, "num_attention_heads": 4}
SMALL |= {"vocab_size": 1024, "initializer_range": 0.1}


@pytest.mark.parametrize("mode", [torch.inference_mode, torch.no_grad])
@pytest.mark.parametrize("when", ["never", "before saving", "for one call", "in a callback"])
def test_an_edit_of_the_cache_that_torch_does_not_count(options, mode, when):
    model = tiny_model()
    with PrefixCache(model, **options) as cache, mode():
        past = cache.load(IDS)

        def flip(ids=None, scores=None):
            past.layers[1].values.data[..., :100, :].neg_()
            return scores

        model(IDS[:, :200], past_key_values=past)
        if when == "for one call":
            flip()
        callbacks = [flip] * (when == "in a callback")
        model.generate(IDS, past_key_values=past, max_new_tokens=2, min_new_tokens=2, logits_processor=callbacks)
        if when in ("before saving", "for one call"):
            flip()
        assert cache.save(IDS, past) == (384 if when == "never" else 0)


@torch.no_grad()
def test_weights_that_are_written_and_restored_within_a_block(options):
    model = tiny_model()
    weight = model.model.layers[0].mlp.up_proj.weight.data
    with PrefixCache(model, **options) as cache:
        past = cache.load(IDS)
        model(IDS[:, :140], past_key_values=past)
        weight.neg_()
        model(IDS[:, 140:200], past_key_values=past)
        weight.neg_()
        model(IDS[:, 200:], past_key_values=past)
        assert cache.save(IDS, past) == 128


def attending(reach):
    """A model in which a token at `position` sees up to `reach(position, length)`."""

    def attend(module, query, key, value, attention_mask, **_):
        keys = torch.arange(key.shape[2])
        mask = keys <= reach(keys[-query.shape[2] :, None], len(keys))
        output = torch.nn.functional.scaled_dot_product_attention(query, key, value, mask, enable_gqa=True)
        return output.transpose(1, 2), None

    transformers.AttentionInterface.register("reaching", attend)
    return tiny_model(attn_implementation="reaching")


def routed_by_the_whole_prompt():
    import peft

    model = peft.get_peft_model(tiny_model(), peft.LilyConfig(target_modules=["o_proj"], task_type="CAUSAL_LM"))
    for weight in model.parameters():
        weight.data += 0.1 * torch.randn(weight.shape) * weight.requires_grad
    return model.eval()


NOT_CAUSAL = {
    "everywhere": lambda: attending(lambda position, length: position + length),
    "but the first token": lambda: attending(lambda position, length: position * length),
    "one token ahead": lambda: attending(lambda position, length: position + (position > 0)).bfloat16(),
    "by the length": lambda: attending(lambda position, length: position // (1 + (length > 150))),
    "one scale for all": lambda: torch.ao.quantization.quantize_dynamic(tiny_model(), {torch.nn.Linear}),
    "one route for all": routed_by_the_whole_prompt,
    "the top keys": lambda: transformers.DogeForCausalLM(transformers.DogeConfig(**SMALL, keep_window_size=300)).eval(),
}


@pytest.mark.parametrize("name", NOT_CAUSAL)
def test_state_that_depends_on_later_tokens_is_not_cached(named, name, caplog):
    model = NOT_CAUSAL[name]()
    assert [run_once(model, named)[0] for _ in range(2)] == [0, 0]
    assert "neither loaded nor saved" in caplog.text


class Mixing(torch.nn.Module):
    def __init__(self, inner, share):
        super().__init__()
        self.inner, self.share = inner, share

    def forward(self, values):
        return self.inner(values + self.share * values[:, -1:].detach())


@pytest.mark.parametrize(("share", "loaded"), [(0, 384), (0.002, 0), (1e-6, 0)])
@pytest.mark.parametrize("make", [tiny_model, experts_model])
def test_a_dependence_on_later_tokens_that_is_smaller_than_rounding(named, make, share, loaded, caplog):
    torch.manual_seed(0)
    layer = (model := make().bfloat16()).model.layers[1]
    layer.input_layernorm = Mixing(layer.input_layernorm, share)
    with torch.inference_mode(), PrefixCache(model.eval(), **named) as cache:
        assert [run(model, cache)[0] for _ in range(2)] == [0, loaded]
    assert ("depends slightly" in caplog.text) == (not loaded)


class Scaling(torch.nn.SiLU):
    def __init__(self, share):
        super().__init__()
        self.share = share

    def forward(self, values):
        return super().forward(values * (1 + values.shape[1] * self.share))


@pytest.mark.parametrize(("share", "loaded"), [(0, 384), (0.00005, 0)])
@pytest.mark.parametrize("is_autocast", [False, True])
def test_a_dependence_on_the_length_that_is_smaller_than_rounding(named, is_autocast, share, loaded, caplog):
    model = tiny_model() if is_autocast else tiny_model().bfloat16()
    model.model.layers[0].mlp.act_fn = Scaling(share)
    with torch.autocast("cpu", enabled=is_autocast), PrefixCache(model.eval(), **named) as cache:
        assert [run(model, cache)[0] for _ in range(2)] == [0, loaded]
    assert ("depends slightly" in caplog.text) == (not loaded)


class ScalingExperts(torch.nn.Sequential):
    def forward(self, values):
        return super().forward(values * (1 + values.shape[1] * self.share))


@pytest.mark.parametrize(("share", "loaded"), [(0, 384), (0.00005, 0)])
def test_a_slight_dependence_on_the_length_in_a_model_with_experts(named, share, loaded):
    layer = (model := experts_model().bfloat16()).model.layers[0]
    layer.mlp = ScalingExperts(layer.mlp)
    layer.mlp.share = share
    assert [run_once(model.eval(), named)[0] for _ in range(2)] == [0, loaded]


def installed_layer(folder, monkeypatch, factor):
    """It is stock code, which needs no name."""
    (folder / "site-packages").mkdir()
    source = f"import torch\nclass Layer(torch.nn.SiLU):\n def forward(self, x): return super().forward(x * {factor})"
    (folder / f"site-packages/layers_{folder.name}.py").write_text(source)
    monkeypatch.syspath_prepend(folder / "site-packages")
    return importlib.import_module(f"layers_{folder.name}").Layer()


@pytest.mark.parametrize(("share", "loaded"), [(0, 384), (0.00005, 0)])
@pytest.mark.parametrize("make", [tiny_model, experts_model])
@pytest.mark.parametrize("device", ["cpu", GPU])
def test_stock_layers_are_checked_too(options, tmp_path, monkeypatch, device, make, share, loaded):
    mlp = (model := make().to(device, torch.bfloat16)).model.layers[0].mlp
    getattr(mlp, "experts", mlp).act_fn = installed_layer(tmp_path, monkeypatch, f"(1 + x.shape[-2] * {share})")
    assert [run_once(model.eval(), options)[0] for _ in range(2)] == [0, loaded]


def test_a_model_that_cannot_be_checked_needs_a_name_or_32_bits(options, named, tmp_path, monkeypatch, caplog):
    (model := tiny_model()).model.layers[0].mlp.act_fn = installed_layer(tmp_path, monkeypatch, "[1][x.itemsize // 8]")
    assert [run_once(model.eval(), options)[0] for _ in range(2)] == [0, 384]
    assert [run_once(model.bfloat16(), each)[0] for each in (options, options, named, named)] == [0, 0, 0, 384]
    assert "can't be checked in 64 bits (IndexError" in caplog.text


class OwnMpt(transformers.MptForCausalLM):
    pass


@pytest.mark.parametrize("kind", [transformers.MptForCausalLM, OwnMpt])
def test_a_bias_whose_shift_by_the_length_cancels_is_cached(named, kind):
    torch.manual_seed(0)
    config = transformers.MptConfig(d_model=512, n_heads=16, n_layers=8, vocab_size=1024)
    model = kind(config).bfloat16().eval()
    with PrefixCache(model, **named) as cache, torch.no_grad():
        model(IDS, past_key_values=(past := cache.load(IDS)), use_cache=True)
        assert cache.save(IDS, past) == 384


def test_the_check_leaves_a_model_that_keeps_a_table_as_it_was(options):
    """CTRL keeps its positions in the type of its last call."""
    config = transformers.CTRLConfig(n_embd=64, dff=64, n_layer=2, n_head=4, vocab_size=1024, n_positions=512)
    model = transformers.CTRLLMHeadModel(config).bfloat16().eval()
    expected = model(IDS).logits
    assert [run_once(model, options)[0] for _ in range(2)] == [0, 384]
    assert torch.equal(model(IDS).logits, expected)


@pytest.mark.parametrize(("last", "saved"), [(8, 256), (7, 0)])
def test_a_prefix_that_a_later_tokens_nan_has_reached_is_not_saved(options, last, saved):
    """Token 7 overflows float16."""
    model, head = tiny_model(), [token for token in IDS[0].tolist() if token != 7][:256]
    with torch.no_grad():
        embeddings, first = model.model.embed_tokens.weight, model.model.layers[0]
        embeddings[:, 0], embeddings[7, 0], first.self_attn.o_proj.weight[0] = 0, 30, 0
        first.mlp.gate_proj.weight[0, 0] = first.mlp.up_proj.weight[0, 0] = 30
    with PrefixCache(model.half(), **options) as cache, torch.no_grad():
        model(ids := torch.tensor([[*head, last]]), past_key_values=(past := cache.load(ids)))
        assert cache.save(ids, past) == cache.load([*head, 9]).get_seq_length() == saved


class Rounding(torch.nn.Sequential):
    """As a layer with 8-bit inputs does, it takes a NaN for the greatest number."""

    def forward(self, values):
        return super().forward(values.nan_to_num(4).clamp(-4, 4))


@pytest.mark.parametrize(("last", "saved"), [(8, 256), (7, 0)])
@pytest.mark.parametrize("device", ["cpu", GPU])
def test_a_later_tokens_nan_that_a_layer_has_rounded_away_is_not_saved(named, device, last, saved):
    model, head = tiny_model().to(device), [token for token in IDS[0].tolist() if token != 7][:256]
    model.model.embed_tokens.weight.data[7] = torch.nan
    for layer in model.model.layers:
        layer.self_attn.o_proj = Rounding(layer.self_attn.o_proj)
    with PrefixCache(model.eval(), **named) as cache, torch.no_grad():
        model(ids := torch.tensor([[*head, last]], device=device), past_key_values=(past := cache.load(ids)))
        assert not any(tensor[..., :256, :].isnan().any() for tensor in past.tensors())
        assert cache.save(ids, past) == saved


def counting_from_its_pad_token():
    return transformers.RobertaForCausalLM(transformers.RobertaConfig(**SMALL, is_decoder=True))


def resuming_only_by_single_tokens():
    shape = {"hidden_size": 64, "decoder_ffn_dim": 64, "num_decoder_layers": 2, "num_decoder_attention_heads": 4}
    return transformers.ProphetNetForCausalLM(
        transformers.ProphetNetConfig(**shape, vocab_size=1024, num_encoder_layers=2)
    )


def skipping_pad_tokens():
    shape = {"d_model": 64, "decoder_layers": 2, "decoder_attention_heads": 4, "decoder_ffn_dim": 64}
    config = transformers.TrOCRConfig(**shape, vocab_size=1024, use_learned_position_embeddings=False)
    return transformers.TrOCRForCausalLM(config)


@pytest.mark.parametrize("make", [counting_from_its_pad_token, skipping_pad_tokens, resuming_only_by_single_tokens])
def test_a_model_that_does_not_resume_as_generate_would_is_not_cached(options, make, caplog):
    model = make().eval()
    assert [run_once(model, options)[0] for _ in range(2)] == [0, 0]
    assert "neither loaded nor saved" in caplog.text


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_causal_models_pass_the_trial(named, dtype):
    experts = transformers.MixtralForCausalLM(transformers.MixtralConfig(**SMALL, num_key_value_heads=4)).eval()
    for model in experts, attending(lambda position, length: position):
        assert [run_once(model.to(dtype), named)[0] for _ in range(2)] == [0, 384]


def test_a_model_that_stops_being_causal_after_the_load_saves_nothing(options):
    model = tiny_model()
    with PrefixCache(model, **options) as cache:
        past = cache.load(IDS)
        torch.ao.quantization.quantize_dynamic(model, {torch.nn.Linear}, inplace=True)
        assert cache.save(model.generate(IDS, past_key_values=past, max_new_tokens=1), past) == 0


def test_a_salt_must_be_text(dead_options):
    from pydantic import SecretStr

    with PrefixCache(tiny_model(), **dead_options) as cache:
        past = cache.load(IDS, salt="alice")
        for call in functools.partial(cache.load, IDS), functools.partial(cache.save, IDS, past):
            with pytest.raises(TypeError, match="must be a str, not SecretStr"):
                call(salt=SecretStr("alice"))
    with pytest.raises(TypeError, match="can't be part of a key"):
        Keyspace().narrow(anything=[SecretStr("alice")])


def only_for_long_prompts(self, x, factor=3):
    """The trial's prompt is too short to show this."""
    return self.down_proj(self.act_fn(self.gate_proj(x)) * self.up_proj(x)) * (factor if x.shape[1] > 300 else 1)


ROTATE = llama.apply_rotary_pos_emb


def rotate_long_prompts(q, k, cos, sin):
    return ROTATE(q, k * (3 if k.shape[2] > 300 else 1), cos, sin)


SILU = torch.nn.functional.silu
PATCHES = {
    "a decorated method": (llama.LlamaMLP, "forward", torch.no_grad()(only_for_long_prompts)),
    "a partial method": (llama.LlamaMLP, "forward", functools.partialmethod(only_for_long_prompts, factor=2)),
    "a decorated function": (llama, "apply_rotary_pos_emb", torch.no_grad()(rotate_long_prompts)),
    "a partial function": (llama, "apply_rotary_pos_emb", functools.partial(rotate_long_prompts)),
    "another model's function": (llama, "apply_rotary_pos_emb", cohere.apply_rotary_pos_emb),
    "a function of torch": (torch.nn.functional, "silu", lambda x: SILU(x) * (3 if x.shape[1] > 300 else 1)),
}


@pytest.mark.parametrize("name", PATCHES)
def test_a_patch_counts_however_it_is_wrapped(named, name):
    with mock.patch.object(*PATCHES[name]):
        assert [run_once(tiny_model(), named)[0] for _ in range(2)] == [0, 384]
    assert run_once(tiny_model(), named)[0] == 0


def test_a_decorated_hook_stops_caching(named):
    model = tiny_model()
    model.model.layers[0].mlp.register_forward_hook(torch.no_grad()(lambda module, inputs, output: output * 3))
    assert [run_once(model, named)[0] for _ in range(2)] == [0, 0]


def test_a_mask_function_counts_by_its_code(named):
    causal = transformers.AttentionMaskInterface()["eager"]

    def masking(hidden):
        def mask(*args, **kwargs):
            made = causal(*args, **kwargs).clone()
            made[..., 300:, 5:hidden] = -1e9
            return made

        transformers.AttentionInterface.register("masked", llama.eager_attention_forward)
        transformers.AttentionMaskInterface.register("masked", mask)
        return tiny_model(attn_implementation="masked")

    assert_only_equals_share(named, masking, [100, 200])


def released(source, factor):
    """The model as one release of the user's `modeling.py` builds it. Its factor counts only in long prompts."""
    module, helpers = types.ModuleType("modeling"), types.ModuleType("helpers")
    helpers.SETTINGS, module.helpers = {"factor": factor}, helpers
    head = "import os, torch\nclass Scaled(torch.nn.Module):\n"
    head += " def forward(self, x): return self.inner(x) * (self.factor() if x.shape[1] > 300 else 1)\n"
    exec(head + source.replace("FACTOR", str(factor)), vars(module))
    model, scaled = tiny_model(), module.Scaled()
    scaled.inner, model.model.layers[0].mlp = model.model.layers[0].mlp, scaled
    return model.eval()


SOURCES = {
    "a global dict": " def factor(self): return SETTINGS['factor']\nSETTINGS = {'factor': FACTOR}",
    "a helper": " def factor(self): return helper()\ndef helper(): return FACTOR",
    "another file": " def factor(self): return helpers.SETTINGS['factor']",
    "a decorated method": " @torch.no_grad()\n def factor(self): return FACTOR",
    "a class attribute": " _factors = (FACTOR,)\n def factor(self): return self._factors[0]",
}


@pytest.mark.parametrize("name", SOURCES)
def test_the_users_code_counts_with_all_that_it_names(named, name):
    assert_only_equals_share(named, functools.partial(released, SOURCES[name]), [1.0, 3.0])


@pytest.mark.parametrize("reading", ["2.0", "float(os.environ.get('STEERING', 2))", "torch.load(FILE)"])
def test_the_users_code_needs_a_name(options, caplog, tmp_path, reading):
    torch.save(2.0, tmp_path / "factor")
    model = released(f" def factor(self): return {reading}\nFILE = '{tmp_path}/factor'", None)
    assert [run_once(model, options)[0] for _ in range(2)] == [0, 0]
    assert 'no "model_id"' in caplog.text
    assert [run_once(model, options | {"model_id": "v1"})[0] for _ in range(2)] == [0, 384]


def test_an_installed_package_counts_by_its_files_and_settings(options, tmp_path, monkeypatch):
    (folder := tmp_path / "site-packages/steering_package").mkdir(parents=True)
    monkeypatch.syspath_prepend(folder.parent)
    monkeypatch.setattr(sys, "dont_write_bytecode", True)
    source = "import torch\nfrom .helpers import helper\nSETTINGS = {'factor': 1}\nclass Scaled(torch.nn.Module):\n"
    source += " def forward(self, x): return x * (helper() * SETTINGS['factor'] if x.shape[1] > 300 else 1)"
    (folder / "__init__.py").write_text(source)

    def installed(factors):
        (folder / "helpers.py").write_text(f"def helper(): return {factors[0]}")
        for name in "steering_package", "steering_package.helpers":
            sys.modules.pop(name, None)
        digest_package.cache_clear()
        package, model = importlib.import_module("steering_package"), tiny_model()
        package.SETTINGS["factor"] = factors[1]
        model.model.layers[0].mlp = torch.nn.Sequential(model.model.layers[0].mlp, package.Scaled())
        return model.eval()

    assert_only_equals_share(options, installed, [(1, 1), (2, 1), (1, 2)])


def test_the_trials_state_keeps_apart_what_no_fact_does(options, monkeypatch):
    # The facts must not see this file.
    monkeypatch.setattr("kvkeep.transformers.shared_code.FILES", [])
    wrongly = {"use_gqa_in_sdpa": lambda *_: False, "repeat_kv": lambda state, times: state.repeat(1, times, 1, 1)}
    with mock.patch.multiple("transformers.integrations.sdpa_attention", **wrongly):
        assert [run_once(tiny_model(), options)[0] for _ in range(2)] == [0, 384]
    assert [run_once(tiny_model(), options)[0] for _ in range(2)] == [0, 384]


def test_a_pad_token_drops_the_prefix_unless_generate_leaves_it_unmasked(options):
    ids = torch.tensor([[*tokens(0, 300), 105, 0, 107]])
    model = tiny_model(pad_token_id=0)
    with PrefixCache(model, **options) as cache:
        run(model, cache, tokens(0, 300))
        for more, kept in ({}, 0), ({"eos_token_id": 0}, 256), ({"attention_mask": torch.ones_like(ids)}, 256):
            past = cache.load(ids)
            assert past.get_seq_length() == 256
            with mock.patch("torch.embedding", wraps=torch.embedding) as embed:
                output = model.generate(ids, past_key_values=past, **GREEDY, **more)
            assert embed.call_args_list[0].args[1].shape[1] == 303 - kept
            assert_same_output(output, model.generate(ids, **GREEDY, **more))


@pytest.mark.parametrize("made_under_autocast", [False, True])
def test_state_under_autocast_has_keys_of_its_own(options, made_under_autocast):
    config = transformers.GPT2Config(n_embd=64, n_layer=2, n_head=4, vocab_size=1024, bos_token_id=1, eos_token_id=2)
    for model in transformers.GPT2LMHeadModel(config).eval(), tiny_model():
        with torch.autocast("cpu", enabled=made_under_autocast):
            cache = PrefixCache(model, **options)
        with cache:
            for enabled in True, False:
                with torch.autocast("cpu", enabled=enabled):
                    (cold, expected), (warm, logits) = run(model, cache), run(model, cache)
                assert (cold, warm) == (0, 384)
                torch.testing.assert_close(logits[0], expected[0], atol=0.1 if enabled else 1e-3, rtol=0)


@torch.no_grad()
def test_outputs_for_each_token_are_whole(options):
    experts = transformers.MixtralForCausalLM(transformers.MixtralConfig(**SMALL, num_key_value_heads=4)).eval()
    for model, name, more in [
        (experts, "router_logits", {"output_router_logits": True}),
        (tiny_model(output_hidden_states=True), "hidden_states", {}),
    ]:
        with PrefixCache(model, **options) as cache:
            model(IDS, past_key_values=(past := cache.load(IDS)))
            assert cache.save(IDS, past) == 384
            output = model(IDS, past_key_values=cache.load(IDS), logits_to_keep=1, **more)
            assert output[name][-1].shape[-2] == IDS.shape[1]


def test_a_guarded_model_can_be_pickled_copied_and_patched(options):
    model, other_head, forward = tiny_model(), tiny_model(), llama.LlamaModel.forward
    other_head.lm_head = tiny_model(1).lm_head
    plain, shifted = (model.generate(ids, **GREEDY).logits[0] for ids in (IDS, IDS + 1))
    run_once(model, options)

    torch.save(model, file := io.BytesIO())
    assert b"kvkeep" not in file.getvalue()
    assert torch.equal(
        torch.load(io.BytesIO(file.getvalue()), weights_only=False).generate(IDS, **GREEDY).logits[0], plain
    )

    twin = copy.copy(model)
    twin._modules = model._modules | {"lm_head": other_head.lm_head}
    assert_same_output(twin.generate(IDS, **GREEDY), other_head.generate(IDS, **GREEDY))

    with mock.patch.object(
        llama.LlamaModel, "forward", lambda self, input_ids, **rest: forward(self, input_ids + 1, **rest)
    ):
        assert torch.equal(model.generate(IDS, **GREEDY).logits[0], shifted)
    assert run_once(model, options)[0] == 384


def test_a_compiled_forward_hits(options):
    model = tiny_model(num_hidden_layers=1)
    run_once(model, options)
    model.forward = torch.compile(model.forward, backend="eager")
    (_, expected), (loaded, logits) = run_once(model, options), run_once(model, options)
    assert loaded == 384
    torch.testing.assert_close(logits, expected, atol=1e-3, rtol=0)


def test_a_calls_configuration_inherits_the_models(options):
    model, config = tiny_model(), transformers.GenerationConfig(**GREEDY)
    run_once(model, options)
    model.generation_config.use_cache = False
    with PrefixCache(model, **options) as cache:
        for salt, loaded in ("", 384), ("cold", 0):
            past = cache.load(IDS, salt=salt)
            assert past.get_seq_length() == loaded
            assert_same_output(model.generate(IDS, config, past_key_values=past), model.generate(IDS, config))

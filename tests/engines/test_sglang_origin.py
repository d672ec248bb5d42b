"""Whole SGLang servers whose state does not follow from a prefix's tokens and the checkpoint alone."""

import base64
import io
import json
import os
import random
import re

import torch
import transformers
from harness import byte_tokenizer, free_port, tiny_model, tokens
from safetensors.torch import load_file, save_file
from sglang_harness import LENGTH, PAGE, Sglang, not_in, running


def serve(folder, model, options, **flags):
    return running(*(Sglang(folder / f"{name}.log", model, options, *more) for name, more in flags.items()))


def assert_recomputed(server, prompt, **fields):
    server.assert_hit(prompt, server.ask(prompt, **fields, cache_salt=os.urandom(8).hex())[1], 0, **fields)


def test_longrope_is_cached_only_within_its_trained_length(options, tmp_path):
    rope = {"rope_type": "longrope", "rope_theta": 1e4, "original_max_position_embeddings": 512, "factor": 8.0}
    rope |= {"short_factor": [1.0] * 32, "long_factor": [1.0 + i for i in range(32)]}
    shape = {"hidden_size": 256, "intermediate_size": 256, "num_hidden_layers": 3, "num_attention_heads": 4}
    shape |= {"vocab_size": 1024, "max_position_embeddings": 4096, "original_max_position_embeddings": 512}
    config = transformers.Phi3Config(
        **shape, rope_parameters=rope, initializer_range=0.1, pad_token_id=0, eos_token_id=2
    )
    transformers.Phi3ForCausalLM(config).save_pretrained(model := tmp_path / "model")
    prompt = tokens(0, LENGTH)
    with serve(tmp_path, model, options, long=[], short=["--context-length", "512"]) as (long, short):
        long.fill(prompt + tokens(1, 320))
        long.flush()
        assert_recomputed(long, prompt)
        assert "depend on the length of the prompt (longrope)" in long.log()
        expected = short.fill(prompt)
        short.flush()
        short.assert_hit(prompt, expected)


def test_dynamic_rope_is_cached_only_in_sglangs_own_layers(options, tmp_path):
    rope = {"rope_type": "dynamic", "rope_theta": 1e4, "factor": 4.0}
    tiny_model(rope_parameters=rope, max_position_embeddings=512).save_pretrained(model := tmp_path / "model")
    prompt = tokens(0, LENGTH)
    with serve(tmp_path, model, options, own=[], hosted=["--model-impl", "transformers"]) as (own, hosted):
        hosted.fill(prompt + tokens(1, 600))
        hosted.flush()
        assert_recomputed(hosted, prompt)
        expected = own.fill(prompt)
        own.flush()
        own.assert_hit(prompt, expected)


def test_attention_that_flags_make_bidirectional_is_not_reused(options, tmp_path):
    shape = {"hidden_size": 128, "intermediate_size": 128, "num_hidden_layers": 1, "num_attention_heads": 2}
    shape |= {"head_dim": 64, "vocab_size": 1024, "H_cycles": 1, "L_cycles": 1, "initializer_range": 0.1}
    config = transformers.HrmTextConfig(**shape, prefix_lm=False)
    transformers.HrmTextForCausalLM(config).save_pretrained(model := tmp_path / "model")
    flags = ["--attention-backend", "triton", "--chunked-prefill-size", "-1"]
    flags += ["--cuda-graph-backend-decode", "disabled", "--cuda-graph-backend-prefill", "disabled"]
    with serve(tmp_path, model, options, eager=flags) as (server,):
        server.fill(tokens(0, 2 * PAGE) + tokens(1, PAGE + 2), pages=3)
        server.flush()
        assert_recomputed(server, tokens(0, 2 * PAGE) + tokens(2, 4))


def save_gemma3(path):
    plain = byte_tokenizer()
    marks = {"boi_token": "<start_of_image>", "eoi_token": "<end_of_image>", "image_token": "<image_soft_token>"}
    tokenizer = transformers.PreTrainedTokenizerFast(
        tokenizer_object=plain.backend_tokenizer,
        chat_template=plain.chat_template,
        pad_token=plain.pad_token,
        extra_special_tokens=marks,
    )
    text = {"hidden_size": 128, "intermediate_size": 128, "num_hidden_layers": 2, "num_attention_heads": 2}
    text |= {"num_key_value_heads": 1, "head_dim": 64, "vocab_size": 1024, "max_position_embeddings": 4096}
    text |= {"query_pre_attn_scalar": 8, "initializer_range": 0.1, "sliding_window": 1024}
    text["layer_types"] = ["sliding_attention", "full_attention"]
    vision = {"hidden_size": 64, "intermediate_size": 64, "num_hidden_layers": 1, "num_attention_heads": 2}
    vision |= {"image_size": 32, "patch_size": 8, "vision_use_head": False}
    ids = {f"{name}_index": getattr(tokenizer, f"{name}_id") for name in marks}
    torch.manual_seed(0)
    config = transformers.Gemma3Config(text_config=text, vision_config=vision, mm_tokens_per_image=16, **ids)
    model = transformers.Gemma3ForConditionalGeneration(config)
    model.model.multi_modal_projector.mm_input_projection_weight.data.normal_(0, 0.1)
    model.save_pretrained(path)
    # The names of the published checkpoints.
    weights = load_file(file := path / "model.safetensors")
    weights = {name.replace("vision_tower.", "vision_tower.vision_model."): w.clone() for name, w in weights.items()}
    save_file(weights, file, {"format": "pt"})
    pictures = transformers.Gemma3ImageProcessor(size={"height": 32, "width": 32})
    transformers.Gemma3Processor(pictures, tokenizer, image_seq_length=16).save_pretrained(path)


@not_in("0.", "it gives this model no pool for its windows")
def test_no_hit_ends_inside_an_image_whose_tokens_see_each_other(options, tmp_path):
    from PIL import Image

    save_gemma3(model := tmp_path / "model")
    Image.frombytes("RGB", (32, 32), random.Random(0).randbytes(32 * 32 * 3)).save(png := io.BytesIO(), "PNG")

    def asking(question):
        return {"text": "Look:<start_of_image>" + question, "image_data": base64.b64encode(png.getvalue()).decode()}

    flags = ["--enable-multimodal", "--attention-backend", "triton", "--mm-attention-backend", "sdpa"]
    with running(Sglang(tmp_path / "log", model, options, *flags, tokenizer=True)) as (server,):
        server.fill(None, pages=2, **asking("What is it?"))
        server.flush()
        assert_recomputed(server, None, **asking("Describe it."))
        server.flush()
        expected = server.fill(prompt := [100 + token % 100 for token in tokens(0, 2 * PAGE + 2)], pages=4)
        server.flush()
        server.assert_hit(prompt, expected, 2 * PAGE)


def test_a_decode_server_saves_nothing_that_it_was_sent(cluster, options, tmp_path):
    tiny_model().save_pretrained(model := tmp_path / "model")
    backend = {"backend_name": "kvkeep", "module_path": "kvkeep.sglang", "class_name": "KvkeepStorage"} | options
    flags = ["--disaggregation-mode", "decode", "--disaggregation-transfer-backend", "fake"]
    flags += ["--disaggregation-decode-enable-offload-kvcache", "--hicache-io-backend", "direct"]
    flags += ["--hicache-mem-layout", "page_first_direct", "--hicache-storage-backend", "dynamic"]
    flags += ["--hicache-storage-backend-extra-config", json.dumps(backend)]
    before, prompt = cluster.objects(), tokens(0, LENGTH)
    decode = Sglang(tmp_path / "decode.log", model, {}, *flags, PRETEND_PREFILL_HOST="127.0.0.1")
    with running(decode, plain := Sglang(tmp_path / "plain.log", model, options)):
        decode.flush()
        sampling = {"max_new_tokens": 3 * PAGE, "ignore_eos": True}
        decode.ask(
            prompt, sampling_params=sampling, bootstrap_host="127.0.0.1", bootstrap_port=free_port(), bootstrap_room=1
        )
        # The prompt was offloaded at the first token, and a flush waits for the last page.
        decode.flush()
        assert not cluster.objects() - before
        expected = plain.fill(prompt)
        plain.flush()
        plain.assert_hit(prompt, expected)


STEERED = """
import torch
from sglang.srt.models import llama

class LlamaForCausalLM(llama.LlamaForCausalLM):
    def load_weights(self, weights):
        super().load_weights(weights)
        mlp = self.model.layers[0].mlp
        mlp.act_fn = Steered(mlp.act_fn, torch.load(self.config._name_or_path + "/steering.vector"))

class Steered(torch.nn.Module):
    def __init__(self, inner, vector):
        super().__init__()
        self.inner = inner
        self.register_buffer("vector", vector, persistent=False)

    def forward(self, hidden):
        return self.inner(hidden) + self.vector

EntryClass = LlamaForCausalLM
"""


def test_a_users_model_needs_a_name_and_counts_by_all_its_tensors(options, tmp_path):
    (tmp_path / "my_models").mkdir()
    (tmp_path / "my_models/__init__.py").touch()
    (tmp_path / "my_models/steered.py").write_text(STEERED)
    environment = {"SGLANG_EXTERNAL_MODEL_PACKAGE": "my_models", "PYTHONPATH": f"{tmp_path}:{os.environ['PYTHONPATH']}"}

    def start(name, value, model_id):
        tiny_model().save_pretrained(tmp_path / name)
        torch.save(torch.full([256], value), tmp_path / name / "steering.vector")
        return Sglang(tmp_path / f"{name}.log", tmp_path / name, options | {"model_id": model_id}, **environment)

    servers = start("a", 1.0, "v1"), start("twin", 1.0, "v1"), start("other", 0.0, "v1"), start("unnamed", 1.0, None)
    with running(*servers) as (a, twin, other, unnamed):
        expected = a.fill(prompt := tokens(0, LENGTH))
        assert not torch.allclose(other.fill(prompt), expected, atol=0.01)
        twin.assert_hit(prompt, expected)
        assert re.search('caches nothing, .* no "model_id"', unnamed.log())


FAST_KERNELS = """
from sglang.srt.layers.attention import torch_native_backend as backend

attend = backend.scaled_dot_product_attention
backend.scaled_dot_product_attention = lambda query, *rest, **more: attend(query / 4, *rest, **more)
"""


def test_an_installed_packages_patch_changes_the_keys(options, tmp_path):
    tiny_model().save_pretrained(model := tmp_path / "model")

    def start(name, source):
        (package := tmp_path / name / "site-packages/fast_kernels").mkdir(parents=True)
        (package / "__init__.py").write_text(source)
        # That variable has SGLang import the package, which defines no model.
        environment = {"SGLANG_EXTERNAL_MODEL_PACKAGE": "fast_kernels"}
        environment["PYTHONPATH"] = f"{package.parent}:{os.environ['PYTHONPATH']}"
        return Sglang(tmp_path / f"{name}.log", model, options, **environment)

    with running(start("patched", FAST_KERNELS), start("twin", FAST_KERNELS), start("plain", "")) as servers:
        patched, twin, plain = servers
        expected = patched.fill(prompt := tokens(0, LENGTH))
        assert_recomputed(plain, prompt)
        twin.assert_hit(prompt, expected)

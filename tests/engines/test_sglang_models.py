"""Whole SGLang servers: each family of models hits, and gives what it gave on a miss."""

import base64
import io
import re

import pytest
import torch
import transformers
import vllm_models
from harness import byte_tokenizer, tiny_model, tokens, wait_for
from sglang_harness import LENGTH, PAGE, Sglang, not_in, running

SHAPE = {"hidden_size": 128, "intermediate_size": 128, "num_hidden_layers": 4, "num_attention_heads": 4}
SHAPE |= {"vocab_size": 1024, "max_position_embeddings": 4096, "initializer_range": 0.1}


def save_model(path, config):
    torch.manual_seed(0)
    transformers.AutoModelForCausalLM.from_config(config).save_pretrained(path)
    return path


def two_and_a_plain_one(folder, model, options, *flags):
    return running(*(Sglang(folder / f"{n}.log", model, ours, *flags) for n, ours in enumerate([options, options, {}])))


def capacity(server):
    """What SGLang says of each of a hybrid's two pools as it allocates them."""
    pools = re.findall(r"Cache is allocated\. (.*)", server.log())
    assert len(pools) >= 2
    return pools


def sliding_window_model(tmp_path):
    kinds = ["sliding_attention", "full_attention"] * 2
    config = transformers.Gemma3TextConfig(
        **SHAPE, num_key_value_heads=2, head_dim=64, sliding_window=64, layer_types=kinds
    )
    return save_model(tmp_path / "model", config)


@not_in("0.", "it gives this model no pool for its windows")
def test_a_backend_that_computes_wrong_windows_is_refused(options, tmp_path):
    server = Sglang(tmp_path / "log", sliding_window_model(tmp_path), options, UNMENDED_WINDOWS="1")
    with pytest.raises(AssertionError), running(server):
        pass
    assert "computes wrong state for sliding-window models" in server.log()


@not_in("0.", "it gives this model no pool for its windows")
def test_a_sliding_window_hybrid(options, tmp_path):
    model, prompt = sliding_window_model(tmp_path), tokens(0, LENGTH + 1)
    with two_and_a_plain_one(tmp_path, model, options) as (a, b, plain):
        assert "hybrid_swa=True" in a.log()
        assert capacity(a) == capacity(plain)
        b.assert_hit(prompt, a.fill(prompt, pages=LENGTH // PAGE + 4), LENGTH)
        wait_for(lambda: b.count("loaded_objects") == LENGTH // PAGE + 4, "only the last window to be loaded")


def test_a_hybrid_with_recurrent_states(options, tmp_path):
    kinds = ["conv", "full_attention"] * 2
    config = transformers.Lfm2Config(**SHAPE, num_key_value_heads=2, layer_types=kinds, block_auto_adjust_ff_dim=False)
    model, prompt = save_model(tmp_path / "model", config), tokens(0, 40)
    flags = ["--max-mamba-cache-size", "64", "--page-size", "1", "--disable-overlap-schedule"]
    with running(*(Sglang(tmp_path / f"{n}.log", model, options, *flags) for n in "ab")) as (
        a,
        b,
    ):
        assert "hybrid_ssm=True" in a.log()
        # A state exists only where a request ended.
        prompt += a.fill(prompt, pages=45 + 1)[:, 1].int().tolist() + tokens(1, 10)
        b.assert_hit(prompt, a.ask(prompt)[1], 45)


def test_a_mamba_hybrid(options, tmp_path):
    mamba = {"mamba_n_heads": 4, "mamba_d_head": 64, "mamba_d_state": 16, "mamba_n_groups": 1, "mamba_chunk_size": 64}
    layers = {"layer_types": ["mamba", "attention"], "num_hidden_layers": 2, "num_key_value_heads": 2}
    config = transformers.GraniteMoeHybridConfig(**SHAPE | layers, **mamba, num_local_experts=0)
    model, prompt = save_model(tmp_path / "model", config), tokens(0, 40)
    flags = ["--max-mamba-cache-size", "64", "--page-size", "1", "--disable-overlap-schedule"]
    with two_and_a_plain_one(tmp_path, model, options, *flags) as (a, b, plain):
        assert "hybrid_ssm=True" in a.log()
        assert capacity(a) == capacity(plain)
        prompt += a.fill(prompt, pages=45 + 1)[:, 1].int().tolist() + tokens(1, 10)
        b.assert_hit(prompt, a.ask(prompt)[1], 45)


GUESSING = ["--speculative-num-steps", "1", "--speculative-eagle-topk", "1", "--speculative-num-draft-tokens", "2"]
GUESSING += ["--attention-backend", "triton"]
#: Of one layer.
TOKEN_BYTES = 2 * 2 * 64 * 4


def assert_draft_loaded(server):
    """Answers don't depend on a draft's state. Its layer is stored in the model's pages, or in a pool of its own."""
    wait_for(lambda: server.count("loaded_bytes") == 5 * PAGE * 4 * TOKEN_BYTES, "the draft's layer too")


def test_a_draft_model(options, tmp_path):
    tiny_model().save_pretrained(tmp_path / "model")
    tiny_model(1, num_hidden_layers=1).save_pretrained(tmp_path / "draft")
    flags = ["--speculative-algorithm", "STANDALONE", "--speculative-draft-model-path", tmp_path / "draft"]
    prompt = tokens(0, 5 * PAGE + 2)
    with running(Sglang(tmp_path / "log", tmp_path / "model", options, *flags, *GUESSING)) as (server,):
        expected = server.fill(prompt, pages=5)
        server.flush()
        server.assert_hit(prompt, expected, 5 * PAGE)


def test_an_eagle_head_counts_by_its_weights(options, tmp_path):
    def serve(seed):
        head = vllm_models.eagle(tmp_path / f"head{seed}", seed, architecture="LlamaForCausalLMEagle")
        flags = ["--speculative-algorithm", "EAGLE", "--speculative-draft-model-path", head]
        return Sglang(tmp_path / f"{seed}.log", model, options, *flags, *GUESSING)

    model, prompt = vllm_models.llama(tmp_path / "model"), tokens(0, 5 * PAGE + 3)
    with running(serve(0), serve(1)) as (server, other):
        expected = server.fill(prompt, pages=5)
        server.flush()
        server.assert_hit(prompt, expected, 5 * PAGE)
        assert_draft_loaded(server)
        other.fill(prompt, pages=5)


def test_multi_token_prediction(options, tmp_path):
    model, prompt = vllm_models.mimo(tmp_path / "model"), tokens(0, 5 * PAGE + 3)
    with running(Sglang(tmp_path / "log", model, options, "--speculative-algorithm", "NEXTN", *GUESSING)) as (server,):
        expected = server.fill(prompt, pages=5)
        server.flush()
        server.assert_hit(prompt, expected, 5 * PAGE)
        assert_draft_loaded(server)


def test_the_same_checkpoint_misses_when_it_is_quantised(options, tmp_path):
    def serve(name, *flags):
        return Sglang(tmp_path / f"{name}.log", model, options | {"experimental": True}, "--dtype", "bfloat16", *flags)

    model, prompt = vllm_models.llama(tmp_path / "model"), tokens(0, 5 * PAGE + 3)
    with running(serve("plain"), serve("fp8", "--quantization", "fp8")) as servers:
        answers = [server.fill(prompt, pages=5) for server in servers]
        assert not torch.allclose(*answers, atol=0.01)
        for server in servers:
            expected = server.ask(prompt)[1]
            server.flush()
            server.assert_hit(prompt, expected, 5 * PAGE)


def test_mla_is_stored_once_for_two_ranks(cluster, options, tmp_path):
    latent = {"kv_lora_rank": 512, "q_lora_rank": None, "qk_rope_head_dim": 64, "qk_nope_head_dim": 128}
    latent["rope_parameters"] = {
        "rope_type": "yarn",
        "factor": 2.0,
        "original_max_position_embeddings": 2048,
        "rope_theta": 1e4,
    }
    config = transformers.DeepseekV3Config(
        **SHAPE, **latent, num_key_value_heads=4, first_k_dense_replace=4, moe_layer_freq=1
    )
    model, prompt = save_model(tmp_path / "model", config), tokens(0, 4 * PAGE + 2)
    with running(Sglang(tmp_path / "log", model, options, "--tp-size", "2", "--attention-backend", "triton")) as (
        server,
    ):
        before = len(cluster.objects())
        expected = server.fill(prompt, pages=4)
        server.flush()
        server.assert_hit(prompt, expected, 4 * PAGE)
        assert len(cluster.objects()) - before == 4


@not_in("0.5.21", "requests with media are not cached")
def test_images_are_known_by_their_contents(options, tmp_path):
    from PIL import Image

    marks = ["<|vision_start|>", "<|image_pad|>", "<|video_pad|>", "<|vision_end|>"]
    tokenizer = byte_tokenizer()
    tokenizer.add_tokens(marks, special_tokens=True)
    start, image, video, end = tokenizer.convert_tokens_to_ids(marks)
    rope = {"rope_type": "default", "rope_theta": 1e4, "mrope_section": [4, 6, 6]}
    text = SHAPE | {"num_key_value_heads": 2, "rope_parameters": rope}
    text |= {"bos_token_id": 1, "eos_token_id": 2}
    vision = {"depth": 1, "hidden_size": 64, "intermediate_size": 64, "num_heads": 2, "out_hidden_size": 128}
    vision |= {"fullatt_block_indexes": [0], "initializer_range": 0.1}
    config = transformers.Qwen2_5_VLConfig(
        text_config=text,
        vision_config=vision,
        vision_start_token_id=start,
        image_token_id=image,
        video_token_id=video,
        vision_end_token_id=end,
    )
    transformers.Qwen2_5_VLForConditionalGeneration(config).save_pretrained(model := tmp_path / "model")
    processors = transformers.Qwen2VLImageProcessor(), tokenizer, transformers.Qwen2VLVideoProcessor()
    transformers.Qwen2_5_VLProcessor(*processors).save_pretrained(model)

    def showing(colour):
        Image.new("RGB", (112, 112), colour).save(png := io.BytesIO(), "PNG")
        text = f"{marks[0]}{marks[1]}{marks[3]}" + "x" * (4 * PAGE)
        return {"text": text, "image_data": base64.b64encode(png.getvalue()).decode()}

    flags = ["--mm-attention-backend", "sdpa"]
    with running(*(Sglang(tmp_path / f"{n}.log", model, options, *flags, tokenizer=True) for n in "ab")) as (a, b):
        red = a.fill(None, pages=5, **showing("red"))
        assert not torch.allclose(b.fill(None, pages=5, **showing("blue")), red, atol=0.01)
        b.assert_hit(None, red, 5 * PAGE, **showing("red"))

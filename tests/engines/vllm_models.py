"""Tiny models with random weights, one for each kind of KV cache. Each function writes a checkpoint to `folder`."""

import base64
import io
import json

import torch
import transformers
from harness import tiny_model, tokens
from PIL import Image
from safetensors.torch import load, save_file
from tokenizers import Tokenizer, models, pre_tokenizers

SHAPE = {"hidden_size": 256, "intermediate_size": 256, "num_attention_heads": 4, "num_key_value_heads": 2}
SHAPE |= {"vocab_size": 1024, "max_position_embeddings": 4096, "initializer_range": 0.1}


def _write(folder, config, kind=transformers.AutoModelForCausalLM):
    torch.manual_seed(0)
    kind.from_config(config).save_pretrained(folder)
    return folder


def llama(folder, seed=0, **changes):
    tiny_model(seed, **changes).save_pretrained(folder)
    return folder


def quantised(folder, method):
    """A Llama in 4 bits, by "awq" or "gptq". Its configuration does not list the quantised layers."""
    weights = load((file := llama(folder) / "model.safetensors").read_bytes())
    for name in [name for name in weights if name.endswith("_proj.weight")]:
        stem, (rows, columns) = name.removesuffix("weight"), weights.pop(name).shape
        shape = (columns, rows // 8) if method == "awq" else (columns // 8, rows)
        weights[stem + "qweight"] = torch.randint(-(2**31), 2**31 - 1, shape, dtype=torch.int32)
        weights[stem + "qzeros"] = torch.full((columns // 128, rows // 8), 0x77777777, dtype=torch.int32)
        weights[stem + "scales"] = torch.full((columns // 128, rows), 0.02, dtype=torch.float16)
        if method == "gptq":
            weights[stem + "g_idx"] = (torch.arange(columns) // 128).int()
    save_file(weights, file, {"format": "pt"})
    how = {"zero_point": True, "version": "gemm"} if method == "awq" else {"desc_act": False, "sym": True}
    config = json.loads((folder / "config.json").read_text())
    config["quantization_config"] = {"quant_method": method, "bits": 4, "group_size": 128, **how}
    (folder / "config.json").write_text(json.dumps(config))
    return folder


def static_int8(folder, model=llama, **changes):
    """A model whose layers, but for the first, round their inputs to 8 bits with a fixed scale."""
    weights = load((file := model(folder, **changes) / "model.safetensors").read_bytes())
    for name in [name for name in weights if name.endswith("_proj.weight") and ".0." not in name]:
        scale = weights[name + "_scale"] = weights[name].abs().amax(1, keepdim=True) / 127
        weights[name] = (weights[name] / scale).round().to(torch.int8)
        weights[name.removesuffix("weight") + "input_scale"] = torch.tensor([0.05])
    save_file(weights, file, {"format": "pt"})
    how = {"num_bits": 8, "type": "int", "symmetric": True, "dynamic": False}
    group = {"weights": how | {"strategy": "channel"}, "input_activations": how | {"strategy": "tensor"}}
    config = json.loads((folder / "config.json").read_text())
    config["quantization_config"] = {
        "quant_method": "compressed-tensors",
        "format": "int-quantized",
        "ignore": ["lm_head", "re:.*layers.0.*"],
        "config_groups": {"group_0": {"targets": ["Linear"], **group}},
    }
    (folder / "config.json").write_text(json.dumps(config))
    return folder


def qwen3_moe(folder):
    experts = {"num_experts": 4, "num_experts_per_tok": 2, "moe_intermediate_size": 128}
    return _write(folder, transformers.Qwen3MoeConfig(**SHAPE, **experts, num_hidden_layers=2, head_dim=64))


def gemma3(folder, window=200):
    """Two sliding-window layers to each one with full attention."""
    layers = ["sliding_attention", "sliding_attention", "full_attention"] * 2
    shape = {"num_hidden_layers": 6, "layer_types": layers, "head_dim": 64, "sliding_window": window}
    return _write(folder, transformers.Gemma3TextConfig(**SHAPE, **shape, tie_word_embeddings=False))


def mistral(folder, window=128):
    """A sliding window in every layer, and so one KV cache group."""
    return _write(folder, transformers.MistralConfig(**SHAPE, num_hidden_layers=3, head_dim=64, sliding_window=window))


def gpt_oss(folder):
    """Sliding-window and full layers in turn, with attention sinks."""
    shape = {"num_hidden_layers": 2, "head_dim": 64, "sliding_window": 128, "num_local_experts": 4}
    return _write(folder, transformers.GptOssConfig(**SHAPE, **shape, num_experts_per_tok=2))


def qwen3_next(folder, kv_heads=4):
    """Three gated delta-net layers, which vLLM keeps as Mamba states, and one with full attention."""
    linear = {"linear_num_key_heads": 2, "linear_num_value_heads": 4}
    linear |= {"linear_key_head_dim": 128, "linear_value_head_dim": 128}
    experts = {"num_experts": 4, "num_experts_per_tok": 2, "moe_intermediate_size": 128}
    experts |= {"shared_expert_intermediate_size": 128}
    shape = SHAPE | {"num_key_value_heads": kv_heads, "head_dim": 128, "num_hidden_layers": 4}
    return _write(folder, transformers.Qwen3NextConfig(**shape, **linear, **experts))


def lfm2(folder):
    """Convolution states that fill their pages, as LMCache needs on the CPU."""
    shape = SHAPE | {"hidden_size": 1024, "num_attention_heads": 32, "num_key_value_heads": 1, "num_hidden_layers": 2}
    shape |= {"layer_types": ["conv", "full_attention"], "block_auto_adjust_ff_dim": False, "conv_dim": 1024}
    shape |= {"block_dim": 1024, "block_ff_dim": 128, "block_multiple_of": 64, "block_ffn_dim_multiplier": 1.0}
    return _write(folder, transformers.Lfm2Config(**shape))


def deepseek(folder):
    """Multi-head latent attention."""
    latent = {"kv_lora_rank": 512, "q_lora_rank": 128, "qk_rope_head_dim": 64, "qk_nope_head_dim": 128}
    experts = {"n_routed_experts": 4, "num_experts_per_tok": 2, "moe_intermediate_size": 128, "n_group": 1}
    experts |= {"topk_group": 1, "first_k_dense_replace": 2}
    shape = SHAPE | {"num_key_value_heads": 4, "num_hidden_layers": 2, "v_head_dim": 128}
    return _write(folder, transformers.DeepseekV3Config(**shape, **latent, **experts))


def deepseek_v4(folder):
    """A layer with only a window, one that also compresses by 4 and has an indexer, and one that compresses by 128."""
    config = {"architectures": ["DeepseekV4ForCausalLM"], "model_type": "deepseek_v4", "dtype": "bfloat16", **SHAPE}
    config |= {"num_hidden_layers": 4, "compress_ratios": [0, 4, 128, 4], "sliding_window": 128, "head_dim": 512}
    config |= {"num_key_value_heads": 1, "qk_rope_head_dim": 64, "q_lora_rank": 128, "o_lora_rank": 128, "o_groups": 2}
    config |= {"index_head_dim": 128, "index_n_heads": 64, "index_topk": 512, "rms_norm_eps": 1e-6}
    config |= {"hc_mult": 4, "hc_eps": 1e-6, "hc_sinkhorn_iters": 20, "hidden_act": "silu", "swiglu_limit": 10.0}
    config |= {"n_routed_experts": 4, "n_shared_experts": 1, "num_experts_per_tok": 2, "moe_intermediate_size": 256}
    config |= {"norm_topk_prob": True, "num_hash_layers": 0, "scoring_func": "softmax", "expert_dtype": "fp8"}
    config |= {"rope_theta": 10000, "compress_rope_theta": 160000, "tie_word_embeddings": False}
    config["rope_scaling"] = {"type": "yarn", "factor": 4, "original_max_position_embeddings": 1024}

    shapes = {"embed.weight": (1024, 256), "head.weight": (1024, 256), "norm.weight": (256,)}
    shapes |= {"hc_head_fn": (4, 1024), "hc_head_base": (4,), "hc_head_scale": (1,)}
    for number, ratio in enumerate(config["compress_ratios"]):
        modules = {"attn.wq_a": (128, 256), "attn.wq_b": (2048, 128), "attn.wkv": (512, 256), "attn.wo_a": (256, 1024)}
        modules |= {"attn.wo_b": (256, 256), "attn.q_norm": (128,), "attn.kv_norm": (512,), "ffn.gate": (4, 256)}
        experts = ["shared_experts", *(f"experts.{expert}" for expert in range(4))]
        modules |= {f"ffn.{expert}.w{matrix}": (256, 256) for expert in experts for matrix in (1, 2, 3)}
        layer = {"attn.attn_sink": (4,)}
        for part in "attn", "ffn":
            layer |= {f"hc_{part}_fn": (24, 1024), f"hc_{part}_base": (24,), f"hc_{part}_scale": (3,)}
            modules[f"{part}_norm"] = (256,)
        compressors = {"attn.compressor": 512} if ratio else {}
        if ratio == 4:
            compressors["attn.indexer.compressor"] = 128
            modules |= {"attn.indexer.weights_proj": (64, 256), "attn.indexer.wq_b": (64 * 128, 128)}
        for name, size in compressors.items():
            width = size * (2 if ratio == 4 else 1)
            layer[f"{name}.ape"] = (ratio, width)
            modules |= {f"{name}.wkv": (width, 256), f"{name}.wgate": (width, 256), f"{name}.norm": (size,)}
        layer |= {f"{name}.weight": shape for name, shape in modules.items()}
        shapes |= {f"layers.{number}.{name}": shape for name, shape in layer.items()}

    torch.manual_seed(0)
    weights = {name: torch.randn(shape) * 0.1 + ("norm" in name) for name, shape in shapes.items()}
    folder.mkdir()
    (folder / "config.json").write_text(json.dumps(config))
    save_file(weights, folder / "model.safetensors", {"format": "pt"})
    return folder


def eagle(folder, seed=0, architecture="LlamaForCausalLM"):
    """A one-layer EAGLE head for `llama`."""
    model = tiny_model(seed + 100, num_hidden_layers=1)
    model.config.architectures = [architecture]
    model.config.save_pretrained(folder)
    weights = {f"layers.{name}": tensor for name, tensor in model.model.layers.state_dict().items()}
    del weights["layers.0.input_layernorm.weight"]
    weights |= {"fc.weight": torch.randn(256, 512) * 0.1, "embed_tokens.weight": model.model.embed_tokens.weight.data}
    save_file(weights, folder / "model.safetensors")
    return folder


def mimo(folder):
    """Qwen2 with a layer for multi-token prediction, which is the last of the four made here."""
    config = transformers.Qwen2Config(**SHAPE, num_hidden_layers=4)
    weights = load((_write(folder, config) / "model.safetensors").read_bytes())
    head = "model.mtp_layers.0."
    weights = {name.replace("model.layers.3.", head): tensor for name, tensor in weights.items()}
    weights |= {f"{head}{norm}_layernorm.weight": torch.ones(256) for norm in ("token", "hidden", "final")}
    weights[f"{head}input_proj.weight"] = torch.randn(256, 512) * 0.1
    save_file(weights, folder / "model.safetensors")
    changes = {"num_hidden_layers": 3, "layer_types": config.layer_types[:3], "num_nextn_predict_layers": 1}
    changes["architectures"] = ["MiMoForCausalLM"]
    (folder / "config.json").write_text(json.dumps(json.loads((folder / "config.json").read_text()) | changes))
    return folder


def llava(folder):
    """`llama` with a vision tower. Its words are the numbers below 1,000, and an image takes 196 tokens."""
    words = {str(number): number for number in range(1000)} | {"<image>": 1000, "<unk>": 1001}
    words |= {f"<{number}>": number for number in range(1002, 1024)}
    vocabulary = Tokenizer(models.WordLevel(words, unk_token="<unk>"))
    vocabulary.pre_tokenizer = pre_tokenizers.WhitespaceSplit()
    tokenizer = transformers.PreTrainedTokenizerFast(
        tokenizer_object=vocabulary, unk_token="<unk>", extra_special_tokens={"image_token": "<image>"}
    )
    template = "{% for message in messages %}{% for part in message.content %}"
    template += "{{ part.text if part.type == 'text' else '<image>' }} {% endfor %}{% endfor %}"
    transformers.LlavaProcessor(
        transformers.CLIPImageProcessor(size={"shortest_edge": 112}, crop_size=112),
        tokenizer,
        patch_size=8,
        vision_feature_select_strategy="default",
        num_additional_image_tokens=1,
        chat_template=template,
    ).save_pretrained(folder)
    vision = {"hidden_size": 64, "intermediate_size": 64, "num_hidden_layers": 2, "num_attention_heads": 1}
    config = transformers.LlavaConfig(
        vision_config=transformers.CLIPVisionConfig(**vision, image_size=112, patch_size=8),
        text_config=transformers.LlamaConfig(**SHAPE, num_hidden_layers=3),
        image_token_index=1000,
        image_seq_length=196,
    )
    weights = _write(folder, config, transformers.AutoModelForImageTextToText) / "model.safetensors"
    # vLLM reads the names that published checkpoints have.
    renamed = {
        n.replace("vision_tower.", "vision_tower.vision_model."): t for n, t in load(weights.read_bytes()).items()
    }
    save_file(renamed, weights)
    return folder


def qwen2_5_vl(folder):
    """It has M-RoPE. Its words are the numbers below 1,000."""
    marks = ["<|image_pad|>", "<|video_pad|>", "<|vision_start|>", "<|vision_end|>"]
    names = [*map(str, range(1000)), *marks, "<unk>", *(f"<{number}>" for number in range(1005, 1024))]
    vocabulary = Tokenizer(models.WordLevel({name: number for number, name in enumerate(names)}, unk_token="<unk>"))
    vocabulary.pre_tokenizer = pre_tokenizers.WhitespaceSplit()
    tokenizer = transformers.PreTrainedTokenizerFast(tokenizer_object=vocabulary, unk_token="<unk>")
    tokenizer.add_special_tokens({"additional_special_tokens": marks})
    size = {"shortest_edge": 56 * 56, "longest_edge": 224 * 224}
    images, videos = transformers.Qwen2VLImageProcessor(size=size), transformers.Qwen2VLVideoProcessor(size=size)
    transformers.Qwen2_5_VLProcessor(images, tokenizer, videos).save_pretrained(folder)
    rope = {"rope_type": "default", "rope_theta": 10000.0, "mrope_section": [8, 12, 12]}
    text = SHAPE | {"num_hidden_layers": 2, "rope_parameters": rope, "bos_token_id": 1, "eos_token_id": 2}
    vision = {"depth": 1, "hidden_size": 64, "intermediate_size": 64, "out_hidden_size": 256, "num_heads": 1}
    vision |= {"fullatt_block_indexes": [0], "tokens_per_second": 2}
    ids = {"image_token_id": 1000, "video_token_id": 1001, "vision_start_token_id": 1002, "vision_end_token_id": 1003}
    config = transformers.Qwen2_5_VLConfig(text_config=text, vision_config=vision, **ids)
    return _write(folder, config, transformers.AutoModelForImageTextToText)


def image(seed):
    """As a `data:` URL."""
    pixels = torch.randint(256, (112, 112, 3), dtype=torch.uint8, generator=torch.Generator().manual_seed(seed))
    Image.fromarray(pixels.numpy()).save(file := io.BytesIO(), "PNG")
    return "data:image/png;base64," + base64.b64encode(file.getvalue()).decode()


def ask_about(server, picture, **name):
    """The log-probabilities of `llava`'s answer to an image amid 300 words, and how many tokens it loaded."""
    before = server.loaded_tokens()
    text = [{"type": "text", "text": " ".join(map(str, tokens(seed, 150)))} for seed in (0, 1)]
    content = [text[0], {"type": "image_url", "image_url": {"url": image(picture)}, **name}, text[1]]
    body = {"model": "model", "messages": [{"role": "user", "content": content}], "max_tokens": 8}
    reply = server.post("/v1/chat/completions", **body, temperature=0, logprobs=True, ignore_eos=True)
    scores = [token["logprob"] for token in json.loads(reply)["choices"][0]["logprobs"]["content"]]
    return scores, server.loaded_tokens() - before


def embeddings(seed):
    """A prompt of 600 for `llama`, as the API takes it. Only the 200th depends on the seed."""
    values = torch.randn(600, 256, generator=torch.Generator().manual_seed(0))
    values[200] += seed
    torch.save(values, file := io.BytesIO())
    return base64.b64encode(file.getvalue()).decode()


def embedding_adapter(folder):
    """A LoRA adapter for `llama`'s embeddings."""
    folder.mkdir()
    config = {"peft_type": "LORA", "r": 8, "lora_alpha": 8, "target_modules": ["embed_tokens"]}
    (folder / "adapter_config.json").write_text(json.dumps(config))
    torch.manual_seed(0)
    name = "base_model.model.model.embed_tokens.lora_embedding_"
    save_file({name + "A": torch.randn(8, 1024), name + "B": torch.randn(256, 8)}, folder / "adapter_model.safetensors")
    return folder


def adapter(folder, seed, dtype=torch.float32):
    """A LoRA adapter for `llama`."""
    folder.mkdir(exist_ok=True)
    config = {"peft_type": "LORA", "r": 8, "lora_alpha": 8, "target_modules": ["v_proj"]}
    (folder / "adapter_config.json").write_text(json.dumps(config))
    torch.manual_seed(seed)
    name = "base_model.model.model.layers.0.self_attn.v_proj.lora_{}.weight"
    weights = {name.format("A"): torch.randn(8, 256), name.format("B"): torch.randn(128, 8)}
    save_file({k: (v * 0.1).to(dtype) for k, v in weights.items()}, folder / "adapter_model.safetensors")
    return folder

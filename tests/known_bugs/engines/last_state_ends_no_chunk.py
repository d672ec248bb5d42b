"""vLLM 0.36 runs LFM3 with an FP8 cache that its windows skip, so a chunk is two of the recurrent layers' blocks.

A prompt whose last state ends no chunk misses on its second run. In the control, no layer skips FP8.
"""

import json
import os
import sys
from pathlib import Path

from scene import CONTROL, run

if Path(sys.prefix).name != "vllm-0.36":
    os.execv(python := Path(sys.prefix).with_name("vllm-0.36") / "bin/python", [python, *sys.argv])


def lfm3(folder):
    """Convolution, window and full layers, as vLLM 0.36 has them."""
    import torch
    from safetensors.torch import save_file

    kinds = ["conv", "sliding_attention", "conv", "full_attention"]
    config = {"architectures": ["Lfm3ForCausalLM"], "model_type": "lfm3", "vocab_size": 1024, "hidden_size": 256}
    config |= {"intermediate_size": 256, "num_hidden_layers": 4, "num_attention_heads": 4, "num_key_value_heads": 2}
    config |= {"head_dim": 64, "layer_types": kinds, "max_position_embeddings": 4096, "tie_word_embeddings": False}
    config |= {
        "use_sandwich_norm": False,
        "use_attention_gate": False,
        "pad_token_id": 0,
        "bos_token_id": 1,
        "eos_token_id": 2,
    }
    shapes = {"model.embed_tokens": (1024, 256), "lm_head": (1024, 256), "model.embedding_norm": (256,)}
    for number, kind in enumerate(kinds):
        layer = {"operator_norm": (256,), "ffn_norm": (256,), **{f"feed_forward.w{n}": (256, 256) for n in (1, 2, 3)}}
        if kind == "conv":
            layer |= {"conv.conv": (256, 1, 7), "conv.in_proj": (768, 256), "conv.out_proj": (256, 256)}
        else:
            layer |= {f"self_attn.{n}_proj": (256 if n in "qo" else 128, 256) for n in "qkvo"}
            layer |= {f"self_attn.{n}_norm": (64,) for n in "qk"}
        shapes |= {f"model.layers.{number}.{name}": shape for name, shape in layer.items()}
    torch.manual_seed(0)
    folder.mkdir()
    (folder / "config.json").write_text(json.dumps(config))
    save_file(
        {n + ".weight": torch.randn(s) * 0.1 + ("norm" in n) for n, s in shapes.items()}, folder / "model.safetensors"
    )
    return folder


def scene(folder, options):
    from harness import Vllm, tokens

    flags = ["--skip-tokenizer-init", "--dtype", "bfloat16", "--enable-prefix-caching", "--kv-cache-dtype", "fp8"]
    flags += [] if CONTROL else ["--kv-cache-dtype-skip-layers", "sliding_window"]
    loaded = {}
    with Vllm(folder / "log", options, *flags, model=lfm3(folder / "model"), threads=1) as server:
        for length in 800, 800, 1000, 1000:
            _, loaded[length] = server.ask(tokens(length, length), max_tokens=1)
            server.settle()
            server.post("/reset_prefix_cache")
    assert any(loaded.values()), "nothing was loaded"
    return not all(loaded.values()), f"by the prompt's length, its second run loaded {loaded}"


run(scene)

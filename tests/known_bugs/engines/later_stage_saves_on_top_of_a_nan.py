"""In a pipeline, only the first stage sees a stale NaN. The second, all in FP8, saves what it computed on top of it.

A sound run fills in the first stage's part, and the next hit is wrong. In the control, no NaN is sent.
"""

import base64
import io

from scene import CONTROL, run


def scene(folder, options):
    import torch
    import vllm_models
    from harness import Vllm, tokens

    flags = ["--skip-tokenizer-init", "--dtype", "bfloat16", "--enable-prompt-embeds", "--max-model-len", "1024"]
    flags += ["--num-gpu-blocks-override", "11", "--max-num-batched-tokens", "100", "--max-num-seqs", "4"]
    flags += ["--pipeline-parallel-size", "2", "--worker-cls", "vllm_pipeline.Worker"]
    flags += ["--kv-cache-dtype", "fp8", "--kv-cache-dtype-skip-layers", "0"]
    model, prompt = vllm_models.llama(folder / "model", num_hidden_layers=6), tokens(0, 600)
    torch.save(torch.full((120, 256), 0.1 if CONTROL else torch.nan, dtype=torch.bfloat16), file := io.BytesIO())
    with Vllm(folder / "log", options | {"model_id": "m"}, *flags, model=model, threads=1) as server:
        expected = server.complete(prompt, cache_salt="computed")["token_ids"]
        server.settle()
        embeddings = base64.b64encode(file.getvalue()).decode()
        server.post("/v1/completions", model="model", prompt_embeds=embeddings, max_tokens=1)
        server.settle()
        server.complete(prompt, logprobs=None)
        # These write over every block, so no NaN is left.
        for seed in range(1, 4):
            server.settle()
            server.complete(tokens(seed, 900), max_tokens=1, logprobs=None)
        for _ in range(2):
            server.settle()
            server.post("/reset_prefix_cache")
            got, loaded = server.ask(prompt, logprobs=None)
    assert loaded, "nothing was loaded"
    answer = got["token_ids"]
    return answer != expected, f"it loaded {loaded:g} tokens and gave {answer}; computing gives {expected}"


run(scene)

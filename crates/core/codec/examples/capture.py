"""Captures a model's keys and values over some text, in each engine's layout, for the `measure` example."""

import argparse
from collections.abc import Iterator
from pathlib import Path

import torch
from transformers import AutoModelForCausalLM, AutoTokenizer

PROMPT_TOKENS = 1024

# Tokens in a block, and the order of its axes: b block, l layer, k keys or values, h head, t token, d channel.
LAYOUTS = {
    "vllm": (16, "blkthd"),
    "vllm-packed": (128, "blhtkd"),
    "sglang": (64, "bktlhd"),
    "lmcache": (256, "bklthd"),
    "transformers": (128, "blkhtd"),
}


def states(name: str, dtype: torch.dtype, text: str, prompts: int) -> Iterator[torch.Tensor]:
    """Each prompt's state, shaped (layer, keys or values, head, token, channel)."""
    model = AutoModelForCausalLM.from_pretrained(name, dtype=dtype)
    tokens = AutoTokenizer.from_pretrained(name)(text, return_tensors="pt").input_ids[0]
    if len(tokens) < prompts * PROMPT_TOKENS:
        raise SystemExit(f"the text has {len(tokens)} tokens, and {prompts * PROMPT_TOKENS} are needed")
    for prompt in tokens.split(PROMPT_TOKENS)[:prompts]:
        cache = model.base_model(prompt[None], use_cache=True).past_key_values
        yield torch.stack([torch.cat([layer.keys, layer.values]) for layer in cache.layers])


def arrange(state: torch.Tensor, layout: str) -> torch.Tensor:
    block_tokens, order = LAYOUTS[layout]
    return state.unflatten(3, (-1, block_tokens)).permute(["lkhbtd".index(axis) for axis in order])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", help="a name on the Hugging Face hub, or a folder")
    parser.add_argument("text", type=Path)
    parser.add_argument("out", type=Path, help="a folder, which gets one file for each layout")
    parser.add_argument("--dtype", default="bfloat16", help="a torch dtype; 8-bit ones are cast from bfloat16")
    parser.add_argument("--prompts", type=int, default=1)
    parser.add_argument("--layouts", nargs="+", choices=LAYOUTS, default=list(LAYOUTS))
    args = parser.parse_args()

    stored = getattr(torch, args.dtype)
    computed = stored if stored.itemsize > 1 else torch.bfloat16
    with torch.inference_mode():
        captured = list(states(args.model, computed, args.text.read_text(), args.prompts))
    for layout in args.layouts:
        name = f"{Path(args.model).name}.{args.text.stem}.{args.dtype}.{layout}.bin"
        with (args.out / name).open("wb") as file:
            for state in captured:
                file.write(arrange(state, layout).to(stored).contiguous().view(torch.uint8).numpy().data)


if __name__ == "__main__":
    main()

"""A call to server A's workers writes to a LoRA adapter's slot. Its keys stay, and B, which nobody changed, answers wrongly.

The prefix cache is reset as it should be. --control leaves the call out.
"""

from scene import CONTROL, FLAGS, run, verdict


def scene(folder, options):
    import vllm_models as models
    from harness import Vllm, together, tokens

    model, adapter, prompt = models.llama(folder / "model"), models.adapter(folder / "adapter", 0), tokens(0, 700)
    flags = (
        *FLAGS,
        "--worker-extension-cls",
        "trainer.Extension",
        "--enable-lora",
        "--lora-modules",
        f"tuned={adapter}",
    )
    with together(*(Vllm(folder / f"{n}.log", options, *flags, model=model, threads=1) for n in "ab")) as (a, b):
        a.complete([5], model="tuned")
        if not CONTROL:
            a.post("/collective_rpc", method="scale_adapters")
        a.post("/reset_prefix_cache")
        a.complete(prompt, model="tuned")
        a.settle()
        return verdict(b, prompt, model="tuned")


run(scene)

"""A thread in server A empties the KV cache while a request runs. State computed on the zeros is saved, and B answers wrongly.

--control: the thread leaves the cache alone.
"""

from concurrent.futures import ThreadPoolExecutor

from scene import CONTROL, FLAGS, run, verdict


def scene(folder, options):
    import vllm_models as models
    from harness import Vllm, together, tokens, wait_for

    model, prompt, request = models.llama(folder / "model"), tokens(0, 900), folder / "empty"
    flags = (*FLAGS, "--worker-extension-cls", "trainer.Extension")
    with together(*(Vllm(folder / f"{n}.log", options, *flags, model=model, threads=1) for n in "ab")) as (a, b):
        a.post("/collective_rpc", method="empty_cache_on_request", args=[str(request)])
        a.post("/reset_prefix_cache")
        a.complete(prompt[:400])
        a.settle()
        with ThreadPoolExecutor() as pool:
            other = pool.submit(a.complete, [5], max_tokens=600)
            wait_for(lambda: a.metric("num_requests_running"), "the other request")
            if not CONTROL:
                request.touch()
                wait_for(lambda: not request.exists(), "the thread")
            a.complete(prompt)
            other.result()
        a.settle()
        return verdict(b, prompt)


run(scene)

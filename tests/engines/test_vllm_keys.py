"""Real vLLM servers whose state differs in ways that neither their checkpoint's name nor vLLM's hashes show."""

import contextlib
import threading

import vllm_models as models
from harness import Vllm, assert_same, together
from vllm_pair import FLAGS, PROMPT, settle


def test_an_adapter_that_one_server_applies_only_in_part(tmp_path, options):
    model, adapter = models.llama(tmp_path / "model"), models.adapter(tmp_path / "adapter", seed=0)
    flags = ("--skip-tokenizer-init", "--dtype", "bfloat16", "--enable-lora", "--lora-modules", f"tuned={adapter}")
    whole = Vllm(tmp_path / "whole.log", options, *flags, model=model, threads=1)
    partly = Vllm(tmp_path / "partly.log", options, *flags, "--lora-target-modules", "o_proj", model=model, threads=1)
    with together(whole, partly):
        tuned = whole.complete(PROMPT, model="tuned")
        settle(whole)
        answer, loaded = partly.ask(PROMPT, model="tuned")
        assert loaded == 0
        assert answer["token_ids"] != tuned["token_ids"]


@contextlib.contextmanager
def touching(*files):
    """Keeps giving the files the mode that they have, as a volume's owner or a backup might do once."""
    stop = threading.Event()

    def touch():
        while not stop.wait(0.2):
            for file in files:
                file.chmod(file.stat().st_mode)

    (thread := threading.Thread(target=touch)).start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


def test_checkpoints_whose_files_are_touched_during_the_start(tmp_path, options):
    folders = [models.llama(tmp_path / str(seed), seed) for seed in (0, 1)]
    named, flags = options | {"model_id": "chat"}, (*FLAGS, "--no-enable-prefix-caching")
    servers = (Vllm(folder.with_suffix(".log"), named, *flags, model=folder, threads=1) for folder in folders)
    with touching(*(folder / "model.safetensors" for folder in folders)), together(*servers) as (first, second):
        expected = first.complete(PROMPT)
        settle(first)
        assert second.ask(PROMPT)[1] == 0
        assert "model.safetensors changed after the engine started" in second.log()
        assert second.state() == ("alone", "unidentified_weights")
        answer, loaded = first.ask(PROMPT)
        assert loaded == 1024
        assert_same(answer, expected)

"""LMCache's server stalls or dies with a copy under way. vLLM goes on, answers rightly, and later hits again."""

import contextlib
import itertools
import json
import os
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
import vllm_models as models
from harness import PATIENT, Vllm, assert_same, free_port, tokens, wait_for
from lmcache_harness import connector_to, serving

SEEDS = itertools.count()
LENGTH, CHUNK = 1027, 256
#: The model, the transfer mode and the server's flags.
SETUPS = {
    "full": (models.llama, "lmcache_driven", ()),
    "window": (lambda folder: models.gemma3(folder, window=300), "lmcache_driven", ()),
    "by-worker": (models.llama, "engine_driven", ("--shm-name", f"kvkeep-test-{os.getpid()}", "--no-l1-use-lazy")),
}


class Scene(contextlib.ExitStack):
    def __init__(self, folder, options, model, mode, flags):
        super().__init__()
        self.folder, self.mode, self.port = folder, mode, free_port()
        self._model, self._options, self._flags = model, options | {"triggers": str(folder)}, flags
        self._server, self._engine = (self.enter_context(contextlib.ExitStack()) for _ in range(2))

    def start_server(self):
        self._server.close()
        plugin = {"module": "lmcache_stalls", "port": self.port}
        self._server.enter_context(serving(self.folder, self._options, "default", self._flags, **plugin))

    def start_engine(self):
        self._engine.close()
        transfer = connector_to(self.port)
        transfer["kv_connector_extra_config"] |= {"lmcache.mp.mp_transfer_mode": self.mode}
        transfer["kv_connector_extra_config"] |= {"lmcache.mp.heartbeat_interval": 3}
        flags = ["--skip-tokenizer-init", "--dtype", "float32", "--block-size", "32", "--max-model-len", "1100"]
        # Five prompts reuse every block.
        flags += "--max-num-seqs", "8", "--max-num-batched-tokens", "256", "--num-gpu-blocks-override", "140"
        flags += "--kv-transfer-config", json.dumps(transfer)
        self.vllm = self._engine.enter_context(Vllm(self.folder / "vllm.log", {}, *flags, model=self._model, threads=1))

    @contextlib.contextmanager
    def stalled(self, place, prompt, then=signal.SIGCONT):
        """Gives the prompt's future answer, once the server has stopped at its first copy."""
        stopped = self.folder / "stopped"
        (self.folder / place).touch()
        with ThreadPoolExecutor(1) as thread:

            def ask():
                """There is no copy if a busy machine has just made a heartbeat fail."""
                answer = thread.submit(self.answer, prompt)
                wait_for(lambda: stopped.exists() or answer.done(), "the server to stop")
                if answer.done() and not stopped.exists():
                    wait_for(lambda: stopped.exists() or not self.vllm.metric("kv_cache_usage_perc"), "the copies")
                    self.vllm.post("/reset_prefix_cache")
                return stopped.exists() and answer

            answer = wait_for(ask, "a copy")
            try:
                yield answer
            finally:
                os.kill(int(stopped.read_text()), then)
                stopped.unlink()

    def answer(self, prompt, **fields):
        return self.vllm.complete(prompt, max_tokens=4, **fields)

    def computed(self, prompt):
        return self.answer(prompt, cache_salt=str(next(SEEDS)))

    def fill_blocks(self):
        """Other prompts with their answers. The last ones stay in vLLM's own cache."""
        return [(prompt := tokens(next(SEEDS), LENGTH), self.answer(prompt)) for _ in range(5)]

    def empty_blocks(self):
        self.vllm.settle()
        self.vllm.post("/reset_prefix_cache")

    def cached(self, prompt):
        """Asks for it until all of it is loaded. Each answer must be right."""
        expected = self.computed(prompt)

        def is_loaded():
            self.empty_blocks()
            answer, loaded = self.vllm.ask(prompt, max_tokens=4)
            assert_same(answer, expected)
            return loaded == len(prompt) // CHUNK * CHUNK

        wait_for(is_loaded, "a hit")
        self.empty_blocks()
        return prompt

    def wait_until_well(self):
        self.cached(tokens(next(SEEDS), CHUNK + 3))


@pytest.fixture(scope="module")
def scene(request, cluster, tmp_path_factory):
    model, mode, flags = SETUPS[request.param]
    folder = tmp_path_factory.mktemp(request.param)
    with Scene(folder, {"masters": cluster.masters, **PATIENT}, model(folder / "model"), mode, flags) as scene:
        scene.start_server()
        scene.start_engine()
        yield scene


def in_setups(*names):
    # Pytest groups a module's fixtures by their place in the list, so each list is a start of the same one.
    assert names == tuple(SETUPS)[: len(names)]
    return pytest.mark.parametrize("scene", names, indirect=True)


def assert_late_store_is_harmless(scene, place):
    scene.wait_until_well()
    with scene.stalled(place, prompt := tokens(next(SEEDS), LENGTH)) as answer:
        answer.result(120)
        # Their lookups wait until the server has been given up.
        scene.fill_blocks()
    scene.wait_until_well()
    return prompt


@in_setups("full", "window", "by-worker")
def test_a_store_that_starts_late_keeps_no_other_prompts_state(scene):
    prompt = assert_late_store_is_harmless(scene, "before")
    if scene.mode == "engine_driven":
        # LMCache ends what a worker has left half done when that worker leaves.
        scene.start_engine()
    scene.cached(prompt[: CHUNK + 3])
    scene.cached(prompt)


@in_setups("full", "window")
def test_a_store_that_ends_late_keeps_no_other_prompts_state(scene):
    prompt = assert_late_store_is_harmless(scene, "during")[: CHUNK + 3]
    # LMCache takes no other store of that chunk until its lock has expired.
    assert_same(scene.answer(prompt), scene.computed(prompt))


def assert_blocks_are_unharmed(scene, others):
    wait_for(lambda: scene.vllm.log().rfind("resuming normal") > scene.vllm.log().rfind("degraded mode"), "LMCache")
    for prompt, expected in reversed(others):
        assert_same(scene.answer(prompt), expected)


@in_setups("full", "window", "by-worker")
def test_a_load_that_starts_late_is_recomputed_and_writes_nothing(scene):
    expected = scene.computed(prompt := scene.cached(tokens(next(SEEDS), LENGTH)))
    with scene.stalled("before", prompt) as answer:
        assert_same(answer.result(120), expected)
        others = scene.fill_blocks()
    assert_blocks_are_unharmed(scene, others)
    scene.cached(prompt)


@in_setups("full", "window")
def test_a_load_that_ends_late_keeps_its_blocks_and_holds_up_no_request(scene):
    expected = scene.computed(prompt := scene.cached(tokens(next(SEEDS), LENGTH)))
    with scene.stalled("during", prompt) as answer:
        assert_same(answer.result(120), expected)
        scene.vllm.post("/reset_prefix_cache?reset_running_requests=true")
        others = scene.fill_blocks()
    assert_blocks_are_unharmed(scene, others)
    scene.cached(prompt)


@in_setups("full", "window")
def test_a_server_that_dies_during_a_load_holds_up_no_request(scene):
    expected = scene.computed(prompt := scene.cached(tokens(next(SEEDS), LENGTH)))
    with scene.stalled("during", prompt, then=signal.SIGKILL) as answer:
        pass
    assert_same(answer.result(), expected)
    scene.start_server()
    scene.cached(prompt)


@in_setups("full", "window", "by-worker")
def test_a_server_that_dies_before_a_store_holds_up_no_request(scene):
    scene.wait_until_well()
    with scene.stalled("before", prompt := tokens(next(SEEDS), LENGTH), then=signal.SIGKILL) as answer:
        pass
    assert_same(answer.result(), scene.computed(prompt))
    scene.start_server()
    scene.cached(prompt)


@in_setups("full", "window", "by-worker")
def test_a_server_that_has_forgotten_the_worker_hears_of_it_again(scene):
    (trigger := scene.folder / "forget").touch()
    scene.wait_until_well()
    assert not trigger.exists()

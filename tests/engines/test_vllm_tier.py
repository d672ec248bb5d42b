"""kvkeep as a tier of vLLM's own offloading, in a real engine. Only the copy to host memory is a stand-in."""

import contextlib
import os
import signal
import sys
from pathlib import Path
from unittest import mock

import pytest
from harness import PATIENT, Cluster, tokens, vllm_environment

os.environ |= vllm_environment(threads=1)
sys.path.append(str(Path(__file__).with_name("site-packages")))

import test_vllm_requests as requests
import vllm_host_copies
import vllm_models as models
from test_vllm_requests import CHUNK, SEEDS, clear, prompt_of
from vllm import SamplingParams
from vllm.lora.request import LoRARequest

from kvkeep.adapter.identity import Unsupported
from kvkeep.adapter.routes import Route
from kvkeep.adapter.store import Store
from kvkeep.vllm.tier.options import settings_of, with_tier

vllm_host_copies.register()


def offloading(options):
    names = {"kv_connector": "OffloadingConnector", "kv_connector_module_path": "kvkeep.vllm", "kv_role": "kv_both"}
    options = {"model_id": "chat@1", "cpu_bytes_to_use": 4 << 20, "block_size": CHUNK} | options
    return names | {"kv_connector_extra_config": options}


class Engine(requests.Engine):
    """`ask` leaves the state in the host cache and the cluster, and `ask_afresh` only in the cluster."""

    def __init__(self, model, options, **more):
        super().__init__(model, {}, kv_transfer_config=offloading(options), **more)

    def empty_host_cache(self):
        assert self.llm.reset_prefix_cache(reset_connector=True)

    def ask_afresh(self, prompt, **how):
        answer = self.ask(prompt, **how)
        self.empty_host_cache()
        return answer

    def recompute(self, prompt):
        return self.ask(prompt, max_load_tokens=0, max_offload_tokens=0)[0].expected


@pytest.fixture(scope="class")
def engine(cluster, request):
    model, more = request.cls.model(cluster.folder / request.cls.__name__), request.cls.more
    with contextlib.closing(Engine(model, {"masters": cluster.masters, **PATIENT}, **more)) as engine:
        yield engine


class Shared:
    def test_a_prompt_comes_back_from_the_host_and_from_the_cluster(self, engine):
        score, loaded = engine.ask(prompt := prompt_of(6))
        assert loaded == 0
        with mock.patch.object(Store, "load", side_effect=AssertionError):
            assert engine.ask_afresh(prompt) == (score.expected, 6)
        assert engine.ask_afresh(prompt) == (score.expected, 6)
        longer = prompt + prompt_of(1)
        assert engine.ask_afresh(longer) == (engine.recompute(longer), 6)

    def test_wrong_state_in_the_cluster_would_be_noticed(self, engine):
        """This is the control of all the comparisons here."""
        save = Store.save

        def save_zeros(store, chain, rows, *more):
            return save(store, chain, [bytes(row.nbytes) for row in rows], *more)

        with mock.patch.object(Store, "save", save_zeros):
            score, _ = engine.ask_afresh(prompt := prompt_of(3))
        again, loaded = engine.ask_afresh(prompt)
        assert loaded == 3 and again != score.expected

    def test_a_crowd_that_overflows_both_caches_gets_right_answers(self, engine):
        """The host cache gives its rows to other chunks, and vLLM its blocks to other requests."""
        heads = [tokens(next(SEEDS), 2 * CHUNK) for _ in range(2)]
        prompts = [heads[n % 2] + tokens(next(SEEDS), 2 * CHUNK - 1) for n in range(6)]
        scores = [engine.ask(it, max_tokens=3, max_load_tokens=0, max_offload_tokens=0)[0].expected for it in prompts]
        for _ in range(2):
            names = [engine.add(prompt, max_tokens=3) for prompt in prompts]
            answers = [engine.finish(name) for name in names]
            assert [score for score, _ in answers] == scores
            engine.empty_host_cache()
        assert any(loaded for _, loaded in answers)

    def test_a_preempted_request_resumes_from_the_host_cache(self, engine):
        score, _ = engine.ask(prompt := prompt_of(3), max_tokens=8, max_offload_tokens=0)
        name = engine.add(prompt, max_tokens=8)
        engine.step_until(lambda: any(request.num_output_tokens > 3 for request in engine.scheduler.running), steps=1)
        assert engine.llm.reset_prefix_cache(reset_running_requests=True)
        engine.step_until(lambda: engine.scheduler.finished_recving_kv_req_ids or name in engine.ended, steps=1)
        assert name not in engine.ended
        assert engine.finish(name)[0] == score.expected


class TestWindows(Shared):
    model = staticmethod(models.gemma3)
    more = {"num_gpu_blocks_override": 120}  # noqa: RUF012

    def test_a_chunk_that_had_partly_left_the_window_serves_no_shorter_hit(self, engine):
        """After a hit in vLLM's own cache at six chunks, the request lacks the start of the fifth."""
        prompt = prompt_of(6)
        score = engine.recompute(shorter := prompt[: 5 * CHUNK + 8])
        engine.add(prompt, max_offload_tokens=0)
        engine.step_until(lambda: not engine.scheduler.has_requests())
        engine.ask(prompt)
        engine.ask(prompt[: 4 * CHUNK + 8])
        assert engine.ask_afresh(shorter) == (score, 4)


class TestFullAttention(Shared):
    model = staticmethod(models.llama)
    more = {"num_gpu_blocks_override": 38, "enable_lora": True, "max_lora_rank": 8}  # noqa: RUF012

    def test_salts_are_kept_apart(self, engine):
        score, _ = engine.ask_afresh(prompt := prompt_of(2), salt="a")
        assert [engine.ask_afresh(prompt, salt=it) for it in ("b", None, "a")] == [
            (score.expected, n) for n in (0, 0, 2)
        ]

    @pytest.mark.parametrize(
        ("limit", "chunks"),
        [({"max_offload_tokens": 0}, 0), ({"max_offload_tokens": 200}, 1), ({"lmcache.skip_save": True}, 0)],
    )
    def test_what_may_not_be_stored_is_not(self, engine, cluster, limit, chunks):
        before = len(cluster.objects())
        score, _ = engine.ask_afresh(prompt := prompt_of(3), **limit)
        assert len(cluster.objects()) == before + chunks
        assert engine.ask_afresh(prompt) == (score.expected, chunks)
        assert engine.ask_afresh(prompt, **{"lmcache.skip_load": True}) == (score.expected, 0)

    def test_new_weights_get_no_old_state_though_only_the_prefix_cache_was_reset(self, engine):
        """vLLM alone would go on serving its host cache."""
        old, _ = engine.ask(prompt := prompt_of(3))

        def scale(factor):
            engine.llm.apply_model(lambda model: model.model.layers[0].input_layernorm.weight.data.mul_(factor).shape)
            assert engine.llm.reset_prefix_cache()

        scale(2)
        try:
            assert (new := engine.recompute(prompt)) != old
            assert engine.ask_afresh(prompt) == (new, 0)
            assert engine.ask(prompt) == (new, 3)
        finally:
            scale(0.5)
        assert engine.ask_afresh(prompt) == (old.expected, 3)

    def test_an_adapter_is_known_by_its_contents(self, engine, tmp_path):
        prompt = prompt_of(2)

        def ask(number, name, seed, **params):
            lora = LoRARequest(name, number, str(models.adapter(tmp_path / name, seed)))
            sampling = SamplingParams(
                max_tokens=2, temperature=0, logprobs=0, extra_args={"kv_transfer_params": params}
            )
            engine.llm.llm_engine.add_request(
                it := str(next(SEEDS)), {"prompt_token_ids": prompt}, sampling, None, lora
            )
            return engine.finish(it)

        first, _ = ask(1, "a", seed=1)
        second, _ = ask(2, "b", seed=2, max_offload_tokens=0)
        assert first != second.expected
        # vLLM's label for these chunks is the same as for the first's.
        assert ask(3, "a", seed=2) == (second.expected, 0)
        engine.empty_host_cache()
        assert ask(4, "c", seed=1) == (first.expected, 2)
        assert ask(5, "d", seed=2) == (second.expected, 2)

    @pytest.mark.parametrize("fault", ["a NaN", "a lost cache"])
    def test_spoilt_state_reaches_neither_cache(self, engine, cluster, fault):
        score, before = engine.recompute(prompt := prompt_of(3)), cluster.objects()
        layers = engine.scheduler.vllm_config.compilation_config.static_forward_context.values()
        runner = engine.llm.llm_engine.model_executor.driver_worker.worker.model_runner
        forward = runner.model.forward

        def spoil(*args, **kwargs):
            output = forward(*args, **kwargs)
            [blocks] = engine.scheduler.kv_cache_manager.get_block_ids(engine.scheduler.running[0].request_id)
            for layer in layers if fault == "a NaN" else ():
                layer.kv_cache.data[blocks[0]] = float("nan")
            return output

        engine.add(prompt, max_tokens=1)
        engine.step_until(lambda: engine.scheduler.connector._guard._weights.settled, steps=1)
        with mock.patch.object(runner.model, "forward", spoil):
            engine.step_until(lambda: not engine.scheduler.get_num_unfinished_requests(), steps=1)
        # The copy has been planned, and vLLM starts it with the next step.
        if fault == "a lost cache":
            clear(engine, slice(None))
        engine.step_until(lambda: not engine.scheduler.has_requests())
        assert cluster.objects() == before
        clear(engine, slice(None))
        assert engine.llm.reset_prefix_cache()
        assert engine.ask_afresh(prompt) == (score, 0)
        assert engine.ask_afresh(prompt) == (score, 3)

    def test_a_damaged_chunk_ends_the_hit_and_is_saved_again(self, engine, cluster):
        before = cluster.objects()
        score, _ = engine.ask_afresh(prompt := prompt_of(4))
        cluster.damage([sorted(cluster.objects() - before)[2]])
        cluster.wait_for_nodes()
        again, loaded = engine.ask_afresh(prompt)
        assert (again, loaded < 4) == (score.expected, True)
        engine.ask_afresh(prompt)
        assert engine.ask_afresh(prompt) == (score.expected, 4)

    def test_what_only_the_host_cache_has_is_saved_at_its_next_use(self, engine):
        with mock.patch.object(Store, "save", return_value=0):
            score, _ = engine.ask(prompt := prompt_of(3))
        assert engine.ask_afresh(prompt) == (score.expected, 3)
        assert engine.ask_afresh(prompt) == (score.expected, 3)


def test_a_prompt_is_loaded_from_the_group_that_has_it_and_moves_whole(tmp_path):
    with (
        Cluster(tmp_path, nodes=1, disk_size="64MiB", groups=2) as cluster,
        contextlib.closing(Engine(models.llama(tmp_path / "model"), {"masters": cluster.masters, **PATIENT})) as engine,
    ):
        with mock.patch.object(Store, "choose", return_value=Route(1, 1)):
            score, _ = engine.ask_afresh(prompt := prompt_of(3))
        with mock.patch.object(Store, "choose", return_value=Route(0, 0)):
            assert engine.ask_afresh(prompt, max_offload_tokens=0) == (score.expected, 0)
        assert engine.ask_afresh(prompt, max_offload_tokens=0) == (score.expected, 3)
        with mock.patch.object(Store, "choose", return_value=Route(1, 0)):
            score, loaded = engine.ask_afresh(longer := prompt + prompt_of(1))
        with mock.patch.object(Store, "choose", return_value=Route(0, 0)):
            assert (loaded, *engine.ask_afresh(longer)) == (3, score.expected, 4)


def test_frozen_nodes_cost_only_the_hit(tmp_path, options, cluster):
    with contextlib.closing(Engine(models.llama(tmp_path / "model"), options | {"timeout": 2})) as engine:
        score, _ = engine.ask_afresh(prompt := prompt_of(3))
        nodes = [address for address, process in cluster.processes.items() if process["role"] == "node"]
        for node in nodes:
            cluster.signal(node, signal.SIGSTOP)
        try:
            assert engine.ask_afresh(prompt) == (score.expected, 0)
        finally:
            for node in nodes:
                cluster.signal(node, signal.SIGCONT)


@pytest.mark.parametrize(
    ("mistake", "reason"),
    [({"tenat": "a"}, "unknown option"), ({"secondary_tiers": [{"type": "fs"}]}, "which weights")],
)
def test_mistakes_stop_the_start(mistake, reason):
    config = mock.Mock(**{"kv_transfer_config.kv_connector_extra_config": {"masters": "127.0.0.1:1"} | mistake})
    with pytest.raises(Unsupported, match=reason):
        settings_of(config), with_tier(config)

"""Which of a fleet's real vLLM servers share a key space: equal ones always, and those with unnamed code never."""

import contextlib
import json
import os
import re
import sys

import pytest
import vllm_models as models
from harness import Vllm, assert_same, connector, end, launch, together, vllm_environment, wait_for
from vllm_pair import FLAGS, PROMPT, assert_shares

CACHED = 1024
BFLOAT16 = ("--skip-tokenizer-init", "--dtype", "bfloat16")
OWN_CODE = 'caches nothing, as it has code of your own \\(.*\\) and no "model_id"'


class Trainer:
    def cap_positions(self):
        """It leaves none of its own code behind, and a step of up to 256 tokens is computed as before."""
        # The newer model runner has no such table.
        if os.environ.get("CAP_POSITIONS") and hasattr(self.model_runner, "arange_np"):
            self.model_runner.arange_np[256:] = 256


def serve(folder, options, model, *flags, **environments):
    return together(
        *(
            Vllm(folder / f"{name}.log", options, *flags, model=model, threads=1, env=env)
            for name, env in environments.items()
        )
    )


def test_a_worker_extension_ends_caching_unless_it_is_named(tmp_path, cluster, options, named):
    model, flags = models.llama(tmp_path / "model"), (*FLAGS, "--worker-extension-cls", f"{__name__}.Trainer")
    with serve(tmp_path, options, model, *flags, capped={"CAP_POSITIONS": "1"}, plain={}) as (capped, plain):
        before = cluster.objects()
        capped.post("/collective_rpc", method="cap_positions")
        capped.complete(PROMPT)
        capped.settle()
        expected, loaded = plain.ask(PROMPT)
        assert (loaded, cluster.objects() - before) == (0, set())
        assert len(re.findall(OWN_CODE, plain.log())) == 1
        assert plain.state() == ("off", "unidentified_code")
    with serve(tmp_path, named, model, *flags, first={}, second={}) as (first, second):
        assert_shares(first, second, CACHED)
        assert_same(second.complete(PROMPT), expected)
        assert "caches nothing" not in first.log()
        assert first.state() == ("sharing", "none")


@pytest.mark.parametrize("method", ["awq", "gptq"])
def test_servers_of_one_quantised_checkpoint_share(tmp_path, options, method):
    """vLLM makes its lists of quantised layers from sets, whose order follows the seed."""
    model = models.quantised(tmp_path / "model", method)
    with serve(tmp_path, options, model, *BFLOAT16, a={"PYTHONHASHSEED": "1"}, b={"PYTHONHASHSEED": "2"}) as servers:
        assert_shares(*servers, CACHED)


def test_hosts_share_whatever_their_launchers_and_their_operator_have_set(tmp_path, options):
    host = {"HF_HUB_OFFLINE": "0", "VLLM_ELASTIC_EP_DRAIN_REQUESTS": "1", "VLLM_SKIP_P2P_CHECK": "0"}
    host |= {"VLLM_DEEPEP_LOW_LATENCY_USE_MNNVL": "1", "VLLM_USE_RUST_FRONTEND": "0", "VLLM_OUR_RACK": "7"}
    host |= {"VLLM_PLUGINS": "kvkeep", "VLLM_ENDPOINT": "decode"}
    options |= {"harmless": ["VLLM_OUR_*", "config.additional_config['pod']"]}
    model, flags = models.llama(tmp_path / "model"), (*FLAGS, "--model-impl", "transformers", "--additional-config")
    first = Vllm(tmp_path / "1.log", options, *flags, '{"pod": 1}', model=model, threads=1)
    loader = ("--load-format", "safetensors", "--model-loader-extra-config", '{"enable_multithread_load": true}')
    second = Vllm(tmp_path / "2.log", options, *flags, '{"pod": 2}', *loader, model=model, threads=1, env=host)
    with together(first, second):
        assert_shares(first, second, CACHED)


def test_data_parallel_replicas_of_a_model_with_experts_have_a_lone_servers_key_space(tmp_path, options):
    """The CPU backend can't run a step of experts under data parallelism, so no request is sent."""
    env = {"VLLM_ENABLE_V1_MULTIPROCESSING": "1", "VLLM_CPU_SIM_MULTI_NUMA": "1"}
    env |= {"VLLM_CPU_OMP_THREADS_BIND": "auto", "VLLM_CPU_NUM_OF_RESERVED_CPU": "0"}
    model = models.qwen3_moe(tmp_path / "model")
    servers = (
        Vllm(tmp_path / f"{size}.log", options, *BFLOAT16, "-dp", size, model=model, threads=1, env=env)
        for size in "12"
    )
    with together(*servers) as (lone, replicas):

        def key_spaces():
            return re.findall(r"key space (\w{12})", lone.log() + replicas.log())

        wait_for(lambda: len(key_spaces()) >= 3, "the key spaces")
        assert len(set(key_spaces())) == 1


#: It caps positions by hand, as `Trainer` does, or applies a function to the model. Then it saves what it can.
PROGRAM = """
import json, sys
from vllm import LLM, SamplingParams
from vllm_pair import PROMPT

def cap(runner):
    if hasattr(runner, "arange_np"):
        runner.arange_np[256:] = 256

if __name__ == "__main__":
    sizes = {"max_model_len": 4096, "kv_cache_memory_bytes": 256 << 20, "kv_transfer_config": json.loads(sys.argv[3])}
    llm = LLM(sys.argv[2], skip_tokenizer_init=True, dtype="float32", enforce_eager=True, **sizes)
    if sys.argv[1] == "by_hand":
        cap(llm.llm_engine.engine_core.engine_core.model_executor.driver_worker.worker.model_runner)
    else:
        llm.apply_model(id)
    for prompt in PROMPT, [5]:
        llm.generate({"prompt_token_ids": prompt}, SamplingParams(max_tokens=2))
        # A call to the workers waits for their saves.
        llm.collective_rpc("get_supported_tasks")
"""


def test_a_program_that_can_reach_into_its_workers_caches_nothing_unless_it_is_named(tmp_path, cluster, options):
    (program := tmp_path / "program.py").write_text(PROGRAM)
    model, before = models.llama(tmp_path / "model"), cluster.objects()
    env = os.environ | vllm_environment(threads=1) | {"VLLM_ALLOW_INSECURE_SERIALIZATION": "1"}
    with contextlib.ExitStack() as stack:
        programs = {}
        for how, is_apart in ("by_hand", "0"), ("apply_model", "1"):
            command, log = [sys.executable, program, how, model, json.dumps(connector(options))], tmp_path / how
            programs[log] = launch(command, log, env | {"VLLM_ENABLE_V1_MULTIPROCESSING": is_apart})
            stack.callback(end, programs[log])
        (plain,) = stack.enter_context(serve(tmp_path, options, model, *FLAGS, plain={}))
        for log, process in programs.items():
            assert process.wait(600) == 0, log.read_text()[-4000:]
        assert cluster.objects() <= before
        answer, loaded = plain.ask(PROMPT)
        assert_same(answer, plain.complete(PROMPT, cache_salt="computed"))
        assert loaded == 0
        assert [len(re.findall(OWN_CODE, log.read_text())) for log in programs] == [1, 1]

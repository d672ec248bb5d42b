"""Real processes for the engine tests and benchmarks: a kvkeep cluster and a vLLM server."""

import contextlib
import functools
import importlib.metadata
import json
import os
import random
import re
import shlex
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path
from types import MappingProxyType

from kvkeep._local_cluster import KVKEEP, LocalCluster
from kvkeep.adapter.errors import INTERNAL_ERROR

#: Deadlines that a loaded machine meets, for tests that count hits.
PATIENT = {"timeout": 20, "lookup_timeout": 10}
#: The objects that vLLM's connector makes of a chunk of one KV cache group: one for each KV head of the tests' models.
PARTS = 2
#: If it is set, even to nothing, vLLM runs on the GPU, with these further flags.
_GPU_FLAGS = os.environ.get("KVKEEP_VLLM_GPU_FLAGS")
#: The newest vLLM has no CPU build. Its model runner's Triton kernels are interpreted instead.
_CPU_ENVIRONMENT = {"VLLM_TARGET_DEVICE": "cpu", "CUDA_VISIBLE_DEVICES": "", "TRITON_INTERPRET": "1"}
#: The command. An environment that borrows vLLM from another has none of its own.
_VLLM = shutil.which("vllm", path=Path(sys.executable).parent) or shutil.which("vllm")


def wait_for(condition, what, seconds=120):
    deadline = time.monotonic() + seconds
    while not (value := condition()):
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.1)
    return value


_claims = []


def _claim(port):
    """Keeps other tests, and `kvkeep up`, from choosing this port until the claim is closed."""
    claim = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    with contextlib.suppress(OSError):
        claim.bind(f"\0kvkeep-port-{port}")
        return claim
    claim.close()


def free_port():
    """Below the ephemeral range, so that no outgoing connection takes it before it is used.

    vLLM listens late, and if its port has been taken by then it serves nothing and says nothing.
    """
    while True:
        if claim := _claim(port := random.SystemRandom().randrange(10_000, 20_000)):
            _claims.append(claim)
            with socket.socket() as probe, contextlib.suppress(OSError):
                probe.bind(("127.0.0.1", port))
                return port


def launch(command, log, environment):
    """An engine, in a group of its own. It yields to the cluster, whose starved processes would look dead.

    It stays in this session, since Linux shares the cores out among sessions first, whatever their niceness.
    """
    with open(log, "w") as output:
        streams = {"stdin": subprocess.DEVNULL, "stdout": output, "stderr": output}
        return subprocess.Popen(["nice", "-n", "5", *command], env=environment, process_group=0, **streams)


@functools.cache
def _end_group(process):
    """Only once, since the group's id may later be another engine's."""
    with contextlib.suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)


def end(process, first_signal=signal.SIGTERM):
    """Stops what `launch` started. Engines kill their own children, so their shared memory is removed here."""
    if process.returncode is None:
        files = _shared_memory(process.pid)
        process.send_signal(first_signal)
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(30)
    else:
        files = []
    _end_group(process)
    process.wait()
    for file in files:
        file.unlink(missing_ok=True)


def _shared_memory(group):
    """The files in /dev/shm that a group's processes have mapped, or that OpenMP has named after them."""
    inodes, files = set(), []
    for folder in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if os.getpgid(int(folder.name)) == group:
                # A semaphore is mapped under an earlier name.
                inodes.update(map(int, re.findall(r"(\d+) +/dev/shm/[^/]+$", (folder / "maps").read_text(), re.M)))
                files.append(Path(f"/dev/shm/__KMP_REGISTERED_LIB_{folder.name}_{os.getuid()}"))
    return files + [Path(entry) for entry in os.scandir("/dev/shm") if entry.inode() in inodes]


def _is_stopped(pid):
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return all(stat.read_text().rpartition(") ")[2][0] == "T" for stat in Path(f"/proc/{pid}/task").glob("*/stat"))


def assert_feeds_the_dashboard(metrics):
    """`metrics` is an engine's page. It has every series that the engines' panels ask for, even those still at zero."""
    dashboard = (Path(__file__).parents[2] / "deploy/grafana-dashboard.json").read_text()
    patterns = set(re.findall(r'__name__=~\\"(.*?)\\"', dashboard))
    assert len(patterns) >= 10
    assert [pattern for pattern in patterns if not re.search(rf"^{pattern}[{{ ]", metrics, re.M)] == []


def state_in(metrics):
    """The labels of the gauge `kvkeep_state` on an engine's page, or None before its first report."""
    lines = re.findall(r"^\w+:kvkeep_state{(.*)} 1\.0$", metrics, re.M)
    assert len(lines) <= 1, lines
    return next((tuple(re.search(f'{name}="(.*?)"', it)[1] for name in ("state", "reason")) for it in lines), None)


class Cluster(LocalCluster):
    def __init__(self, folder, nodes=2, disk_size="512MiB", racks=0, groups=1):
        self.folder, self._claims = Path(folder), []
        super().__init__(self.folder / "cluster", nodes=nodes, disk_size=disk_size, racks=racks, groups=groups)
        self.masters = self.cluster_file if groups > 1 else ",".join(self.addresses)

    def start(self):
        while self._claims:
            self._claims.pop().close()
        super().start()

    def stop(self):
        """Its ports stay claimed, for `start` and since clients go on calling them."""
        super().stop()
        ports = (address.rpartition(":")[2] for address in getattr(self, "processes", ()))
        self._claims += filter(None, map(_claim, ports))

    def restart(self):
        self.stop()
        self.start()

    def signal(self, address, number):
        os.kill(pid := self.processes[address]["pid"], number)
        if number == signal.SIGSTOP:
            # Its threads run on until one of them gets a core and takes the signal.
            wait_for(lambda: _is_stopped(pid), "a process to stop")

    @contextlib.contextmanager
    def without_extra_copies(self):
        """For a test of where saves go. `kvkeep up` has no such flag, so its masters are replaced."""
        masters = [process for process in self.processes.values() if process["role"] == "master"]
        for master in masters:
            os.kill(master["pid"], signal.SIGKILL)
        wait_for(lambda: not any(Path(f"/proc/{master['pid']}").exists() for master in masters), "the masters to end")
        with contextlib.ExitStack() as stack:
            for master in masters:
                stack.callback(stack.enter_context(subprocess.Popen([*master["argv"], "--extra-copies=0"])).kill)
            self.wait_for_nodes()
            yield

    def status(self):
        status = super().status
        return wait_for(lambda: (answer := status()).get("primary") and answer, "a primary")

    def extents(self):
        reply = self.ask("dump")
        assert reply.returncode == 0, reply.stderr
        return [json.loads(line) for line in reply.stdout.splitlines()]

    def runs(self):
        """One extent of each run, for sums that must not grow when the masters make an extra copy."""
        return list({(extent.get("group"), extent["object"]): extent for extent in self.extents()}.values())

    def objects(self):
        """What the engines have saved, each as its run and its place there."""
        return {(extent["object"], place) for extent in self.extents() for place in range(extent["blocks"])}

    def wait_for_objects(self, count):
        wait_for(lambda: len(self.objects()) >= count, f"{count} objects")

    def kept_bytes(self, tenant="default"):
        return sum(it["kept"] for it in self.status()["tenants"] if it["name"] == tenant)

    def wait_for_nodes(self):
        def serve(nodes):
            return nodes and all(node["state"] == "open" and node["writable"] and not node["silent"] for node in nodes)

        wait_for(lambda: serve(self.status()["namespaces"]), "the nodes")

    def node_of(self, extent):
        return next(n["address"] for n in self.status()["namespaces"] if n["id"] == extent["namespace"])

    def damage(self, objects):
        """Overwrites part of every copy, with the cluster stopped so that no RAM cache hides it."""
        targets = [(self.node_of(e), e, place) for e in self.extents() for run, place in objects if run == e["object"]]
        self.stop()
        for node, extent, place in targets:
            with open(self.processes[node]["data"], "r+b") as disk:
                disk.seek(extent["offset"] + extent["length"] * (2 * place + 1) // (2 * extent["blocks"]))
                disk.write(b"\x7f" * 512)
        self.start()


class SlowCluster(Cluster):
    """It has one node. Its `options` leave the deadline of a load to the adapter."""

    #: A model's shape, with so much state that a prompt's outlasts the longest deadline, however slow the machine.
    WIDE = MappingProxyType({"num_attention_heads": 8, "num_key_value_heads": 8, "head_dim": 128})

    def __init__(self, folder):
        super().__init__(folder, nodes=0)
        self.options = {"masters": self.masters, "lookup_timeout": PATIENT["lookup_timeout"]}
        self._node_command = [KVKEEP, "node", "--masters", self.masters, "--listen", f"127.0.0.1:{free_port()}"]
        self._node_command += ["--disk", self.folder / "disk", "--disk-size", "256MiB"]
        self._node = subprocess.Popen(self._node_command)
        self.wait_for_nodes()

    def slow_down(self):
        """From now on the node moves 1 MB a second."""
        self._node.terminate()
        self._node.wait()
        wait_for(lambda: self.status()["namespaces"][0]["silent"], "the node to be missed")
        self._node = subprocess.Popen([*self._node_command, "--bandwidth", "1MB"])
        self.wait_for_nodes()

    def __exit__(self, *exception):
        self._node.kill()
        self._node.wait()
        self.stop()


def connector(options, role="kv_both"):
    """vLLM's `--kv-transfer-config`."""
    names = {"kv_connector": "KvkeepConnector", "kv_connector_module_path": "kvkeep.vllm"}
    return names | {"kv_role": role, "kv_connector_extra_config": options}


def vllm_environment(threads):
    return {
        "PYTHONPATH": os.pathsep.join([str(Path(__file__).parent), os.environ.get("PYTHONPATH", "")]),
        "VLLM_NO_USAGE_STATS": "1",
        # A lone worker then runs in the engine's process, which saves importing vLLM once more.
        "VLLM_ENABLE_V1_MULTIPROCESSING": "0",
        "DO_NOT_TRACK": "1",
        "PYTHONFAULTHANDLER": "1",
        "VLLM_HOST_IP": "127.0.0.1",
        "GLOO_SOCKET_IFNAME": "lo",
        "VLLM_CPU_OMP_THREADS_BIND": "nobind",
        "OMP_NUM_THREADS": str(threads),
        "VLLM_SERVER_DEV_MODE": "1",
        **(_CPU_ENVIRONMENT if _GPU_FLAGS is None else {"TRITON_F32_DEFAULT": "ieee"}),
    }


@functools.cache
def _list_as_vllm(version=None):
    """A folder for the path. `vllm serve` asks for the version of "vllm", and the CPU build is listed as "vllm-cpu"."""
    folder = tempfile.mkdtemp()
    if version or not any(importlib.metadata.distributions(name="vllm")):
        (listing := Path(folder, "vllm.dist-info")).mkdir()
        (listing / "METADATA").write_text(f"Name: vllm\nVersion: {version or importlib.metadata.version('vllm-cpu')}\n")
    return folder


class Vllm:
    """An OpenAI-compatible server. It starts in the background, and has no connector without `options`."""

    def __init__(self, log, options, *flags, model, threads=2, role="kv_both", env=None):
        self._log = Path(log)
        self._url = f"http://127.0.0.1:{(port := free_port())}"
        command = [sys.executable, _VLLM, "serve", str(model)]
        command += ["--host", "127.0.0.1", "--port", str(port), "--served-model-name", "model"]
        command += ["--max-model-len", "4096"]
        if _GPU_FLAGS is None:
            command += ["--enforce-eager", "--kv-cache-memory-bytes", "256M"]
        else:
            command += ["--gpu-memory-utilization", "0.05", "--kv-cache-memory-bytes", "1G", *shlex.split(_GPU_FLAGS)]
        if options:
            command += ["--kv-transfer-config", json.dumps(connector(options, role))]
        command += flags
        environment = os.environ | vllm_environment(threads) | (env or {})
        environment["PYTHONPATH"] += os.pathsep + _list_as_vllm()
        self.process = launch(command, log, environment)

    def __enter__(self):
        try:
            wait_for(lambda: self.is_up() or self.process.poll() is not None, "vLLM", 600)
            assert self.process.poll() is None, "vLLM did not start"
        except BaseException as error:
            self._explain(error)
            raise
        return self

    def __exit__(self, kind, error, traceback):
        if error:
            self._explain(error)
        self.stop()
        assert INTERNAL_ERROR not in self.log(), self.log().split(INTERNAL_ERROR)[1][:4000]

    def stop(self):
        end(self.process)

    def _explain(self, error):
        """Ends the server, and adds its log to `error`. Unless an answer was wrong, that ends with every stack."""
        if not isinstance(error, AssertionError) or "gave up" in str(error):
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.process.pid, signal.SIGABRT)
                time.sleep(1)
        log = self.log()
        self.stop()
        # What went before a complete start says nothing of the test, and reports get cut short.
        lines = log.rpartition("Application startup complete.\n")[2].splitlines()
        lines = [line for line in lines if not re.search('"(GET|POST) /|Route: |^Extension', line)]
        error.add_note("\n".join([f"The end of {self._log}:", *lines[-150:]]))

    def log(self):
        return self._log.read_text()

    def is_up(self):
        with contextlib.suppress(OSError):
            return self._call("/health") is not None

    def complete(self, prompt, **fields):
        return self.complete_all(prompt, **fields)[0]

    def complete_all(self, prompts, max_tokens=12, **fields):
        """Each choice, with the reply's `kv_transfer_params`. The prompts reach the engine together."""
        body = {"model": "model", "prompt": prompts, "max_tokens": max_tokens, "temperature": 0}
        body |= {"logprobs": 1, "ignore_eos": True, "return_token_ids": True}
        body |= {"return_tokens_as_token_ids": True} | fields
        reply = json.loads(self._call("/v1/completions", body))
        return [choice | {"kv_transfer_params": reply.get("kv_transfer_params")} for choice in reply["choices"]]

    def cached_tokens(self, prompt, key=None, **fields):
        return json.loads(self._call("/v1/kvkeep/cached_tokens", {"prompt": prompt} | fields, key))["cached_tokens"]

    def post(self, path, **body):
        return self._call(path, body)

    def ask(self, prompt, **fields):
        """The completion, and how many prompt tokens vLLM says it had from the connector."""
        before = self.loaded_tokens()
        answer = self.complete(prompt, **fields)
        return answer, self.loaded_tokens() - before

    def settle(self):
        """Waits until the saves have ended."""
        wait_for(lambda: self.metric("kv_cache_usage_perc") == 0, "the saves to end")

    def loaded_tokens(self):
        return self.metric("prompt_tokens_by_source_total", "external")

    def metrics(self):
        return self._call("/metrics")

    def state(self):
        return state_in(self.metrics())

    def metric(self, name, label=""):
        values = re.findall(rf"^vllm:{name}{{.*{label}.*}} (\S+)$", self.metrics(), re.M)
        assert values, f"vLLM has no metric {name}"
        return sum(map(float, values))

    def _call(self, path, body=None, key=None):
        data = None if body is None else json.dumps(body).encode()
        headers = {"Content-Type": "application/json"} | ({"Authorization": f"Bearer {key}"} if key else {})
        request = urllib.request.Request(self._url + path, data, headers)
        with urllib.request.urlopen(request, timeout=300) as reply:
            return reply.read().decode()


@contextlib.contextmanager
def together(*servers):
    """Servers that start side by side. All are stopped, even if one fails to start."""
    with contextlib.ExitStack() as stack:
        for server in servers:
            stack.callback(server.stop)
        yield [stack.enter_context(server) for server in servers]


def assert_same(answer, expected):
    """The log-probabilities would give away wrong state that happens to choose the same tokens."""
    assert answer["token_ids"] == expected["token_ids"]
    pairs = zip(answer["logprobs"]["token_logprobs"], expected["logprobs"]["token_logprobs"], strict=True)
    assert max(abs(got - wanted) for got, wanted in pairs) < 1e-3


def byte_tokenizer():
    """A token for each byte."""
    from tokenizers import Tokenizer, decoders, models, pre_tokenizers
    from transformers import PreTrainedTokenizerFast

    letters = sorted(pre_tokenizers.ByteLevel.alphabet())
    tokenizer = Tokenizer(models.BPE({letter: number for number, letter in enumerate(letters)}, []))
    tokenizer.pre_tokenizer, tokenizer.decoder = pre_tokenizers.ByteLevel(add_prefix_space=False), decoders.ByteLevel()
    template = "{{ messages[0].content }}"
    return PreTrainedTokenizerFast(tokenizer_object=tokenizer, chat_template=template, pad_token=letters[-1])


def tokens(seed, count):
    draw = random.Random(seed)
    return [draw.randrange(100, 1000) for _ in range(count)]


def tiny_model(seed=0, **changes):
    """Random weights, large enough that every cached token moves the logits."""
    import torch
    from transformers import LlamaConfig, LlamaForCausalLM

    torch.manual_seed(seed)
    shape = {"hidden_size": 256, "intermediate_size": 256, "num_hidden_layers": 3}
    shape |= {"num_attention_heads": 4, "num_key_value_heads": 2, "vocab_size": 1024}
    shape |= {"max_position_embeddings": 4096, "initializer_range": 0.1}
    return LlamaForCausalLM(LlamaConfig(**shape | changes)).eval()

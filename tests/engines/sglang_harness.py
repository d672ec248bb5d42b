"""A whole SGLang server on the CPU."""

import contextlib
import importlib.metadata
import json
import os
import re
import signal
import sys
import urllib.request
from pathlib import Path

import pytest
import torch
from harness import end, free_port, launch, state_in, wait_for

from kvkeep.adapter.errors import INTERNAL_ERROR

PAGE = 16
#: SGLang never loads the last token, so a hit is one page shorter than this.
LENGTH = 25 * PAGE
HIT = LENGTH - PAGE
VERSION = importlib.metadata.version("sglang")
_OLDER_FLAGS = {"--max-device-loras": "--max-loras-per-batch"}


def not_in(release, reason):
    """For a test of something that the releases which begin so can't do."""
    return pytest.mark.skipif(VERSION.startswith(release), reason=reason)


class Sglang:
    """It starts in the background, and has no cache but its own if `options` is empty."""

    def __init__(self, log, model, options, *flags, tokenizer=False, **environment):
        self._log, self._url = log, f"http://127.0.0.1:{(port := free_port())}"
        backend = {"backend_name": "kvkeep", "module_path": "kvkeep.sglang", "class_name": "KvkeepStorage"}
        backend |= {"hicache_storage_pass_prefix_keys": True, "prefetch_threshold": PAGE} | options
        self.backend = json.dumps(backend)
        command = [sys.executable, Path(__file__).with_name("sglang_on_cpu.py"), "--model-path", model]
        command += f"--host 127.0.0.1 --port {port} --served-model-name model".split()
        command += [] if tokenizer else ["--skip-tokenizer-init"]
        command += ["--device", "cpu", "--attention-backend", "torch_native", "--sampling-backend", "pytorch"]
        command += ["--grammar-backend", "none", "--dtype", "float32", "--enable-metrics"]
        command += f"--max-total-tokens 8192 --max-running-requests 8 --page-size {PAGE}".split()
        # SGLang's own choice of this port could be one that another test has claimed.
        command += ["--admin-api-key", "test", "--nccl-port", str(free_port())]
        if options:
            command += ["--enable-hierarchical-cache", "--hicache-io-backend", "direct"]
            command += ["--hicache-mem-layout", "page_first_direct", "--hicache-storage-backend", "dynamic"]
            command += ["--hicache-storage-prefetch-policy", "wait_complete"]
            command += ["--hicache-storage-backend-extra-config", self.backend]
        # A warm-up's saves could be counted late, and pass for those that `fill` waits for.
        command += ["--skip-server-warmup", *flags]
        if VERSION.startswith("0."):
            command = [_OLDER_FLAGS.get(word, word) for word in command]
        environment |= {
            "GLOO_SOCKET_IFNAME": "lo",
            "SGLANG_HOST_IP": "127.0.0.1",
        }
        environment |= {"TORCHDYNAMO_DISABLE": "1", "TRITON_INTERPRET": "1"}
        self._process = launch(command, log, os.environ | environment)

    def wait(self):
        wait_for(lambda: "ready to roll" in self.log() or self._process.poll() is not None, "SGLang", 600)
        assert self._process.poll() is None, self.log()[-4000:]
        wait_for(self._is_listening, "SGLang's port")

    def _is_listening(self):
        with contextlib.suppress(OSError):
            return self.call("/metrics") is not None

    def close(self):
        end(self._process, signal.SIGKILL)
        assert INTERNAL_ERROR not in self.log(), self.log()[-8000:]

    def log(self):
        return self._log.read_text()

    def call(self, path, body=None, method=None):
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(
            self._url + path, data, {"Content-Type": "application/json", "Authorization": "Bearer test"}, method=method
        )
        with urllib.request.urlopen(request, timeout=300) as reply:
            return reply.read().decode()

    def ask(self, prompt, **fields):
        """How many tokens SGLang says that it had from storage, and the log-probabilities of its answer."""
        sampling = {"max_new_tokens": 6, "temperature": 0, "ignore_eos": True}
        body = {"input_ids": prompt, "sampling_params": sampling, "return_logprob": True} | fields
        facts = json.loads(self.call("/generate", body))["meta_info"]
        loaded = (facts.get("cached_tokens_details") or {}).get("storage") or 0
        return loaded, torch.tensor([entry[:2] for entry in facts["output_token_logprobs"]])

    def fill(self, prompt, pages=LENGTH // PAGE, **fields):
        """The answer to a prompt that must miss, once it has been saved."""
        before = self.count("saved_objects")
        loaded, answer = self.ask(prompt, **fields)
        assert loaded == 0
        wait_for(lambda: self.count("saved_objects") >= before + pages, "the saves")
        return answer

    def assert_hit(self, prompt, expected, length=HIT, **fields):
        loaded, answer = self.ask(prompt, **fields)
        assert loaded == length
        torch.testing.assert_close(answer, expected, atol=2e-3, rtol=0)

    def flush(self):
        self.call("/flush_cache?timeout=60", {})

    def state(self):
        return wait_for(lambda: state_in(self.call("/metrics")), "the gauge")

    def count(self, name):
        return sum(map(float, re.findall(rf"^sglang:kvkeep_{name}_total (\S+)$", self.call("/metrics"), re.M)))


@contextlib.contextmanager
def running(*servers):
    with contextlib.ExitStack() as stack:
        for server in servers:
            stack.callback(server.close)
        for server in servers:
            server.wait()
        yield servers

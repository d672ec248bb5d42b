"""A server of vLLM's or SGLang's, started by the user's own command with kvkeep added, on loopback."""

from __future__ import annotations

import contextlib
import json
import os
import signal
import socket
import subprocess
import time
import urllib.error
import urllib.request
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple, Self

from ..adapter.inheritance import PAIR_FILE

_KEEP_S = 60
_NEW_TOKENS = 8
_CANDIDATES = 5
#: The server is on loopback, whatever proxy the environment names.
_HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Failed(Exception):
    """Why the trial can't go on."""


class Answer(NamedTuple):
    cached_tokens: int
    #: For each new token, the log-probabilities of the likeliest candidates.
    steps: list[dict[str, float]]


class Server:
    """It writes `<name>.log`, and the facts in its keys to the folder `name`."""

    def __init__(self, command: Sequence[str], options: Mapping[str, Any], name: Path, patience_s: float) -> None:
        # An engine binds its port late. Until then this keeps the kernel from giving it to another program.
        self._held = socket.socket()
        self._held.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self._held.bind(("127.0.0.1", 0))
        self._port = self._held.getsockname()[1]
        self._name, self._patience_s = name, patience_s
        self.log_file = name.with_suffix(".log")
        command = [*command, "--host", "127.0.0.1", "--port", str(self._port), *self._flags(options)]
        environment = os.environ | {"KVKEEP_EXPLAIN_KEYS": str(name)}
        with self.log_file.open("w") as log:
            self._process = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=environment, process_group=0
            )

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self._process.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            self._process.wait(30)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self._process.pid, signal.SIGKILL)
        self._process.wait()
        self._held.close()

    def wait(self) -> None:
        deadline = time.monotonic() + self._patience_s
        while self._process.poll() is None and time.monotonic() < deadline:
            with contextlib.suppress(Failed):
                self._call("/health")
                return
            time.sleep(0.2)
        raise Failed(f"the server did not start. See {self.log_file}")

    def log(self) -> str:
        return self.log_file.read_text(errors="replace")

    def facts(self) -> set[str]:
        return {line for file in self._name.glob("*.txt") for line in file.read_text().splitlines()}

    def key_spaces(self) -> list[str]:
        """Its own, and the one that it uses."""
        try:
            return (self._name / PAIR_FILE).read_text().split("=")
        except OSError as error:
            raise Failed(f"the server has no key space, or runs an older kvkeep. See {self.log_file}") from error

    def ask(self, prompt: Sequence[int], salt: str | None = None) -> Answer:
        raise NotImplementedError

    def _flags(self, options: Mapping[str, Any]) -> list[str]:
        raise NotImplementedError

    def _call(self, path: str, body: object = None) -> Any:
        data = None if body is None else json.dumps(body).encode()
        url, headers = f"http://127.0.0.1:{self._port}{path}", {"Content-Type": "application/json"}
        try:
            with _HTTP.open(urllib.request.Request(url, data, headers), timeout=self._patience_s) as reply:
                return json.load(reply) if body else None
        except OSError as error:
            said = error.read(500).decode(errors="replace") if isinstance(error, urllib.error.HTTPError) else ""
            raise Failed(f"a request failed: {error} {said}. See {self.log_file}") from error


class Vllm(Server):
    def _flags(self, options: Mapping[str, Any]) -> list[str]:
        connector = {"kv_connector": "KvkeepConnector", "kv_connector_module_path": "kvkeep.vllm", "kv_role": "kv_both"}
        transfer = {**connector, "kv_connector_extra_config": {**options, "max_request_keep": _KEEP_S}}
        return ["--enable-prompt-tokens-details", "--kv-transfer-config", json.dumps(transfer)]

    def ask(self, prompt: Sequence[int], salt: str | None = None) -> Answer:
        return self._complete(prompt=prompt, cache_salt=salt)[0]

    def ask_to_keep(self, prompts: Sequence[Sequence[int]]) -> list[Answer]:
        """They run in one batch, from which the connector takes their last outputs until their keeps are decided."""
        return self._complete(prompt=prompts, kv_transfer_params={"kvkeep.keep": _KEEP_S})

    def _complete(self, **fields: object) -> list[Answer]:
        body = {"max_tokens": _NEW_TOKENS, "temperature": 0, "ignore_eos": True} | fields
        reply = self._call("/v1/completions", body | {"logprobs": _CANDIDATES, "return_tokens_as_token_ids": True})
        cached = (reply["usage"].get("prompt_tokens_details") or {}).get("cached_tokens")
        return [Answer(cached or 0, choice["logprobs"]["top_logprobs"]) for choice in reply["choices"]]


class Sglang(Server):
    def _flags(self, options: Mapping[str, Any]) -> list[str]:
        backend = {"backend_name": "kvkeep", "module_path": "kvkeep.sglang", "class_name": "KvkeepStorage", **options}
        flags = ["--enable-hierarchical-cache", "--hicache-storage-prefetch-policy", "wait_complete"]
        flags += ["--hicache-storage-backend", "dynamic"]
        return [*flags, "--hicache-storage-backend-extra-config", json.dumps(backend)]

    def ask(self, prompt: Sequence[int], salt: str | None = None) -> Answer:
        sampling = {"max_new_tokens": _NEW_TOKENS, "temperature": 0, "ignore_eos": True}
        body = {"input_ids": prompt, "sampling_params": sampling, "cache_salt": salt}
        facts = self._call("/generate", body | {"return_logprob": True, "top_logprobs_num": _CANDIDATES})["meta_info"]
        steps = [{str(token): value for value, token, _ in step} for step in facts["output_top_logprobs"]]
        return Answer(facts["cached_tokens"], steps)

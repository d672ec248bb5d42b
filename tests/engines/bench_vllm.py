"""Real vLLM servers on the CPU, with a cluster behind TLS and a shaped link. It takes root.

scripts/test-engines --run tests/engines/bench_vllm.py first-token   # against a server without kvkeep
scripts/test-engines --run tests/engines/bench_vllm.py chat          # against vLLM's Mooncake connector
"""

import argparse
import json
import os
import random
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

from harness import Vllm, together
from huggingface_hub import snapshot_download
from transformers import AutoTokenizer

from kvkeep._local_cluster import KVKEEP

sys.path.insert(0, str(Path(__file__).parents[2] / "benchmarks"))
import peer

#: Left to itself, glibc tunes these by what a process has freed, which made one server a quarter slower than another.
STEADY = {"MALLOC_MMAP_THRESHOLD_": str(32 << 20), "MALLOC_TRIM_THRESHOLD_": str(1 << 30)}

#: From a prompt's first step to its first token. What lies outside it is little moved by a machine's other work.
PREFILL_SECONDS = "request_prefill_time_seconds_sum"
CORES = sorted(os.sched_getaffinity(0))
CLUSTER_CORES = CORES[len(CORES) * 3 // 4 :]


class Text:
    """Prose from Python's own manual, so that the state is as compressible as a chat's."""

    def __init__(self, model):
        from pydoc_data.topics import topics

        self._tokens = AutoTokenizer.from_pretrained(model)(" ".join(" ".join(topics.values()).split())).input_ids

    def take(self, draw, count):
        """A run that begins like no other."""
        start = draw.randrange(len(self._tokens) - count)
        return [draw.randrange(1000, 40_000) for _ in range(4)] + self._tokens[start : start + count - 4]


@contextmanager
def apart():
    """What this thread starts meanwhile gets the last quarter of the cores, as if on other machines."""
    os.sched_setaffinity(0, CLUSTER_CORES)
    try:
        yield
    finally:
        os.sched_setaffinity(0, set(CORES) - set(CLUSTER_CORES))


@contextmanager
def deployment(folder, link, *flags):
    """A cluster. This thread, and all that it starts meanwhile, is on its first worker machine."""
    command = [KVKEEP, "bench", "cluster", "--deployed", f"--dir={folder}", f"--link={link}", "--machines=1", *flags]
    with apart():
        process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    with process, open("/proc/thread-self/ns/net", "rb") as home:
        cluster = json.loads(process.stdout.readline())
        peer.enter(cluster["machines"]["workers"][0])
        try:
            yield cluster
        finally:
            peer.enter({"namespace": f"/proc/self/fd/{home.fileno()}"})


def options_of(cluster):
    return {name: cluster[name] for name in ("masters", "tenant", "credentials")}


def timed(server, prompt):
    began = time.perf_counter()
    answer = server.complete(prompt, max_tokens=1)
    return time.perf_counter() - began, answer["token_ids"]


def spread(values):
    return f"{statistics.median(values):.3f} ({min(values):.3f} to {max(values):.3f})"


def first_token(args, folder, text):
    """Each prompt goes to a server with kvkeep and to one without, in alternating order."""
    draw = random.Random(0)
    with deployment(folder, args.link) as cluster, ExitStack() as stack:
        options = [None, None, options_of(cluster), options_of(cluster)]
        servers = [
            Vllm(folder / f"{n}.log", options[n], model=args.model, threads=args.threads, env=STEADY) for n in range(4)
        ]
        plain, twin, ours, other = stack.enter_context(together(*servers))

        def compare(name, prepare=lambda prompt: None, ours=ours):
            rows, added, before = [], [], ours.loaded_tokens()
            for run in range(args.runs):
                prepare(prompt := text.take(draw, args.tokens))
                times, outside = {}, {}
                for server in (plain, ours)[:: 1 if run % 2 else -1]:
                    computing = server.metric(PREFILL_SECONDS)
                    times[server] = timed(server, prompt)[0]
                    server.settle()
                    outside[server] = times[server] - (server.metric(PREFILL_SECONDS) - computing)
                added.append((outside[ours] - outside[plain]) * 1000)
                rows.append((times[plain], times[ours], times[ours] / times[plain]))
            without, cached, ratio = map(spread, zip(*rows, strict=True))
            loaded = (ours.loaded_tokens() - before) / args.runs
            total = sum(row[1] for row in rows) / sum(row[0] for row in rows)
            print(f"{name:22}{without} s, {cached} s, ratio {ratio}, of the sums {total:.3f}", end=", ")
            print(f"{loaded:.0f} tokens loaded, {spread(added)} ms added outside the prefill", flush=True)

        def save(prompt):
            other.complete(prompt, max_tokens=1)
            other.settle()

        @contextmanager
        def shaped(*rule):
            """Holds back what each master and node sends."""
            with ExitStack() as undo:
                for machine in cluster["machines"]["masters"] + cluster["machines"]["nodes"]:
                    enter = ["nsenter", f"--net={machine['namespace']}"]
                    device = json.loads(subprocess.check_output([*enter, "ip", "-j", "route"]))[0]["dev"]
                    subprocess.run([*enter, "tc", "qdisc", "replace", "dev", device, "root", *rule], check=True)
                    undo.callback(subprocess.run, [*enter, "tc", "qdisc", "del", "dev", device, "root"], check=True)
                yield

        for server in servers:
            timed(server, text.take(draw, args.tokens))
        print(f"{args.tokens} tokens, median (range) of {args.runs}: without kvkeep, with it, and each pair's ratio")
        compare("the noise: no kvkeep", ours=twin)
        compare("a miss")
        compare("a hit", save)
        with shaped("tbf", "rate", "20mbit", "burst", "64kb", "latency", "50ms"):
            compare("a hit, at 20 Mbit/s", save)
            compare("a miss, at 20 Mbit/s")
        for pid in cluster["pids"]["master"]:
            os.kill(pid, signal.SIGSTOP)
            stack.callback(os.kill, pid, signal.SIGCONT)
        compare("the masters frozen")


def chat_servers(args, folder, system, stack):
    """Servers are in pairs, as if two shared a machine and its local cache."""
    cluster = stack.enter_context(deployment(folder, args.link, *["--empty"] * (system == "mooncake")))
    flags = ("--num-gpu-blocks-override", str(args.kv_tokens // 128))
    local_bytes = args.local_cache_mib << 20
    if system == "kvkeep":
        local = [
            {"local_cache": f"{folder}/local-{n // 2}", "local_cache_size": local_bytes} for n in range(args.servers)
        ]
        options = [options_of(cluster) | (local[n] if local_bytes else {}) for n in range(args.servers)]
        return [
            Vllm(folder / f"{n}.log", options[n], *flags, model=args.model, threads=args.threads)
            for n in range(args.servers)
        ]
    # The engine's environment has a release of Mooncake from before `hp_tcp`.
    os.environ["PEER_TRANSPORT"] = "tcp"
    with apart():
        master = peer.Servers(stack, cluster["machines"], Path(cluster["dir"]), 1 << 30).address
    settings = {"metadata_server": "P2PHANDSHAKE", "master_server_address": master, "protocol": "tcp"}
    settings |= {"mode": "standalone-store", "global_segment_size": 0, "local_buffer_size": "64MB"}
    (folder / "mooncake.json").write_text(json.dumps(settings))
    env = peer.SETTINGS | peer.OLDER_TCP | {"MOONCAKE_CONFIG_PATH": str(folder / "mooncake.json")}
    # On a shaped link it does best with one connection to each node.
    env["MC_TCP_LANES_PER_PEER"] = "1"
    env["VLLM_HOST_IP"] = cluster["machines"]["workers"][0]["ip"]
    if local_bytes:
        # Each process has a hot cache of its own. A block of this model is just under 3 MiB.
        env |= {"MC_STORE_LOCAL_HOT_CACHE_SIZE": str(local_bytes // 2), "MC_STORE_LOCAL_HOT_BLOCK_SIZE": str(3 << 20)}
        # It keeps only what is read into one buffer, though, and vLLM's layout on a CPU has one for each layer.
        env["MC_STORE_LOCAL_HOT_ADMISSION_THRESHOLD"] = "1"
    connector = {"kv_connector": "MooncakeStoreConnector", "kv_role": "kv_both", "kv_load_failure_policy": "recompute"}
    flags += ("--kv-transfer-config", json.dumps(connector), "--worker-extension-cls", "bench_mooncake.WithoutCuda")
    return [
        Vllm(folder / f"{n}.log", None, *flags, model=args.model, threads=args.threads, env=env)
        for n in range(args.servers)
    ]


def chat(args, folder, text):
    """Every turn of every conversation goes to the next server. Each server has one request at a time."""
    answers = {}
    for system in args.systems:
        with ExitStack() as stack:
            place = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=folder)))
            servers = stack.enter_context(together(*chat_servers(args, place, system, stack)))
            draw = random.Random(0)
            for server in servers:
                timed(server, text.take(draw, 500))
            prompts = [text.take(draw, draw.randrange(400, 1400)) for _ in range(args.conversations)]
            seconds, answers[system] = [], []
            with ThreadPoolExecutor(args.servers) as pool:
                for turn in range(args.turns):
                    routes = [servers[(n + turn) % args.servers] for n in range(len(prompts))]
                    for n in range(0, len(prompts), args.servers):
                        results = list(pool.map(timed, routes[n : n + args.servers], prompts[n : n + args.servers]))
                        seconds += [took for took, _ in results if turn]
                        answers[system] += [token for _, token in results]
                    prompts = [prompt + text.take(draw, draw.randrange(50, 350)) for prompt in prompts]
            series = "kvkeep_load_seconds_total", ""
            if system == "mooncake":
                series = "mooncake_store_operation_time_seconds_sum", 'operation="load_get"'
            loading = sum(server.metric(*series) for server in servers)
            loaded = sum(server.loaded_tokens() for server in servers)
            print(f"{system:9}load {loading / len(seconds):.3f} s a turn, {loaded:.0f} tokens loaded", end="; ")
            print(f"first token: mean {statistics.mean(seconds):.3f} s, median {spread(seconds)}", flush=True)
    same = [len(set(map(tuple, tokens))) == 1 for tokens in zip(*answers.values(), strict=True)]
    print(f"the same first token in {sum(same)} of {len(same)} turns")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("benchmark", choices=["first-token", "chat"])
    parser.add_argument("--model", default="HuggingFaceTB/SmolLM2-135M-Instruct")
    parser.add_argument("--link", default="2Gbit", help="between the nodes and the rest")
    parser.add_argument("--threads", type=int, default=4, help="for each server")
    parser.add_argument("--tokens", type=int, default=1939, help="first-token: the prompt's length")
    parser.add_argument("--runs", type=int, default=10, help="first-token: prompts for each case")
    parser.add_argument("--systems", nargs="+", default=["kvkeep", "mooncake"])
    parser.add_argument("--servers", type=int, default=4)
    parser.add_argument("--conversations", type=int, default=16)
    parser.add_argument("--turns", type=int, default=8)
    parser.add_argument("--kv-tokens", type=int, default=6144, help="chat: the size of each server's own KV cache")
    parser.add_argument("--local-cache-mib", type=int, default=512, help="chat: for each pair of servers")
    args = parser.parse_args()
    if not Path(args.model).is_dir():
        # The servers' network reaches only the cluster.
        args.model = snapshot_download(args.model, allow_patterns=["*.json", "*.txt", "*.safetensors"])
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        {"first-token": first_token, "chat": chat}[args.benchmark](args, Path(folder), Text(args.model))


if __name__ == "__main__":
    main()

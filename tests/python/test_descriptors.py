"""However many clients connect, a worker keeps descriptors for itself, and a master keeps places for nodes."""

import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from rig import KIB, PATIENCE, marked, value, wait_for

from kvkeep import Origin, Status

LIMIT = 128
WORKER = f"""
import kvkeep, os, resource, sys

resource.setrlimit(resource.RLIMIT_NOFILE, ({LIMIT}, {LIMIT}))
own_files = [open(os.devnull) for _ in range({LIMIT} // 4)]
client = kvkeep.Client(sys.argv[1], "acme", {PATIENCE}, streams=1, **dict(word.split("=") for word in sys.argv[2:]))
for key in sys.stdin:
    open(os.devnull).close()
    print(client.put(key.strip(), os.urandom(64 << 10)).name, flush=True)
"""


def start_worker(stack, cluster, *settings):
    command, pipe = [sys.executable, "-c", WORKER, cluster.addresses[0], *settings], subprocess.PIPE
    return stack.enter_context(subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True))


def test_a_lender_takes_readers_while_it_has_descriptors(start, stack, folder):
    cluster = start(nodes=0)
    worker = start_worker(stack, cluster, f"disk={folder}/lent", "disk_size=16MiB")
    print("key", file=worker.stdin, flush=True)
    assert worker.stdout.readline() == "SAVED\n"
    readers = [cluster.client(streams=1) for _ in range(LIMIT // 3)]
    assert all(reader.locate("key") for reader in readers)
    # They all arrive before the first has been served.
    worker.send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor(len(readers)) as pool:
        reads = [pool.submit(reader.get, "key") for reader in readers]
        time.sleep(0.05)
        worker.send_signal(signal.SIGCONT)
    assert all(read.result() for read in reads)


def test_idle_readers_leave_a_worker_its_descriptors(start, stack, folder):
    def keep_busy(client):
        while not is_over.is_set():
            client.get("filler")

    def a_new_reader_uses_the_worker():
        print(key := next(keys), file=worker.stdin, flush=True)
        assert worker.stdout.readline() == "SAVED\n", "the worker could not open a file"
        # It stays open, and idle.
        reader = cluster.client(streams=1)
        if reader.read_prefix(reader.locate_prefix([key]), 0, [marked(64 * KIB)]) == [Origin.PEER]:
            return True
        reader.close()

    cluster, is_over, keys = start(nodes=1), threading.Event(), map(str, range(sys.maxsize))
    cluster.nodes[0].kill()
    cluster.nodes[0].start("--bandwidth", "20MB")
    filler = cluster.client()
    wait_for(lambda: filler.put("filler", value("filler", 300 * KIB)) in (Status.SAVED, Status.EXISTS))
    # A node refers readers to peers only while its link is busy.
    for _ in range(4):
        (thread := threading.Thread(target=keep_busy, args=(cluster.client(),))).start()
        stack.callback(thread.join)
    stack.callback(is_over.set)
    worker = start_worker(stack, cluster, f"local_cache={folder}", "local_cache_size=16MiB")
    for _ in range(LIMIT * 3 // 4):
        wait_for(a_new_reader_uses_the_worker, "a block to come from the worker")


def test_a_restarted_node_gets_into_a_full_master(start):
    cluster = start(nodes=1)
    master, node, early = cluster.masters[0], cluster.nodes[0], cluster.client()
    assert early.put("key", b"body") is Status.SAVED
    master.kill()
    master.start("--max-connections", "8")
    wait_for(lambda: early.get("key") == b"body", "the master to return")
    node.kill()
    for client in [cluster.client("crowd") for _ in range(16)]:
        client.exists(["absent"], timeout=0.2)
    node.start()
    wait_for(lambda: early.get("key", timeout=1) == b"body", "the node to serve")

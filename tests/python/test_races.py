"""What the rest of a program, or of its machine, may do while a client is being made."""

import contextlib
import fcntl
import os
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from rig import dead_address, wait_for

from kvkeep import Client


@pytest.fixture
def nowhere(stack):
    return stack.enter_context(dead_address())


def open_files():
    links = []
    for entry in os.scandir("/proc/self/fd"):
        with contextlib.suppress(FileNotFoundError):
            links.append(os.readlink(entry))
    return links


def listening_sockets():
    with open("/proc/net/tcp") as table:
        listening = {f"socket:[{row[9]}]" for row in map(str.split, table) if row[3] == "0A"}
    return listening & set(map(os.path.basename, open_files()))


def test_a_child_that_is_forked_while_a_lender_opens_its_disk_keeps_no_port(folder, nowhere):
    """The constructor waits for the disk's lock, with its port bound."""
    before = listening_sockets()
    with open(f"{folder}/disk", "wb") as disk, ThreadPoolExecutor(1) as pool:
        fcntl.flock(disk, fcntl.LOCK_EX)
        making = pool.submit(Client, nowhere, disk=disk.name, disk_size="1MiB")
        wait_for(lambda: making.done() or open_files().count(os.path.realpath(disk.name)) > 1, "the disk to be opened")
        if not (child := os.fork()):
            os._exit(len(listening_sockets() - before))
        fcntl.flock(disk, fcntl.LOCK_UN)
        # On a busy machine it may have given up waiting.
        if not making.exception():
            making.result().close()
        assert os.waitpid(child, 0)[1] == 0


def test_a_local_cache_may_be_deleted_while_it_opens(folder, cluster):
    def delete():
        while not done.is_set():
            shutil.rmtree(f"{folder}/cache", ignore_errors=True)

    done = threading.Event()
    with ThreadPoolExecutor(1) as pool:
        pool.submit(delete)
        try:
            for _ in range(200):
                Client(cluster.addresses, streams=1, local_cache=f"{folder}/cache", local_cache_size="4MiB").close()
        finally:
            done.set()

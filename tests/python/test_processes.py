"""Forks, signals, lent disks and what a client holds on to."""

import contextlib
import itertools
import multiprocessing
import os
import select
import signal
import socket
import subprocess
import sys
import textwrap
from pathlib import Path

import pytest
from rig import KIB, MIB, PATIENCE, dead_address, marked, value, wait_for

import kvkeep
from kvkeep import Client, Status
from kvkeep._local_cluster import KVKEEP

FORK = multiprocessing.get_context("fork")
pytestmark = pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")


def python(stack, code, *arguments):
    command = [sys.executable, "-u", "-c", textwrap.dedent(code), *arguments]
    process = stack.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
    stack.callback(process.kill)
    return process


def test_a_forked_child_makes_its_own_client_and_harms_no_other(cluster):
    cache = cluster.client("fork")
    queue = cache.queue()
    assert cache.put("parent", b"body") is Status.SAVED

    def child():
        for call in lambda: cache.get("parent"), queue.poll:
            with pytest.raises(kvkeep.ForkedError):
                call()
        queue.close()
        cache.close()
        with Client(cluster.addresses, "fork", PATIENCE) as own:
            assert own.put("child", own.get("parent")) is Status.SAVED

    process = FORK.Process(target=child)
    process.start()
    process.join(PATIENCE)
    assert process.exitcode == 0
    assert cache.get("child") == b"body"


def test_a_signal_interrupts_a_blocked_call(stack):
    code = """
        import signal, sys, kvkeep
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        cache = kvkeep.Client(sys.argv[1], timeout=3600)
        try:
            signal.setitimer(signal.ITIMER_REAL, 0.2)
            cache.get("key")
        except KeyboardInterrupt:
            cache.queue().submit_get(["left running at exit"], [bytearray(8)])
            sys.exit(7)
    """
    with dead_address() as address:
        assert python(stack, code, address).wait(PATIENCE) == 7


def test_the_command_keeps_its_exit_codes_and_signals(start):
    said = subprocess.check_output([KVKEEP, "--version"], text=True)
    assert said.startswith(f"kvkeep {kvkeep.__version__} (commit {kvkeep.__commit__}, level ")
    assert subprocess.run([KVKEEP, "no-such-command"], capture_output=True, check=False).returncode == 2
    cluster = start(nodes=1)
    cluster.up.send_signal(signal.SIGINT)
    assert cluster.up.wait(PATIENCE) == 0
    assert not any(Path(f"/proc/{process.pid}").exists() for process in cluster.masters + cluster.nodes)


def test_closed_clients_leave_no_threads_or_descriptors(stack, cluster):
    code = """
        import os, sys, time, kvkeep
        held = lambda: [len(os.listdir(f"/proc/self/{kind}")) for kind in ("task", "fd")]
        before = held()
        for i in range(20):
            cache = kvkeep.Client(sys.argv[1], "leaks", 60)
            cache.put("key", bytes(4 << 20))
            assert cache.get("key") == bytes(4 << 20)
            if i % 2:
                cache.close()
        del cache
        while held() != before:
            time.sleep(0.01)
    """
    assert python(stack, code, ",".join(cluster.addresses)).wait(PATIENCE) == 0


def test_a_client_short_of_descriptors_recovers(stack, cluster):
    code = """
        import os, resource, sys, kvkeep
        cache = kvkeep.Client(sys.argv[1], "descriptors", 60)
        cache.get("key")
        resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64))
        files = []
        try:
            while True:
                files.append(open(os.devnull))
        except OSError:
            pass
        assert cache.put("key", b"body", timeout=0.2) is kvkeep.Status.UNAVAILABLE
        files.clear()
        assert cache.put("key", b"body") is kvkeep.Status.SAVED
    """
    assert python(stack, code, ",".join(cluster.addresses)).wait(PATIENCE) == 0


def test_a_client_that_cannot_start_a_thread_for_a_moment_recovers(stack, start):
    code = """
        import os, resource, sys, threading, kvkeep
        if os.getuid() == 0:  # The limit does not bind root.
            os.setuid(65534)
        limit = resource.getrlimit(resource.RLIMIT_NPROC)
        cache = kvkeep.Client(sys.argv[1], "acme", 60)
        resource.setrlimit(resource.RLIMIT_NPROC, (0, limit[1]))
        try:
            threading.Thread().start()
            sys.exit("a thread started")
        except RuntimeError:
            pass
        cache.put("first", b"body", timeout=1)
        resource.setrlimit(resource.RLIMIT_NPROC, limit)
        assert cache.get("key") == b"body"
        assert cache.put("second", b"body") is kvkeep.Status.SAVED
    """
    cluster = start(nodes=1)
    named = cluster.nodes[0].address.replace("127.0.0.1", "localhost")
    cluster.nodes[0].kill()
    cluster.nodes[0].start("--advertise", named)
    cluster.wait_open(named)
    assert cluster.client().put("key", b"body") is Status.SAVED
    assert python(stack, code, cluster.addresses[0].replace("127.0.0.1", "localhost")).wait(2 * PATIENCE) == 0


def test_a_lender_keeps_its_puts_and_comes_back_warm_after_a_kill(stack, start, folder):
    code = """
        import sys, kvkeep
        cache = kvkeep.Client(sys.argv[1], "acme", 60, disk=sys.argv[2], disk_size=64 << 20)
        print(cache.put_many([f"key{i}" for i in range(200)], [bytes([i]) * 5000 for i in range(200)]).count(
            kvkeep.Status.SAVED))
        input()
    """
    cluster, disk, keys = start(nodes=1), f"{folder}/lent.disk", [f"key{i}" for i in range(200)]
    reader, lender = cluster.client(), python(stack, code, ",".join(cluster.addresses), disk)
    assert lender.stdout.readline() == "200\n"
    [address] = {reader.locate(key).addresses[0] for key in keys}
    assert address != cluster.nodes[0].address
    with pytest.raises(kvkeep.DiskError, match="locked"):
        cluster.client(disk=disk)

    lender.kill()
    lender.wait()
    assert reader.remove("key0") is Status.REMOVED
    restarted = cluster.client(disk=disk, disk_size=64 * MIB)
    assert restarted.put("new", b"body") is Status.SAVED
    assert restarted.locate("new").namespaces == restarted.locate("key1").namespaces
    for cache in restarted, reader:
        buffers = [marked(5000) for _ in keys]
        assert [r.status for r in cache.get_many_into(keys, buffers)] == [Status.MISS] + [Status.HIT] * 199
        assert buffers[1:] == [bytes([i]) * 5000 for i in range(1, 200)]


def test_a_lent_disk_holds_only_its_own_tenant(start, folder):
    cluster = start(nodes=1)
    assert cluster.client(disk=Path(folder, "lent.disk"), disk_size="256 MiB").put("key", b"body") is Status.SAVED
    assert Path(folder, "lent.disk").stat().st_size == 256 * MIB
    other, keys = cluster.client("other"), [f"key{i}" for i in range(30)]
    assert other.put_many(keys, [value(key, KIB) for key in keys]) == [Status.SAVED] * 30
    assert {other.locate(key).addresses[0] for key in keys} == {cluster.nodes[0].address}


def test_a_forked_child_keeps_no_disk_lock(stack, start, folder):
    cluster, disk = start(nodes=0), f"{folder}/lent.disk"
    lender = cluster.client(disk=disk, disk_size=64 * MIB)
    assert lender.put("key", b"body") is Status.SAVED
    running = FORK.Event()
    child = FORK.Process(target=lambda: (running.set(), signal.pause()))
    child.start()
    stack.callback(child.kill)
    assert running.wait(PATIENCE)
    assert lender.get("key") == b"body"
    lender.close()
    reopened = cluster.client(disk=disk)
    assert wait_for(lambda: reopened.get("key")) == b"body"


def test_a_file_that_is_not_ours_is_left_alone(folder):
    path = Path(folder, "notes.txt")
    path.write_bytes(notes := os.urandom(MIB))
    with dead_address() as address, pytest.raises(kvkeep.DiskError, match="notes"):
        Client([address], disk=path, disk_size=64 * MIB)
    assert path.read_bytes() == notes


@pytest.mark.parametrize("is_mounted", [True, False])
def test_a_lender_whose_disk_fails_puts_elsewhere(stack, start, folder, is_mounted):
    code = """
        import resource, sys, kvkeep
        cache = kvkeep.Client(sys.argv[1], "acme", 60, disk=sys.argv[2], disk_size=64 << 20)
        if sys.argv[3] == "True":
            assert cache.put("before", b"body") is kvkeep.Status.SAVED
        resource.setrlimit(resource.RLIMIT_FSIZE, (0, 0))
        print("failing")
        print(cache.put("after", b"body").name)
    """
    cluster = start(nodes=1)
    with contextlib.nullcontext() if is_mounted else cluster.masters[0].frozen():
        lender = python(stack, code, ",".join(cluster.addresses), f"{folder}/lent.disk", str(is_mounted))
        assert lender.stdout.readline() == "failing\n"
    assert lender.stdout.readline() == "SAVED\n"
    assert cluster.client().locate("after").addresses == [cluster.nodes[0].address]


def test_a_restarted_lenders_first_get_waits_for_its_own_disk(start, folder):
    cluster, disk = start(nodes=1), {"disk": Path(folder) / "lent.disk", "disk_size": 16 * MIB}
    with cluster.client(**disk) as lender:
        assert lender.put("key", b"body") is Status.SAVED
    other = cluster.client()
    for _ in range(10):
        wait_for(lambda: other.exists(["key"]) == [False])
        with cluster.client(**disk) as lender:
            assert lender.get("key") == b"body", kvkeep.last_cause()


def test_a_put_that_waits_for_a_mount_goes_elsewhere_when_the_mount_is_refused(start, folder):
    cluster, disk = start(nodes=1), {"disk": Path(folder) / "lent.disk", "disk_size": 16 * MIB}
    with cluster.client("first", **disk) as lender:
        assert lender.put("key", b"body") is Status.SAVED
    with cluster.client("second", **disk) as lender:
        assert lender.put("key", b"other") is Status.SAVED, kvkeep.last_cause()


def sockets():
    links = []
    for descriptor in os.listdir("/proc/self/fd"):
        with contextlib.suppress(FileNotFoundError):
            links.append(os.readlink(f"/proc/self/fd/{descriptor}"))
    return {link for link in links if link.startswith("socket:")}


def test_a_forked_child_keeps_no_connection_of_its_parent(start, folder):
    cluster, before = start(nodes=1), sockets()
    lender, reader = cluster.client(disk=f"{folder}/lent.disk", disk_size=16 * MIB), cluster.client()
    assert lender.put("lent", b"body") is reader.put("other", b"body") is Status.SAVED
    assert reader.get("lent") == b"body"
    inodes = {f"socket:[{line.split()[9]}]" for line in Path("/proc/net/tcp").read_text().splitlines()[1:]}
    connections = (sockets() - before) & inodes
    assert len(connections) >= 6
    child = FORK.Process(target=lambda: sys.exit(len(sockets() & connections)))
    child.start()
    child.join(PATIENCE)
    assert child.exitcode == 0
    assert reader.get("lent") == lender.get("other") == b"body"


def test_a_forked_child_keeps_no_connection_that_was_arriving(start, folder):
    with dead_address() as address:
        start(nodes=1).client(disk=f"{folder}/lent.disk", disk_size=16 * MIB, listen=address)
    port = int(address.split(":")[1])
    dial = """
        import socket, sys, time
        held = []
        for _ in range(400):
            held.append(socket.create_connection(("127.0.0.1", int(sys.argv[1]))))
            time.sleep(0.002)
        print()
        input()
    """

    def keeps_one():
        for descriptor in map(int, os.listdir("/proc/self/fd")):
            with contextlib.suppress(OSError), socket.socket(fileno=descriptor) as it:
                if it.family == socket.AF_INET and it.getsockname()[1] == port:
                    # The parent ends one that it could not keep from us.
                    ended = select.poll()
                    ended.register(it, select.POLLHUP)
                    if not ended.poll(PATIENCE * 1000):
                        return True
        return False

    with contextlib.ExitStack() as stack:
        dialler = python(stack, dial, str(port))
        while not select.select([dialler.stdout], [], [], 0)[0]:
            if not (child := os.fork()):
                os._exit(keeps_one())
            assert os.waitpid(child, 0)[1] == 0
        assert dialler.stdout.readline() == "\n"


def test_the_client_links_no_lock_that_a_fork_breaks():
    """`parking_lot` keeps pointers to waiting threads in one table, which a child would follow into freed memory."""
    assert Path(kvkeep._native.__file__).read_bytes().count(b"parking_lot_core") == 0


def test_forked_children_have_local_caches_of_their_own(cluster, folder):
    local = {"local_cache": f"{folder}/near", "local_cache_size": 16 * MIB}
    for _ in range(4):
        parent = cluster.client("forks", **local)
        parent.put("key", body := value("key", MIB))
        assert parent.get("key") == body

    def child():
        with Client(cluster.addresses, "forks", PATIENCE, **local) as own:
            assert [own.get("key") for _ in range(3)] == [body] * 3
            assert own.exists_locally(["key"]) == [True]

    for _ in range(40):
        process = FORK.Process(target=child)
        process.start()
        process.join(PATIENCE)
        process.kill()
        assert process.exitcode == 0


@pytest.mark.parametrize("limit", ["threads", "descriptors"])
def test_a_constructor_that_meets_a_shortage_says_so(stack, folder, limit):
    code = """
        import os, resource, sys, kvkeep
        address, folder, limit, spare = sys.argv[1:]
        if limit == "descriptors":
            resource.setrlimit(resource.RLIMIT_NOFILE, (len(os.listdir("/proc/self/fd")) - 1 + int(spare),) * 2)
        else:
            if os.getuid() == 0:  # The limit does not bind root, and counts all of a user's threads.
                os.chown(folder, 100_000 + os.getpid(), 0)
                os.setuid(100_000 + os.getpid())
            resource.setrlimit(resource.RLIMIT_NPROC, (1 + int(spare),) * 2)
        lent = dict(disk=f"{folder}/disk", disk_size="1MiB") if "lent-" in folder else {}
        try:
            kvkeep.Client(address, streams=2, local_cache=f"{folder}/near", local_cache_size="1MiB", **lent)
        except BaseException as error:
            print(type(error).__name__)
        os._exit(0)
    """
    raised = set()
    os.chmod(folder, 0o755)
    with dead_address() as address:
        for kind, spare in itertools.product(["lent", "served"], range(16)):
            os.mkdir(own := f"{folder}/{kind}-{spare}")
            raised.update(python(stack, code, address, own, limit, str(spare)).stdout.read().split())
    assert raised == {"ResourceError"}


def test_a_broken_credential_is_logged_once(stack, folder):
    subprocess.run([KVKEEP, "credentials", "create", "--dir", folder, "--tenant", "acme"], check=True)
    address, log = stack.enter_context(dead_address()), Path(folder, "log")
    words = ["master", "--dir", f"{folder}/master", "--listen", address, "--masters", address, "--credentials", folder]
    with log.open("w") as file:
        master = stack.enter_context(subprocess.Popen([KVKEEP, *words], stderr=file))
    stack.callback(master.kill)
    common, own = ["--masters", address, "--credentials", folder], stack.enter_context(dead_address())
    witness = [KVKEEP, "node", "--witness", "--disk", f"{folder}/disk", "--listen", own, *common]
    stack.callback(stack.enter_context(subprocess.Popen(witness)).kill)
    subprocess.run([KVKEEP, "init", *common, "--cluster-file", f"{folder}/cluster", "--timeout=1m"], check=True)
    for number in range(10):
        with Client(f"{folder}/cluster", "acme", PATIENCE, credentials=folder) as client:
            assert client.get_into("key", marked(1)).status is Status.MISS
        if number == 0:
            os.chmod(f"{folder}/master.pem", 0o644)
    assert wait_for(lambda: log.read_text().count("keeping the previous credentials")) == 1

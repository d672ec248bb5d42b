"""A worker and a node with two links between them, and names that have an address on each."""

import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from rig import PATIENCE

import kvkeep

# The master is on the worker's machine, so the node's link to it fails too.
SETUP = r"""
trap 'kill $(jobs -p)' EXIT
ip link set lo up
touch far
unshare --net=far ip link set lo up
for n in 0 1; do
    ip link add link$n type veth peer name link$n netns $PWD/far
    for end in "1 env" "2 nsenter --net=far"; do
        ${end#* } ip address add 10.0.$n.${end%% *}/24 dev link$n
        ${end#* } ip link set link$n up
        ${end#* } tc qdisc add dev link$n root tbf rate 400mbit burst 128k limit 1m
    done
    printf '%s\n' "10.0.$n.1 near.invalid" "10.0.$n.2 far.invalid" >>hosts
done
mount --bind hosts /etc/hosts
export RESOLV_MULTI=on
kvkeep credentials create --tenant acme
export KVKEEP_CREDENTIALS=$PWD/credentials
kvkeep master --dir master --listen 0.0.0.0:7100 --advertise near.invalid:7100 &
kvkeep node --witness --disk witness --listen 127.0.0.1:7109 --masters near.invalid:7100 --host near &
nsenter --net=far kvkeep node --disk disk --disk-size 256MiB --masters near.invalid:7100 --host far \
    --listen 0.0.0.0:7110 --advertise far.invalid:7110 &
kvkeep init --masters near.invalid:7100 --cluster-file cluster --timeout 1m
"$@"
"""
BLOCKS = {f"block-{number}": os.urandom(2 << 20) for number in range(8)}


#: Under the 10 s after which a stalled connection is closed anyway.
TIMEOUT = 8


def connect():
    return kvkeep.Client(os.path.abspath("cluster"), "acme", TIMEOUT, credentials=os.environ["KVKEEP_CREDENTIALS"])


def load(cache):
    buffers = [bytearray(len(body)) for body in BLOCKS.values()]
    hits = cache.load_prefix(list(BLOCKS), buffers)
    assert buffers[:hits] == list(BLOCKS.values())[:hits]
    return hits == len(BLOCKS)


def save(cache):
    key, body = os.urandom(8).hex(), os.urandom(8 << 20)
    status, found = cache.put(key, body), cache.get(key)
    assert found in (body, None)
    cache.remove(key)
    return status == kvkeep.Status.SAVED and found is not None


def until_both_links_carry(work, cache, column):
    def counts():
        rows = [line.split() for line in Path("/proc/net/dev").read_text().splitlines()]
        return [int(row[column]) for name in ("link0:", "link1:") for row in rows if row[0] == name]

    deadline = time.monotonic() + PATIENCE
    while True:
        before = counts()
        succeeded = work(cache)
        carried = [now - then for now, then in zip(counts(), before, strict=True)]
        if succeeded and min(carried) > sum(carried) / 3:
            return
        assert time.monotonic() < deadline, carried


def set_link(number, state):
    subprocess.run(["nsenter", "--net=far", "ip", "link", "set", f"link{number}", state], check=True)


def keep_doing(work, cache, until):
    """A starved node may count as silent before it has failed over, so a call may miss. But none may hang."""
    longest, failures, succeeded = 0.0, 0, False
    while time.monotonic() < until or not succeeded:
        began = time.monotonic()
        succeeded = work(cache)
        longest, failures = max(longest, time.monotonic() - began), failures + (not succeeded)
        assert longest < TIMEOUT and began < until + PATIENCE
    return f"{failures} failed, and the longest took {longest:.2f} s"


def on_the_workers_machine():
    received, sent = 1, 9
    with connect() as cache, ThreadPoolExecutor() as threads:
        deadline = time.monotonic() + PATIENCE
        while set(cache.save_prefix(list(BLOCKS), list(BLOCKS.values()))) != {kvkeep.Status.SAVED}:
            assert time.monotonic() < deadline
        for number in (0, 1):
            until_both_links_carry(load, cache, received)
            until_both_links_carry(save, cache, sent)
            # The link that is left stays busy, so the node never falls silent.
            until = time.monotonic() + 4
            busy = [threads.submit(keep_doing, work, cache, until) for work in (load, load, save)]
            time.sleep(0.5)
            set_link(number, "down")
            print([each.result() for each in busy])
            with connect() as newcomer:
                assert load(newcomer)
            set_link(number, "up")
        until_both_links_carry(load, cache, received)


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_both_links_are_used_and_either_may_fail(tmp_path):
    command = ["unshare", "--mount", "--net", "bash", "-euc", SETUP, "bash", sys.executable, __file__]
    run = subprocess.run(command, cwd=tmp_path, stderr=subprocess.PIPE, text=True)
    assert run.returncode == 0, run.stderr
    assert "one of a master's addresses has stopped answering" in run.stderr


if __name__ == "__main__":
    on_the_workers_machine()

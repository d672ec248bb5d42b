"""Work that goes on behind the caller's back."""

import functools
import subprocess
import sys

import pytest

from kvkeep import BackgroundSaver

#: The interpreter's end is drawn out, so that the thread is sure to ask for the interpreter's lock meanwhile.
EXIT_DURING_A_CALL = """
import kvkeep, sys, threading, time

class Slow:
    def __del__(self, sleep=time.sleep):
        sleep(1)

def slowly():
    has_polled.set()
    time.sleep(0.2)
    yield b"x"

def work():
    while True:
        CALL
        has_polled.set()

queue, has_polled = (client := kvkeep.Client(sys.argv[1:])).queue(), threading.Event()
threading.Thread(target=work, daemon=True).start()
has_polled.wait()
sys.modules["slow"] = Slow()
"""


@pytest.mark.parametrize(
    "call",
    [
        "queue.poll(0.2)",
        "client.put_many(['k'], slowly())",
        "queue.submit_exists(slowly())",
        "client.locate_prefix(slowly())",
    ],
)
def test_a_worker_exits_cleanly_while_a_daemon_thread_is_in_a_call(cluster, call):
    program = EXIT_DURING_A_CALL.replace("CALL", call)
    assert subprocess.run([sys.executable, "-c", program, *cluster.addresses]).returncode == 0


@pytest.mark.parametrize("call", ["save_prefix", "put_many"])
@pytest.mark.parametrize("in_background", [False, True])
def test_each_block_is_copied_before_the_next_is_made(cache, call, in_background):
    def in_one_buffer():
        scratch = bytearray(4)
        for key in keys:
            scratch[:] = key * 4
            yield scratch

    keys = [b"a", b"b", b"c"]
    with BackgroundSaver(cache) as saver:
        save = functools.partial(getattr(saver, call), copy=True) if in_background else getattr(cache, call)
        assert save(keys, in_one_buffer())
    assert [cache.get(key) for key in keys] == [key * 4 for key in keys]


def test_keys_and_lists_of_pieces_may_come_in_the_same_object(cache):
    def in_one(scratch, items):
        for item in items:
            scratch[:] = item
            yield scratch

    keys, buffers = [b"a", b"b", b"c"], [bytearray(1) for _ in range(3)]
    cache.put_many(in_one(bytearray(), keys), keys)
    cache.get_many_into(in_one(bytearray(), keys), in_one([], zip(buffers)))
    assert buffers == keys

"""Work that goes on behind the caller's back."""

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

def work():
    while True:
        queue.poll(0.2)
        has_polled.set()

queue, has_polled = kvkeep.Client(sys.argv[1:]).queue(), threading.Event()
threading.Thread(target=work, daemon=True).start()
has_polled.wait()
sys.modules["slow"] = Slow()
"""


def test_a_worker_exits_cleanly_while_a_daemon_thread_is_in_a_call(cluster):
    assert subprocess.run([sys.executable, "-c", EXIT_DURING_A_CALL, *cluster.addresses]).returncode == 0


@pytest.mark.parametrize("call", ["save_prefix", "put_many"])
def test_each_block_is_copied_before_the_next_is_made(cache, call):
    def in_one_buffer():
        scratch = bytearray(4)
        for key in keys:
            scratch[:] = key * 4
            yield scratch

    keys = [b"a", b"b", b"c"]
    with BackgroundSaver(cache) as saver:
        assert getattr(saver, call)(keys, in_one_buffer(), copy=True)
    assert [cache.get(key) for key in keys] == [key * 4 for key in keys]

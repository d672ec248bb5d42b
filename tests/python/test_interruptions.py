"""A signal's exception loses no completion and leaves no call behind, wherever it comes."""

import asyncio
import contextlib
import functools
import itertools
import select
import sys
import threading
import time
from pathlib import Path

import pytest
from rig import PATIENCE, dead_address, marked

import kvkeep
from kvkeep import AsyncClient, BackgroundSaver, Client, ClosedError, Status

PACKAGE = str(Path(kvkeep.__file__).parent)


class Interruption:
    """Raises, or runs `handler`, at one of the points in the package where Python runs a signal's handler."""

    def __init__(self, point):
        self.left, self.has_come, self.handler, self.files = point, False, None, PACKAGE

    def watch(self, frame, event, _):
        if event in ("call", "c_return") and frame.f_code.co_filename.startswith(self.files):
            self.left -= 1
            if self.left == -1:
                self.has_come = True
                if not self.handler:
                    raise KeyboardInterrupt
                self.handler()

    def __enter__(self):
        sys.setprofile(self.watch)

    def __exit__(self, kind, *_):
        sys.setprofile(None)
        return kind is KeyboardInterrupt


def every_interruption():
    for point in itertools.count():
        yield (interruption := Interruption(point))
        if not interruption.has_come:
            assert point >= 3
            return


@pytest.fixture
def stuck():
    with dead_address() as address, Client([address], timeout=10 * PATIENCE) as client:
        yield client


def test_a_poll_loses_no_completion(cache):
    queue = cache.queue()
    for interruption in every_interruption():
        id, completions = queue.submit_exists(["key"]), []
        assert select.select([queue], [], [], PATIENCE)[0]
        with interruption:
            completions = queue.poll(PATIENCE)
        if interruption.has_come:
            assert len(queue) == 1 and select.select([queue], [], [], 0)[0]
            completions = queue.poll()
        assert [(completion.id, completion.statuses) for completion in completions] == [(id, [Status.MISS])]
        assert len(queue) == 0


def test_a_submission_that_raises_keeps_no_buffer(stuck):
    queue = stuck.queue()
    for interruption in every_interruption():
        buffer = marked(8)
        with interruption:
            queue.submit_get(["key"], [buffer])
        if interruption.has_come:
            buffer.clear()
            assert len(queue) == 0 and queue.poll() == []


def test_a_saver_goes_on(cache):
    saver = BackgroundSaver(cache)
    for number, interruption in enumerate(every_interruption()):
        reports = []
        with interruption:
            saver.put_many([f"first{number}"], [b"body"])
        assert saver.put_many([f"second{number}"], [b"body"], on_done=reports.append)
        assert saver.flush(PATIENCE / 4) and saver.pending_bytes == 0
        assert reports == [[Status.SAVED]]
    saver.close()


@pytest.mark.parametrize("method", ["flush", "close"])
def test_a_handler_may_wait_for_a_saver(cache, method):
    def work(saver, interruption, key, accepted, reports):
        interruption.handler = getattr(saver, method)
        accepted.append(saver.put_many([f"{key} before"], [b"body"], on_done=reports.append))
        with contextlib.suppress(ClosedError), interruption:
            accepted.append(saver.put_many([key], [b"body"], on_done=reports.append))
            saver.flush()
        saver.close()

    for number, interruption in enumerate(every_interruption()):
        saver, accepted, reports = BackgroundSaver(cache), [], []
        target = functools.partial(work, saver, interruption, f"{method}{number}", accepted, reports)
        (thread := threading.Thread(target=target, daemon=True)).start()
        thread.join(PATIENCE)
        assert not thread.is_alive()
        assert accepted == [True] * len(reports) and [Status.SAVED] in reports and saver.pending_bytes == 0
        assert method == "close" or reports == [[Status.SAVED]] * 2


@pytest.mark.parametrize("method", ["flush", "close"])
def test_a_wait_ends_after_a_handler_has_seen_the_last_save_out(cache, method):
    def work(saver, interruption):
        may_end, interruption.files = threading.Event(), (PACKAGE, threading.__file__)
        interruption.handler = lambda: may_end.set() or saver.close()
        saver.put_many(["key"], [b"body"], on_done=lambda statuses: may_end.wait(0.05))
        with interruption:
            getattr(saver, method)()
        saver.close()

    for interruption in every_interruption():
        (thread := threading.Thread(target=work, args=(BackgroundSaver(cache), interruption), daemon=True)).start()
        thread.join(PATIENCE)
        assert not thread.is_alive()


def test_a_callback_may_flush_and_close_its_saver(cache):
    saver, has_both, reports = BackgroundSaver(cache), threading.Event(), []

    def end(statuses):
        has_both.wait()
        reports.append((statuses, saver.flush(), saver.close()))

    assert all(saver.put_many([key], [b"body"], on_done=end) for key in ("first", "second"))
    has_both.set()
    assert saver.flush(PATIENCE / 4)
    assert reports == [([Status.SAVED], False, None)] * 2
    with pytest.raises(ClosedError):
        saver.put_many(["third"], [b"body"])


def test_a_saver_outlives_a_callback_that_exits(cache):
    saver = BackgroundSaver(cache)
    for key in "first", "second":
        assert saver.put_many([key], [b"body"], on_done=sys.exit)
        assert saver.flush(PATIENCE / 4)
    saver.close()
    assert cache.exists(["first", "second"]) == [True, True]


def test_other_tasks_go_on(cache):
    client = AsyncClient(cache)

    async def ask():
        with contextlib.suppress(KeyboardInterrupt):
            return await client.exists(["key"])

    with contextlib.closing(asyncio.new_event_loop()) as loop:
        for interruption in every_interruption():
            tasks = [loop.create_task(ask()) for _ in range(3)]
            waiting = loop.create_task(asyncio.wait(tasks, timeout=PATIENCE / 4))
            with interruption:
                loop.run_until_complete(waiting)
            loop.run_until_complete(waiting)
            assert [task.result() for task in tasks].count([False]) >= 2


def test_a_loop_that_closed_with_a_call_pending_holds_up_no_other(start):
    cluster = start(nodes=1)
    client = AsyncClient(cluster.client())
    with cluster.masters[0].frozen(), contextlib.closing(asyncio.new_event_loop()) as loop:
        left_behind = loop.create_task(client.exists(["key"]))
        loop.run_until_complete(asyncio.sleep(0.01))
    assert asyncio.run(asyncio.wait_for(client.put("key", b"body"), PATIENCE / 2)) is Status.SAVED
    assert not left_behind.done()


def test_a_call_whose_arguments_take_all_its_time_is_given_no_more(cache):
    def slow_keys():
        time.sleep(2)
        yield "key"

    assert cache.remove_many(["key"]) == [Status.MISS]
    assert cache.get_many_into(slow_keys(), [marked(1)], timeout=2)[0].status is Status.UNAVAILABLE

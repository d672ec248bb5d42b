"""Holds the program's other threads at their next instruction, so that none can change the model and restore it.

A thread that is within a call to C finishes that call. It may so make one change, which the check after the pass sees,
but it can't undo it. kvkeep's own lookups and transfers run on if they have begun.

A held thread may own a lock that the pass needs. So if the holder stops running, all go on, and the pass is void.
"""

from __future__ import annotations

import contextlib
import ctypes
import sys
import threading
from collections.abc import Callable, Iterator
from types import CodeType
from typing import Any

from torch._dynamo.eval_frame import skip_code

from ..adapter.threads import AT_OUR_WORK
from .solitude import cpu_nanoseconds

#: The holder counts as stuck if it had less CPU time than this within that many seconds.
_LEAST_CPU_NS, _STUCK_S = 20_000_000, 2.0
_LOOK_AGAIN_S = 0.1
#: The ids that `sys.monitoring` sets aside for no kind of tool.
_TOOLS = (4, 3)
#: Python 3.11 has none.
_MONITORING: Any = getattr(sys, "monitoring", None)


class _Hold:
    def __init__(self) -> None:
        #: Greenlets that share its thread can't be held, and don't run unless it waits.
        self.holder = threading.get_native_id()
        self.ended = threading.Event()
        self.has_lasted = True


_turn = threading.Lock()
_hold: _Hold | None = None


@contextlib.contextmanager
def holding_others() -> Iterator[Callable[[], bool] | None]:
    """Gives a function that tells whether they were held throughout, or None if they can't be held."""
    global _hold
    if (outer := _hold) and outer.holder == threading.get_native_id():
        yield lambda: outer.has_lasted
        return
    while not _turn.acquire(timeout=_LOOK_AGAIN_S):
        # The holder may be waiting for a lock of this thread's.
        if (other := _hold) and not other.has_lasted:
            yield lambda: False
            return
    with contextlib.ExitStack() as stack:
        stack.callback(_turn.release)
        tool = next((tool for tool in _TOOLS if _MONITORING and _MONITORING.get_tool(tool) is None), None)
        if tool is None:
            yield None
            return
        hold, event = _Hold(), _MONITORING.events.INSTRUCTION
        _MONITORING.use_tool_id(tool, "kvkeep")
        try:
            _hold = hold
            _MONITORING.register_callback(tool, event, _before_instruction)
            _MONITORING.set_events(tool, event)
            with _unmonitored():
                yield lambda: hold.has_lasted
        finally:
            _hold = None
            _MONITORING.set_events(tool, 0)
            _MONITORING.free_tool_id(tool)
            hold.ended.set()


@contextlib.contextmanager
def unheld() -> Iterator[None]:
    """For kvkeep's own code that runs against a deadline or has a lock, and changes no model."""
    AT_OUR_WORK.append(thread := threading.get_ident())
    try:
        yield
    finally:
        AT_OUR_WORK.remove(thread)


@contextlib.contextmanager
def _unmonitored() -> Iterator[None]:
    """Spares this thread a call at each instruction, which would make the pause several times as long."""
    state = ctypes.c_void_p(ctypes.PYFUNCTYPE(ctypes.c_void_p)(("PyThreadState_Get", ctypes.pythonapi))())
    try:
        ctypes.pythonapi.PyThreadState_EnterTracing(state)
        yield
    finally:
        ctypes.pythonapi.PyThreadState_LeaveTracing(state)


def _before_instruction(code: CodeType, offset: int) -> object:
    # The holder needs this file's locks. Only `run` there calls the program's work.
    if code.co_filename == threading.__file__ and code.co_name != "run":
        return _MONITORING.DISABLE
    while (hold := _hold) and threading.get_native_id() != hold.holder and hold.has_lasted:
        if threading.get_ident() in AT_OUR_WORK:
            break
        # The clock ends with the holder's thread.
        with contextlib.suppress(OSError):
            before = cpu_nanoseconds(hold.holder)
            if not hold.ended.wait(_STUCK_S) and cpu_nanoseconds(hold.holder) - before < _LEAST_CPU_NS:
                hold.has_lasted = False
                hold.ended.set()
    return None


skip_code(_before_instruction.__code__)

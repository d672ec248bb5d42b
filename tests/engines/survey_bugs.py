"""Makes each function that a running vLLM connector calls raise, one to an engine, and checks that vLLM still answers.

    scripts/test-engines --run tests/engines/survey_bugs.py [--part 0 --of 1] [NAME...]

It takes a few seconds for each function, so CI has only a few of them, in test_vllm_uncached.py.
"""

import argparse
import contextlib
import logging
import signal
import sys
import tempfile
from pathlib import Path
from unittest import mock

from harness import PATIENT, Cluster, tokens
from test_vllm_requests import Engine, models

import kvkeep

TOOL, START = 4, sys.monitoring.events.PY_START
FOLDERS = tuple(str(Path(kvkeep.__file__).with_name(name)) for name in ("vllm", "adapter"))
#: These are not guarded. They pass vLLM's calls on, are the guards, or keep transfers and their blocks in step.
TRUSTED = (
    *("connector.", "guarded_worker.", "barrier.", "calls.", "holds.Holds.release", "holds.Holds._free", "keeps._pack"),
    *(f"scheduler.Scheduler.{name}" for name in ("admit", "take_plan", "update", "finish", "_or_fail")),
    *("counters.Counters.add", "metrics.Stats.", "cpu_rope.CpuRope._rotate"),
)


def work(engine, salt):
    """Saves, loads, a keep, a forced reset and a call to the workers. It returns the answers' log-probabilities."""
    prompt = tokens(0, 300)
    names = [engine.add(prompt, 4, salt), engine.add(prompt, 4, salt, **{"kvkeep.keep": 1})]
    scores = [engine.finish(name)[0].expected for name in names]
    names = [engine.add(prompt, 4, salt) for _ in range(2)]
    engine.step_until(lambda: engine.scheduler.running, steps=1)
    engine.llm.reset_prefix_cache(reset_running_requests=True)
    engine.llm.collective_rpc("get_model")
    return scores + [engine.finish(name)[0].expected for name in names]


@contextlib.contextmanager
def calling(action):
    """Each function of any thread calls `action` with its code as it starts."""
    sys.monitoring.register_callback(TOOL, START, lambda code, _: action(code))
    sys.monitoring.set_events(TOOL, START)
    sys.monitoring.restart_events()
    try:
        yield
    finally:
        sys.monitoring.set_events(TOOL, 0)


def survey(start, arguments):
    seen = set()
    with start() as engine, calling(lambda code: seen.add(code) or sys.monitoring.DISABLE):
        expected = work(engine, "sound")
    ours = {f"{Path(it.co_filename).stem}.{it.co_qualname}": it for it in seen if it.co_filename.startswith(FOLDERS)}
    guarded = sorted(name for name in ours if "<" not in name and not name.startswith(TRUSTED))
    names = arguments.names or guarded[arguments.part :: arguments.of]
    for name in names:

        def fail(code, broken=ours[name]):
            if code is broken:
                raise KeyError("a bug")
            return sys.monitoring.DISABLE

        with start() as engine:
            try:
                signal.alarm(30)
                with calling(fail):
                    scores = work(engine, name)
                outcome = (
                    "answers" if max(abs(a - b) for a, b in zip(scores, expected, strict=True)) < 1e-3 else "WRONG"
                )
            except Exception as error:
                outcome = f"FAILS with {error!r}"
            signal.alarm(0)
        print("RESULT", name, outcome, flush=True)


def give_up(*_):
    raise TimeoutError


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--part", type=int, default=0)
    parser.add_argument("--of", type=int, default=1)
    parser.add_argument("names", nargs="*")
    sys.monitoring.use_tool_id(TOOL, "survey")
    signal.signal(signal.SIGALRM, give_up)
    logging.disable()
    # The search for patches takes most of an engine's start, and all of it is within one guard.
    no_search = mock.patch("kvkeep.adapter.facts.Facts.add_patches", return_value=True)
    no_modules = mock.patch("kvkeep.adapter.facts.Facts.add_model")
    with tempfile.TemporaryDirectory() as folder, Cluster(folder) as cluster, no_search, no_modules:
        model, options = models.llama(Path(folder, "model")), {"masters": cluster.masters, **PATIENT}
        survey(lambda: contextlib.closing(Engine(model, options)), parser.parse_args())


if __name__ == "__main__":
    main()

"""A healthy primary is replaced when none of its threads gets the CPU for an election timeout.

They share one core with a few busy loops, and have the lowest priority. That gives each the share that it would have
among thousands of busy threads. --control only keeps them to one core.
"""

import contextlib

from rig import *

BUSY_LOOPS = 8
WATCH_S = 20


def run(control):
    with Cluster(nodes=1) as c:
        primary = c.roles()[0]
        core = {random.choice(list(os.sched_getaffinity(0)))}
        before = after = c.wait(lambda _: True)["epoch"]
        loops = []
        try:
            for _ in range(0 if control else BUSY_LOOPS):
                loops.append(subprocess.Popen([sys.executable, "-c", "while True: pass"]))
                os.sched_setaffinity(loops[-1].pid, core)
            for thread in map(int, os.listdir(f"/proc/{primary.child.pid}/task")):
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(thread, core)
                    if not control:
                        os.sched_setscheduler(thread, os.SCHED_IDLE, os.sched_param(0))
            began = now()
            while after == before and now() < began + WATCH_S:
                time.sleep(0.5)
                after = c.status().get("epoch", before)
        finally:
            for loop in loops:
                loop.kill()
                loop.wait()
        assert primary.child.poll() is None, "the primary has ended"
        return after > before, f"the epoch went from {before} to {after} within {now() - began:.1f} s"


main(run)

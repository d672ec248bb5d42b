"""Shows whether LMCache's copies out of the KV cache have been waited for since the last step.

On a CPU those copies are seldom left running, so only the order of the calls can be seen.
"""

from kvkeep.adapter.intercept import intercept
from kvkeep.lmcache.worker_copies import WorkerAdapter

flushes = []


def noting(wait, adapter, *args, **kwargs):
    flushes.append(all([*args, *kwargs.values()]))
    wait(adapter, *args, **kwargs)


# The first waits only if it is passed True.
for method in "handle_preemptions", "finish_copies":
    intercept(WorkerAdapter, method, noting)


class Extension:
    def copies_have_ended(self):
        return str(flushes[-1])

    def count_waits(self):
        return str(sum(flushes))

"""Shows whether LMCache's copies out of the KV cache have been waited for since the last step.

On a CPU those copies are never left running, so only the order of the calls can be seen.
"""

from lmcache.integration.vllm.vllm_multi_process_adapter import LMCacheMPWorkerAdapter

flushes = []
handle_preemptions = LMCacheMPWorkerAdapter.handle_preemptions


def noting(adapter, need_flush_before_forward):
    flushes.append(need_flush_before_forward)
    handle_preemptions(adapter, need_flush_before_forward)


LMCacheMPWorkerAdapter.handle_preemptions = noting


class Extension:
    def copies_have_ended(self):
        return str(flushes[-1])

    def count_waits(self):
        return str(sum(flushes))

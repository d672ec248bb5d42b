"""kvkeep's plug-in, in a server that stops itself at the place that a test has named, as SIGSTOP could."""

import contextlib
import os
import signal
import threading
from pathlib import Path

from lmcache.v1.multiprocess import object_group_transfer
from lmcache.v1.multiprocess.modules.engine_driven_transfer import EngineDrivenTransferModule
from lmcache.v1.multiprocess.modules.lmcache_driven_transfer import LMCacheDrivenTransferModule

import kvkeep.lmcache
from kvkeep.adapter.intercept import intercept


class Connector(kvkeep.lmcache.Connector):
    def __init__(self, triggers, **options):
        """A file in `triggers` names the place. It is replaced by `stopped`, which holds the process's id."""
        super().__init__(**options)

        def stop_at(place):
            def stopping(call, *args, **kwargs):
                with contextlib.suppress(FileNotFoundError):
                    (trigger := Path(triggers, place)).unlink()
                    trigger.with_name("pid").write_text(str(os.getpid()))
                    trigger.with_name("pid").rename(trigger.with_name("stopped"))
                    signal.pthread_kill(threading.get_ident(), signal.SIGSTOP)
                return call(*args, **kwargs)

            return stopping

        def forgetting(find, module, worker):
            """As a server does that has restarted between two heartbeats."""
            with contextlib.suppress(FileNotFoundError):
                Path(triggers, "forget").unlink()
                module.unregister_kv_cache(worker)
            return find(module, worker)

        intercept(LMCacheDrivenTransferModule, "get_and_touch_context_entry", forgetting)
        intercept(EngineDrivenTransferModule, "_resolve_for_transfer", forgetting)
        # A store reaches the first of these first, and a load only the second.
        for method in "store_with_chunk_mask", "get_and_touch_context_entry":
            intercept(LMCacheDrivenTransferModule, method, stop_at("before"))
        intercept(EngineDrivenTransferModule, "_resolve_for_transfer", stop_at("before"))
        intercept(object_group_transfer, "transfer_kv_per_object_group", stop_at("during"))

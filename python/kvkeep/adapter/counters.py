"""What this process's adapter has done, for the engine's own `/metrics`."""

from __future__ import annotations

import threading
from collections import defaultdict

#: Each is a counter, exported as `<the engine's prefix>kvkeep_<name>_total`.
SERIES = {
    "queried_objects": "Objects that lookups asked for.",
    "hit_objects": "Objects that lookups found.",
    "failed_lookups": "Lookups that the masters did not answer, or that were skipped during an outage.",
    "loaded_objects": "Objects loaded.",
    "loaded_bytes": "Bytes loaded.",
    "local_bytes": "Those of them that came from this machine's local cache.",
    "peer_bytes": "Those that came from another machine's.",
    "node_bytes": "Those that came from nodes.",
    "load_seconds": "Seconds during which a load was under way, summed over the workers.",
    "failed_loads": "Objects that were found and did not arrive in time.",
    "declined_loads": "Hits that were recomputed, or whose tail was, because that was measured to be quicker.",
    "prefetched_objects": "Objects that were in the local cache after a router had asked for them.",
    "saved_objects": "Objects saved, or found saved already.",
    "saved_bytes": "Bytes saved.",
    "dropped_saves": "Objects that were computed and not saved.",
    "declined_keeps": "Prompts, or parts of them, that could not be promised their `keep`.",
    "internal_errors": "Errors in the adapter itself. Each is logged with its traceback.",
}


class Counters:
    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._counts: defaultdict[str, float] = defaultdict(float)

    def add(self, **amounts: float) -> None:
        with self._lock:
            for name, amount in amounts.items():
                assert name in SERIES, name
                if amount:
                    self._counts[name] += amount

    def take(self) -> dict[str, float]:
        """What has been added since the last call."""
        with self._lock:
            taken, self._counts = self._counts, defaultdict(float)
        return dict(taken)


counters = Counters()

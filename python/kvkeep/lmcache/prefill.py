"""What recomputing would cost, as seen from LMCache's server, which runs no model.

The connector in `vllm` measures the engine, and sends the rate with each lookup. LMCache shows that to its load policy
and not to its plug-ins, so the plug-in listens in on the default policy.
"""

from __future__ import annotations

from collections.abc import Callable, Sequence
from typing import Any

from ..adapter.costs import Costs
from ..adapter.intercept import intercept

#: Tokens a second.
PREFILL_HINT = "lmcache.hint.kvkeep_prefill_rate"


class PrefillHints:
    def __init__(self, costs: Costs, is_hosted: bool) -> None:
        self._costs = costs
        self._chunk_tokens = 0
        self.close: Callable[[], None] = lambda: None
        if is_hosted:
            from lmcache.v1.multiprocess.kv_load_policy import DefaultKVLoadPolicy

            self.close = intercept(DefaultKVLoadPolicy, "should_load", self._note)

    def tokens(self, keys: Sequence[str]) -> int:
        """How many these objects stand for. Their keys are `model@rank@group@chunk` and perhaps `@salt`."""
        return self._chunk_tokens * len({key.split("@", 3)[-1] for key in keys})

    def _note(self, should_load: Callable[[Any, Any], bool], policy: Any, lookup: Any) -> bool:
        rate = (lookup.request_configs or {}).get(PREFILL_HINT)
        if isinstance(rate, float) and rate > 0:
            self._chunk_tokens = lookup.chunk_size
            self._costs.computed(lookup.chunk_size, lookup.chunk_size / rate)
        return should_load(policy, lookup)

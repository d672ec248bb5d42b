"""Chooses the backend by SGLang's release."""

from __future__ import annotations

from typing import Any

import sglang

from ..adapter.errors import or_without_cache
from ..adapter.releases import Release
from ..adapter.state import State
from .uncached import Uncached

RELEASE = Release("SGLang", sglang.__version__, tested=("0.5.21", "0.5.23", "1.0.1", "1.0.2"))


class KvkeepStorage(Uncached):
    """SGLang gets the real backend instead if its release is tested, or if the user asks to try it."""

    def __new__(cls, storage_config: Any, *args: Any, **kwargs: Any) -> Any:
        stand_in = super().__new__(cls)
        if RELEASE.admit(storage_config.extra_config):
            stand_in.state = State.FAILED
            with or_without_cache():
                from . import storage

                return storage.KvkeepStorage(storage_config, *args, **kwargs)
        return stand_in

"""Stands in for `PrefixCache` under a release that it is not tested with."""

from __future__ import annotations

from typing import Any

import transformers

from ..adapter.releases import Release
from .uncached import Uncached

RELEASE = Release("transformers", transformers.__version__, tested=("5.17.0", "5.19.0", "5.27.1"))


class PrefixCache(Uncached):
    """If the user asks to try the release, they get the real cache instead."""

    def __new__(cls, model: Any, masters: Any, **options: Any) -> Any:
        if not RELEASE.admit(options):
            return super().__new__(cls)
        from . import prefix_cache

        return prefix_cache.PrefixCache(model, masters, **options)

"""Stands in for `PrefixCache` under a release that it is not tested with. It leaves the model alone."""

from __future__ import annotations

from typing import Any, Self

import transformers

from ..adapter.releases import Release

RELEASE = Release("transformers", transformers.__version__, oldest="5.17", newest="5.27")


class PrefixCache:
    """Every load is a miss. If the user asks to try the release, they get the real cache instead."""

    def __new__(cls, model: Any, masters: Any, **options: Any) -> Any:
        if not RELEASE.admit(options):
            return super().__new__(cls)
        from . import prefix_cache

        return prefix_cache.PrefixCache(model, masters, **options)

    def __init__(self, model: Any, masters: Any, **options: Any) -> None:
        self._model = model

    def load(self, input_ids: Any, *, salt: str = "") -> Any:
        return transformers.DynamicCache(config=self._model.config)

    def save(self, token_ids: Any, past: Any, **options: Any) -> int:
        return 0

    def close(self) -> None:
        pass

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        pass

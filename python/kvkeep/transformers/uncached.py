"""A `PrefixCache` in which every load is a miss. It leaves the model alone."""

from __future__ import annotations

from typing import Any, Self

import transformers


class Uncached:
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

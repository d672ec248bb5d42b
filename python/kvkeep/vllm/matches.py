"""The engine's side of `route`."""

from __future__ import annotations

from collections.abc import Callable
from concurrent.futures import Future
from typing import Any

import msgspec
from vllm.lora.request import LoRARequest

from ..adapter.intercept import find_caller
from .calls import MATCH_METHOD
from .hints import TextPrompt
from .names import Names
from .tracker import Tracker


def answer_routers(tracker: Tracker, match: Callable[[Names, int], Future[int]]) -> None:
    """Call it while the engine is being built. `match` gives the tokens that a prompt of so many could load."""

    def cached_tokens(tokens: list[int], salt: str | None, lora: Any) -> Future[int] | int:
        names = tracker.names_of(TextPrompt(tokens, salt), msgspec.convert(lora, LoRARequest) if lora else None)
        return match(names, len(tokens)) if names else 0

    if engine := find_caller("EngineCore"):
        vars(engine).setdefault(MATCH_METHOD, cached_tokens)

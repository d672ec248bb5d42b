"""A router's hints, which come with a request: `kvkeep.prefetch` brings a prompt's state to this machine.

A prefetch reads what a load would, for every rank, and takes no GPU blocks. It ends `timeout` after its hint came.
`token_ids` are taken under the request's LoRA adapter, and by default under its salt.
"""

from __future__ import annotations

from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

from ..adapter.errors import log

_PROTOCOL_VERSION = "0.1"
_PREFETCH = "kvkeep.prefetch"
_MAJOR_VERSION = "1"


@dataclass(frozen=True)
class TextPrompt:
    """What `Names` reads of a request."""

    all_token_ids: list[int]
    cache_salt: str | None
    mm_features: tuple[()] = ()
    prompt_embeds: None = None

    @property
    def num_tokens(self) -> int:
        return len(self.all_token_ids)


def prompts_to_prefetch(request: Any) -> Iterator[Any]:
    """The request itself, or a `TextPrompt` for an action that gives `token_ids`. A malformed action is skipped."""
    hints = request.kv_hints
    for action in hints.actions if hints else ():
        if action.action_type != _PREFETCH:
            continue
        tokens, salt = action.payload.get("token_ids"), action.payload.get("cache_salt", request.cache_salt)
        if (hints.protocol_version, action.action_version.split(".")[0]) != (_PROTOCOL_VERSION, _MAJOR_VERSION):
            log.warning("kvkeep: skipping a %s hint of a version that is not known", _PREFETCH)
        elif tokens is None:
            yield request
        elif _are_tokens(tokens) and isinstance(salt, str | None):
            yield TextPrompt(tokens, salt)
        else:
            log.warning("kvkeep: skipping a %s hint: token_ids must be a list of ids, and cache_salt text", _PREFETCH)


def _are_tokens(tokens: object) -> bool:
    return isinstance(tokens, list) and all(type(token) is int and 0 <= token < 2**63 for token in tokens)

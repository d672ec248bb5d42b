"""Keys. Two blocks share one only if every fact that decides their bytes is equal.

The tenant is not among the facts, because the cluster keeps tenants apart by itself.
"""

from __future__ import annotations

import hashlib
import json
import secrets
from array import array
from collections.abc import Sequence
from dataclasses import dataclass, fields, is_dataclass
from enum import Enum
from pathlib import PurePath

#: Raised whenever an adapter changes how it lays out an object, or may have saved one under the wrong key. If only
#: some set-ups may have, their key space is narrowed by a `revision` instead, and the others stay warm.
FORMAT_VERSION = 7
#: A folder. If it is set, each list of facts is written there, so that an operator can compare two servers.
EXPLAIN_VARIABLE = "KVKEEP_EXPLAIN_KEYS"


class Unsupported(ValueError):
    """The adapter can't tell whose bytes it would store, or can't store this kind of cache."""

    def __init__(self, reason: str) -> None:
        super().__init__(f"kvkeep refuses to start: {reason}")


class Secret(str):
    """Stands in the keys for what can't be identified. Nobody can make such keys again."""

    @classmethod
    def draw(cls) -> Secret:
        return cls(secrets.token_hex(16))


@dataclass(frozen=True)
class Keyspace:
    """A digest of facts, from which keys derive."""

    digest: bytes = b"kvkeep keys, version %d" % FORMAT_VERSION
    #: Whether one of the facts was a `Secret`.
    is_private: bool = False

    def __str__(self) -> str:
        """Short enough for an operator to compare two servers' logs."""
        return self.digest.hex()[:12]

    def narrow(self, **facts: object) -> Keyspace:
        """The keyspace in which `facts` also hold. A fact whose value can't be spelt out raises `TypeError`."""
        text = json.dumps(facts, sort_keys=True, default=_plain)
        is_private = self.is_private or any(isinstance(fact, Secret) for fact in facts.values())
        return Keyspace(self._derive(b"facts", text.encode()), is_private)

    def private(self) -> Keyspace:
        """A keyspace shared with no one, for weights that have changed in an unknown way."""
        return self.narrow(nonce=Secret.draw())

    def key(self, name: bytes | str) -> bytes:
        """The key of the block that the engine calls `name`."""
        return self._derive(b"block", name.encode() if isinstance(name, str) else name)

    def chain(self, tokens: Sequence[int], block_tokens: int) -> list[bytes]:
        """A key for each whole block of `tokens`, which covers all the tokens before it too."""
        keys = [bytes(32)]
        for end in range(block_tokens, len(tokens) + 1, block_tokens):
            keys.append(self.key(keys[-1] + array("q", tokens[end - block_tokens : end]).tobytes()))
        return keys[1:]

    def _derive(self, kind: bytes, data: bytes) -> bytes:
        return hashlib.sha256(self.digest + kind + data).digest()


def _plain(value: object) -> object:
    """A repr may leave out anything, as that of a secret does, so only types whose repr says all count by it."""
    kind = f"{type(value).__module__}.{type(value).__qualname__}"
    if isinstance(value, (bytes, Enum, PurePath, range, type)) or kind == "torch.dtype":
        return repr(value)
    if isinstance(value, (set, frozenset)):
        return sorted(json.dumps(item, sort_keys=True, default=_plain) for item in value)
    if is_dataclass(value):
        return [kind, {field.name: getattr(value, field.name) for field in fields(value)}]
    raise TypeError(f"a {kind} can't be part of a key")

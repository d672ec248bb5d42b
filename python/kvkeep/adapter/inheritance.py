"""Lets the servers of a new release of an engine use the key space of the release before.

Nothing leaves the keys for this. `kvkeep.qualify` compares two commands' answers from each other's state, and prints a
pair of key spaces, `NEW=OLD`. A server whose own is `NEW` then uses `OLD`. Any other change, to its weights, settings
or packages, gives it a key space that no pair names.
"""

from __future__ import annotations

import contextlib
import os
import re
from collections.abc import Sequence
from pathlib import Path

from .errors import log
from .identity import EXPLAIN_VARIABLE, Keyspace, Unsupported

#: In the folder of `EXPLAIN_VARIABLE`, it holds the server's own key space and the one that it uses, as a pair.
PAIR_FILE = "key-space"
_PAIR = re.compile(r"[0-9a-f]{64}=[0-9a-f]{64}")


def parse_pairs(option: object) -> dict[str, str]:
    """Of the option `inherit`."""
    pairs = [option] if isinstance(option, str) else option
    if not (isinstance(pairs, (list, tuple)) and all(isinstance(it, str) and _PAIR.fullmatch(it) for it in pairs)):
        raise Unsupported('"inherit" takes what `python -m kvkeep.qualify --upgrade-from` prints, or a list of those')
    return dict(pair.split("=") for pair in pairs)


class Inheritance:
    def __init__(self, option: str | Sequence[str] = ()) -> None:
        self._pairs = parse_pairs(option)
        self._last: Keyspace | None = None
        #: The server's own key space, while it uses another. Only plain text has been compared, so a request with an
        #: adapter or media must have this in its keys.
        self.own: str | None = None

    def apply(self, own: Keyspace) -> Keyspace:
        inherited = self._pairs.get(own.digest.hex())
        used, self.own = (Keyspace(bytes.fromhex(inherited)), own.digest.hex()) if inherited else (own, None)
        if own != self._last:
            self._last = own
            if inherited:
                log.info("kvkeep: this server inherits %s in place of its own %s", used, own)
            elif self._pairs:
                log.warning('kvkeep: "inherit" names no successor %s, so this server starts with an empty cache', own)
            if folder := os.environ.get(EXPLAIN_VARIABLE):
                # `Facts` has warned if the folder can't be written.
                with contextlib.suppress(OSError):
                    Path(folder, PAIR_FILE).write_text(f"{own.digest.hex()}={used.digest.hex()}")
        return used

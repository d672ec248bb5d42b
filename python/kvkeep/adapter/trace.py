"""Records each prompt's blocks for `kvkeep bench policy`, and nothing from which its text can be found.

A key would let anyone who has the model test guesses at a prompt. So a block's id is a hash of its key under a secret,
which is kept beside the trace in `<trace>.secret`. Servers with the same secret give a block the same id.
"""

from __future__ import annotations

import contextlib
import hashlib
import json
import os
import secrets
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path

from .errors import log
from .identity import Unsupported


class Trace:
    """Any number of threads and processes may append to one file."""

    def __init__(self, path: str) -> None:
        try:
            self._secret = hashlib.sha256(_shared_secret(Path(f"{path}.secret"))).digest()
            self._file = open(path, "ab", buffering=0)  # noqa: SIM115
        except OSError as error:
            raise Unsupported(f"can't write the trace: {error}") from error

    def record(self, keys: Sequence[bytes], **sizes: int) -> None:
        """A size of 0 is not known."""
        if not keys or self._file.closed:
            return
        # 53 bits survive tools that read JSON's numbers as doubles.
        ids = [int.from_bytes(hashlib.blake2b(key, digest_size=8, key=self._secret).digest()) >> 11 for key in keys]
        known = {name: size for name, size in sizes.items() if size}
        line = json.dumps({"timestamp": time.time_ns() // 1_000_000, "hash_ids": ids} | known) + "\n"
        try:
            self._file.write(line.encode())
        except (OSError, ValueError) as error:
            log.warning("kvkeep: the trace ends here: %s", error)
            self.close()

    def close(self) -> None:
        self._file.close()


def _shared_secret(path: Path) -> bytes:
    """Linking a finished file into place means that no process reads half of one."""
    with tempfile.NamedTemporaryFile(dir=path.parent, buffering=0) as draft, contextlib.suppress(FileExistsError):
        draft.write(secrets.token_hex(32).encode())
        os.link(draft.name, path)
    return path.read_bytes().strip()

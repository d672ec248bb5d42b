"""Lets a worker take back a copy that it has asked of LMCache's server, whatever state that server is in.

In the `lmcache_driven` mode the server reads and writes vLLM's blocks itself, however late it comes to that, and no
message can stop it. So each copy has a permit: an empty file, which the worker removes before the blocks are reused.

- A store counts only if its permit is still there when the blocks have been read.
- A load writes only while it holds a lock on its permit. The lock ends with the process, so a worker that has removed
  the file and then got the lock knows that nothing more will be written.
"""

from __future__ import annotations

import contextlib
import fcntl
import os
import secrets
from collections.abc import Iterator
from pathlib import Path

#: Where a copy's request names its permit.
PERMIT_HINT = "lmcache.hint.kvkeep_permit"
_FOLDER = Path("/dev/shm")


class Withdrawn(Exception):
    def __init__(self) -> None:
        super().__init__("kvkeep: vLLM no longer waits for this copy, and may have reused its blocks")


def feature() -> str:
    """What a server announces if it honours permits. It differs between processes that don't see the same folder."""
    folder = _FOLDER.stat()
    return f"kvkeep-permits-{folder.st_dev}-{folder.st_ino}"


class Permit:
    """The worker's side."""

    def __init__(self) -> None:
        self.number = secrets.randbits(63)
        self._path = _path(self.number)
        self._path.touch(exist_ok=False)
        # The server may run as another user.
        self._path.chmod(0o444)
        #: Open while a load that holds the lock is awaited.
        self._file: int | None = None

    def withdraw(self) -> bool:
        """Returns whether the blocks are safe. If not, a load is writing to them: ask again later."""
        if self._file is None:
            try:
                self._file = os.open(self._path, os.O_RDONLY)
            except FileNotFoundError:
                return True
            self._path.unlink(missing_ok=True)
        try:
            fcntl.flock(self._file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return False
        os.close(self._file)
        self._file = None
        return True


def stands(number: int) -> bool:
    return _path(number).exists()


@contextlib.contextmanager
def reading(number: int) -> Iterator[None]:
    """The server's side of a store."""
    yield
    if not stands(number):
        raise Withdrawn


@contextlib.contextmanager
def writing(number: int) -> Iterator[None]:
    """The server's side of a load."""
    try:
        file = _path(number).open("rb")
    except FileNotFoundError:
        raise Withdrawn from None
    with file:
        # The worker holds the lock only once the file is gone, and may be stalled itself.
        with contextlib.suppress(BlockingIOError):
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        if not stands(number):
            raise Withdrawn
        yield


def _path(number: int) -> Path:
    return _FOLDER / f"kvkeep-permit-{number:x}"

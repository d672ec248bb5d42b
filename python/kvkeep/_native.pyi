from collections.abc import Iterable, Sequence
from os import PathLike
from typing import ClassVar, final

from kvkeep._errors import Error
from kvkeep._types import Buffer, Key, RawAnswer, Request

__commit__: str
__version__: str
MAX_KEY_BYTES: int
MAX_OBJECT_BYTES: int

@final
class Span:
    """Raw memory, which the caller must keep valid until the call returns or completes."""

    def __new__(cls, address: int, length: int) -> Span: ...
    @property
    def address(self) -> int: ...
    @property
    def length(self) -> int: ...

@final
class Location:
    """Where one object was. It may be held for any time, and never reads as another object."""

    @property
    def size(self) -> int: ...
    @property
    def object(self) -> str: ...
    @property
    def addresses(self) -> list[str]: ...
    @property
    def namespaces(self) -> list[str]: ...

@final
class Prefix:
    """A load that has had its lookup. Its length is how many leading keys were found."""

    def __len__(self) -> int: ...

@final
class Kind:
    GET: ClassVar[Kind]
    LOAD_PREFIX: ClassVar[Kind]
    PUT: ClassVar[Kind]
    SAVE_PREFIX: ClassVar[Kind]
    EXISTS: ClassVar[Kind]
    EXISTS_LOCALLY: ClassVar[Kind]
    MATCH_PREFIX: ClassVar[Kind]
    ORIGINS: ClassVar[Kind]
    PREFIX_ORIGINS: ClassVar[Kind]
    PREFETCH: ClassVar[Kind]
    REMOVE: ClassVar[Kind]

@final
class Client:
    def __new__(
        cls,
        masters: Sequence[str],
        tenant: str,
        timeout: float,
        credentials: str | PathLike[str] | None,
        disk: tuple[str | PathLike[str], int | None, str | None, str | None] | None,
        streams: int | None,
        local_cache: tuple[str | PathLike[str], int, bool, str | None, str | None] | None,
        recompute_rate: float | None,
        rack: str | None,
        encrypt: bool,
    ) -> Client: ...
    def run(self, request: Request) -> list[RawAnswer]: ...
    def locate(self, key: Key, timeout: float | None) -> tuple[list[RawAnswer], Location | None]: ...
    def read_into(
        self, location: Location, buffer: Buffer, timeout: float | None, recompute_rate: float | None
    ) -> list[RawAnswer]: ...
    def locate_prefix(
        self, keys: Sequence[Key], timeout: float | None, recompute_rate: float | None
    ) -> tuple[list[RawAnswer], Prefix]: ...
    def read_prefix(self, prefix: Prefix, first: int, buffers: Iterable[Buffer]) -> list[RawAnswer]: ...
    def get(
        self, key: Key, timeout: float | None, recompute_rate: float | None
    ) -> tuple[list[RawAnswer], bytes | None]: ...
    def set_key_space(self, model: str, id: str) -> None: ...
    def close(self) -> None: ...

@final
class Call:
    @property
    def id(self) -> int: ...
    def outcome(self) -> tuple[list[RawAnswer], Error | None]: ...

@final
class Queue:
    def __new__(cls, client: Client) -> Queue: ...
    def fileno(self) -> int: ...
    def submit(self, id: int, request: Request) -> None: ...
    def wait(self, timeout: float) -> None: ...
    def take(self, into: list[Call]) -> None: ...
    def put_back(self, taken: list[Call]) -> None: ...
    def cancel(self, id: int) -> None: ...
    def cancel_all(self) -> None: ...
    def forget(self, id: int) -> None: ...
    def __len__(self) -> int: ...

def size_of(buffer: Buffer) -> int: ...
def copy_of(buffer: Buffer) -> bytes: ...
def parse_size(text: str) -> int: ...

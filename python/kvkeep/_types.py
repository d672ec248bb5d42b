"""What calls take and give."""

from __future__ import annotations

import enum
from collections.abc import Iterable, Sequence
from contextvars import ContextVar
from functools import lru_cache
from itertools import groupby, takewhile
from typing import TYPE_CHECKING, Any, Literal, NamedTuple, Protocol, TypeAlias

from kvkeep._native import Location, Prefix, Span

if TYPE_CHECKING:
    from typing_extensions import Buffer as SupportsBuffer


class Tensor(Protocol):
    """A contiguous torch tensor on the CPU, of any dtype."""

    def data_ptr(self) -> int: ...


class Array(Protocol):
    """A NumPy array, whose stubs declare no buffer protocol before Python 3.12."""

    @property
    def __array_interface__(self) -> dict[str, Any]: ...


Key: TypeAlias = bytes | str
Piece: TypeAlias = "SupportsBuffer | Array | Tensor | Span"
Buffer: TypeAlias = "Piece | Sequence[Piece]"
"""Contiguous memory, or a list of pieces taken as their concatenation. Only a tensor's memory is copied.

A put copies a tensor as it begins. A get copies its hit into one as it returns, is polled or is cancelled. Lazily
negated or conjugated views are refused, and so are the packed types `quint4x2` and `quint2x4`.
"""


class Status(enum.Enum):
    """What became of one key."""

    SAVED = 0
    """Every copy is durable and the record is committed."""
    EXISTS = 1
    """The key keeps its earlier bytes."""
    BUSY = 2
    """Another put of this key is under way."""
    DECLINED = 3
    """Not stored, to stay within a disk's write budget, or as the tail of a prompt larger than the cache.

    A put is also declined if the nodes are busy with likelier blocks, or if its room would cost another tenant's
    objects.

    With `keep` it means not kept, and the object may be stored all the same.
    """
    HIT = 4
    MISS = 5
    REMOVED = 6
    UNAVAILABLE = 7
    """No answer could be had. A put or a remove may or may not have taken effect."""

    def __repr__(self) -> str:
        return f"Status.{self.name}"


class Origin(enum.IntEnum):
    """Where an object's bytes come from, nearest first."""

    LOCAL = 1
    """This machine's local cache."""
    PEER = 2
    """Another worker's local cache. Only a read can tell, since it is a busy node that names peers."""
    NODE = 3


class Result(NamedTuple):
    """A status, the object's size on a hit, and the reason if it was unavailable or not kept."""

    status: Status
    size: int = 0
    cause: str | None = None


Kind: TypeAlias = Literal[
    "get",
    "load_prefix",
    "put",
    "save_prefix",
    "exists",
    "exists_locally",
    "match_prefix",
    "origins",
    "prefix_origins",
    "prefetch",
    "remove",
    "locate",
    "read_into",
    "locate_prefix",
    "read_prefix",
    "open_load",
    "sizes",
    "choose",
]


class Request(NamedTuple):
    """One call. The native module reads its fields by name, into a `kvkeep::Operation`."""

    kind: Kind
    keys: Iterable[Key]
    buffers: Iterable[Buffer]
    timeout: float | None
    copies: int = 1
    ttl: float | None = None
    pin: bool = False
    readers: int = 1
    recompute_rate: float | None = None
    skipped: int = 0
    keep: float | None = None
    beside: Iterable[Key] = ()
    size: int = 0
    location: Location | None = None
    prefix: Prefix | None = None
    first: int = 0
    group: int | None = None
    key_space: str | None = None


RawAnswer: TypeAlias = tuple[int, int, str | None, int]
RawChoice: TypeAlias = tuple[int, int, int, int] | None

_STATUSES = tuple(Status)
_last_cause: ContextVar[str | None] = ContextVar("kvkeep_last_cause", default=None)


def last_cause() -> str | None:
    """Why the latest call in this thread or asyncio task found a key unavailable or had a keep declined, if it did."""
    return _last_cause.get()


# A huge call has few different answers, and must not overrun its timeout in making an object for each key.
@lru_cache(maxsize=256)
def _result(answer: RawAnswer) -> Result:
    return Result(_STATUSES[answer[0]], answer[1], answer[2])


@lru_cache(maxsize=256)
def _origin(answer: RawAnswer) -> Origin | None:
    return Origin(answer[3]) if _STATUSES[answer[0]] is Status.HIT else None


def to_results(answers: Iterable[RawAnswer]) -> list[Result]:
    # Equal answers come in long runs. Here and below, no Python code runs for each key.
    results: list[Result] = []
    for answer, run in groupby(answers):
        results += [_result(answer)] * len(list(run))
    return results


def to_origins(answers: Iterable[RawAnswer]) -> list[Origin | None]:
    return list(map(_origin, answers))


def noted(results: list[Result]) -> list[Result]:
    """Records the results' first cause for `last_cause`."""
    _last_cause.set(next((result.cause for result, _ in groupby(results) if result.cause), None))
    return results


def statuses(results: Iterable[Result]) -> list[Status]:
    return [result.status for result in results]


def hits(results: Iterable[Result]) -> list[bool]:
    return [result.status is Status.HIT for result in results]


def leading_hits(results: Iterable[Result]) -> int:
    runs = takewhile(lambda run: run[0].status is Status.HIT, groupby(results))
    return sum(len(list(run)) for _, run in runs)

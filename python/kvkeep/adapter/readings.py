"""What a walk has read, and what that held then. Comparing the two is far quicker than another walk."""

from __future__ import annotations

import contextlib
import ctypes
import gc
import itertools
import types
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass
from typing import Any

#: Whether an entry, by its name and its old or new value, can change any state.
Matters = Callable[[Any, object], bool]

_ABSENT = object()
#: Where CPython's dict has its version, after the header and the length.
_VERSION_OFFSET = object.__basicsize__ + ctypes.sizeof(ctypes.c_ssize_t)


@dataclass
class Attributes:
    """For `Readings`, values that no dict holds."""

    owner: object
    names: Iterable[str]

    def __iter__(self) -> Iterator[object]:
        return (getattr(self.owner, name, None) for name in self.names)


@dataclass
class _Reading:
    holder: Any
    entries: dict[object, object]
    matters: Matters
    #: None once an entry that does not matter has been seen to change, as it no longer tells of the others.
    version: int | None


class Readings:
    def __init__(self) -> None:
        self._readings: list[_Reading] = []
        #: Live views of the values, and all that was in them when they were last found unchanged.
        self._views: list[Iterable[object]] = []
        self._values: list[object] = []

    def read(self, holder: Any, matters: Matters, is_busy: bool) -> Any:
        """A copy of a collection, for the walk to go by. If it `is_busy`, harmless writes to it are to be expected."""
        reading = _Reading(holder, _entries(holder), matters, None if is_busy else _version(holder))
        self._readings.append(reading)
        self._views.append(holder.values() if isinstance(holder, Mapping) else holder)
        self._values += reading.entries.values()
        return reading.entries if isinstance(holder, Mapping) else list(reading.entries.values())

    def have_changed(self) -> bool:
        # Two tensors have no plain answer to `==`, which is asked only of different objects.
        with contextlib.suppress(Exception):
            if list(itertools.chain.from_iterable(self._views)) == self._values:
                return False
        return self._compare_entries()

    def were_written(self) -> bool:
        """Also shows a change to a dict that has been undone."""
        return self._compare_entries() or any(it.version not in (None, _version(it.holder)) for it in self._readings)

    def _compare_entries(self) -> bool:
        """Whether one that matters has changed."""
        values: list[object] = []
        for reading in self._readings:
            now = _entries(reading.holder)
            for name in now.keys() | reading.entries.keys():
                new, old = now.get(name, _ABSENT), reading.entries.get(name, _ABSENT)
                if new is not old:
                    if reading.matters(name, new) or reading.matters(name, old):
                        return True
                    reading.version = None
            values += now.values()
        self._values = values
        return False


def _entries(holder: Any) -> dict[object, object]:
    return dict(holder) if isinstance(holder, Mapping) else dict(enumerate(list(holder)))


def _version(holder: object) -> int | None:
    """Each write changes it (PEP 509). Python 3.14 keeps the field, but no longer counts in it."""
    if isinstance(holder, types.MappingProxyType):
        (holder,) = gc.get_referents(holder)
    return ctypes.c_uint64.from_address(id(holder) + _VERSION_OFFSET).value if issubclass(type(holder), dict) else None

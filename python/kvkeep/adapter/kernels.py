"""Which of torch's operators no longer run the kernels that they came with.

The dispatcher says where each kernel was registered, but does not give the kernel back. So it is known only as well as
that file is.
"""

from __future__ import annotations

import functools
import re
import sys
import types
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import torch

#: These register kernels for their callers, whom the dispatcher then can't name.
_ANONYMOUS = torch.library.__file__
#: It keeps its kernels in objects, where `code.wrapped_by` finds them.
_CUSTOM_OPS = torch._library.custom_ops.__file__
_KERNEL = re.compile(r"^(\w+)(?:\[alias\])?( \(inactive\))?: registered at (.*?):\d+ :: ", re.M)
_DEFINITION = re.compile(r"^debug: registered at (.*):\d+$", re.M)
_COMPILED = (".cpp", ".cc", ".cu", ".h", ".hip", ".mm")


class Graft(NamedTuple):
    """A kernel for an operator that another file has defined, or in the place of another kernel."""

    place: str
    #: Where it was registered. None if that does not tell who did.
    file: str | None
    definition: str
    is_replacement: bool


def grafts(*, compiled: bool) -> Iterator[Graft]:
    """With those of extensions if `compiled`, which takes a tenth of a second."""
    names: Iterable[str] = torch._C._dispatch_get_all_op_names() if compiled else _written_in_python()
    for name in names:
        yield from _grafts_in(name, torch._C._dispatch_dump(name))


def _written_in_python() -> frozenset[str]:
    """The operators, as `space::name.overload`, for which Python code computes values."""
    return _operators_of(frozenset(torch.library._impls))


@functools.lru_cache(1)
def _operators_of(registrations: frozenset[str]) -> frozenset[str]:
    parts = (registration.split("/") for registration in registrations)
    return frozenset(f"{space}::{name}" for space, name, key in parts if key != "Meta" and space != "prims")


@functools.lru_cache(1 << 14)
def _grafts_in(name: str, dump: str) -> list[Graft]:
    definition = match[1] if (match := _DEFINITION.search(dump)) else ""
    kernels, found = _KERNEL.findall(dump), []
    for key, is_inactive, file in kernels:
        replaced = [earlier for other, was_replaced, earlier in kernels if was_replaced and other == key]
        if is_inactive or key == "Meta" or file == _CUSTOM_OPS:
            continue
        if replaced or _is_from_outside(name, key, file, definition):
            # One `Library` replaces its own kernel only if another has got hold of it.
            is_anonymous = file == _ANONYMOUS or (file in replaced and not file.endswith(_COMPILED))
            found.append(Graft(f"{name} {key}", None if is_anonymous else file, definition, bool(replaced)))
    return found


def _is_from_outside(name: str, key: str, file: str, definition: str) -> bool:
    is_torchs = name.startswith("aten::")
    if file.endswith(_COMPILED):
        return is_torchs and not file.startswith(definition.partition("/build/aten/")[0])
    # Libraries add the gradients of their compiled operators in Python.
    return file != definition and (is_torchs or not (file == _ANONYMOUS and key == "Autograd"))


def module_in(file: str | None) -> types.ModuleType | None:
    return _module_in(file, len(sys.modules)) if file else None


@functools.lru_cache(256)
def _module_in(file: str, module_count: int) -> types.ModuleType | None:
    modules = (module for module in sys.modules.copy().values() if isinstance(module, types.ModuleType))
    return next((module for module in modules if vars(module).get("__file__") == file), None)


def is_compiled(file: str | None) -> bool:
    return file is not None and file.endswith(_COMPILED)

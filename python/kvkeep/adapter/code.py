"""The identity of functions and classes, the same in every process that runs the same code."""

from __future__ import annotations

import functools
import hashlib
import sys
import types
from typing import Any

import torch


def _module_name(code: Any) -> str:
    # `functools.wraps` copies a function's `__module__`, but not its globals.
    if isinstance(code, types.FunctionType):
        return str(code.__globals__.get("__name__"))
    return str(getattr(code, "__module__", ""))


def package_of(code: Any) -> str:
    return _module_name(code).partition(".")[0]


def name_of(code: Any) -> str:
    if isinstance(code, types.FunctionType):
        return f"{_module_name(code)}.{code.__code__.co_qualname}"
    return f"{_module_name(code)}.{getattr(code, '__qualname__', code.__name__)}"


def version_of(code: Any) -> str:
    """kvkeep's own is left out: `FORMAT_VERSION` stands for it."""
    package = sys.modules.get(package_of(code)) if package_of(code) != "kvkeep" else None
    return str(getattr(package, "__dict__", {}).get("__version__", ""))


def plain_globals(function: types.FunctionType) -> dict[str, object]:
    """The numbers, text and tensors that it names. Other globals would lead into all the rest of the program."""
    named = {name: function.__globals__.get(name) for name in function.__code__.co_names}
    return {name: value for name, value in named.items() if isinstance(value, (int, float, str, torch.Tensor))}


def closure_of(function: types.FunctionType) -> dict[str, object]:
    return dict(zip(function.__code__.co_freevars, map(_contents, function.__closure__ or ()), strict=True))


def _contents(cell: types.CellType) -> object:
    try:
        return cell.cell_contents
    except ValueError:
        return None


@functools.lru_cache(4096)
def digest_code(code: types.CodeType) -> str:
    """Leaves out the file and the line numbers."""

    def text(constant: object) -> object:
        if isinstance(constant, types.CodeType):
            return digest_code(constant)
        return sorted(map(repr, constant)) if isinstance(constant, frozenset) else constant

    return hashlib.sha256(repr([code.co_code, code.co_names, list(map(text, code.co_consts))]).encode()).hexdigest()

"""The identity of functions and classes, the same in every process that runs the same code."""

from __future__ import annotations

import dis
import functools
import hashlib
import re
import sys
import types
import weakref
from collections import OrderedDict, defaultdict
from collections.abc import Collection, Iterator
from pathlib import Path
from typing import Any, Literal

import torch

_INSTALL_FOLDERS = {"site-packages", "dist-packages"}
#: In the names of an engine's parts that handle text, choose tokens or move state, and of settings, which count apart.
_COMPUTES_NO_STATE = re.compile(
    "sampl|logits|grammar|structured|parser|reasoning|function_call|tokenizer|renderer|entrypoints|metrics"
    "|connector|transfer|kv_offload|drafter|speculator|config|(?<!kw)args"
)
#: Enough for each attention group's builders. A linked list must not be followed to its end.
_DEEPEST = 6
_PLAIN = (int, float, str)
_TABLES = (dict, defaultdict, OrderedDict, list, tuple)
_FUNCTIONS = (types.FunctionType, functools.partial, functools.partialmethod, staticmethod, classmethod, property)


def _module_name(code: Any) -> str:
    # `functools.wraps` copies a function's `__module__`, but not its globals.
    if isinstance(code, types.FunctionType):
        return str(code.__globals__.get("__name__"))
    if isinstance(code, types.ModuleType):
        return code.__name__
    return str(getattr(code, "__module__", None) or "builtins")


def package_of(code: Any) -> str:
    return _module_name(code).partition(".")[0]


def name_of(code: Any) -> str:
    if isinstance(code, types.FunctionType):
        return f"{_module_name(code)}.{code.__code__.co_qualname}"
    if isinstance(code, types.ModuleType):
        return code.__name__
    return f"{_module_name(code)}.{getattr(code, '__qualname__', code.__name__)}"


def version_of(code: Any) -> str:
    """kvkeep's own is left out: `FORMAT_VERSION` stands for it."""
    package = sys.modules.get(package_of(code)) if package_of(code) != "kvkeep" else None
    return str(getattr(package, "__dict__", {}).get("__version__", ""))


@functools.cache
def digest_package(name: str) -> str | None:
    """None unless it is an installed package."""
    return digest_sources(name) if name != "__main__" and all(map(_is_installed, _places(name))) else None


@functools.cache
def digest_sources(package: str) -> str:
    """Of its Python files, since a version need not change with them."""
    digests = (hashlib.sha256(file.read_bytes()).digest() for file in python_files(package))
    return hashlib.sha256(b"".join(digests)).hexdigest()


def _is_installed(place: Path) -> bool:
    """An installer lists what it has put in a folder of any other name, as with `pip install --target`."""
    if _INSTALL_FOLDERS.intersection(place.parts):
        return True
    lists = (file.read_text(errors="replace") for file in place.parent.glob("*.dist-info/RECORD"))
    return place.is_absolute() and any(re.search(rf"^{re.escape(place.name)}[/,]", text, re.M) for text in lists)


def python_files(package: str) -> list[Path]:
    """None unless it has been imported."""
    return [file for place in filter(Path.is_absolute, _places(package)) for file in _files_at(place)]


@functools.cache
def _files_at(place: Path) -> list[Path]:
    return sorted(place.rglob("*.py")) if place.is_dir() else [place]


def _places(package: str) -> list[Path]:
    fields = getattr(sys.modules.get(package), "__dict__", {})
    return [Path(place) for place in fields.get("__path__") or [fields.get("__file__") or ""]]


def wrapped_by(code: Any) -> list[Any]:
    """What a decorator, a partial or a descriptor would call."""
    inner: list[Any]
    if isinstance(code, (functools.partial, functools.partialmethod, functools.cached_property)):
        inner = [code.func]
    elif isinstance(code, (types.MethodType, staticmethod, classmethod)):
        inner = [code.__func__]
    elif isinstance(code, property):
        inner = [code.fget]
    elif isinstance(code, torch.library.CustomOpDef):
        inner = [code._init_fn, *code._backend_fns.values()]
    else:
        inner = list(closure_of(code).values()) if isinstance(code, types.FunctionType) else []
        inner += map(getattr(code, "__dict__", {}).get, ("__wrapped__", "_mock_side_effect", "_mock_wraps"))
    return [part for part in inner if is_code(part) and not isinstance(part, (type, torch.nn.Module))]


def is_code(value: object) -> bool:
    return callable(value) or isinstance(
        value, (functools.partialmethod, functools.cached_property, classmethod, property)
    )


def definition_of(code: Any) -> Any:
    """A function or class is its own. That of any other callable is its class."""
    return code if isinstance(code, (types.FunctionType, types.BuiltinFunctionType, type)) else type(code)


def is_compiled(code: Any) -> bool:
    """Whether it is a function of an extension module, whose type need not belong to any package."""
    return not isinstance(code, (types.FunctionType, type)) and isinstance(
        type(code).__call__, types.WrapperDescriptorType
    )


def code_in(packages: Collection[str]) -> Iterator[tuple[str, Any]]:
    """All that can be called in every file and class that has been imported from `packages`, by their places."""
    for name, module in sorted(sys.modules.copy().items()):
        if name.partition(".")[0] in packages:
            fields = dict(getattr(module, "__dict__", {}))
            # torch's compiler leaves its own functions in a file, under names such as `__compiled_fn_1`.
            owners = {name: {field: value for field, value in fields.items() if not field.startswith("__")}}
            for field, value in fields.items():
                if issubclass(type(value), type) and value.__module__ == name:
                    owners[f"{name}.{field}"] = dict(vars(value))
            for owner, members in sorted(owners.items()):
                for key, value in sorted(members.items()):
                    if type(value) in _FUNCTIONS or callable(value):
                        yield f"{owner}.{key}", value
                    elif type(value) in _TABLES and not _COMPUTES_NO_STATE.search(name):
                        yield from _code_in_table(f"{owner}.{key}", value)


def _code_in_table(place: str, table: Any) -> Iterator[tuple[str, Any]]:
    for index, (key, value) in enumerate(table.copy().items() if isinstance(table, dict) else enumerate(table[:])):
        if callable(value) and not isinstance(value, torch.nn.Module):
            yield f"{place}[{key if isinstance(key, str) else index}]", value


def code_held(place: str, root: object, packages: Collection[str]) -> Iterator[tuple[str, Any]]:
    """The classes of `root` and of the objects from `packages` that it leads to, and what they hold: code, classes."""
    queue, seen = [(place, root)], {id(root)}
    for path, owner in queue:
        yield f"{path} class", type(owner)
        for name, value in _fields_of(owner):
            is_left_out = id(value) in seen or issubclass(type(value), (torch.nn.Module, *weakref.ProxyTypes))
            if is_left_out or _COMPUTES_NO_STATE.search(name):
                continue
            if is_code(value):
                yield f"{path}.{name}", value
            elif path.count(".") < _DEEPEST and _leads_on(value, packages):
                seen.add(id(value))
                queue.append((f"{path}.{name}", value))
            elif type(value).__dictoffset__:
                yield f"{path}.{name} class", type(value)


def _fields_of(owner: object) -> list[tuple[str, object]]:
    if isinstance(owner, (list, tuple)):
        return [(str(index), item) for index, item in enumerate(owner)]
    members = (member for kind in type(owner).__mro__ for member in vars(kind).values())
    slots = [member.__name__ for member in members if isinstance(member, types.MemberDescriptorType)]
    return sorted((getattr(owner, "__dict__", {}) | {name: getattr(owner, name, None) for name in slots}).items())


def _leads_on(value: object, packages: Collection[str]) -> bool:
    """A list's first item stands for all, as those of tokens are long."""
    if isinstance(value, (list, tuple)) and value and not isinstance(value[0], _PLAIN):
        return True
    return any(package_of(kind) in packages for kind in type(value).__mro__)


def operators() -> Iterator[tuple[str, Any]]:
    """What `torch.ops` holds, through which the engines call their compiled kernels."""
    for space, members in sorted(vars(torch.ops).copy().items()):
        if isinstance(members, types.ModuleType):
            named = sorted(vars(members).copy().items())
            yield from ((f"torch.ops.{space}.{name}", value) for name, value in named if callable(value))


def plain_values(function: types.FunctionType) -> dict[str, object]:
    """The numbers, text and tensors that it holds or names, and public tables. A library's other globals are caches."""
    values = {name: function.__globals__.get(name) for name in loaded_by(function.__code__, "GLOBAL")}
    values |= held_by(function)
    tables = {name: repr(value) for name, value in values.items() if name[0] != "_" and _is_table(value)}
    return tables | {name: value for name, value in values.items() if isinstance(value, (*_PLAIN, torch.Tensor))}


def _is_table(value: Any) -> bool:
    if type(value) not in (dict, list, tuple) or not value:
        return False
    return all(isinstance(item, _PLAIN) for item in ([*value, *value.values()] if type(value) is dict else value))


def held_by(function: types.FunctionType) -> dict[str, object]:
    defaults = {f"default {index}": value for index, value in enumerate(function.__defaults__ or ())}
    return closure_of(function) | defaults | (function.__kwdefaults__ or {})


def closure_of(function: types.FunctionType) -> dict[str, object]:
    return dict(zip(function.__code__.co_freevars, map(_contents, function.__closure__ or ()), strict=True))


def _contents(cell: types.CellType) -> object:
    try:
        return cell.cell_contents
    except ValueError:
        return None


@functools.lru_cache(4096)
def loaded_by(code: types.CodeType, kind: Literal["GLOBAL", "ATTR"]) -> frozenset[str]:
    """The names of the globals or attributes that it reads, with the functions within it."""
    operations = f"LOAD_{kind}", "LOAD_NAME" if kind == "GLOBAL" else "LOAD_METHOD"
    inner = (loaded_by(constant, kind) for constant in code.co_consts if isinstance(constant, types.CodeType))
    return frozenset(step.argval for step in dis.get_instructions(code) if step.opname in operations).union(*inner)


@functools.lru_cache(4096)
def digest_code(code: types.CodeType) -> str:
    """Leaves out the file and the line numbers."""

    def text(constant: object) -> object:
        if isinstance(constant, types.CodeType):
            return digest_code(constant)
        return sorted(map(repr, constant)) if isinstance(constant, frozenset) else constant

    return hashlib.sha256(repr([code.co_code, code.co_names, list(map(text, code.co_consts))]).encode()).hexdigest()

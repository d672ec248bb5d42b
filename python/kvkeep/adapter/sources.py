"""Finds where an engine's imported files no longer hold what their source says, whoever changed them.

That shows a changed constant, and a function that was swapped for another of the engine's own or of a library's. Only
plain cases are judged: a name that is bound by `def`, `class`, `from … import` or to a literal, and to which the engine
never assigns as it runs.
"""

from __future__ import annotations

import ast
import functools
import importlib.machinery
import importlib.util
import re
import sys
import types
from collections import defaultdict
from collections.abc import Collection, Iterator
from pathlib import Path
from typing import Any, NamedTuple

from .code import definition_of, package_of, python_files, wrapped_by

#: What the engine's source has wherever it assigns to a name of a file or class.
_ASSIGNMENT = rb"""(?<!\bself)\.%(name)s [-+*|&]?= |setattr\([^,]+,\s*["']%(name)s\b|global [\w, ]*\b%(name)s\b"""


class _Defined(NamedTuple):
    qualified_name: str
    is_decorated: bool


class _Imported(NamedTuple):
    module: str
    name: str


class _Literal(NamedTuple):
    value: object


_Binding = _Defined | _Imported | _Literal


class _Source(NamedTuple):
    #: By class, or "" at the top of the file, and name.
    bindings: dict[tuple[str, str], list[_Binding]]
    imports: frozenset[str]


def departures(packages: Collection[str]) -> Iterator[tuple[str, Any]]:
    """Each such place, and what it holds now."""
    for name, file, fields in _files(packages):
        for (kind, member), bindings in _parse(file, fields.get("__package__")).bindings.items():
            is_own = not kind or getattr(fields.get(kind), "__module__", None) == fields["__name__"]
            owner = getattr(fields.get(kind), "__dict__", {}) if kind else fields
            if not is_own or member not in owner or any(_holds(each, owner[member], fields) for each in bindings):
                continue
            # All that is known of the engine's own assignments is the name, which may be as common as `forward`.
            is_foreign = callable(value := owner[member]) and package_of(definition_of(value)) not in packages
            if is_foreign or not any(_assigns(package, member) for package in packages):
                yield ".".join(filter(None, (name, kind, member))), value


def is_rewritten(function: Any) -> bool:
    """Whether it passes for a function of its file, with other code than that file has under its name."""
    if not isinstance(function, types.FunctionType):
        return False
    code, file = function.__code__, str(function.__globals__.get("__file__"))
    # Dataclasses generate such methods.
    if not file.endswith(".py") or (code.co_name.startswith(("__", "<")) and code.co_name != "__call__"):
        return False
    return code not in _compiled(file).get(code.co_name, [code])


def libraries(packages: Collection[str]) -> set[str]:
    """The packages that the source of those imported files imports at its top."""
    return {name for _, file, fields in _files(packages) for name in _parse(file, fields.get("__package__")).imports}


def _files(packages: Collection[str]) -> Iterator[tuple[str, str, dict[str, Any]]]:
    for name, module in sorted(sys.modules.copy().items()):
        fields = getattr(module, "__dict__", {}) if name.partition(".")[0] in packages else {}
        if (file := str(fields.get("__file__"))).endswith(".py"):
            yield name, file, fields


def _holds(binding: _Binding, value: Any, fields: dict[str, Any]) -> bool:
    if isinstance(binding, _Literal):
        return _is_same_scalar(binding.value, value)
    if isinstance(binding, _Imported):
        origin = getattr(sys.modules.get(binding.module), "__dict__", {}).get(binding.name, value)
        # It may have been imported before the engine assigned to it.
        return (
            origin is value
            or _is_same_scalar(origin, value)
            or _assigns(fields["__name__"].partition(".")[0], binding.name)
        )
    if isinstance(value, type):
        return binding.is_decorated or value.__qualname__ == binding.qualified_name
    if not isinstance(value, types.FunctionType):
        return binding.is_decorated
    parts: list[Any] = [value]
    for part in parts if binding.is_decorated else ():
        parts += [inner for inner in wrapped_by(part) if not any(inner is seen for seen in parts)]
    # An object that a decorator has made may hold the function anywhere.
    return any(
        not isinstance(part, types.FunctionType)
        or (part.__globals__ is fields and part.__code__.co_qualname == binding.qualified_name)
        for part in parts
    )


def _is_same_scalar(one: object, other: object) -> bool:
    return type(one) is type(other) and isinstance(one, (int, float, str, bytes)) and one == other


@functools.cache
def _assigns(package: str, name: str) -> bool:
    word, pattern = name.encode(), re.compile(_ASSIGNMENT % {b"name": name.encode()})
    return any(word in (text := file.read_bytes()) and pattern.search(text) for file in python_files(package))


@functools.cache
def _compiled(file: str) -> dict[str, list[types.CodeType]]:
    try:
        codes: list[Any] = [importlib.machinery.SourceFileLoader("", file).get_code("")]
    except (OSError, SyntaxError):
        return {}
    by_name: dict[str, list[types.CodeType]] = {}
    for code in codes:
        by_name.setdefault(code.co_name, []).append(code)
        codes += [inner for inner in code.co_consts if isinstance(inner, types.CodeType)]
    return by_name


@functools.cache
def _parse(file: str, package: str | None) -> _Source:
    try:
        tree = ast.parse(text := Path(file).read_bytes())
    except (OSError, SyntaxError):
        return _Source({}, frozenset())
    found: defaultdict[tuple[str, str], list[_Binding | None]] = defaultdict(list)
    for name in re.findall(rb"\w+", b" ".join(re.findall(rb"global ([\w, ]+)", text))):
        found["", name.decode()].append(None)
    for kind, body in ("", tree.body), *((c.name, c.body) for c in tree.body if isinstance(c, ast.ClassDef)):
        for name, binding in (pair for node in body for pair in _bound_by(node, kind, package)):
            found[kind, name].append(binding)
    plain = {
        (kind, name): list(filter(None, bindings))
        for (kind, name), bindings in found.items()
        if None not in bindings and not name.startswith("__") and (kind, "*") not in found
    }
    return _Source(plain, frozenset(name.partition(".")[0] for name in _imported_by(tree)))


def _imported_by(node: ast.AST) -> Iterator[str]:
    match node:
        case ast.Import(names):
            yield from (alias.name for alias in names)
        case ast.ImportFrom(str(module), _, 0):
            yield module
        case ast.Module() | ast.If() | ast.Try() | ast.ExceptHandler() | ast.With():
            for child in ast.iter_child_nodes(node):
                yield from _imported_by(child)


def _literal(node: ast.expr | None) -> _Literal | None:
    match node:
        case ast.Constant(int() | float() | str() | bytes() as value):
            return _Literal(value)
        case ast.UnaryOp(ast.USub(), ast.Constant(int() | float() as number)):
            return _Literal(-number)
    return None


def _bound_by(node: ast.AST, kind: str, package: str | None) -> Iterator[tuple[str, _Binding | None]]:
    """None stands for a binding that is not plain."""
    match node:
        case ast.FunctionDef() | ast.AsyncFunctionDef() | ast.ClassDef():
            yield node.name, _Defined(f"{kind}.{node.name}".lstrip("."), bool(node.decorator_list))
        case ast.ImportFrom(module, names, level):
            source = importlib.util.resolve_name("." * level + (module or ""), package)
            yield from ((alias.asname or alias.name, _Imported(source, alias.name)) for alias in names)
        # Enums and dataclasses make other things of a class's constants.
        case ast.Assign([ast.Name(name)], value) | ast.AnnAssign(ast.Name(name), _, value) if not kind:
            yield name, _literal(value)
        case ast.alias(name, asname):
            yield asname or name.partition(".")[0], None
        case ast.Name(name, ast.Store() | ast.Del()):
            yield name, None
        case _:
            for child in ast.iter_child_nodes(node):
                yield from _bound_by(child, kind, package)

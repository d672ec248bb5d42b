"""Whether an engine still has each place that its adapter reaches into.

The places are read from the adapter's own source, so the list can't fall behind it: what it imports, the methods that
it wraps, the classes whose callers it looks for, and the private attributes that it reads. Many of them are met only
in a sleep, a reset or a failed load, which no short trial of a server would reach.
"""

from __future__ import annotations

import ast
import importlib
import re
from collections import namedtuple
from collections.abc import Iterable, Iterator
from pathlib import Path

_DEFINITION = re.compile(r"(?:def|class) (\w+)|(\w+)(?::[^=\n]+)? = |^ +(\w+): ", re.M)
_WRAPPERS = ("intercept", "wrap", "self._wrap", "watch", "self.watch", "self._tracker.watch", "find_caller")


def check_places(engine: str, has_tier: bool = False) -> tuple[int, list[str]]:
    """How many there are, and those that are gone. Only a server that offloads needs the tier's."""
    adapter = Path(__file__).parents[1] / engine
    files = adapter.glob("**/*.py" if has_tier else "*.py")
    nodes = [node for file in files for node in ast.walk(ast.parse(file.read_text()))]
    imports = {
        (node.module, alias.name)
        for node in nodes
        if isinstance(node, ast.ImportFrom) and not node.level and node.module and node.module.startswith(engine)
        for alias in node.names
    }
    # It also wraps parts of torch, and has private attributes of its own. A named tuple's methods only look private.
    names = set(_names_reached(nodes)) - _defined_in([adapter]) - _of_torch() - set(dir(namedtuple("Empty", ())))
    names |= set(_wrapped(nodes)) - _of_torch()
    gone = [f"{module}.{name}" for module, name in imports if not _can_import(module, name)]
    gone += names - _defined_in(map(Path, importlib.import_module(engine).__path__))
    return len(imports) + len(names), sorted(gone)


def _wrapped(nodes: Iterable[ast.AST]) -> Iterator[str]:
    for node in nodes:
        if isinstance(node, ast.Call) and ast.unparse(node.func) in _WRAPPERS:
            yield from (str(argument.value) for argument in node.args if isinstance(argument, ast.Constant))


def _names_reached(nodes: Iterable[ast.AST]) -> Iterator[str]:
    for node in nodes:
        if isinstance(node, ast.Attribute) and re.match("_[a-z]", node.attr) and ast.unparse(node.value) != "self":
            yield node.attr


def _of_torch() -> set[str]:
    torch = importlib.import_module("torch")
    return {name for name in (*dir(torch.UntypedStorage), *dir(torch.nn.Module())) if name.startswith("_")}


def _defined_in(folders: Iterable[Path]) -> set[str]:
    texts = (file.read_text(errors="replace") for folder in folders for file in folder.rglob("*.py"))
    return {name for text in texts for names in _DEFINITION.findall(text) for name in names}


def _can_import(module: str, name: str) -> bool:
    try:
        return hasattr(__import__(module, fromlist=[name]), name)
    except Exception:
        return False

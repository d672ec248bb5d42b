"""Tells the packages that an engine is built on from those that are built on it, which may have patched it.

Their files say which is which: each imports the other.
"""

from __future__ import annotations

import functools
import re
import sys
from collections.abc import Collection
from pathlib import Path

from .code import python_files

#: A statement, or the text that `importlib` or a library for patching is given.
_IMPORT = rb"""(?:^[ \t]*(?:from|import) +|(?:import_module|__import__|patch\w*|wrap\w*)\(\s*f?["'])%s\b"""


def dependants(engine: Collection[str]) -> set[str]:
    """The packages with a module that this process has imported, and that imports one of `engine`."""
    folders = tuple(f"{place}/" for name in engine for place in getattr(sys.modules.get(name), "__path__", ()))
    files = {name: str(getattr(it, "__dict__", {}).get("__file__")) for name, it in sys.modules.copy().items()}
    return {
        name.partition(".")[0]
        for name, file in files.items()
        # The main module is known by several names, and an engine may load its own files under any.
        if not name.startswith("__") and file.endswith(".py") and not file.startswith(folders)
        if any(_imports(file, package) for package in engine)
    }


@functools.cache
def is_dependency(package: str, engine: str) -> bool:
    return any(_imports.__wrapped__(file, package) for file in python_files(engine))


@functools.cache
def _imports(file: Path | str, package: str) -> bool:
    try:
        text = Path(file).read_bytes()
    except OSError:
        # A module that was made in memory can name any file.
        return False
    return package.encode() in text and bool(re.search(_IMPORT % re.escape(package.encode()), text, re.M))

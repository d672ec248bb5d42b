"""Engines of two releases share one cache during an upgrade, so their keys must not change by accident.

If keys must change to shut out wrong state, raise `FORMAT_VERSION` or a `revision`, and say in the changelog which
engines start cold. Then, or if you have only moved code, record them again with
`python tests/python/test_released_keys.py`.
"""

import ast
import hashlib
from pathlib import Path

import kvkeep
from kvkeep.adapter.identity import Keyspace

RELEASED = Path(__file__).with_name("released_keys.txt")
PACKAGE = Path(kvkeep.__file__).parent


def golden_keys():
    space = Keyspace().narrow(engine=("vllm", "0.32.0"), salt=None, block=16, scale=0.5, name="é", nested={"a": [True]})
    space = space.narrow(shard=b"\x00\xff", ranks={2, 1}, layers=range(3), kind=int)
    yield f"key {space.key('block').hex()}"
    yield f"chain {space.chain([0, 1, 2**40, -1, 7], 2)[-1].hex()}"


def literals(tree):
    docstrings = {node.value for node in ast.walk(tree) if isinstance(node, ast.Expr)}
    return [node.value for node in ast.walk(tree) if isinstance(node, ast.Constant) and node not in docstrings]


def ingredients():
    """A real engine's keys depend on its machine. So this reads what each adapter puts in them and leaves out."""
    for path in PACKAGE.glob("*/**/*.py"):
        tree, adapter = ast.parse(path.read_text()), path.parent.relative_to(PACKAGE)
        for node in ast.walk(tree):
            if isinstance(node, ast.Call) and getattr(node.func, "attr", "") == "narrow":
                facts = sorted(f"{fact.arg}{literals(fact.value) or ''}" for fact in node.keywords)
                yield f"{adapter} narrows by {' '.join(facts)}"
        if path.name == "harmless.py":
            lists = [node for node in tree.body if isinstance(node, ast.Assign)]
            words = sorted(word for node in lists for text in literals(node) for word in str(text).split())
            yield f"{adapter} leaves out {hashlib.sha256(' '.join(words).encode()).hexdigest()[:16]}"


def current():
    return [*golden_keys(), *sorted(ingredients())]


def test_the_engines_keys_are_those_of_the_last_release():
    assert current() == RELEASED.read_text().splitlines()


if __name__ == "__main__":
    RELEASED.write_text("\n".join(current()) + "\n")

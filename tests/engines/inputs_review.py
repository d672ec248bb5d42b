"""Finds what an engine reads from a request, in its source, and checks that against a reviewed list.

`inputs/` says of each input that it is in the key, changes no state, or keeps the request out of the cache.
"""

import ast
import re
from pathlib import Path

_VLLM_CLASSES = {
    "v1/engine/__init__.py": ["EngineCoreRequest"],
    "sampling_params.py": ["SamplingParams"],
    "pooling_params.py": ["PoolingParams"],
    "lora/request.py": ["LoRARequest"],
    "multimodal/inputs.py": ["MultiModalFeatureSpec", "PlaceholderRange"],
}
_SGLANG_CLASSES = {"managers/io_struct.py": ["TokenizedGenerateReqInput", "TokenizedEmbeddingReqInput"]}
#: Callers can put any key in these.
_FREE_FORM = {"extra_args", "extra_kwargs", "kv_transfer_params", "custom_params"}
_SUBMITS = re.compile(r"engine_client\.(generate|encode)\(")


def assert_reviewed(engine, inputs):
    text = (Path(__file__).with_name("inputs") / f"{engine}.txt").read_text()
    inputs = set(inputs)
    assert len(inputs) > 50
    new = " ".join(sorted(inputs - set(re.sub("#.*", "", text).split())))
    assert not new, f"See that each is in the key or changes no state, and add it to inputs/{engine}.txt: {new}"


def vllm_inputs(root):
    yield from _fields(root, _VLLM_CLASSES)
    for name, text in _sources(root):
        if name.startswith("entrypoints/"):
            yield from [f"endpoint:{name}"] * bool(_SUBMITS.search(text))
        elif name.startswith(("distributed/kv_transfer/kv_connector/v1/", "v1/kv_offload/")):
            yield from _writes(text)
        else:
            yield from _readers(name, text)


def sglang_inputs(root):
    yield from _fields(root, _SGLANG_CLASSES)
    for name, text in _sources(root):
        if not name.startswith(("entrypoints/", "sampling/")):
            yield from _readers(name, text)


def _sources(root):
    return ((str(file.relative_to(root)), file.read_text()) for file in root.rglob("*.py"))


def _fields(root, classes):
    for file, names in classes.items():
        defined = {getattr(node, "name", ""): node for node in ast.parse((root / file).read_text()).body}
        for name in names:
            yield from (f"{name}.{it.target.id}" for it in defined[name].body if isinstance(it, ast.AnnAssign))


def _readers(name, text):
    """The functions that look into a free-form field."""
    for function in ast.walk(ast.parse(text)) if any(word in text for word in _FREE_FORM) else ():
        if isinstance(function, (ast.FunctionDef, ast.AsyncFunctionDef)):
            nodes = list(ast.walk(function))
            words = {it.attr for it in nodes if isinstance(it, ast.Attribute)}
            if _FREE_FORM & (words | {it.value for it in nodes if isinstance(it, ast.Constant)}):
                yield f"{name}:{function.name}"


def _writes(text):
    """The fields of a request that a connector changes."""
    for node in ast.walk(ast.parse(text)):
        if isinstance(getattr(node, "ctx", None), (ast.Store, ast.Del)):
            yield from (f"sibling:{it}" for it in re.findall(r"^request\.(\w+)", ast.unparse(node)))

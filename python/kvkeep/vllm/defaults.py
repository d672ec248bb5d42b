"""Settings that can change state, and that count as their defaults wherever they can't."""

from __future__ import annotations

import json
import os
from pathlib import Path
from typing import Any

from huggingface_hub import try_to_load_from_cache

from ..adapter.facts import Facts
from .checkpoints import other_sources
from .engine import has_draft

#: They differ in which files they take for the checkpoint, and in how fast they read them.
READ_SAFETENSORS = ("hf", "safetensors", "fastsafetensors", "instanttensor", "runai_streamer")
_LOADERS_TUNING = {"enable_multithread_load", "num_threads", "concurrency", "memory_limit", "distributed"}


def with_plain_loader(config: Any, executor: Any) -> Any:
    """The load configuration, as a server with no flags for it would have it, if that would read the same files."""
    load = config.load_config
    is_same = load.load_format in READ_SAFETENSORS and _has_one_reading(config, executor)
    plain = object.__new__(type(load))
    vars(plain).update(vars(load), load_format="auto" if is_same else load.load_format)
    if isinstance(options := load.model_loader_extra_config, dict):
        plain.model_loader_extra_config = {name: it for name, it in options.items() if name not in _LOADERS_TUNING}
    return plain


def spell_cache_type_as_auto(facts: Facts, config: Any) -> None:
    """That stands for the model's own type, unless a quantised checkpoint names another."""
    if not config.model_config.quantization:
        own = repr(str(config.model_config.dtype).removeprefix("torch."))
        names = (".cache_dtype", ".kv_cache_dtype")
        facts.values |= {path: "'auto'" for path, text in facts.values.items() if text == own and path.endswith(names)}


def _has_one_reading(config: Any, executor: Any) -> bool:
    """Whether the checkpoint's only safetensors are the model's, so that no loader has a choice."""
    model = config.model_config
    sources = [it for by_worker in executor.collective_rpc(other_sources) for it in by_worker] if executor else []
    if has_draft(config) or model.model_weights or any(source.path or source.patterns for source in sources):
        return False
    try:
        folder = Path(model.model)
        if not folder.is_dir():
            revision = getattr(model.revision, "resolved", model.revision)
            found = try_to_load_from_cache(model.model, "config.json", config.load_config.download_dir, revision)
            folder = Path(os.fspath(found)).parent
        files = {file.name for file in folder.glob("*.safetensors")}
        if (index := folder / "model.safetensors.index.json").exists():
            listed = set(json.loads(index.read_text())["weight_map"].values())
        else:
            listed = {"model.safetensors"}
    except (OSError, ValueError, TypeError, KeyError):
        return False
    return files == listed and all(name.startswith("model") for name in files)

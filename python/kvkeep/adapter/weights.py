"""The identity of a checkpoint: its contents or its commit on the Hub, never its name."""

from __future__ import annotations

import hashlib
import json
import os
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .identity import Unsupported

_WEIGHT_SUFFIXES = {".safetensors", ".bin", ".pt", ".pth", ".gguf"}
_OTHER_SUFFIXES = {".json", ".py"}
#: These decide how text becomes tokens and how tokens are sampled, and not the state of given tokens.
_STATELESS_FILES = {
    *("generation_config.json", "tokenizer.json", "tokenizer_config.json", "special_tokens_map.json"),
    *("added_tokens.json", "vocab.json", "chat_template.json"),
}
#: The load formats of vLLM and SGLang that read the checkpoint which the model's path names.
_CHECKPOINT_FORMATS = {
    *("auto", "hf", "safetensors", "fastsafetensors", "instanttensor", "pt", "npcache", "gguf"),
    *("bitsandbytes", "mistral", "layered", "sharded_state", "runai_streamer"),
}


class UnknownWeights(Exception):
    """Why a checkpoint has no identity."""


class TouchedWeights(UnknownWeights):
    """A checkpoint's files were touched since the engine may have read them, so only its memory says what it holds."""


def served_weights(
    model: str,
    *,
    revision: str | None,
    download_dir: str | None,
    load_format: str,
    started: float,
    model_id: str | None,
) -> tuple[str | None, str | None]:
    """Identifies the weights of an engine that began to load `model` at Unix time `started`.

    The operator's `model_id` adds to what can be established, and stands alone if nothing can. It never stands in for
    files that were touched: that raises `TouchedWeights`.
    """
    try:
        if load_format not in _CHECKPOINT_FORMATS:
            raise UnknownWeights(f"load format {load_format!r} does not read a known checkpoint")
        if Path(model).exists():
            return digest_files(Path(model), unchanged_since=started), model_id
        return _hub_commit(model, revision, download_dir), model_id
    except TouchedWeights:
        raise
    except (UnknownWeights, OSError, ValueError) as error:
        if load_format in _CHECKPOINT_FORMATS and os.path.lexists(model):
            # The engine has just read this path, so it has changed since, or its weights have a form of their own.
            raise TouchedWeights(str(error)) from error
        if model_id:
            return None, model_id
        raise Unsupported(
            f"can't identify the weights of {model!r}: {error}. "
            'Set "model_id" to a name that changes whenever the weights do'
        ) from error


def digest_files(path: Path, *, unchanged_since: float) -> str:
    """Hashes a checkpoint, which is a folder or one file."""
    files = _checkpoint_files(path)
    with ThreadPoolExecutor(16) as pool:
        digests = list(zip((file.name for file in files), pool.map(_digest_file, files), strict=True))
    require_unchanged(path, unchanged_since)
    return hashlib.sha256(json.dumps(digests).encode()).hexdigest()


def require_unchanged(path: Path, since: float) -> None:
    """Files replaced after the engine may have read them don't describe what it holds."""
    links = [parent for parent in path.absolute().parents if parent.is_symlink()]
    for entry in [path, *links, *_checkpoint_files(path)]:
        changed = entry.lstat().st_ctime
        if entry not in links:
            changed = max(changed, entry.stat().st_ctime)
        if changed > since:
            raise TouchedWeights(f"{entry} changed after the engine started")


def _checkpoint_files(path: Path) -> list[Path]:
    if path.is_file():
        return [path]
    suffixes = _WEIGHT_SUFFIXES | _OTHER_SUFFIXES
    files = {file for file in path.iterdir() if file.suffix in suffixes and file.is_file()}
    files -= {path / name for name in _STATELESS_FILES}
    for index in path.glob("*.index.json"):
        shards = json.loads(index.read_bytes()).get("weight_map", {}).values()
        files.update(path / shard for shard in set(shards) if (path / shard).is_file())
    if not any(file.suffix in _WEIGHT_SUFFIXES for file in files):
        raise UnknownWeights(f"{path} holds no weight files")
    return sorted(files)


def _digest_file(path: Path) -> str:
    digest = hashlib.sha256()
    with path.open("rb") as file:
        while piece := file.read(1 << 20):
            digest.update(piece)
    return digest.hexdigest()


def _hub_commit(repo: str, revision: str | None, download_dir: str | None) -> str:
    """The commit that the engine downloaded, from the local Hub cache."""
    from huggingface_hub import try_to_load_from_cache

    # vLLM resolves the revision once and keeps the commit on it; a branch could since have moved.
    commit = getattr(revision, "resolved", revision)
    if commit and re.fullmatch("[0-9a-f]{40}", commit):
        return f"{repo}@{commit}"
    for cache_dir in (download_dir, None):
        config = try_to_load_from_cache(repo, "config.json", cache_dir, revision)
        if isinstance(config, str):
            return f"{repo}@{Path(config).parent.name}"
    raise UnknownWeights("it is neither a local path nor in the Hugging Face cache")

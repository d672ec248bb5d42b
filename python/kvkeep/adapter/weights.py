"""The identity of a checkpoint: its contents or its commit on the Hub, never its name.

- A Hub model is known by its commit. Under `HF_HUB_OFFLINE` its files must match the cache's list of that commit, or it
  counts as a local folder.
- A local folder or file is known by the SHA-256 of its files, but for documents and the tokenizer.
- Files that were touched while vLLM started, even by `chmod`, are known by the tensors in memory instead. So are all
  local files if `VLLM_PLUGINS` leaves out `kvkeep`. Such a server shares only with others in the same case, and on a
  CPU with none.
- Weights from object storage or ModelScope, and dummy or streamed ones, are known by `model_id` alone.
"""

from __future__ import annotations

import fnmatch
import hashlib
import json
import os
import re
from collections.abc import Collection, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .identity import Unsupported

_WEIGHT_SUFFIXES = {".safetensors", ".bin", ".pt", ".pth", ".gguf"}
_INDEX = "model.safetensors.index.json"
#: Every other file counts. These are documents, or decide how text becomes tokens and how tokens are sampled.
_STATELESS_FILES = (
    *("generation_config.json", "tokenizer*", "*.tiktoken", "special_tokens_map.json", "added_tokens.json", "vocab.*"),
    *("chat_template.*", "merges.txt", ".*", "LICENSE*", "NOTICE*", "README*", "*.md", "*.pdf", "*.log", "*.out"),
    *("*.png", "*.jpg", "*.jpeg", "*.gif", "*.svg"),
)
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
    patterns: Collection[str] = (),
    uses_hub: bool = True,
) -> tuple[str | None, str | None]:
    """Identifies the weights of an engine that began to load `model` at Unix time `started`.

    `patterns` match the files that it reads below the checkpoint's top level. `uses_hub` says whether a name that is no
    path is one on Hugging Face's Hub.

    The operator's `model_id` adds to what can be established, and stands alone if nothing can. It never stands in for
    files that were touched: that raises `TouchedWeights`.
    """
    try:
        if load_format not in _CHECKPOINT_FORMATS:
            raise UnknownWeights(f"load format {load_format!r} does not read a known checkpoint")
        if Path(model).exists():
            converted = ["np/*"] if load_format == "npcache" else []
            digests = _digest_each(Path(model), started, [*patterns, *converted])
            return _snapshot_commit(Path(model), digests) or _digest_all(Path(model), digests), model_id
        if not uses_hub:
            raise UnknownWeights("it is neither a local path nor from Hugging Face")
        return _hub_commit(model, revision, download_dir, started), model_id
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


def digest_files(path: Path, *, unchanged_since: float, patterns: Collection[str] = ()) -> str:
    """Hashes a checkpoint, which is a folder or one file."""
    return _digest_all(path, _digest_each(path, unchanged_since, patterns))


def _digest_each(path: Path, unchanged_since: float, patterns: Collection[str]) -> dict[Path, str]:
    files = _checkpoint_files(path, patterns)
    with ThreadPoolExecutor(16) as pool:
        digests = dict(zip(files, pool.map(_digest_file, files), strict=True))
    _require_unchanged(path, files, unchanged_since)
    return digests


def _digest_all(path: Path, digests: dict[Path, str]) -> str:
    named = [(file.name if file == path else os.path.relpath(file, path), it) for file, it in digests.items()]
    return hashlib.sha256(json.dumps(named).encode()).hexdigest()


def _snapshot_commit(path: Path, digests: dict[Path, str]) -> str | None:
    """Under `HF_HUB_OFFLINE`, vLLM puts a folder of the Hub's cache in the place of the model's name."""
    snapshot = re.search(r"/models--([^/]+)/snapshots/([0-9a-f]{40})$", str(path))
    if not snapshot:
        return None
    try:
        # The Hub's own list of the commit's files. A link's name says what a file holds, but not whose it is.
        listed = json.loads((path.parents[1] / "trees" / f"{path.name}.json").read_bytes())["files"]
    except (OSError, ValueError, KeyError):
        return None
    # It may hold only a part of the commit. Online, an engine prefers safetensors, and their index names every shard.
    names = {os.path.relpath(file, path): file for file in digests}
    is_whole = any(name.endswith(".safetensors") for name in names) and (_INDEX in names or _INDEX not in listed)
    if is_whole and all(_is_as_listed(file, digests[file], listed.get(name, {})) for name, file in names.items()):
        return f"{snapshot[1].replace('--', '/')}@{snapshot[2]}"
    return None


def _is_as_listed(file: Path, digest: str, entry: dict[str, str]) -> bool:
    """The Hub lists a large file by its SHA-256, and a small one by its id in git."""
    if "lfs_sha256" in entry or "blob_id" not in entry:
        return entry.get("lfs_sha256") == digest
    return entry["blob_id"] == hashlib.sha1(b"blob %d\0%s" % (file.stat().st_size, file.read_bytes())).hexdigest()


def _require_unchanged(path: Path, files: list[Path], since: float) -> None:
    """Files replaced after the engine may have read them don't describe what it holds."""
    own = {folder.resolve() for folder in (path, *(file.parent for file in files if file != path))}
    for entry in dict.fromkeys(entry for file in files for entry in _way_to(file.absolute())):
        stat = entry.lstat()
        # New entries move both times of a busy folder. A rename moves only one, and adds an entry to its parent.
        is_passed_through = entry not in own and not entry.is_symlink() and entry.is_dir()
        if is_passed_through and (stat.st_ctime_ns == stat.st_mtime_ns or entry.parent.stat().st_mtime <= since):
            continue
        if stat.st_ctime > since:
            raise TouchedWeights(f"{entry} changed after the engine started")


def _way_to(path: Path) -> Iterator[Path]:
    """Each folder, link and file that opening `path` meets."""
    for step in *reversed(path.parents), path:
        yield (entry := step.parent.resolve() / step.name)
        if entry.is_symlink():
            yield from _way_to(entry.parent / entry.readlink())


def _checkpoint_files(path: Path, patterns: Collection[str]) -> list[Path]:
    if path.is_file():
        return [path]
    files = {
        file
        for pattern in ("*", *patterns)
        for file in path.glob(pattern)
        if file.is_file() and not any(fnmatch.fnmatchcase(file.name, name) for name in _STATELESS_FILES)
    }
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


def _hub_commit(repo: str, revision: str | None, download_dir: str | None, started: float) -> str:
    """The commit that the engine downloaded, from the local Hub cache."""
    from huggingface_hub import try_to_load_from_cache

    # vLLM resolves the revision once and keeps the commit on it; a branch could since have moved.
    commit = getattr(revision, "resolved", revision)
    if commit and re.fullmatch("[0-9a-f]{40}", commit):
        return f"{repo}@{commit}"
    for cache_dir in (download_dir, None):
        config = try_to_load_from_cache(repo, "config.json", cache_dir, revision)
        if isinstance(config, str):
            snapshot = Path(config).parent
            branch = snapshot.parents[1] / "refs" / (revision or "main")
            if len(list(snapshot.parent.iterdir())) > 1 and branch.stat().st_ctime > started:
                raise TouchedWeights(f"{branch} moved after the engine started")
            return f"{repo}@{snapshot.name}"
    raise UnknownWeights("it is neither a local path nor in the Hugging Face cache")

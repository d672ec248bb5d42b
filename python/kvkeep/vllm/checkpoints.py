"""The files from which a server's weights came."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any

import vllm.envs

from ..adapter.places import Places
from ..adapter.weights import served_weights
from .engine import has_draft, models_of

#: For each checkpoint, its digest or commit if it has one, and the operator's `model_id`.
Checkpoints = list[tuple[str | None, str | None]]


@dataclass(frozen=True)
class Source:
    """Files that a model reads, besides those at the top of its checkpoint."""

    #: None for that checkpoint.
    path: str | None
    revision: str | None
    patterns: tuple[str, ...]


def other_sources(worker: Any) -> list[Source]:
    """Runs in each worker. Ultravox, for one, reads its whole language model from a second checkpoint."""
    sources = []
    for model in models_of(worker).values():
        sources.append(Source(None, None, tuple(getattr(model, "allow_patterns_overrides", None) or ())))
        for source in getattr(model, "secondary_weights", ()):
            patterns = source.allow_patterns_overrides or (["*"] if source.subfolder else [])
            within = tuple(f"{source.subfolder or '.'}/{pattern}" for pattern in patterns)
            sources.append(Source(source.model_or_path, source.revision, within))
    return sources


def checkpoints(
    config: Any, model_id: str | None, sources: Iterable[Source], places: Places, started: float | None = None
) -> Checkpoints:
    """Identifies the files of the model and its draft, which the workers began to read at Unix time `started`.

    `places` were noted before that.
    """
    models = [config.model_config]
    # MTP layers are part of the model's own checkpoint.
    if has_draft(config) and config.speculative_config.draft_model_config.model != config.model_config.model:
        models.append(config.speculative_config.draft_model_config)
    own = [(model.model_weights or model.model, model.revision) for model in models]
    patterns: defaultdict[tuple[str, str | None], set[str]] = defaultdict(set, {place: set() for place in own})
    for source in sources:
        for place in own if source.path is None else [(source.path, source.revision)]:
            patterns[place].update(source.patterns)
    files = [
        served_weights(
            path,
            revision=revision,
            download_dir=config.load_config.download_dir,
            load_format=config.load_config.load_format,
            # vLLM names an instance by the nanosecond at which it was configured. Under Ray, a replica adds a suffix.
            started=started or int(config.instance_id.partition("_")[0]) / 1e9,
            model_id=model_id,
            patterns=within,
            uses_hub=not vllm.envs.VLLM_USE_MODELSCOPE,
        )
        for (path, revision), within in patterns.items()
    ]
    for path, _ in patterns:
        places.require_same(path)
    return files

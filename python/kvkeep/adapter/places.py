"""Where paths led before an engine read its weights. Times can't show a mount, or a rename that a write follows.

vLLM calls nothing in a connector until it has read the weights, so `watch_vllm` is one of its plug-ins. That runs in
any release and with any connector, and only takes a note.
"""

from __future__ import annotations

import contextlib
import functools
import os
from collections.abc import Iterable
from typing import Any

from .errors import never_raises
from .weights import TouchedWeights


class Places:
    def __init__(self, paths: Iterable[object] = ()) -> None:
        self._places = {str(path): _place(str(path)) for path in paths if isinstance(path, (str, os.PathLike))}

    def require_same(self, path: str) -> None:
        """Call it after the files have been hashed. A name on the Hub leads nowhere, both times."""
        if (place := _place(path := str(path))) and path not in self._places:
            raise TouchedWeights(f"kvkeep's plug-in for vLLM did not see {path} before it was read (see VLLM_PLUGINS)")
        if place != self._places.get(path, {}):
            raise TouchedWeights(f"{path} led elsewhere when the engine began to read it")


def _place(path: str) -> dict[str, tuple[int, int]]:
    """The inodes of a file or folder, and of what the links in that folder lead to."""
    inodes = {}
    with contextlib.suppress(OSError, ValueError):
        links = [entry.path for entry in os.scandir(path) if entry.is_symlink()] if os.path.isdir(path) else []
        for entry in filter(os.path.exists, [path, *links]):
            inodes[entry] = (stat := os.stat(entry)).st_dev, stat.st_ino
    return inodes


def vllm_places(config: Any, *more: str | None) -> Places:
    """Of the model, its draft, and any second checkpoint that their configurations name."""
    models = filter(None, [config.model_config, getattr(config.speculative_config, "draft_model_config", None)])
    named = [path for model in models for path in (model.model, model.model_weights, *vars(model.hf_config).values())]
    return Places([*named, *more])


def noted_places(executor: Any) -> Places:
    return vars(executor).get("kvkeep_places") or Places()


@functools.cache
def watch_vllm() -> None:
    """An executor starts the workers, which read the weights, in the process that will have the scheduler."""
    with contextlib.suppress(ImportError):
        from vllm.v1.executor.abstract import Executor

        start = Executor.__init__

        @functools.wraps(start)
        def note_and_start(self: Any, vllm_config: Any, *args: Any, **kwargs: Any) -> None:
            if getattr(vllm_config, "kv_transfer_config", None):
                self.kvkeep_places = never_raises(None)(vllm_places)(vllm_config)
            start(self, vllm_config, *args, **kwargs)

        Executor.__init__ = note_and_start

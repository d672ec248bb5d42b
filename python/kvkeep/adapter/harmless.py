"""Lists of what is left out of the keys, and the entries that all adapters have."""

from __future__ import annotations

import fnmatch
import functools
import inspect
import re
from collections.abc import Callable, Iterable

from .identity import Unsupported


class Harmless:
    """Names that are known not to change any state, separated by white space. They may hold `*`.

    A field is named `Class.field`, by its owner's class or any base of it. `Class.field#order` stands for the order
    of a list of names, which differs in each process if it was made from a set.

    `declared` are the user's own: variables, and settings by the paths that `Facts` gives them.
    """

    def __init__(self, *groups: str, declared: Iterable[str] = ()) -> None:
        self.declared = sorted({name.removeprefix("$") for name in declared})
        paths = (re.escape(name).replace(r"\*", ".*") for name in self.declared)
        self.is_declared = re.compile(rf"\$?(?:{'|'.join(paths) or '(?!)'})").fullmatch
        self.patterns = [pattern for group in groups for pattern in group.split()]
        self._matches = _any_of(self.patterns)
        # A variable's pattern, such as `*_URL`, says nothing of a field or a global.
        self._matches_field = _any_of(pattern for pattern in self.patterns if "." in pattern)
        self.covers_field = functools.lru_cache(1 << 16)(self._covers_field)

    def adding(self, declared: Iterable[str]) -> Harmless:
        return Harmless(*self.patterns, declared=declared)

    def __contains__(self, name: str) -> bool:
        return self._matches(name) is not None

    def _covers_field(self, owner: type, field: str) -> bool:
        # It follows from the other fields, and is there only once something has asked for it.
        if isinstance(inspect.getattr_static(owner, field, None), functools.cached_property):
            return True
        return any(self._matches_field(f"{base.__name__}.{field}") for base in owner.__mro__)


def _any_of(patterns: Iterable[str]) -> Callable[[str], object]:
    return re.compile("|".join(map(fnmatch.translate, patterns)) or "$^").match


def parse_harmless(names: object) -> list[str]:
    """The `harmless` option."""
    if names is None or (
        isinstance(names, (list, tuple)) and all(isinstance(it, str) and it.strip("$*") for it in names)
    ):
        return list(names or ())
    raise Unsupported(f'"harmless" must be a list of the names of settings and variables, not {names!r}')


def fields_of(owner: str, names: str) -> str:
    """For `Harmless`: several fields of one class."""
    return " ".join(f"{owner}.{name}" for name in names.split())


#: Where a Hugging Face configuration came from, and the longest sequence, which servers write into it.
HUB_CONFIG = fields_of("PreTrainedConfig", "_name_or_path _commit_hash transformers_version max_model_len context_len")

HARMLESS_VARIABLES = (
    # Addresses, also those that Kubernetes sets for each service, and secrets.
    "*_HOST *_HOSTNAME *_IP *_IPS *_PORT *_PORT_* *_URL *_API_KEY",
    # Logs, deadlines and where compiled code is kept.
    "*_LOG_LEVEL *_LOGGING_LEVEL TORCH_LOGS *_TIMEOUT *_TIMEOUT_* *_CACHE_DIR *_CACHE_ROOT",
    "TORCH_HOME TORCH_EXTENSIONS_DIR FLASHINFER_WORKSPACE_BASE HF_HUB_* HF_HOME",
    # Memory, threads and the transport between ranks.
    "PYTORCH_*ALLOC_CONF PYTORCH_NVML_BASED_CUDA_CHECK TORCHINDUCTOR_*_THREADS TORCH_NCCL_* TORCHELASTIC_*",
)

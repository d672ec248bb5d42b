"""The engines' releases that the adapters are tested with.

An adapter reaches into its engine, so under any other release, even a patch, it could fail to import, or save wrong
state. There it is replaced by a stand-in that caches nothing, unless the user asks to try that very release.
"""

from __future__ import annotations

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

from .errors import log

OPTION = "try_release"


@dataclass(frozen=True)
class Release:
    """The one that is installed."""

    engine: str
    version: str
    #: A release joins these once its suites have passed, as in `scripts/test-engines vllm_requests-0.34`.
    tested: tuple[str, ...]

    @property
    def is_tested(self) -> bool:
        # A local label, such as "+cpu", names a build of the same source.
        return self.version.partition("+")[0] in self.tested

    def is_allowed(self, options: Mapping[str, Any], option: str = OPTION) -> bool:
        """The option names a version, so that it does not carry over to the next upgrade."""
        named = options.get(option)
        return self.is_tested or self.version in (named if isinstance(named, list) else [named])

    def admit(self, options: Mapping[str, Any], option: str = OPTION) -> bool:
        """`is_allowed`, which it also tells the operator unless the release is tested."""
        if self.is_tested:
            return True
        facts = f"kvkeep is tested with {self.engine} {', '.join(self.tested)}, and this is {self.version}"
        if is_allowed := self.is_allowed(options, option):
            log.warning("kvkeep: TRYING AN UNTESTED RELEASE, as asked. %s", facts)
        else:
            advice = f'Upgrade kvkeep, or set "{option}": "{self.version}" to try it anyway'
            log.error("kvkeep: RUNNING WITHOUT THE CACHE. %s. %s", facts, advice)
        return is_allowed

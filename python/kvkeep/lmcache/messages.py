"""What our connector adds to the metadata that LMCache's scheduler and workers exchange in each step."""

from __future__ import annotations

from dataclasses import dataclass, field

from lmcache.integration.vllm.lmcache_mp_metadata import LMCacheMPWorkerMetadata

from ..vllm.messages import Adapter, Report


@dataclass
class Step:
    """It travels as the attribute `kvkeep` of LMCache's plan."""

    inspect: bool
    #: By request, for those that store state with an adapter.
    adapters: dict[str, Adapter | None]
    #: Requests that ended before they ran. vLLM does not wait to hear that their stores have ended.
    never_ran: set[str]


@dataclass
class Strandings:
    """The requests whose loads were given up while the server wrote them, and those whose blocks it has left since."""

    begun: list[str] = field(default_factory=list)
    ended: list[str] = field(default_factory=list)


@dataclass
class WorkerReport(LMCacheMPWorkerMetadata):  # type: ignore[misc]
    kvkeep: Report = field(default_factory=Report)
    strandings: Strandings = field(default_factory=Strandings)

    def aggregate(self, other: WorkerReport) -> WorkerReport:
        ours, theirs = self.strandings, other.strandings
        return WorkerReport(
            **vars(super().aggregate(other)),
            kvkeep=self.kvkeep.aggregate(other.kvkeep),
            strandings=Strandings(ours.begun + theirs.begun, ours.ended + theirs.ended),
        )

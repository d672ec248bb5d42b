"""What the scheduler's connector and the workers' tell each other, in each step's metadata.

vLLM's start-up handshake is not used: `MultiConnector` forwards only one, and NIXL needs it.
"""

from __future__ import annotations

import functools
from dataclasses import dataclass, field

from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorMetadata, KVConnectorWorkerMetadata

from ..adapter.heads import Split
from ..adapter.identity import Keyspace
from ..adapter.load_clock import Measurement
from ..adapter.state import State
from ..adapter.store import PLAIN_SAVE, SaveOptions
from .checkpoints import Checkpoints

#: The id of a LoRA adapter, and the digest that a save's names assume. A worker that holds another saves nothing.
Adapter = tuple[int, str | None]
#: The numbers of a group and of one of its blocks.
Block = tuple[int, int]
#: Some of a request's blocks, and those that can't be trusted unless they can.
Dependence = tuple[list[Block], list[Block]]


@dataclass
class Transfer:
    """`blocks` holds the block numbers of one group's objects, for the last `len(blocks)` chunks in `names`."""

    group: int
    names: list[bytes]
    blocks: list[list[int]]
    options: SaveOptions = PLAIN_SAVE

    def __repr__(self) -> str:
        """Its names, and the keys in its options, would open encrypted objects."""
        return f"Transfer(group={self.group}, blocks={self.blocks})"

    #: vLLM logs a step that fails, with every field of each object that lacks this method.
    anon_repr = __repr__


@dataclass
class Load:
    keyspace: Keyspace
    #: None if the load could not be planned. The workers then report it as failed.
    transfers: list[Transfer] | None
    timeout: float
    #: Whether the objects before a missing one are of use. vLLM allows that only if all layers have full attention.
    keeps_prefix: bool = False
    #: From the request's `Route`. The scheduler chooses for all the workers.
    cluster: int = 0


@dataclass
class Save:
    keyspace: Keyspace
    transfers: list[Transfer]
    adapter: Adapter | None = None
    #: For `Marks`: all of the request's full blocks.
    context: list[Block] = field(default_factory=list)
    cluster: int = 0


@dataclass
class Plan(KVConnectorMetadata):  # type: ignore[misc]
    """One step's work: loads by request id, and saves by a number of their own."""

    loads: dict[str, Load] = field(default_factory=dict)
    saves: dict[int, Save] = field(default_factory=dict)
    #: Each worker looks at its weights before the step, and reports an `Inspection`.
    inspect: bool = False
    #: Rises with each step.
    number: int = 1
    #: For `Marks`: the blocks that vLLM has given out since the last plan.
    given_out: list[int] = field(default_factory=list)
    #: For each request that may meet a new NaN in this step: the blocks of its last token so far, and of its new ones.
    written: list[Dependence] = field(default_factory=list)


@dataclass(frozen=True)
class Weights:
    #: For the parameters, and for the other tensors: None while they are as at the start, or else a digest.
    changed: tuple[str | None, str | None]
    #: Names the weights that kernels keep out of sight, once they have been replaced: by their files, or by a secret.
    hidden: Checkpoints | str | None
    #: The digest of the models' classes, hooks and settings, and of the worker's environment.
    modules: str | None
    #: Nothing can be cached: another process can write to the tensors, or they could not be read.
    is_unstable: bool


@dataclass(frozen=True)
class Inspection:
    """What one worker holds."""

    rank: int
    #: By group. Without `splits`, these are equal among workers that hold the same bytes.
    shards: list[Keyspace]
    #: The size of one block of each group for which this worker has layers.
    block_bytes: dict[int, int]
    weights: Weights
    #: By group, if its objects are stored by head. Or why they are not, if that was asked for.
    splits: list[Split] | str | None = None
    #: By group, the order in which its kernels keep the bytes.
    layouts: list[Keyspace] = field(default_factory=list)

    def parts(self, group: int) -> list[Keyspace]:
        return parts_of(self.shards, self.splits, group)


@dataclass
class Report(KVConnectorWorkerMetadata):  # type: ignore[misc]
    #: Saves that have ended, well or badly, once for each worker that no longer reads their blocks.
    saves: list[int] = field(default_factory=list)
    inspections: list[Inspection] = field(default_factory=list)
    #: By rank, if they have changed: the digest of each LoRA adapter in memory, or None where it is unknown.
    adapters: dict[int, dict[int, str | None]] = field(default_factory=dict)
    loads: list[Measurement] = field(default_factory=list)
    #: The KV cache has lost its contents since the last inspection, as in a sleep.
    has_lost_cache: bool = False
    #: Nothing that builds on these is saved.
    spoilt_blocks: set[int] = field(default_factory=set)
    #: Why a worker will never save again. It has logged the details.
    fault: State | None = None

    def aggregate(self, other: Report) -> Report:
        return Report(
            self.saves + other.saves,
            self.inspections + other.inspections,
            self.adapters | other.adapters,
            self.loads + other.loads,
            self.has_lost_cache or other.has_lost_cache,
            self.spoilt_blocks | other.spoilt_blocks,
            self.fault or other.fault,
        )


def parts_of(shards: list[Keyspace], splits: list[Split] | str | None, group: int) -> list[Keyspace]:
    """One for each object that a worker holds of a chunk of this group. They are all of one size."""
    if isinstance(splits, list):
        return [shards[group].narrow(part=part) for part in splits[group].parts]
    return [shards[group]]


def object_keys(keyspace: Keyspace, shard: Keyspace, group: int, names: list[bytes]) -> list[bytes]:
    """A chunk's name covers the request, `keyspace` the model, and `shard` the worker's part of it."""
    return list(map(_part(keyspace, shard, group).key, names))


@functools.lru_cache(1024)
def _part(keyspace: Keyspace, shard: Keyspace, group: int) -> Keyspace:
    return keyspace.narrow(shard=shard.digest, group=group)

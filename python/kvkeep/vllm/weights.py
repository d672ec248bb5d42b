"""Keys follow the weights that are in the workers' memory.

At the start those are the checkpoint's. Whatever changes them later is a call from the engine to its workers, so after
any call that is not known to be harmless, each worker looks at its tensors and modules. Until all have answered,
nothing is looked up or saved. Every key covers every worker's weights, as one stage's state depends on the stages
before it.
"""

from __future__ import annotations

from collections.abc import Callable, Sequence
from typing import Any

from ..adapter.code import package_of
from ..adapter.errors import log
from ..adapter.facts import unnamed_code, warn_of_no_caching
from ..adapter.identity import Keyspace, Secret
from ..adapter.inheritance import Inheritance
from ..adapter.intercept import intercept
from ..adapter.places import noted_places, vllm_places
from ..adapter.state import State
from ..adapter.weights import TouchedWeights
from .checkpoints import checkpoints, other_sources
from .identity import model_keyspace
from .messages import Inspection, Weights
from .worker_weights import digest_weights


def identify_weights(config: Any, model_id: str | None, executor: Any) -> Sequence[object]:
    """The weights that the workers have just loaded: by their files, or failing that by their tensors."""
    by_worker = executor.collective_rpc(other_sources) if executor is not None else []
    places = noted_places(executor) if executor is not None else vllm_places(config)
    try:
        return checkpoints(config, model_id, [source for sources in by_worker for source in sources], places)
    except TouchedWeights as reason:
        digests = executor.collective_rpc(digest_weights) if executor is not None else [None]
        if None in digests:
            log.warning("kvkeep: %s, so this server shares no state with others until it restarts", reason)
            return [Secret.draw()]
        log.warning("kvkeep: %s, so this server shares only with others that know the weights by their tensors", reason)
        return [digests, model_id]


class ServerWeights:
    """The scheduler's side. `keyspace` and `workers` are to be used only while `settled`."""

    def __init__(
        self,
        config: Any,
        model_id: str | None,
        executor: Any,
        any_tp: bool = False,
        inherit: str | Sequence[str] = (),
        layout: Keyspace | None = None,
    ) -> None:
        """`layout` describes the objects, if they are not as the workers hold them."""
        self.inheritance = Inheritance(inherit)
        self._ranks: int = config.parallel_config.tensor_parallel_size
        self.worker_count: int = config.parallel_config.world_size
        self.workers: dict[int, Inspection] = {}
        self._shards: dict[int, list[Keyspace]] = {}
        self._first_weights = identify_weights(config, model_id, executor)
        self.keyspace = self._first_keyspace = model_keyspace(config, self._first_weights, model_id, any_tp)
        if layout:
            self._first_keyspace = self._first_keyspace.narrow(layout=layout)
        #: As of the last inspection.
        self.state = State.STARTING
        self._suspect = True
        self._awaited = 0
        if executor is not None and not model_id:
            intercept(executor, "collective_rpc", self._call_workers)

    @property
    def settled(self) -> bool:
        return not self._suspect and not self._awaited

    @property
    def are_stable(self) -> bool:
        """Whether they stay what `keyspace` names until the next call to the workers."""
        return not any(worker.weights.is_unstable for worker in self.workers.values())

    @property
    def may_be_cached(self) -> bool:
        """Code that can't be identified may write to the KV cache, so its state is not even this server's to reuse."""
        has_unknown_code = any(isinstance(worker.weights.modules, Secret) for worker in self.workers.values())
        return self.are_stable and not (has_unknown_code or self._first_keyspace.is_private)

    @property
    def are_private(self) -> bool:
        """Whether `keyspace` holds a secret, and so ends at the next inspection or restart."""
        facts = (fact for worker in self.workers.values() for fact in self._describe(worker.weights))
        return self.keyspace.is_private or any(isinstance(fact, Secret) for fact in (*self._first_weights, *facts))

    @property
    def needs_step(self) -> bool:
        """Whether the engine should step although it has no request."""
        return bool(self._awaited) or not self.workers

    def suspect(self) -> None:
        self._suspect = True

    def start_inspection(self) -> bool:
        """Whether this step should ask the workers."""
        asked, self._suspect = self._suspect, False
        self._awaited += asked * self.worker_count
        return asked

    def update(self, inspections: list[Inspection]) -> None:
        self._awaited -= len(inspections)
        self._shards = {}
        self.workers = dict(sorted((self.workers | {new.rank: new for new in inspections}).items()))
        workers = [([s.digest for s in it.layouts], *self._describe(it.weights)) for it in self.workers.values()]
        stages = [workers[first : first + self._ranks] for first in range(0, len(workers), self._ranks)]
        is_split = all(isinstance(it.splits, list) for it in self.workers.values())
        # Where a stage's ranks are all alike, their number says nothing more.
        if is_any_tp := is_split and all(stage.count(stage[0]) == self._ranks for stage in stages):
            keyspace = self._first_keyspace.narrow(stages=[stage[0] for stage in stages])
        else:
            keyspace = self._first_keyspace.narrow(workers=workers)
        self.keyspace = self.inheritance.apply(keyspace if self.are_stable else keyspace.private())
        if not self.may_be_cached:
            self.state = State.UNNAMED_CODE if self.are_stable else State.UNSTABLE_WEIGHTS
        elif self.are_private:
            self.state = State.ALONE
        else:
            # A digest of tensors is one of a rank's share.
            by_tensors = isinstance(self._first_weights[0], list) or any(it[1] != (None, None) for it in workers)
            self.state = State.SHARING if is_any_tp and not by_tensors else State.SAME_PARALLELISM

    def shards(self, group: int) -> list[Keyspace]:
        """One for each object that a chunk of this group has."""
        if group not in self._shards:
            self._shards[group] = list(dict.fromkeys(self._held_parts(group)))
        return self._shards[group]

    def readers(self, group: int) -> int:
        """How many workers load each of those objects."""
        return len(self._held_parts(group)) // max(1, len(self.shards(group)))

    def _held_parts(self, group: int) -> list[Keyspace]:
        return [part for it in self.workers.values() if group in it.block_bytes for part in it.parts(group)]

    def _call_workers(self, call: Callable[..., Any], method: Any, *args: Any, **kwargs: Any) -> Any:
        """No inspection could show all that a caller's own function has done in a worker."""
        if method == "apply_model" or not (isinstance(method, str) or package_of(method) in ("vllm", "kvkeep")):
            warn_of_no_caching(unnamed_code("a function that its workers were given to run"))
            self._first_keyspace = self._first_keyspace.private()
        return call(method, *args, **kwargs)

    def _describe(self, weights: Weights) -> tuple[object, ...]:
        return weights.changed, None if weights.hidden == self._first_weights else weights.hidden, weights.modules

"""What lets servers with different tensor parallelism share state.

Each rank holds some of the KV heads. A chunk is therefore stored in parts, each with a fixed run of heads, and a rank
moves the parts that it holds. The keys then leave out the number of ranks, and the sizes that follow from it.
"""

from __future__ import annotations

import math
from collections.abc import Mapping
from dataclasses import dataclass

import torch

from .errors import log
from .harmless import Harmless

#: Each part is an object of its own, and a model is seldom spread over more GPUs than this.
_MOST_PARTS = 8
#: The attributes in which layers keep a rank's number, and the shape of its share of the weights.
_SIZES = Harmless(
    "tp_* *_tp_* rank world_size *heads* *partition* *shard* *local* *replicas q_size k_size v_size kv_size",
    "input_size output_size output_sizes output_slices output_ids lora_offsets max_out_dim max_qkv_out_dim",
)
_SWITCHES = ("do_tensor_parallel_all_gather",)


@dataclass(frozen=True)
class Split:
    """How one rank's heads make up parts."""

    #: How many parts the whole model's heads make.
    count: int
    #: Those that this rank holds, in the order of its heads.
    parts: range
    #: How many neighbouring ranks hold the same ones.
    replicas: int

    @classmethod
    def of(cls, heads: int, ranks: int, rank: int) -> Split:
        """Ranks take the heads in order. If there are more ranks than heads, neighbours hold the same one."""
        holders = min(heads, ranks)
        count = math.lcm(heads if heads <= _MOST_PARTS else math.gcd(heads, _MOST_PARTS), holders)
        each, replicas = count // holders, ranks // holders
        return cls(count, range(rank // replicas * each, (rank // replicas + 1) * each), replicas)


def sizes_of_rank(models: Mapping[str, torch.nn.Module]) -> dict[str, str]:
    """The layers' numbers that depend on the tensor parallelism, as `Facts.values` has them.

    Take them as the model is built. Only those that still have that value may be left out of the keys. One that is not
    listed here merely keeps servers of different parallelism apart.
    """
    return {
        f"{path}.{name}": repr(value if isinstance(value, int) else list(value))
        for prefix, model in models.items()
        for path, module in model.named_modules(prefix=prefix)
        for name, value in vars(module).items()
        if (name in _SIZES and _is_whole(value)) or (name in _SWITCHES and isinstance(value, bool))
    }


def without(values: dict[str, str], sizes: Mapping[str, str]) -> dict[str, str]:
    return {path: text for path, text in values.items() if sizes.get(path) != text}


def tell_of_no_split(reason: str) -> None:
    log.info("kvkeep: this server shares only with those of the same tensor parallelism, as %s", reason)


def _is_whole(value: object) -> bool:
    return all(type(item) is int for item in (value if isinstance(value, (list, tuple)) else [value]))

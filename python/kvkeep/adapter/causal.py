"""A prefix can be shared only if its state depends on earlier tokens alone. This reads what a configuration says."""

from __future__ import annotations

from collections.abc import Collection, Iterator, Mapping
from typing import Any

#: The kinds of RoPE that turn a position by the same angles in every prompt. Any other kind is taken not to.
_FIXED_ROPES = (
    *("default", "linear", "llama3", "yarn", "deepseek_yarn", "deepseek_llama_scaling", "proportional", "ntk"),
    *("ntk_alpha", "mrope", "xdrope", "axial", "mllama4", "bailing_mrope", "bailing_mrope_yarn"),
)
#: These are the default kind up to the length that the model was trained for, and then turn all positions otherwise.
_SWITCHING_ROPES = ("dynamic", "longrope", "su")
#: Attention that picks its keys or its scale by the whole sequence: Doge's, MiniCPM's and Qwen's for long contexts.
_WHOLE_SEQUENCE_ATTENTION = ("keep_window_size", "sparse_config", "dual_chunk_attention_config")
_TRAINED_LENGTH = "original_max_position_embeddings"


def why_not_causal(hub_config: Any, longest: int | None = None, fixed: Collection[str] = ()) -> str | None:
    """`longest` is the longest sequence that the engine takes, and `fixed` the kinds of RoPE that it fixes by that."""
    for fields in _parts(hub_config.to_dict()):
        for name in _WHOLE_SEQUENCE_ATTENTION:
            if fields.get(name):
                return f"attention that depends on the length of the prompt ({name})"
        for kind, rope in _ropes(fields):
            trained = [part.get(_TRAINED_LENGTH) for part in (fields, rope)]
            lengths = list(filter(None, [*trained, fields.get("max_position_embeddings")]))
            never_switches = kind in _SWITCHING_ROPES and longest is not None and longest <= min(lengths, default=0)
            if kind not in (*_FIXED_ROPES, *fixed) and not never_switches:
                return f"a position encoding that may depend on the length of the prompt ({kind})"
    return None


def scales_with_length(hub_config: Any) -> bool:
    """Whether the model's position encoding may depend on the longest sequence that the server takes."""
    return any(
        # Without a trained length, some models scale from the server's.
        kind in _SWITCHING_ROPES or (("yarn" in kind or kind == "llama3") and _TRAINED_LENGTH not in rope)
        for fields in _parts(hub_config.to_dict())
        for kind, rope in _ropes(fields)
    )


def _ropes(fields: Mapping[str, Any]) -> Iterator[tuple[str, Mapping[str, Any]]]:
    """A model may have one for each kind of layer."""
    for name in "rope_parameters", "rope_scaling":
        for rope in _parts(fields.get(name)):
            if kind := rope.get("rope_type") or rope.get("type"):
                yield str(kind), rope


def _parts(fields: object) -> Iterator[Mapping[str, Any]]:
    """A configuration and those within it."""
    if isinstance(fields, Mapping):
        yield fields
        for value in fields.values():
            yield from _parts(value)

"""The facts of one rank that decide its state: its arguments, environment, modules and weights."""

from __future__ import annotations

import os
from collections.abc import Iterator, Mapping
from typing import Any

import torch
from sglang.srt.environ import EnvField, Envs
from sglang.srt.runtime_context import get_context
from sglang.srt.server_args import ServerArgs

from ..adapter.causal import scales_with_length
from ..adapter.code import package_of
from ..adapter.facts import BuiltModelFacts, Facts
from ..adapter.harmless import Harmless
from ..adapter.heads import without
from ..adapter.identity import Secret, Unsupported
from ..adapter.tensors import digest_each, digest_tensors
from .harmless import HARMLESS, SCRATCH
from .heads import Rank, pieces_of

_ENGINE = ("sglang", "sgl_kernel")
#: SGLang's variables, and those that single kernels read.
_VARIABLES = ("SGLANG_", "SGL_", "DUMPER_", "CK_MOE", "DG_USE_", "TRTLLM_DISABLE_", "USE_TRITON_")
#: With these the dumper edits functions or replaces tensors, or can be told to.
_DUMPERS_EDITS = ("DUMPER_SOURCE_PATCHER_CONFIG", "DUMPER_GRAFTER_ENABLE", "DUMPER_SERVER_PORT")
#: With these arguments some weights lie in files, or in another library's memory.
_HIDING = ("paged_experts_enable_disk", "kt_weight_path", "enable_hi_engram")
#: The number of ranks, and how they add up their results, which SGLang chooses by that number.
_FOLLOW_FROM_TP = Harmless("arguments.tp_size arguments.*allreduce_fusion* arguments.disable_custom_all_reduce")


def flag_that_hides_weights() -> str | None:
    arguments = get_context().resolved_server_args_dict()
    return next((f"--{name.replace('_', '-')}" for name in _HIDING if arguments.get(name)), None)


def why_not_cached(runner: Any, is_experimental: bool) -> str | None:
    """A NaN in a page that is not saved may have spread to those that are, and rounding can hide it there."""
    if get_context().resolved_server_args_dict().get("hicache_mamba_dtype", "auto") != "auto":
        return "--hicache-mamba-dtype rounds the states that it stores"
    if (runner.model_config.quantization or runner.kv_cache_dtype.itemsize == 1) and not is_experimental:
        return 'quantised layers or a quantised KV cache can hide a NaN. See the option "experimental"'
    return None


def require_sound_attention(backend: Any) -> None:
    """SGLang's torch backend writes a sliding-window layer at the window pool's slots, and reads at the full pool's."""
    for part in backend, getattr(backend, "prefill_backend", None), getattr(backend, "decode_backend", None):
        read = getattr(part, "_run_sdpa_forward_extend", None)
        is_sglangs_own = getattr(read, "__module__", "").endswith(".torch_native_backend")
        if is_sglangs_own and getattr(part, "use_sliding_window_kv_pool", False):
            raise Unsupported(
                "the torch_native attention backend computes wrong state for sliding-window models. "
                "Use another backend, or --disable-hybrid-swa-memory"
            )


def describe_arguments(
    arguments: dict[str, Any], *, has_draft: bool, named: bool = False, harmless: Harmless = HARMLESS
) -> Facts:
    facts = Facts(harmless, _ENGINE, named=named)
    # Guesses that come from no model leave no state of their own.
    kept = {name: value for name, value in arguments.items() if has_draft or "speculative_" not in name}
    facts.add_fields("arguments", ServerArgs, kept)
    if loaders := arguments.get("custom_weight_loader"):
        facts.note_users_code(f"the weight loaders {loaders}")
    if arguments.get("activation_monitors"):
        facts.note_users_code("activation monitors, which are given the model's hidden states")
    declared = [name for name, field in vars(Envs).items() if isinstance(field, EnvField)]
    facts.add_environment(_VARIABLES, declared)
    for name in _DUMPERS_EDITS:
        if os.environ.get(name):
            facts.note_users_code(f"the dumper's {name}")
    facts.add_plugins("sglang.srt.plugins", "sglang.srt.platforms")
    return facts


def describe_pieces(runner: Any, rank: Rank) -> dict[str, str]:
    """The digests of this rank's weights, for `merge`."""
    return digest_each(pieces_of(runner.model, _held_tensors(runner.model), rank))


def describe_rank(
    runners: list[Any], *, named: bool, harmless: Harmless = HARMLESS, sizes: Mapping[str, str] | None = None
) -> str:
    """`runners` are the model's, and then its drafts'.

    With `sizes`, from `sizes_of_rank`, it leaves out the tensor parallelism, and the weights are the caller's to add.
    """
    arguments = get_context().resolved_server_args_dict()
    settings = describe_arguments(arguments, has_draft=len(runners) > 1, named=named, harmless=harmless)
    modules = BuiltModelFacts(harmless, _ENGINE, named=named)
    for number, runner in enumerate(runners):
        name, config = f"model{number}", runner.model_config
        if sizes is None:
            settings.values[f"{name} weights"] = digest_tensors(_held_tensors(runner.model).items())
        settings.add(f"{name} config", config.hf_config)
        settings.add(f"{name} longest sequence", config.context_len if scales_with_length(config.hf_config) else None)
        modules.add_model(name, runner.model)
        modules.add_runner(f"{name} runner", runner, _ENGINE)
    modules.add_patches(_ENGINE)
    if sizes is not None:
        modules.values = without(modules.values, sizes)
        settings.values = {path: text for path, text in settings.values.items() if path not in _FOLLOW_FROM_TP}
    digests = settings.digest_or_secret("settings"), modules.digest_or_secret("modules")
    return Secret.draw() if any(isinstance(digest, Secret) for digest in digests) else "".join(digests)


def _held_tensors(model: torch.nn.Module) -> dict[str, torch.Tensor]:
    """With those that `state_dict` leaves out: buffers that are not persistent, and plain attributes."""
    tensors = {name: value for name, value in model.state_dict().items() if isinstance(value, torch.Tensor)}
    seen = set(map(_place, filter(_has_values, tensors.values())))
    for path, module in model.named_modules():
        kind: type = type(module)
        # With paged experts, a layer's parameters hold only those that it has used last.
        if store := getattr(getattr(module, "quant_method", None), "store", None):
            for name, experts in store.host.items():
                tensors.pop(f"{path}.{name}", None)
                if not module.quant_method.tiered:
                    tensors[f"{path}.{name}"] = experts
        fields = vars(module) | module._buffers
        for name in sorted(fields.keys() - {"_parameters", "_buffers"}):
            is_private = name.startswith("_") and name not in module._buffers
            if package_of(kind) in _ENGINE and (is_private or SCRATCH.covers_field(kind, name)):
                continue
            for index, tensor in enumerate(_tensors_in(fields[name])):
                if _has_values(tensor) and _place(tensor) not in seen:
                    seen.add(_place(tensor))
                    tensors[f"{path}.{name}[{index}]"] = tensor
    return tensors


def _tensors_in(value: object, depth: int = 3) -> Iterator[torch.Tensor]:
    if isinstance(value, torch.Tensor):
        yield value
    elif depth and isinstance(value, (list, tuple, dict)):
        for item in value.values() if isinstance(value, Mapping) else value:
            yield from _tensors_in(item, depth - 1)


def _has_values(tensor: torch.Tensor) -> bool:
    return bool(tensor.layout == torch.strided and not tensor.is_meta and tensor.numel())


def _place(tensor: torch.Tensor) -> object:
    return tensor.device, tensor.data_ptr(), tensor.dtype, tensor.shape, tensor.stride()

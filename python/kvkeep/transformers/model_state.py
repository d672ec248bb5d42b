"""Which function a model computes now: its tensors, its modules and their settings, and its configuration."""

from __future__ import annotations

import threading
from collections.abc import Iterable, Mapping
from typing import Any

import torch
import transformers

from ..adapter.code import digest_sources
from ..adapter.errors import log, or_without_cache
from ..adapter.facts import Facts
from ..adapter.harmless import HARMLESS_VARIABLES, HUB_CONFIG, Harmless, fields_of
from ..adapter.identity import Keyspace, Unsupported
from ..adapter.tensors import checksum_tensors, digest_tensors, write_count
from . import shared_code
from .solitude import Solitude
from .trial import Trial, matmul_precision, try_model
from .wrappers import Guarded, unguarded

#: Enough for a model that switches between many adapters.
_KEPT_TRIALS = 64
_Packed = dict[int, tuple[object, str]]

#: What is left out of the keys. Anything else that a model's modules hold keeps two models apart.
HARMLESS = Harmless(
    HUB_CONFIG,
    # `save_pretrained` writes the model's class here, which the keys hold anyway.
    "PreTrainedConfig.architectures",
    # Where the model came from and lies, and what chooses its next token. The guards see each pass of `generate`.
    fields_of("Module", "name_or_path hf_device_map generation_config generate warnings_issued _is_hf_initialized"),
    # The compiler's records of its own work.
    "OptimizedModule._torchdynamo_wrapper_id ConvertFrameBox.error_on_graph_break",
    # What `generate` keeps for calls with a static cache.
    fields_of("PreTrainedModel", "_previous_max_cache_length _last_compile_config _compiled_call"),
    # PEFT swaps this during `generate`. The guards see the inputs that it prepares.
    "Module.*prepare_inputs_for_generation",
    # Qwen's vision models keep their last call's shift of positions here. The guards see the positions themselves.
    "PreTrainedModel.rope_deltas",
    fields_of("PeftConfigMixin", "base_model_name_or_path revision inference_mode auto_mapping peft_version"),
    # transformers adds these when a call first asks for hidden states.
    "Module._output_capturing_hooks_installed transformers.utils.output_capturing.*()",
    # Quantisers make their lists of layers from sets.
    "HfQuantizer.*#order QuantizationConfigMixin.*#order",
    *HARMLESS_VARIABLES,
    "TRANSFORMERS_CACHE TRANSFORMERS_OFFLINE TRANSFORMERS_VERBOSITY TRANSFORMERS_NO_ADVISORY_WARNINGS",
)


class ModelState:
    def __init__(self, model: Any, base: Keyspace, *, named: bool = False, harmless: Iterable[str] = ()) -> None:
        self.model = model
        self._harmless = HARMLESS.adding(harmless)
        self.is_named = named
        self._trials: dict[Keyspace, Trial | str] = {}
        self._base = base
        self._lock = threading.Lock()
        self._marks: object = None
        self._checksum = ""
        #: Whether another process can write to one of the tensors.
        self.is_shared = False
        self._weights = ""
        self._settings: object = None
        self._keyspace = base
        self._warned: set[str] = set()
        self._packed: _Packed = {}
        #: The modules that may be given this model's cache, outermost first.
        self.entries = [module for module in model.modules() if isinstance(module, transformers.PreTrainedModel)]

    def keyspace(self, *, thorough: bool = False) -> Keyspace | None:
        """None while code that can't be identified takes part.

        A quick look sees every change but a write that goes round torch's counter, as one through `tensor.data` does.
        A thorough one reads all the weights once. Either hashes them again if it finds a change.
        """
        facts = self._survey()
        if facts.unreadable:
            raise Unsupported(f"can't hash {facts.unreadable[0]}")
        if facts.unknown:
            self.warn(facts.unknown[0])
            return None
        tensors = facts.tensors
        marks = [(name, t.data_ptr(), t.shape, t.stride(), write_count(t)) for name, t in tensors.items()]
        with self._lock:
            if thorough or marks != self._marks:
                checksum = checksum_tensors(tensors.items())
                if (marks, checksum) != (self._marks, self._checksum):
                    self._weights = digest_tensors(tensors.items())
                    self._marks, self._checksum = marks, checksum
                    self.is_shared = any(tensor.is_cpu and tensor.is_shared() for tensor in tensors.values())
            if (self._weights, facts.values) != self._settings:
                self._keyspace = self._base.narrow(weights=self._weights, settings=facts.digest("model"))
                self._settings = self._weights, facts.values
            return self._keyspace

    def look(self, *, thorough: bool = False) -> Keyspace | None:
        """`keyspace`, for where a model that can't be hashed is no error."""
        try:
            return self.keyspace(thorough=thorough)
        except Unsupported:
            return None

    def trial(self, *, thorough: bool = False) -> Trial | None:
        """That of the model as it is now. None if its state can't be shared."""
        keyspace = self.keyspace(thorough=thorough)
        if keyspace is not None and keyspace not in self._trials and not thorough:
            keyspace = self.keyspace(thorough=True)
        if keyspace is None:
            return None
        trial = self._trials.get(keyspace) or self._try(keyspace)
        with self._lock:
            self._trials[keyspace] = trial
            if len(self._trials) > _KEPT_TRIALS:
                del self._trials[next(iter(self._trials))]
        if isinstance(trial, str):
            self.warn(trial)
            return None
        return trial

    def warn(self, obstacle: str) -> None:
        """Once for each cause, since such a call is right and only gains nothing."""
        if obstacle not in self._warned:
            self._warned.add(obstacle)
            log.warning("kvkeep: state is neither loaded nor saved for a call with %s", obstacle)

    def _try(self, keyspace: Keyspace) -> Trial | str:
        """A refusal is kept, and may have come of another thread's edit. So it must then repeat."""
        with or_without_cache():
            solitude = Solitude()
            trial = try_model(self.model, keyspace, self.is_named)
            is_in_doubt = isinstance(trial, str) and not solitude.has_lasted()
            return try_model(self.model, keyspace, self.is_named) if is_in_doubt else trial
        return "a model whose trial failed"

    def _survey(self) -> ModelFacts:
        facts = ModelFacts(self.entries[0], self._packed, self._harmless, named=self.is_named)
        facts.add_model("model", self.model)
        facts.add_kernels(compiled=False)
        self._packed = facts.packed
        facts.add_environment(["TRANSFORMERS_"])
        configs = {id(entry.config): entry.config for entry in self.entries}.values()
        for name, (registry, setting) in shared_code.REGISTRIES.items():
            for kind in sorted({str(getattr(config, setting, None)) for config in configs}):
                facts.add_entry(f"{kind} {name}", registry._global_mapping, kind)
                # The models share one instance, whose own entries come first.
                facts.add_entry(f"{kind} own {name}", registry._local_mapping, kind)
        facts.add_shared_code()
        device = self.model.device.type
        facts.add("autocast", torch.is_autocast_enabled(device) and torch.get_autocast_dtype(device))
        facts.add("float32 precision", matmul_precision(device))
        return facts


class ModelFacts(Facts):
    """`entry` is the outermost module that has guards. `known` is the `packed` of the last survey."""

    def __init__(self, entry: torch.nn.Module, known: _Packed, harmless: Harmless, *, named: bool) -> None:
        super().__init__(harmless, engine=["accelerate"], named=named)
        #: The weights that torch's quantised kernels hold, by id, with their digests. They never change in place.
        self.packed: _Packed = {}
        self._compared = ["transformers"]
        self._known = known
        self._entry = entry
        self._dtype = entry.dtype

    def add_shared_code(self) -> None:
        self.values["source transformers"] = digest_sources("transformers")
        for file in shared_code.FILES:
            self._add_functions_of(file)
        for kind in shared_code.CLASSES:
            self.add(kind.__name__, kind)

    def add_entry(self, path: str, table: Mapping[str, object], key: str) -> None:
        self.add(path, table.get(key))

    def add_fields(self, path: str, owner: type, fields: Mapping[str, object]) -> None:
        # `save_pretrained` writes the weights' type here, as text.
        if issubclass(owner, transformers.PreTrainedConfig) and "dtype" in fields:
            fields = {**fields, "dtype": str(fields["dtype"] or self._dtype).removeprefix("torch.")}
        super().add_fields(path, owner, fields)

    def _add_module(self, path: str, module: torch.nn.Module) -> None:
        if module.training and (module is self._entry or isinstance(module, torch.nn.Dropout)):
            self.unknown.append("dropout, in training mode")
        super()._add_module(path, module)

    def _add_hook(self, path: str, place: str, module: torch.nn.Module, hook: Any) -> None:
        if isinstance(hook, Guarded):
            super()._add_hook(path, place, module, hook.method)
        # The guards see what hooks on the outermost model, and on its wrappers, do to its inputs.
        elif self._entry not in module.modules():
            super()._add_hook(path, place, module, hook)

    def _add_object(self, path: str, value: Any) -> None:
        # A compiled model holds its class's `forward`, which has a guard only if it was compiled after the first one.
        super()._add_object(path, value.method if isinstance(value, Guarded) else unguarded(value))

    def _add_state(self, path: str, value: Any) -> None:
        if not isinstance(value, torch.ScriptObject):
            super()._add_state(path, value)
            return
        # Unpacking copies the weights, which is too slow to do at each call.
        known = self._known.get(id(value))
        digest = known[1] if known else self._text(path, value)
        self.values[f"{path} state"] = digest
        if not self.unknown:
            self.packed[id(value)] = value, digest

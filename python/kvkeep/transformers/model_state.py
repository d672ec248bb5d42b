"""Which function a model computes now: its tensors, its modules and their settings, and its configuration."""

from __future__ import annotations

import functools
import threading
from typing import Any

import torch
import transformers
from torch.nn.modules import module as torch_module

from ..adapter.errors import log
from ..adapter.identity import Keyspace, Unsupported, config_facts
from ..adapter.tensors import checksum_tensors, digest_tensors

#: What PEFT changes on a layer to switch adapters without touching a tensor.
_ADAPTER_SWITCHES = {"_active_adapter", "_disable_adapters", "merged_adapters", "scaling"}
#: Their hooks and wrappers record outputs or move tensors, and change no value.
_TRUSTED_PACKAGES = ("transformers.", "accelerate.", "torch.")


class ModelState:
    def __init__(self, model: Any, base: Keyspace) -> None:
        self.model = model
        self._base = base
        self._lock = threading.Lock()
        self._marks: object = None
        self._checksum = ""
        self._weights = ""
        self._settings: object = None
        self._keyspace = base
        self._warned: set[str] = set()
        #: The modules that may be given this model's cache, outermost first.
        self.entries = [module for module in model.modules() if isinstance(module, transformers.PreTrainedModel)]

    def keyspace(self, *, thorough: bool = False) -> Keyspace | None:
        """None while code that can't be identified takes part.

        A quick look sees every change but a write that goes round torch's counter, as one through `tensor.data` does.
        A thorough one reads all the weights once. Either hashes them again if it finds a change.
        """
        tensors, modules, obstacle = self._survey()
        if obstacle:
            self.warn(obstacle)
            return None
        device = self.model.device.type
        config = self.model.config
        autocast = torch.is_autocast_enabled(device) and torch.get_autocast_dtype(device)
        marks = [(name, t.data_ptr(), t.shape, t.stride(), write_count(t)) for name, t in tensors.items()]
        with self._lock:
            if thorough or marks != self._marks:
                checksum = checksum_tensors(tensors.items())
                if (marks, checksum) != (self._marks, self._checksum):
                    self._weights = digest_tensors(tensors.items())
                    self._marks, self._checksum = marks, checksum
            settings = (self._weights, modules, config_facts(config.to_dict()), config._attn_implementation, autocast)
            if settings != self._settings:
                self._keyspace = self._base.narrow(engine=("transformers", transformers.__version__), model=settings)
                self._settings = settings
            return self._keyspace

    def warn(self, obstacle: str) -> None:
        """Once for each cause, since such a call is right and only gains nothing."""
        if obstacle not in self._warned:
            self._warned.add(obstacle)
            log.warning("kvkeep: state is neither loaded nor saved for a call with %s", obstacle)

    def _survey(self) -> tuple[dict[str, torch.Tensor], list[object], str | None]:
        tensors: dict[str, torch.Tensor] = {}
        modules: list[object] = []
        obstacle = None
        if torch_module._global_forward_hooks or torch_module._global_forward_pre_hooks:
            obstacle = "a global forward hook"
        inside = False
        for prefix, module in self.model.named_modules():
            attributes = vars(module)
            settings = [
                (name, repr(value))
                for name, value in attributes.items()
                if name in _ADAPTER_SWITCHES or (type(value) in (bool, int, float) and name[0] != "_")
            ]
            modules.append((prefix, type(module).__qualname__, sorted(settings)))
            # The guards see what hooks on the outermost model do to its inputs.
            code = _added_code(module) if inside else filter(_is_guard, _added_code(module))
            if not all(map(_is_trusted, code)):
                obstacle = obstacle or f"a hook or patch on {prefix or 'the model'}, as PEFT's `adapter_names` adds"
            if module.training and (module is self.entries[0] or isinstance(module, torch.nn.Dropout)):
                obstacle = obstacle or "dropout, in training mode"
            inside |= module is self.entries[0]
            for name, tensor in (*module._parameters.items(), *module._buffers.items()):
                if tensor is None or not tensor.numel():
                    continue
                if tensor.is_meta or type(tensor) not in (torch.Tensor, torch.nn.Parameter):
                    raise Unsupported(f"can't read {prefix}.{name}, which is offloaded or packed")
                tensors[f"{prefix}.{name}"] = tensor
        return tensors, modules, obstacle


def write_count(tensor: torch.Tensor) -> int:
    return 0 if tensor.is_inference() else int(tensor._version)


def _added_code(module: torch.nn.Module) -> list[Any]:
    code = [*module._forward_pre_hooks.values(), *module._forward_hooks.values()]
    return [*code, vars(module)["forward"]] if "forward" in vars(module) else code


def _is_guard(code: Any) -> bool:
    return isinstance(code, functools.partial) and getattr(code.func, "__module__", None) == f"{__package__}.guards"


def _is_trusted(code: Any) -> bool:
    if _is_guard(code):
        return _is_trusted(code.args[1])
    if isinstance(code, functools.partial):
        code = code.func
    # A module's own method counts by its class. `functools.wraps` copies `__module__`, but not the globals.
    if isinstance(owner := getattr(code, "__self__", None), torch.nn.Module) and code.__func__ is type(owner).forward:
        return True
    return str(getattr(code, "__globals__", {}).get("__name__")).startswith(_TRUSTED_PACKAGES)

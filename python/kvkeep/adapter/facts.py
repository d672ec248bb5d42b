"""Everything about an engine is in its keys, except what is listed as harmless.

`Facts` walks configuration objects, the environment and module trees, and needs no knowledge of their fields. So a
setting that nobody here has heard of keeps two servers apart. A value that it can't read is never passed over: it is
named in `Facts.unknown`, and the adapter must then cache nothing.

The engine's code is known by its name and version, and an installed package's by its source files. Any other code is
the user's, and no inspection can say what that does. So any sign of it is unknown too, unless a `model_id` names it.
Under one `model_id`, such code still counts by its bytecode and by the values that it names. That is only a net for a
name that should have changed, and it proves nothing (journal/inspect-only-to-refuse.md).
"""

from __future__ import annotations

import copyreg
import enum
import functools
import hashlib
import importlib.metadata
import json
import logging
import os
import sys
import threading
import types
import weakref
from collections.abc import Collection, Iterable, Mapping
from pathlib import Path, PurePath
from typing import Any

import torch
from torch.nn.modules import module as torch_module
from torch.overrides import _get_current_function_mode_stack
from torch.utils._python_dispatch import _get_current_dispatch_mode_stack

from . import addons, kernels, sources
from . import code as codes
from .code import definition_of, digest_code, digest_package, is_code, name_of, package_of, version_of
from .errors import log
from .harmless import Harmless
from .identity import EXPLAIN_VARIABLE, Secret
from .tensors import digest_tensors, unpacked

_SCALARS = (type(None), bool, int, float, str, bytes, complex)
#: Their repr says all, and is the same in every process.
_PRINTABLE = (*_SCALARS, enum.Enum, PurePath, range, torch.dtype, torch.qscheme, torch.layout, torch.memory_format)
_STATELESS = (logging.Logger, type(threading.Lock()), type(threading.RLock()), torch.device)
_BUILT_IN_CODE = (types.BuiltinFunctionType, types.MethodDescriptorType, types.WrapperDescriptorType)
_OPERATORS = (torch._ops.OpOverload, torch._ops.OpOverloadPacket)
#: torch's own attributes of every module. `_add_module` reads those that matter.
_MODULE_BOOKKEEPING = frozenset(vars(torch.nn.Module())) - {"training"}
#: CPython's flag for most classes that are written in C.
_IMMUTABLE_TYPE = 1 << 8
_LIBRARIES = ("torch", "transformers", "kvkeep", *sys.stdlib_module_names)
#: The base classes of extension modules belong to no package, and are no sign of the user.
_BINDINGS = ("pybind11_builtins", "nanobind", "_cython_")
#: They build or copy an object, and leave what they did in its attributes. torch's compiler replaces some as it runs.
_CONSTRUCTORS = ("__init__", "__new__", "__setstate__", "__init_subclass__")
#: The libraries that hold an engine's kernels, besides torch.
_KERNEL_LIBRARIES = ("flashinfer", "flash_attn", "flash_mla", "fla", "deep_gemm", "triton_kernels", "aiter")
#: The variables of the libraries that run an engine's kernels.
_LIBRARY_VARIABLES = (
    *("TORCH", "PYTORCH_", "TRITON_", "CUBLAS", "CUDNN_", "NVIDIA_TF32_", "FLASHINFER_", "FLASH_ATTENTION_", "FLA_"),
    *("AITER_", "ONEDNN_", "DNNL_", "ATEN_"),
)


class Facts:
    """`engine` names the packages, besides torch and transformers, whose code is known by their version.

    `named` says that the keys hold a `model_id`, which stands for the user's code.
    """

    def __init__(self, harmless: Harmless, engine: Iterable[str] = (), *, named: bool = False) -> None:
        #: The text of each value, by its path. With the first, a wrong declaration harms only the servers that make it.
        self.values = {"declared harmless": repr(harmless.declared)}
        #: The tensors that were met, which `digest` leaves to the caller.
        self.tensors: dict[str, torch.Tensor] = {}
        #: What can't be identified, in words.
        self.unknown: list[str] = []
        #: Those of them that are state, and not code which may have been added for one call.
        self.unreadable: list[str] = []
        self._harmless = harmless
        self._named = named
        self._packages = frozenset((*_LIBRARIES, *engine))
        #: The packages whose functions are compared with their source.
        self._compared: Collection[str] = ()
        #: Holding each object keeps its id from being used again.
        self._seen: dict[int, tuple[str, object]] = {}
        self._open_containers: set[int] = set()

    def digest(self, subject: str) -> str:
        lines = "".join(f"{path} = {text}\n" for path, text in sorted(self.values.items()))
        digest = hashlib.sha256(json.dumps(self.values, sort_keys=True).encode()).hexdigest()
        if folder := os.environ.get(EXPLAIN_VARIABLE):
            try:
                Path(folder).mkdir(mode=0o700, parents=True, exist_ok=True)
                Path(folder, f"{subject}-{digest[:12]}.txt").write_text(lines, errors="backslashreplace")
            except OSError as error:
                log.warning("kvkeep: can't write to the folder of %s: %s", EXPLAIN_VARIABLE, error)
        return digest

    def digest_or_secret(self, subject: str) -> str:
        """For a server, which must go on serving. If anything is unknown, it gets a `Secret`, and caches nothing."""
        if self.unknown:
            warn_of_no_caching(self.unknown[0])
            return Secret.draw()
        if self.tensors:
            self.values["tensors"] = digest_tensors(self.tensors.items())
        return self.digest(subject)

    def add_plugins(self, *groups: str, allowed: Collection[str] | None = None) -> None:
        """An engine runs each installed plug-in at its start, or those `allowed`, and lets it replace any code."""
        for entry in (entry for group in groups for entry in _plugins(group)):
            self.values[f"plug-in {entry.value}"] = entry.dist.version if entry.dist else ""
            # The engine's own only find LoRA adapters.
            if allowed is not None and entry.name not in allowed and entry.module.split(".")[0] not in self._packages:
                self.values[f"plug-in {entry.value}"] += ", not allowed"
            if entry.module in sys.modules:
                self.check_origin(sys.modules[entry.module])

    def check_origin(self, code: Any) -> bool:
        """Returns whether this module, class or function is the user's."""
        if is_users := self._is_users(code):
            self.note_users_code(name_of(code))
        return is_users

    def note_users_code(self, what: str) -> None:
        if not self._named:
            self.unknown.append(unnamed_code(what))

    def add_environment(self, prefixes: Iterable[str], declared: Collection[str] = ()) -> None:
        """The variables that start with one of the engine's `prefixes`, or that it has `declared`."""
        starts = (*prefixes, *_LIBRARY_VARIABLES)
        for name, value in os.environ.items():
            if (name.startswith(starts) or name in declared) and name not in self._harmless:
                self.add(f"${name}", value)

    def add_model(self, path: str, model: torch.nn.Module) -> None:
        if torch_module._global_forward_hooks or torch_module._global_forward_pre_hooks:
            self.unknown.append("a global forward hook")
        for mode in *_get_current_function_mode_stack(), *_get_current_dispatch_mode_stack():
            if not self._is_known(mode):
                self.unknown.append(f"a mode that sees each of torch's calls, {name_of(type(mode))}")
        self.add(path, model)
        self._add_functions_of(torch.nn.functional)
        # torch replaces some of its own functions as its parts are imported.
        for owner in torch, torch.Tensor, torch._C._nn:
            for name, value in sorted(vars(owner).items()):
                is_plain = isinstance(value, (type, *_BUILT_IN_CODE))
                if not is_plain and is_code(value) and not all(map(self._is_known, self._parts(value))):
                    self._add_code(f"{owner.__name__}.{name}", value)

    def add_kernels(self, *, compiled: bool) -> None:
        """Those that have been registered with torch for others' operators. `compiled` is as for `kernels.grafts`."""
        for graft in kernels.grafts(compiled=compiled):
            author, owner = kernels.module_in(graft.file), kernels.module_in(graft.definition)
            is_aten, path = graft.place.startswith("aten::"), f"kernel {graft.place}"
            is_engines = owner is not None and self._is_known(owner) and package_of(owner) != "torch"
            if author is not None and not self._is_users(author):
                # torch adds kernels of its own as its parts are imported, and so do libraries for their operators.
                if graft.is_replacement or ((is_aten or is_engines) and package_of(author) != "torch"):
                    self.values[path] = f"{name_of(author)} {self._release(author)}"
            elif kernels.is_compiled(graft.file) and not Path(str(graft.file)).exists():
                self.values[path] = f"compiled from {graft.file}"
            elif graft.file or graft.is_replacement or is_aten or is_engines:
                self.values[path] = "the user's"
                self.note_users_code(f"a kernel for {graft.place}")

    def add_patches(self, packages: Collection[str]) -> bool:
        """What others have done to `packages`. Returns whether the process has no code that is built on them."""
        self._compared = packages
        self.add_kernels(compiled=True)
        self.values |= {f"source {package}": codes.digest_sources(package) for package in packages}
        dependants = addons.dependants(packages) - self._packages
        # The engine imports its own connectors as it needs them. Any other may have changed anything.
        others = {it for it in dependants if not any(addons.is_dependency(it, engine) for engine in packages)}
        self.values |= {f"add-on {package}": digest for package in others if (digest := digest_package(package))}
        libraries = sources.libraries(packages) - dependants
        for place, code in (*codes.code_in({*packages, *_KERNEL_LIBRARIES}), *codes.operators()):
            parts = self._parts(code)
            added = {package_of(definition_of(part)) for part in parts if self._is_added(part, dependants)}
            # What the engine imports is no patch, wherever it lies. But it may have been edited there.
            self.values |= {f"source {package}": codes.digest_sources(package) for package in added & libraries}
            if added - libraries or any(map(self._is_rewritten, parts)):
                self._add_code(f"patch {place}", code)
        for place, value in sources.departures(packages):
            if not is_code(value):
                self._add_users_value(f"patch {place}", value)
            # Each engine of a process adds kvkeep's own wrappers.
            elif package_of(definition_of(value)) != "kvkeep":
                self._add_code(f"patch {place}", value)
        return not others

    def add_fields(self, path: str, owner: type, fields: Mapping[str, Any]) -> None:
        for name in sorted(fields):
            if not self._harmless.covers_field(owner, name):
                is_set = _is_names(value := fields[name]) and self._harmless.covers_field(owner, f"{name}#order")
                self.add(f"{path}.{name}", sorted(value) if is_set else value)

    def add(self, path: str, value: Any) -> None:
        if self._harmless.is_declared(path) and not isinstance(value, (torch.Tensor, torch.nn.Module)):
            return
        try:
            self._add_value(path, value)
        except Exception as error:
            self._cannot_read(f"{path}, whose state can't be read ({error})")

    def _add_value(self, path: str, value: Any) -> None:
        if isinstance(value, _PRINTABLE):
            self.values[path] = repr(value)
        elif isinstance(value, torch.Tensor):
            self._add_tensor(path, value)
        elif isinstance(value, (dict, list, tuple, set, frozenset, types.MappingProxyType)):
            self._add_container(path, value)
        elif isinstance(value, type):
            self._add_class(path, value)
        elif isinstance(value, (types.ModuleType, *_BUILT_IN_CODE)):
            self.values[path] = name_of(value)
        elif isinstance(value, _STATELESS):
            self.values[path] = type(value).__name__
        elif id(value) in self._seen:
            self.values[path] = f"the same as {self._seen[id(value)][0]}"
        elif isinstance(value, torch.nn.Module):
            self._seen[id(value)] = path, value
            self._add_module(path, value)
        else:
            self._add_object(path, value)

    def _inner(self) -> Facts:
        return Facts(self._harmless, self._packages, named=self._named)

    def _cannot_read(self, what: str) -> None:
        self.unknown.append(what)
        self.unreadable.append(what)

    def _is_known(self, code: Any) -> bool:
        return package_of(code if isinstance(code, types.ModuleType) else definition_of(code)) in self._packages

    def _is_users(self, code: Any) -> bool:
        package = package_of(code if isinstance(code, types.ModuleType) else definition_of(code))
        return package not in self._packages and digest_package(package) is None

    def _is_added(self, code: Any, dependants: Collection[str]) -> bool:
        # Libraries generate methods from text, as for a named tuple. So does `unittest.mock`, around the user's.
        is_generated = isinstance(code, types.FunctionType) and code.__code__.co_filename == "<string>"
        is_generated = is_generated and "mock" not in vars(code)
        is_foreign = self._is_users(code) or package_of(definition_of(code)) in dependants
        return is_foreign and not is_generated and not codes.is_compiled(code)

    def _is_rewritten(self, code: Any) -> bool:
        return package_of(definition_of(code)) in self._compared and sources.is_rewritten(code)

    def _release(self, code: Any) -> str:
        return version_of(code) + ("" if self._is_known(code) else f" {digest_package(package_of(code))}")

    def _add_tensor(self, path: str, tensor: torch.Tensor) -> None:
        if not tensor.numel():
            self.values[path] = "an empty tensor"
        elif tensor.is_meta or tensor.layout != torch.strided or type(tensor) not in (torch.Tensor, torch.nn.Parameter):
            self._cannot_read(f"{path}, a tensor that is offloaded or packed")
        else:
            self.tensors |= {path + part: values for part, values in unpacked(tensor).items()}
            # Some quantisers hang a scale on its weight. The private attributes are torch's and transformers' marks.
            self.add_fields(path, type(tensor), {name: value for name, value in vars(tensor).items() if name[0] != "_"})

    def _add_container(self, path: str, container: Any) -> None:
        if id(container) in self._open_containers:
            self.values[path] = "a container that holds itself"
            return
        self._open_containers.add(id(container))
        if isinstance(container, Mapping):
            self.values[path] = "a mapping"
            items = ((self._text(path, key), item) for key, item in container.items())
            for key, item in sorted(items, key=lambda pair: pair[0]):
                self.add(f"{path}[{key}]", item)
        elif isinstance(container, (set, frozenset)):
            self.values[path] = f"a set of {sorted(self._text(path, item) for item in container)}"
        elif all(isinstance(item, _PRINTABLE) for item in container):
            self.values[path] = repr(list(container))
        else:
            self.values[path] = "a sequence"
            for index, item in enumerate(container):
                self.add(f"{path}[{index}]", item)
        self.add_fields(path, type(container), getattr(container, "__dict__", {}))
        self._open_containers.remove(id(container))

    def _text(self, path: str, value: object) -> str:
        """All of `value` in one text, as for a member of a set, which has no place of its own to be known by."""
        if isinstance(value, _PRINTABLE):
            return repr(value)
        inner = self._inner()
        inner.unknown, inner.unreadable = self.unknown, self.unreadable
        inner._seen = {number: seen for number, seen in self._seen.items() if seen[1] is not value}
        inner.add(path, value)
        return json.dumps([inner.values, digest_tensors(inner.tensors.items())], sort_keys=True)

    def _add_module(self, path: str, module: torch.nn.Module) -> None:
        self._add_class(path, type(module))
        # Their order is that in which a `Sequential` runs them.
        self.values[f"{path} holds"] = repr(list(module._modules))
        for name, child in module._modules.items():
            self.add(f"{path}.{name}", child)
        fields = {name: value for name, value in vars(module).items() if name not in _MODULE_BOOKKEEPING}
        if "forward" in fields:
            self._add_hook(path, "forward", module, fields.pop("forward"))
        for kind, hooks in ("before", module._forward_pre_hooks), ("after", module._forward_hooks):
            for index, hook in enumerate(hooks.values()):
                self._add_hook(path, f"{kind}[{index}]", module, hook)
        self._add_attributes(path, type(module), fields | module._parameters | module._buffers)

    def _add_attributes(self, path: str, owner: type, attributes: Mapping[str, object]) -> None:
        self.add_fields(path, owner, attributes)

    def _add_hook(self, path: str, place: str, module: torch.nn.Module, hook: Any) -> None:
        """Added code can read anything at any time, so only that of a known package can be identified."""
        if hook == types.MethodType(type(module).forward, module):
            return
        parts = self._parts(hook)
        if added := [part for part in parts if not self._is_known(part)]:
            self.unknown.append(f"a hook or patch on {path}, {name_of(definition_of(added[0]))}")
        elif not any(f"{name_of(definition_of(part))}()" in self._harmless for part in parts):
            self.add(f"{path} {place}", hook)

    def _add_class(self, path: str, kind: type) -> None:
        """Its name, and under that name its version and whatever other code has written into it."""
        name = name_of(kind)
        if id(kind) in self._seen:
            self.values[path] = self._seen[id(kind)][0]
            return
        # Two classes can have one name.
        while f"class {name}" in self.values:
            name += "'"
        self._seen[id(kind)] = name, kind
        self.values[path] = name
        self.values[f"class {name}"] = self._release(kind)
        for index, base in enumerate(kind.__bases__):
            self._add_class(f"class {name} base[{index}]", base)
        is_module, is_users = issubclass(kind, torch.nn.Module), self._is_users(kind)
        if is_users and not kind.__module__.startswith(_BINDINGS):
            self.note_users_code(name)
        settings: dict[str, object] = {}
        for member, value in sorted(vars(kind).items()):
            if is_code(value) and not isinstance(value, (type, torch.nn.Module)):
                if not (member in _CONSTRUCTORS and (is_module or not is_users)):
                    self._add_code(f"class {name}.{member}", value)
            elif is_users and not member.startswith(("__", "_abc_")) and not hasattr(value, "__get__"):
                self._add_users_value(f"class {name}.{member}", value)
            elif isinstance(value, _SCALARS) and not member.startswith("_"):
                settings[member] = value
        self._add_attributes(f"class {name}", kind, settings)
        if is_module and not is_users:
            self._add_functions_of(sys.modules.get(kind.__module__))

    def _add_functions_of(self, source: types.ModuleType | None) -> None:
        """Kernel libraries patch a model by replacing functions in the file that defines it."""
        if source is None or id(source) in self._seen:
            return
        self._seen[id(source)] = source.__name__, source
        for name, value in sorted(vars(source).items()):
            if _is_function(name, value) and not isinstance(value, type):
                self._add_code(f"{source.__name__}.{name}", value)

    def _parts(self, code: Any) -> list[Any]:
        """`code` and all that it wraps, down to the user's own. kvkeep's wrappers change no state."""
        parts = [code]
        for part in parts:
            if not self._is_users(part):
                parts += {id(p): p for p in codes.wrapped_by(part) if not any(p is seen for seen in parts)}.values()
        return [part for part in parts if package_of(definition_of(part)) != "kvkeep"]

    def _add_code(self, path: str, code: Any) -> None:
        """Any part may have been replaced, also by another of the engine's own functions."""
        parts = self._parts(code)
        names = (str(part) if isinstance(part, _OPERATORS) else name_of(definition_of(part)) for part in parts)
        self.values[path] = " around ".join(names)
        for index, part in enumerate(parts):
            place = f"{path} part[{index}]"
            if isinstance(part, (functools.partial, functools.partialmethod)):
                self.add(place, [part.args, part.keywords])
            elif isinstance(part, types.MethodType) and self._is_users(part.__self__):
                self._add_users_value(place, part.__self__)
            elif self._is_users(part) and not codes.is_compiled(part):
                self._add_users_value(place, part)
            elif self._is_rewritten(part):
                self.values[place] = digest_code(part.__code__)
                self.note_users_code(f"an edit of {name_of(part)}")
            elif not self._is_known(part):
                self.values[place] = self._release(definition_of(part))
                if isinstance(part, types.FunctionType):
                    self._add_installed(place, part)

    def _add_users_value(self, path: str, value: object) -> None:
        """All of it, even in a server's modules. What can't be read is the user's to name."""
        inner = self._inner()
        inner.values, inner.tensors, inner._seen = self.values, self.tensors, self._seen
        inner.add(path, value)
        self.unknown += [what for what in inner.unknown if what not in inner.unreadable]
        if inner.unreadable:
            self.note_users_code(inner.unreadable[0])

    def _add_object(self, path: str, value: Any) -> None:
        if isinstance(value, types.FunctionType):
            self._add_function(path, value)
        elif isinstance(value, types.MethodType):
            self.add(path, [value.__func__, value.__self__])
        elif isinstance(value, functools.partial):
            self.add(path, [value.func, value.args, value.keywords])
        elif isinstance(value, weakref.ref):
            self.add(path, value())
        else:
            self._seen[id(value)] = path, value
            self._add_class(path, type(value))
            self._add_state(path, value)

    def _add_function(self, path: str, function: types.FunctionType) -> None:
        self._seen[id(function)] = path, function
        self.values[path] = f"{name_of(function)} {self._release(function)}"
        if self.check_origin(function):
            self._add_named(path, function)
            return
        if not self._is_known(function):
            self._add_installed(f"{path} globals", function)
        self._add_attributes(path, types.FunctionType, codes.held_by(function))

    def _add_installed(self, path: str, function: types.FunctionType) -> None:
        """The Hub's library copies its variables into globals. Any other global may only be named like a variable."""
        self.values[f"{path} code"] = digest_code(function.__code__)
        values = codes.plain_values(function).items()
        kept = {name: value for name, value in values if not (name.startswith("HF_") and name in self._harmless)}
        self._add_attributes(path, types.FunctionType, kept)

    def _add_named(self, path: str, function: types.FunctionType) -> None:
        self.values[f"{path} code"] = digest_code(code := function.__code__)
        for name, value in sorted(codes.held_by(function).items()):
            self._add_users_value(f"{path}.{name}", value)
        files = [(path, function.__globals__, codes.loaded_by(code, "GLOBAL"))]
        for place, fields, names in files:
            for name in sorted(names & fields.keys()):
                if isinstance(value := fields[name], types.ModuleType):
                    self.values[f"{place} global {name}"] = f"{name_of(value)} {self._release(value)}"
                    if self._is_users(value) and not any(vars(value) is seen for _, seen, _ in files[1:]):
                        files.append((f"{place} global {name}", vars(value), codes.loaded_by(code, "ATTR")))
                elif is_code(value) and not isinstance(value, (type, torch.nn.Module)):
                    self._add_code(f"{place} global {name}", value)
                else:
                    self._add_users_value(f"{place} global {name}", value)

    def _add_state(self, path: str, value: Any) -> None:
        if _is_written_in_python(type(value)):
            slots = state[1] if isinstance(state := object.__getstate__(value), tuple) else {}
            self.add_fields(path, type(value), {**getattr(value, "__dict__", {}), **slots})
        else:
            self.add(f"{path} state", _pickled_state(value))


class BuiltModelFacts(Facts):
    """For a model that a server has built from its configuration and weights, which the keys cover apart from it.

    Its modules also hold caches, streams and communicators, which differ in each process. So this covers what a plug-in
    or a call to the workers could have changed since: classes, hooks, patched methods and plain settings.
    """

    def _add_attributes(self, path: str, owner: type, attributes: Mapping[str, object]) -> None:
        kept = {name: value for name, value in attributes.items() if self._is_setting(name, value)}
        self.add_fields(path, owner, kept)
        for name, value in sorted(attributes.items()):
            # The engine picks its own kernels by its configuration, and some only at the first call.
            is_added = is_code(value) and not all(map(self._is_known, self._parts(value)))
            if is_added and not isinstance(value, type) and not self._harmless.covers_field(owner, name):
                self._add_code(f"{path}.{name}", value)
            elif not self._harmless.covers_field(owner, name):
                self._add_helper(f"{path}.{name}", value)

    def add_runner(self, path: str, runner: object, packages: Collection[str]) -> None:
        """It prepares the model's inputs, with objects from `packages`."""
        libraries = sources.libraries(packages)
        for place, code in codes.code_held(path, runner, packages):
            parts = (part for part in self._parts(code) if package_of(definition_of(part)) not in libraries)
            if any(self._is_added(part, ()) for part in parts):
                self._add_code(f"patch {place}", code)

    def _add_helper(self, path: str, helper: object) -> None:
        """A layer leaves its work to objects that are no modules, such as an attention backend or a quantiser."""
        if not _is_written_in_python(kind := type(helper)) or isinstance(helper, torch.nn.Module):
            return
        if self._is_users(kind):
            self._add_class(path, kind)
        for name, value in sorted(getattr(helper, "__dict__", {}).items()):
            if is_code(value) and any(self._is_added(part, ()) for part in self._parts(value)):
                self._add_code(f"{path}.{name}", value)

    def _add_state(self, path: str, value: Any) -> None:
        pass

    def _add_tensor(self, path: str, tensor: torch.Tensor) -> None:
        pass

    def _is_setting(self, name: str, value: object) -> bool:
        # Private attributes are scratch space, but for numbers such as the scales of an 8-bit cache.
        if name.startswith("_"):
            return isinstance(value, float)
        items = value if isinstance(value, (list, tuple)) else [value]
        return value is not None and all(isinstance(item, _PRINTABLE) for item in items)


def _is_names(value: Any) -> bool:
    return type(value) in (list, tuple) and all(isinstance(item, str) for item in value)


def _is_function(name: str, value: object) -> bool:
    """Of a file. torch's compiler leaves its own there, under names such as `__compiled_fn_1`."""
    return is_code(value) and not name.startswith("__")


def unnamed_code(what: str) -> str:
    return f'code of your own ({what}) and no "model_id". Set one, and change it whenever that code or its data changes'


@functools.cache
def warn_of_no_caching(cause: str) -> None:
    log.warning("kvkeep: this server caches nothing, as it has %s", cause)


@functools.cache
def _plugins(group: str) -> list[importlib.metadata.EntryPoint]:
    return [entry for entry in importlib.metadata.entry_points(group=group) if not entry.value.startswith("kvkeep.")]


def _pickled_state(value: Any) -> object:
    """What pickle would save: a global's name, or the arguments, state and items that make the object again."""
    reducer = copyreg.dispatch_table.get(type(value))
    reduced = reducer(value) if reducer else value.__reduce_ex__(2)
    if isinstance(reduced, str):
        return reduced
    return [*reduced[1:3], *(list(items or ()) for items in reduced[3:5])]


def _is_written_in_python(kind: type) -> bool:
    """Whether all of an instance's state is in its attributes."""
    return not any(
        base.__flags__ & _IMMUTABLE_TYPE or isinstance(vars(base).get("__new__"), types.BuiltinFunctionType)
        for base in kind.__mro__[:-1]
    )

"""Tells which tensors another process can write to, at any moment and with no call to see."""

from __future__ import annotations

import functools
from collections.abc import Callable
from typing import Any

import torch

from ..adapter.intercept import intercept

#: torch calls every CUDA storage shared. These are the addresses of those that have had a handle for CUDA's IPC.
_cuda_storages: set[int] = set()


def is_shared(tensor: torch.Tensor) -> bool:
    if not tensor.numel():
        return False
    return tensor.is_shared() if tensor.is_cpu else tensor.untyped_storage().data_ptr() in _cuda_storages


@functools.cache
def watch_cuda_handles() -> None:
    def give(share: Callable[..., Any], storage: torch.UntypedStorage, *args: Any, **kwargs: Any) -> Any:
        _cuda_storages.add(storage.data_ptr())
        return share(storage, *args, **kwargs)

    def take(open_handle: Callable[..., Any], *args: Any, **kwargs: Any) -> Any:
        _cuda_storages.add((storage := open_handle(*args, **kwargs)).data_ptr())
        return storage

    intercept(torch.UntypedStorage, "_share_cuda_", give)
    intercept(torch.UntypedStorage, "_new_shared_cuda", take)

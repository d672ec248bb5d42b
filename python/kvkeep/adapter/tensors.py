"""The identity of weights as they are in memory, whatever file or peer they came from."""

from __future__ import annotations

import hashlib
import json
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor

import torch

_THREADS = 16
_PIECE_BYTES = 32 << 20
_ROW_BYTES = 16 << 10


def digest_tensors(tensors: Iterable[tuple[str, torch.Tensor]]) -> str:
    """SHA-256 over the name, type, shape and every byte of each tensor, on any device."""
    named = sorted(tensors, key=lambda pair: pair[0])
    for device in {tensor.device for _, tensor in named if tensor.is_cuda}:
        torch.cuda.synchronize(device)
    with ThreadPoolExecutor(_THREADS) as pool:
        pieces = list(pool.map(_digest_piece, (piece for _, tensor in named for piece in _pieces(tensor.detach()))))
    shapes = [(name, str(tensor.dtype), tuple(tensor.shape)) for name, tensor in named]
    return hashlib.sha256(json.dumps([shapes, pieces]).encode()).hexdigest()


def checksum_tensors(tensors: Iterable[tuple[str, torch.Tensor]]) -> str:
    """Shows whether any value has changed, at the speed of the device's memory. It is too weak to name weights by."""
    sums = [_sum_rows(piece) for _, tensor in tensors for piece in _pieces(tensor.detach())]
    checksum = hashlib.sha256()
    for device in dict.fromkeys(row.device for row in sums):
        checksum.update(torch.cat([row for row in sums if row.device == device]).cpu().numpy().data)
    return checksum.hexdigest()


def _sum_rows(piece: torch.Tensor) -> torch.Tensor:
    """A sum for every 16 KiB, so that moving values about shows too."""
    raw = _bytes_of(piece)
    whole = len(raw) // _ROW_BYTES * _ROW_BYTES if raw.storage_offset() % 4 == 0 else 0
    rest = raw[whole:].to(torch.int64)
    rest = (rest * torch.arange(1, len(rest) + 1, device=rest.device)).sum(0, keepdim=True)
    return torch.cat([raw[:whole].view(torch.int32).view(-1, _ROW_BYTES // 4).sum(1), rest]) if whole else rest


def _pieces(tensor: torch.Tensor) -> Iterator[torch.Tensor]:
    """Views of bounded size, so that hashing takes little memory and a large tensor takes many threads."""
    if tensor.nbytes <= _PIECE_BYTES:
        yield tensor
    elif len(tensor) == 1:
        yield from _pieces(tensor[0])
    else:
        for half in tensor.chunk(2):
            yield from _pieces(half)


def _digest_piece(piece: torch.Tensor) -> str:
    return hashlib.sha256(_bytes_of(piece).cpu().numpy().data).hexdigest()


def _bytes_of(piece: torch.Tensor) -> torch.Tensor:
    flat = piece.resolve_conj().resolve_neg().contiguous().reshape(-1)
    return flat.as_strided(flat.shape, (1,)).view(torch.uint8)

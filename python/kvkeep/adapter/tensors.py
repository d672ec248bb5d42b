"""The identity of weights as they are in memory, whatever file or peer they came from."""

from __future__ import annotations

import hashlib
import json
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor

import torch

_THREADS = 16
_PIECE_BYTES = 32 << 20


def digest_tensors(tensors: Iterable[tuple[str, torch.Tensor]]) -> str:
    """SHA-256 over the name, type, shape and every byte of each tensor, on any device."""
    named = sorted(tensors, key=lambda pair: pair[0])
    for device in {tensor.device for _, tensor in named if tensor.is_cuda}:
        torch.cuda.synchronize(device)
    with ThreadPoolExecutor(_THREADS) as pool:
        pieces = list(pool.map(_digest_piece, (piece for _, tensor in named for piece in _pieces(tensor.detach()))))
    shapes = [(name, str(tensor.dtype), tuple(tensor.shape)) for name, tensor in named]
    return hashlib.sha256(json.dumps([shapes, pieces]).encode()).hexdigest()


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
    flat = piece.resolve_conj().resolve_neg().cpu().contiguous().reshape(-1)
    return hashlib.sha256(flat.as_strided(flat.shape, (1,)).view(torch.uint8).numpy().data).hexdigest()

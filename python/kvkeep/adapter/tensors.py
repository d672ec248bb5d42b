"""The identity of weights as they are in memory, whatever file or peer they came from."""

from __future__ import annotations

import hashlib
import json
from collections.abc import Iterable, Iterator, Mapping

import torch

from .threads import Threads

_THREADS = 16
_PIECE_BYTES = 32 << 20
#: Prime, so that the runs don't line up with a tensor's rows.
_RUN_WORDS = 1021


def digest_tensors(tensors: Iterable[tuple[str, torch.Tensor]]) -> str:
    """SHA-256 over the name, type, shape and every byte of each tensor, on any device."""
    named = sorted(tensors, key=lambda pair: pair[0])
    pieces = [piece for pieces in _digest_pieces([tensor for _, tensor in named]) for piece in pieces]
    shapes = [(name, str(tensor.dtype), tuple(tensor.shape)) for name, tensor in named]
    return hashlib.sha256(json.dumps([shapes, pieces]).encode()).hexdigest()


def digest_each(tensors: Mapping[str, torch.Tensor]) -> dict[str, str]:
    """The same for each tensor by itself."""
    return {
        name: hashlib.sha256(json.dumps([str(tensor.dtype), tuple(tensor.shape), pieces]).encode()).hexdigest()
        for (name, tensor), pieces in zip(tensors.items(), _digest_pieces(list(tensors.values())), strict=True)
    }


def checksum_tensors(tensors: Iterable[tuple[str, torch.Tensor]]) -> str:
    """Shows whether any value has changed, at the speed of the device's memory. It is too weak to name weights by."""
    sums = [_sum_runs(piece) for _, tensor in tensors for piece in _pieces(tensor.detach())]
    checksum = hashlib.sha256()
    for device in dict.fromkeys(row.device for row in sums):
        checksum.update(torch.cat([row for row in sums if row.device == device]).cpu().numpy().data)
    return checksum.hexdigest()


def peak(values: torch.Tensor) -> torch.Tensor:
    """One of them, which is a NaN if any is."""
    if values.element_size() == 1:
        # Torch compares no such values, and converts them slowly. In each such type, a NaN is an extreme byte.
        signed = values.view(torch.int8)
        extremes = signed.amax(), signed.amin(), values.view(torch.uint8).amax().view(torch.int8)
        values = torch.stack(extremes).view(values.dtype).half()
    return values.amax().float()


def write_count(tensor: torch.Tensor) -> int:
    return 0 if tensor.is_inference() else int(tensor._version)


def unpacked(tensor: torch.Tensor) -> dict[str, torch.Tensor]:
    """The plain tensors that make up `tensor`, which may be one of torch's quantised ones."""
    if not tensor.is_quantized:
        return {"": tensor}
    if tensor.qscheme() == torch.per_tensor_affine:
        scale = torch.tensor([tensor.q_scale(), tensor.q_zero_point()], dtype=torch.float64)
        return {"": tensor.int_repr(), " scale": scale}
    return {
        "": tensor.int_repr(),
        f" scales along {tensor.q_per_channel_axis()}": tensor.q_per_channel_scales(),
        " zero points": tensor.q_per_channel_zero_points(),
    }


def _sum_runs(piece: torch.Tensor) -> torch.Tensor:
    """Lays the words out in a grid and sums both ways, so that swaps and changes of sign don't cancel."""
    raw = _bytes_of(piece)
    raw = raw.clone() if raw.storage_offset() % 8 else raw
    whole = len(raw) - len(raw) % (8 * _RUN_WORDS)
    if not whole:
        return raw
    grid = raw[:whole].view(torch.int64).view(-1, _RUN_WORDS)
    return torch.cat([grid.sum(0).view(torch.uint8), grid.sum(1).view(torch.uint8), raw[whole:]])


def _pieces(tensor: torch.Tensor) -> Iterator[torch.Tensor]:
    """Views of bounded size, so that hashing takes little memory and a large tensor takes many threads."""
    if tensor.nbytes <= _PIECE_BYTES:
        yield tensor
    elif len(tensor) == 1:
        yield from _pieces(tensor[0])
    else:
        for half in tensor.chunk(2):
            yield from _pieces(half)


def _digest_pieces(tensors: list[torch.Tensor]) -> list[list[str]]:
    for device in {tensor.device for tensor in tensors if tensor.is_cuda}:
        torch.cuda.synchronize(device)
    with Threads(_THREADS, "kvkeep-digest") as pool:
        started = [pool.map(_digest_piece, _pieces(tensor.detach())) for tensor in tensors]
        return list(map(list, started))


def _digest_piece(piece: torch.Tensor) -> str:
    return hashlib.sha256(_bytes_of(piece).cpu().numpy().data).hexdigest()


def _bytes_of(piece: torch.Tensor) -> torch.Tensor:
    flat = piece.resolve_conj().resolve_neg().contiguous().reshape(-1)
    return flat.as_strided(flat.shape, (1,)).view(torch.uint8)

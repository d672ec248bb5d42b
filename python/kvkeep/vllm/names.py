"""A chunk's name is a hash of everything in the request that its state depends on.

vLLM's own block hashes won't do. They know an adapter by its path, and an image by an id that the caller may choose.
"""

from __future__ import annotations

import hashlib
from array import array
from dataclasses import dataclass
from typing import Any

import torch
from vllm.multimodal.hasher import MultiModalHasher

from ..adapter.errors import warn_once
from ..adapter.identity import Keyspace

_HANDFUL = 64
#: These act on an item after the processor has made its tensors.
_ENCODER_SETTINGS = ("video_pruning", "mm_encoder_attn", "mm_encoder_fp8_scale_path", "mm_device_do_normalize")


@dataclass(frozen=True)
class Medium:
    """An image, a video or a sound, and the tokens that stand for it."""

    identifier: str
    start: int
    end: int
    #: Of the tensors that the encoder is given. None if the scheduler can't see them, or no hit may reach it.
    digest: str | None
    #: Whether the request's LoRA adapter applies to the encoder too.
    is_adapted: bool


class Names:
    """One request's names, which grow with its tokens."""

    def __init__(
        self, config: Any, request: Any, chunk_tokens: int, adapter: str | None, own: str | None = None
    ) -> None:
        """`own` is as in `Inheritance`."""
        self.media = [describe_medium(config, item) for item in request.mm_features]
        self._request = request
        self._chunk_tokens = chunk_tokens
        #: The state of an EAGLE or MTP layer depends on this many later tokens too.
        self._lookahead: int = config.num_prefill_lookahead_tokens
        self._unseen_from = min((medium.start for medium in self.media if medium.digest is None), default=2**62)
        root = Keyspace().narrow(salt=request.cache_salt or None, adapter=adapter, chunk=chunk_tokens)
        is_plain_text = not (adapter or self.media) and request.prompt_embeds is None
        self._root = (root if own is None or is_plain_text else root.narrow(own=own)).digest
        self._names: list[bytes] = []

    def count(self, tokens: int) -> int:
        """How many chunks can be named from the first `tokens`."""
        return max(0, min(tokens, self._unseen_from) - self._lookahead) // self._chunk_tokens

    def next_end(self, tokens: int) -> int:
        """`count` does not grow until there are so many tokens."""
        return tokens + self._chunk_tokens - (tokens - self._lookahead) % self._chunk_tokens

    def first(self, chunks: int) -> list[bytes]:
        return [self.of(chunk) for chunk in range(chunks)]

    def of(self, chunk: int) -> bytes:
        while len(self._names) <= chunk:
            start = len(self._names) * self._chunk_tokens
            parent = self._names[-1] if self._names else self._root
            self._names.append(self._name(parent, start, start + self._chunk_tokens + self._lookahead))
        return self._names[chunk]

    def _name(self, parent: bytes, start: int, end: int) -> bytes:
        request = self._request
        name = hashlib.sha256(parent + array("q", request.all_token_ids[start:end]).tobytes())
        name.update(repr([(m.start, m.end, m.digest) for m in self.media if m.start < end and start < m.end]).encode())
        if request.prompt_embeds is not None:
            embeddings = request.prompt_embeds[start:end]
            name.update(repr((embeddings.dtype, (request.prompt_is_token_ids or [])[start:end])).encode())
            name.update(embeddings.cpu().contiguous().view(torch.uint8).numpy().tobytes())
        return name.digest()


def describe_medium(config: Any, item: Any) -> Medium:
    settings, place = config.model_config.multimodal_config, item.mm_position
    is_adapted = bool(config.lora_config and config.lora_config.enable_tower_connector_lora)
    if config.model_config.uses_mrope and settings.is_multimodal_pruning_enabled():
        # vLLM then works the later positions out as it computes an item, counting from the token that opens it.
        warn_once("with --video-pruning-rate, only the tokens before a prompt's first image or video are cached")
        return Medium(item.identifier, max(0, place.offset - 1), place.offset + place.length, None, is_adapted)
    digest = None
    tensors = {name: element.data for name, element in sorted((item.data or {}).items())}
    # In place of its content, an item may have only its size, or its address in shared memory: a handful of numbers.
    # And with an encoder connector, what the model is given comes from another server.
    if _count_values(list(tensors.values())) > max(place.length, _HANDFUL) and config.ec_transfer_config is None:
        digest = MultiModalHasher.hash_kwargs(
            settings.mm_hasher_algorithm,
            modality=item.modality,
            tensors=tensors,
            is_embed=place.is_embed,
            encoder=repr([value for name, value in vars(settings).items() if name.startswith(_ENCODER_SETTINGS)]),
        )
    return Medium(item.identifier, place.offset, place.offset + place.length, digest, is_adapted)


def _count_values(data: object) -> int:
    if isinstance(data, (list, tuple)):
        return sum(map(_count_values, data))
    return int(data.numel()) if isinstance(data, torch.Tensor) else 0

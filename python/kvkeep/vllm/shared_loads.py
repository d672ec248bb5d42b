"""Requests that share a prefix load it once.

vLLM's own cache gets a load's blocks only when that load has ended. So a request that would load the same chunks waits
until then, and finds them there.
"""

from __future__ import annotations

from bisect import bisect_left
from collections.abc import Iterable

from vllm.v1.request import RequestStatus

from .groups import Group
from .tracked import Tracked

#: A request waits for the whole of another's load. It does not if it needs less than this share of that load.
_LEAST_SHARE = 1 / 8


def is_following(tracked: Tracked) -> bool:
    """Whether the load for which it waits is still under way."""
    if tracked.leader is not None and not _is_loading(tracked.leader):
        tracked.leader = None
    return tracked.leader is not None


def follow(tracked: Tracked, chunks: int, parked: Iterable[Tracked], groups: list[Group]) -> bool:
    """Whether a request that could resume after `chunks` should wait for one of the loads of the `parked` requests."""
    # That load failed, or vLLM knows its blocks by other hashes. Such waits could otherwise add up without end.
    if tracked.local_tokens < tracked.expected_tokens:
        return False
    chunk_tokens = groups[0].chunk_tokens
    first = tracked.local_tokens // chunk_tokens
    for leader in filter(_is_loading, parked):
        shared = _shared_chunks(tracked, leader, range(first, min(chunks, leader.load_chunks)))
        # Windows and states are loaded only for the point at which the leader resumes.
        can_resume = shared == leader.load_chunks or all(group.is_full for group in groups)
        if shared > first and can_resume and (shared - first) * chunk_tokens >= _LEAST_SHARE * leader.loaded_tokens:
            # With a draft model, vLLM leaves out the last block of a hit.
            expected = max(shared * chunk_tokens - groups[0].block_tokens, tracked.local_tokens + 1)
            tracked.leader, tracked.expected_tokens = leader, expected
            return True
    return False


def _is_loading(tracked: Tracked) -> bool:
    return bool(tracked.request.status == RequestStatus.WAITING_FOR_REMOTE_KVS)


def _shared_chunks(one: Tracked, other: Tracked, chunks: range) -> int:
    """The first of `chunks` in which they differ. A name covers all the tokens before it."""
    return chunks.start + bisect_left(chunks, True, key=lambda chunk: one.names.of(chunk) != other.names.of(chunk))

"""A load that is given its buffers as they come free."""

from __future__ import annotations

from collections.abc import Iterable
from typing import Self

from kvkeep import _native
from kvkeep._arguments import ready
from kvkeep._types import Buffer, Origin, Request, noted, to_origins, to_results


class Load:
    """A streaming load of a prefix, made by `open_load`. Its length is how many leading keys were found.

    It is one call, with one lookup, until it is closed or its deadline comes. So it gives what the keys held as it
    began. Its reads share that deadline and its `recompute_rate`.
    """

    def __init__(self, client: _native.Client, prefix: _native.Prefix) -> None:
        self._client, self._prefix = client, prefix

    def __len__(self) -> int:
        return len(self._prefix)

    @property
    def sizes(self) -> list[int]:
        """Of each block that was found."""
        return self._prefix.sizes

    def _request(self, first: int, buffers: Iterable[Buffer]) -> Request:
        return Request("read_prefix", (), buffers, None, prefix=self._prefix, first=first)

    def read(self, first: int, buffers: Iterable[Buffer]) -> list[Origin]:
        """Reads the blocks from `first` on. It returns where each came from, for the leading buffers that it filled.

        Any threads may read at once. A read that ends short ends all those behind it, and later ones fill nothing.
        """
        answers, _, _ = self._client.run(ready(self._request(first, buffers), 0))
        noted(to_results(answers))
        return list(filter(None, to_origins(answers)))

    def close(self) -> None:
        """Ends the reads under way, with what they have so far."""
        self._client.close_load(self._prefix)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

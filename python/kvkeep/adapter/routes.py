"""Where a prompt is loaded and saved, in a cache of several groups. Each group is a whole cluster.

The adapters call a group's number a `cluster`, since an engine's KV cache has groups of its own.
"""

from __future__ import annotations

from typing import NamedTuple


class Route(NamedTuple):
    source: int = 0
    target: int = 0

    @property
    def moves(self) -> bool:
        """Whether the whole prompt is to be saved again, in another cluster than it is loaded from."""
        return self.source != self.target

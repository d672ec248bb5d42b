"""SGLang offers a page once, however long it holds it. A keep needs all of a prompt's pages, also those that have since
expired or that an outage dropped.

Every rank must queue the same saves, and they already agree on how much of each one succeeded. So a save that finds a
gap before it reports a failure, and each rank then offers the whole prompt once more.
"""

from __future__ import annotations

from collections.abc import Sequence
from typing import Any

from sglang.srt.mem_cache.hicache_storage import PoolName

from ..adapter.errors import never_raises


class Resending:
    def __init__(self) -> None:
        #: The names of the pages that are being offered again.
        self._pages: set[str] = set()

    def has(self, names: Sequence[str]) -> bool:
        """Any thread may ask."""
        return names[0] in self._pages

    def clear(self) -> None:
        self._pages.clear()

    @never_raises(None)
    def note_end(self, tree: Any, operation: Any, has_failed: bool) -> None:
        """Call it on the scheduler's thread, while the save still holds its node."""
        names = operation.hash_value
        if names and self.has(names):
            self._pages.difference_update(names)
        elif has_failed and operation.prefix_keys:
            if tree.buffer_pipeline is not None:
                # It has no copies on the host, and writes whatever it does not believe stored at the next use.
                tree.storage_existence_cache.pool(PoolName.KV).invalidate_beyond(operation.prefix_keys, 0)
                return
            path = [tree.ongoing_backup[operation.id][0]]
            while not tree.is_root(parent := tree.tree_core.get_parent_node_id(path[-1])):
                path.append(parent)
            for node in reversed(path):
                if tree.is_backuped(node) and not self.has(pages := tree.tree_core.get_hash_values(node)):
                    self._pages.update(pages)
                    tree.write_backup_storage(node)

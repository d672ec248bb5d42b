"""SGLang offers a page once, however long it holds it. A keep needs all of a prompt's pages, also those that have since
expired or that an outage dropped.

Every rank must queue the same saves, and they already agree on how much of each one succeeded. So a save that finds a
gap before it reports a failure, and each rank then offers the whole prompt once more. If that fails too, they offer it
whenever a request begins with it.
"""

from __future__ import annotations

from collections.abc import Sequence
from typing import Any

from sglang.srt.mem_cache.hicache_storage import PoolName

from ..adapter.errors import never_raises

_MOST_UNSAVED = 1 << 18


class Resending:
    def __init__(self) -> None:
        #: The names of the pages that are being offered again.
        self._pages: set[str] = set()
        #: Those whose last save fell short.
        self._unsaved: set[str] = set()

    def has(self, names: Sequence[str]) -> bool:
        """Any thread may ask."""
        return names[0] in self._pages

    def clear(self) -> None:
        self._pages.clear()
        self._unsaved.clear()

    @never_raises(None)
    def note_end(self, tree: Any, operation: Any, has_failed: bool) -> None:
        """Call it on the scheduler's thread, while the save still holds its node."""
        names = operation.hash_value
        if len(self._unsaved) > _MOST_UNSAVED:
            self._unsaved.clear()
        if tree.buffer_pipeline is None:
            (self._unsaved.update if has_failed else self._unsaved.difference_update)(names or ())
        if names and self.has(names):
            self._pages.difference_update(names)
        elif has_failed and operation.prefix_keys:
            if tree.buffer_pipeline is not None:
                # It has no copies on the host, and writes whatever it does not believe stored at the next use.
                tree.storage_existence_cache.pool(PoolName.KV).invalidate_beyond(operation.prefix_keys, 0)
                return
            self._offer_up_to(tree, tree.ongoing_backup[operation.id][0])

    @never_raises(None)
    def note_prefill(self, tree: Any, requests: Sequence[Any]) -> None:
        """Call it as their batch is run, when each holds the node of its hit. A session has a stand-in for that."""
        for request in requests if self._unsaved else ():
            if request.session is None and tree.get_last_hash_value(request.last_node) in self._unsaved:
                self._offer_up_to(tree, request.last_node)

    def _offer_up_to(self, tree: Any, last: Any) -> None:
        path = [last]
        while not tree.is_root(parent := tree.tree_core.get_parent_node_id(path[-1])):
            path.append(parent)
        # A node has its slots on the host before they are filled. SGLang offers it once they are.
        unfilled = {node for copy in tree.ongoing_write_through.values() for node in copy.publish_node_ids}
        for node in reversed(path):
            is_on_host = tree.is_backuped(node) and node not in unfilled
            if is_on_host and not self.has(pages := tree.tree_core.get_hash_values(node)):
                self._pages.update(pages)
                tree.write_backup_storage(node)

"""Reads an engine's KV events as llm-d and Dynamo do: from the wire, with none of the engine's classes."""

from collections import defaultdict

import msgspec
import zmq


class Router:
    def __init__(self, endpoint):
        self._socket = zmq.Context.instance().socket(zmq.SUB)
        self._socket.connect(endpoint)
        self._socket.subscribe(b"")
        self._media = defaultdict(dict)

    def holds(self, *media):
        """The parent and the tokens of each block that these media hold, by its hash."""
        while self._socket.poll(0):
            for event in msgspec.msgpack.decode(self._socket.recv_multipart()[-1])[1]:
                self._apply(event)
        return {block: facts for medium in media for block, facts in self._media[medium].items()}

    def _apply(self, event):
        if event["type"] == "AllBlocksCleared":
            self._media.clear()
            return
        blocks = self._media[event["medium"]]
        for n, block in enumerate(event["block_hashes"]):
            if event["type"] == "BlockRemoved":
                blocks.pop(block, None)
            else:
                parent = event["block_hashes"][n - 1] if n else event.get("parent_block_hash")
                blocks[block] = parent, event["token_ids"][n * event["block_size"] : (n + 1) * event["block_size"]]

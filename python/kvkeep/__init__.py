"""A distributed, disk-backed cache for LLM attention state."""

from kvkeep._asyncio import AsyncClient
from kvkeep._background import BackgroundSaver
from kvkeep._choice import Choice
from kvkeep._client import Client
from kvkeep._errors import (
    ArgumentError,
    BufferSizeError,
    ClosedError,
    ConfigError,
    CredentialError,
    DiskError,
    Error,
    ForkedError,
    InvalidBufferError,
    InvalidKeyError,
    ObjectSizeError,
    RefusedError,
    ResourceError,
)
from kvkeep._load import Load
from kvkeep._native import MAX_KEY_BYTES, MAX_OBJECT_BYTES, Location, Prefix, Span, __commit__, __version__
from kvkeep._queue import Completion, Queue
from kvkeep._types import Buffer, Key, Origin, Result, Status, last_cause

__all__ = [
    "MAX_KEY_BYTES",
    "MAX_OBJECT_BYTES",
    "ArgumentError",
    "AsyncClient",
    "BackgroundSaver",
    "Buffer",
    "BufferSizeError",
    "Choice",
    "Client",
    "ClosedError",
    "Completion",
    "ConfigError",
    "CredentialError",
    "DiskError",
    "Error",
    "ForkedError",
    "InvalidBufferError",
    "InvalidKeyError",
    "Key",
    "Load",
    "Location",
    "ObjectSizeError",
    "Origin",
    "Prefix",
    "Queue",
    "RefusedError",
    "ResourceError",
    "Result",
    "Span",
    "Status",
    "__commit__",
    "__version__",
    "last_cause",
]

"""A caller's mistakes. A fault in the cluster is a status, and never one of these."""


class Error(Exception):
    """The base of every exception that kvkeep raises."""


class ArgumentError(Error, ValueError):
    """An argument is out of range, or the keys and buffers do not pair up."""


class InvalidKeyError(ArgumentError, TypeError):
    """A key is empty, too long, or neither bytes nor str."""


class InvalidBufferError(ArgumentError, TypeError):
    """A buffer is not contiguous CPU memory in C order, or is read-only where it must be written."""


class BufferSizeError(ArgumentError):
    """A buffer is too small for its object or, in a prefix, not exactly its size."""


class ObjectSizeError(ArgumentError):
    """An object is empty or over `MAX_OBJECT_BYTES`."""


class ConfigError(ArgumentError):
    """A client's settings are not valid."""


class CredentialError(Error, PermissionError):
    """The credential is missing, unreadable, another tenant's or another cluster's."""


class RefusedError(Error):
    """The masters refuse this client or request, as with a version that they do not speak."""


class DiskError(Error, OSError):
    """The disk file can't be lent: it is in use or foreign, or there is no room for it."""


class ResourceError(Error, OSError):
    """The system refused the client a thread or a descriptor."""


class ClosedError(Error, RuntimeError):
    """The client, queue or saver has been closed."""


class ForkedError(Error, RuntimeError):
    """The client was made before a fork. Make a new one in the child."""

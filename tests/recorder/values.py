"""Keys and values. A name is "tenant/family/id", and each put has a version of its own that its bytes spell out."""

import collections
import struct
import tempfile
import zlib

import numpy as np

BLOCK, MARK, MB = 4096, 0xA5, 1_000_000
#: Not a complaint yet: a chunk that is too short to name its version. The checker looks for it among the key's puts.
PIECE = "piece"
POOL_BYTES = 42 * MB // BLOCK * BLOCK
#: `varies`: the size depends on the version. `pin`: "now" at the first put, or "late" by a second put of the stored key.
#: `sizes`: all blocks of one tree of prompts have one of these sizes, so that they are packed. Its ids are "tree.path.depth".
Family = collections.namedtuple(
    "Family", "least most varies copies ttl pin sizes", defaults=(True, 1, None, None, None)
)
SIZES = (32, 100, 1000, 4096, 4097, 16384, 20_000, 65536, 100_000, 262_200)


def packed(sizes, **more):
    return Family(min(sizes), max(sizes), False, sizes=sizes, **more)


FAMILIES = {
    "hot": Family(32, 600_000),
    "two": Family(32, 600_000, copies=2),
    "three": Family(32, 100_000, copies=3),
    "ttl": Family(32, 40_000, ttl=1),
    "ttl2": Family(32, 200_000, ttl=2.5, copies=2),
    "tiny": Family(1, 31, False),
    "wide": Family(32, 300),
    "chain": Family(5_000, 1_200_000, False),
    "chain2": Family(5_000, 400_000, False, copies=2),
    "big": Family(2 * MB, 40 * MB),
    "big2": Family(2 * MB, 40 * MB, copies=2),
    "bigchain": Family(2 * MB, 40 * MB, False),
    "star": Family(300_000, 3 * MB, False),  # read by everyone all the time, for spare copies and peers
    "once": Family(32, 9_000, False),  # put once, and never removed
    "once2": Family(32, 9_000, False, copies=2),
    "never": Family(32, 9_000, False, copies=8),  # more copies than there are hosts
    "fixed": Family(
        200_000, 400_000, False, copies=2
    ),  # put before the run by a tenant that then only reads, within its quota
    "churn": Family(30_000, 900_000),
    "talk": Family(30_000, 500_000, False),  # ever new conversations
    "pin": Family(20_000, 60_000, False, pin="now"),
    "latepin": Family(20_000, 60_000, False, pin="late"),
    "pack": packed(SIZES),  # a few trees, whose blocks are removed and saved again
    "pack2": packed(SIZES[:8], copies=2),
    "packttl": packed(SIZES[:6], ttl=2),
    "race": packed(SIZES[:8]),  # ever new trees, which all workers save at once
    "race2": packed(SIZES[:7], copies=2),
    "long": packed((16384, 40_000, 100_000, 262_200)),  # runs of megabytes, whose loads end midway
    "solo": packed((4096, 16384)),  # ever new prompts with one writer, which must keep to one rack
    "packtalk": packed((4096, 16384, 20_000, 65536)),  # conversations of a tenant at its quota
    "pinpack": packed((1000, 4096), pin="late"),
    "kept": Family(5_000, 60_000, False),
    "kept2": Family(5_000, 60_000, False, copies=2),
    "keptpack": packed((1000, 4096, 16384)),
    "keptpack2": packed((1000, 4096), copies=2),
    "keptttl": packed((1000, 4096), ttl=4),
    # Those of load_shares.py
    "calm": packed((65536, 100_000, 262_200)),
    "calm2": packed((65536, 100_000), copies=2),
    "churn2": Family(30_000, 600_000, copies=2),
    "huge": Family(2 * MB, 8 * MB),
    "floodtalk": packed((1000, 16384, 65536, 100_000, 262_200)),
    "twotalk": packed((4096, 65536, 100_000), copies=2),
    "pinned": packed((1000, 1000, 4096, 4096, 20_000), pin="late"),
    "lasting": packed((1000, 1000, 4096, 4096, 20_000)),
    "greedy": packed((16384, 65536, 100_000)),
    "greedy2": packed((16384, 65536), copies=2),
}
pools = []


def family(name):
    return FAMILIES[name.split("/")[1]]


def tenant_of(name):
    """A name's first part is its tenant, with a "+" in the key space of the clients that encrypt."""
    return name.split("/")[0].rstrip("+").partition("@")[0]


def in_group(name, group):
    """The same key in another group than the first, as in "keep@2+/hot/1"."""
    return name.replace(tenant_of(name), f"{tenant_of(name)}@{group}", 1) if group else name


def group_of(name):
    return int(name.split("/")[0].rstrip("+").partition("@")[2] or 0)


def make_pools(path):
    rng = np.random.default_rng(0)
    noise = np.frombuffer(rng.bytes(POOL_BYTES), np.uint8)
    bf16 = (rng.standard_normal(POOL_BYTES // 2, np.float32).view(np.uint32) >> 16).astype(np.uint16).view(np.uint8)
    mixed = rng.standard_normal(POOL_BYTES // 4, np.float32).view(np.uint8).copy()
    for at in range(0, POOL_BYTES - 300_000, 700_000):
        mixed[at : at + 100_000], mixed[at + 100_000 : at + 300_000] = 0, bf16[at : at + 200_000]
    np.concatenate([noise, bf16, mixed]).tofile(path)


def open_pools(path):
    pools[:] = np.asarray(np.memmap(path, np.uint8, "r")).reshape(3, POOL_BYTES)


def magic(tenant):
    """Eight bytes that every 4 KiB of this tenant's objects holds."""
    return struct.pack("II", zlib.crc32(tenant.encode()), zlib.crc32(tenant.encode() * 3))


def key_of(name, as_text):
    """The same for every tenant. From a few bytes to exactly 1,024, and the same key as text or as its UTF-8."""
    key = name.split("/", 1)[1]
    roll = zlib.crc32(key.encode())
    if roll % 5 == 0:
        key += "\0é☃"
    if roll % 7 == 0:
        key = "x" * (1024 - len(key.encode())) + key
    return key if as_text else key.encode()


def size_of(name, version):
    it = family(name)
    if it.sizes:
        return it.sizes[zlib.crc32(name.split("/", 1)[1].split(".")[0].encode()) % len(it.sizes)]
    unit = zlib.crc32(f"{name}#{version if it.varies else 0}".encode()) * 2654435761 % 2**32 / 2**32
    return it.most if unit > 0.9 else int(it.least * (it.most / it.least) ** unit)


def value(name, version):
    size, tag = size_of(name, version), zlib.crc32(name.encode())
    if size < 32:  # too short to name a version
        return pools[0][tag % MB :][:size].copy()
    blocks, start = -(-size // BLOCK), (version * 2654435761 + tag) % MB // 4 * 4
    body = pools[zlib.crc32(b"%d" % (version >> 5)) % 3][start : start + blocks * BLOCK].copy()
    words = body.view(np.uint64).reshape(blocks, 512)
    words[:, 0], words[:, 1] = version, np.arange(tag << 32, (tag << 32) + blocks, dtype=np.uint64)
    words[:, 2] = struct.unpack("Q", magic(name.split("/")[0]))[0]
    return body[:size]


def marked(size):
    return np.full(size, MARK, np.uint8)


def is_clean(buffer):
    return not len(buffer) or buffer.min() == MARK == buffer.max()


def chunk_of(name):
    """The caller's bytes in one chunk. An encrypted one holds fewer, so it may begin in mid-block."""
    return (1 << 18) - 256 * name.split("/")[0].endswith("+")


def is_piece_of(name, version, piece):
    """Whether each of its bytes is the marker or this value's, and lies in this value's last chunk."""
    _, start, text = piece.split()
    start, got = int(start), np.frombuffer(bytes.fromhex(text), np.uint8)
    if not start + len(got) <= size_of(name, version) <= start + chunk_of(name):
        return False
    if not pools:
        with tempfile.NamedTemporaryFile() as file:
            make_pools(file.name), open_pools(file.name)
    return bool(((got == value(name, version)[start:][: len(got)]) | (got == MARK)).all())


def inspect(name, buffer, hit_size):
    """(the version seen, a complaint). Without a hit, each byte must be the marker or that of ONE value of this key."""
    tiny = family(name).most < 32
    if hit_size is not None:
        version = None if tiny or len(buffer) < 8 else struct.unpack_from("Q", buffer)[0]
        if not np.array_equal(buffer[:hit_size], value(name, version or 0)):
            return version, "wrong bytes"
        return version, None if is_clean(buffer[hit_size:]) else "wrote past the object"
    if is_clean(buffer):
        return None, None
    dirty = buffer != MARK
    start, end = int(np.argmax(dirty)) // chunk_of(name) * chunk_of(name), len(dirty) - int(np.argmax(dirty[::-1]))
    if start and end < -(-start // BLOCK) * BLOCK + 8:
        return None, f"{PIECE} {start} {buffer[start:end].tobytes().hex()}"
    first = int(np.argmax(dirty)) // BLOCK * BLOCK
    # Writing may have begun in mid-block, so the next header is tried too.
    for at in (first, first + BLOCK):
        version = None if tiny else struct.unpack("Q", buffer[at : at + 8].tobytes().ljust(8, b"\0"))[0]
        want = value(name, version or 0)[: len(buffer)]
        if not dirty[len(want) :].any() and not ((buffer[: len(want)] != want) & dirty[: len(want)]).any():
            return version, None
    return None, "foreign bytes after a failed read"

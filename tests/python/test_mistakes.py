"""A caller's mistake raises an exception that names it, and changes nothing."""

import base64
import ctypes
import json
import mmap
import os
import struct
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from rig import PATIENCE, dead_address, marked, wait_for

import kvkeep
from kvkeep import Client, Span, Status
from kvkeep._local_cluster import KVKEEP


@pytest.mark.parametrize("key", [b"", "", "k" * (kvkeep.MAX_KEY_BYTES + 1), 7, None, "\ud800"])
def test_a_bad_key(cache, key):
    for call in cache.get, cache.locate, cache.remove, lambda key: cache.put_many(["good", key], [b"1", b"2"]):
        with pytest.raises(kvkeep.InvalidKeyError, match="key"):
            call(key)
    assert cache.get("good") is None
    assert cache.put("k" * kvkeep.MAX_KEY_BYTES, b"body") is Status.SAVED


def test_one_key_where_a_list_belongs(cache):
    with pytest.raises(kvkeep.InvalidKeyError, match="list of keys"):
        cache.match_prefix("abc")


@pytest.mark.parametrize(
    ("buffer", "complaint"),
    [
        (b"12345678", "read-only"),
        ([bytearray(4), b"1234"], "read-only"),
        (np.zeros(16, np.uint8)[::2], "contiguous"),
        (np.array([1, 2], dtype=object), "Python objects"),
        (memoryview(np.array([1, 2], dtype=object)), "Python objects"),
        ((ctypes.py_object * 2)(1, 2), "Python objects"),
        (np.zeros(2, [("when", "M8[s]"), ("what", object)]), "Python objects"),
        ("text", "not str"),
        ((4096, 8), "not int"),
        (None, "not NoneType"),
    ],
)
def test_a_bad_buffer(cache, buffer, complaint):
    with pytest.raises(kvkeep.InvalidBufferError, match=complaint):
        cache.get_into("key", buffer)


def test_an_array_of_objects_is_not_stored_as_its_pointers(cache):
    with pytest.raises(kvkeep.InvalidBufferError, match="Python objects"):
        cache.put("key", np.array([1, 2], dtype=object))


def test_arrays_of_plain_bytes_with_odd_formats_are_taken(cache):
    for key, array in ("dates", np.ones(2, "M8[s]")), ("named", np.ones(2, [("Object", "u1"), ("O", "f4")])):
        assert cache.put(key, array) is Status.SAVED
        assert cache.get(key) == array.tobytes()


def test_an_exporter_that_gives_strides_whatever_is_asked(cache):
    """As an Arrow tensor does. This one is a NumPy array that is always asked for strides."""
    api, pointer = ctypes.pythonapi, ctypes.c_void_p
    columns = np.arange(16, dtype=np.uint8).reshape(4, 4)[:, :2]
    get_buffer, strided = 1, 0x1C

    @ctypes.PYFUNCTYPE(ctypes.c_int, pointer, pointer, ctypes.c_int)
    def export(_self, view, _flags):
        return api.PyObject_GetBuffer(ctypes.py_object(columns), pointer(view), strided)

    slots = (pointer * 4)(get_buffer, ctypes.cast(export, pointer).value, 0, 0)
    name = ctypes.create_string_buffer(b"tests.Strided")
    spec = struct.pack("PiiIP", ctypes.addressof(name), object.__basicsize__, 0, 0, ctypes.addressof(slots))
    exporter = ctypes.PYFUNCTYPE(ctypes.py_object, ctypes.c_char_p)(("PyType_FromSpec", api))(spec)()
    assert bytes(exporter) == columns.tobytes()
    with pytest.raises(kvkeep.InvalidBufferError, match="C order"):
        cache.put("key", exporter)


def test_a_negative_first_block(cache):
    with pytest.raises(kvkeep.ArgumentError, match="first"):
        cache.read_prefix(cache.locate_prefix(["key"]), -1, [marked(1)])


def test_an_array_whose_memory_is_in_another_order(cache):
    array = np.arange(24, dtype=np.uint8).reshape(2, 3, 4)
    cache.put("stored", array)
    for view in array.T, np.asfortranarray(array), memoryview(array.T), [array, array.T]:
        for call, key in (cache.put, "key"), (cache.get_into, "stored"):
            with pytest.raises(kvkeep.InvalidBufferError, match="C order"):
                call(key, view)
    assert cache.get("key") is None
    assert cache.put("column", array.reshape(1, 24).T) is Status.SAVED


@pytest.mark.parametrize("size", ["16 parsecs", "", "0MB", "-1GB", 1.5])
def test_a_bad_size(folder, size):
    with dead_address() as address, pytest.raises(kvkeep.ConfigError, match="disk_size"):
        Client([address], disk=f"{folder}/disk", disk_size=size)


def test_a_null_span():
    with pytest.raises(kvkeep.InvalidBufferError):
        Span(0, 8)


def test_a_buffer_of_the_wrong_size_changes_no_buffer(cache):
    cache.put_many(["a", "b"], [b"1234", b"5678"])
    for call, size in (cache.get_many_into, 3), (cache.load_prefix, 3), (cache.load_prefix, 5):
        buffers = [marked(4), marked(size)]
        with pytest.raises(kvkeep.BufferSizeError, match=f"buffer 1 is {size} bytes, but its object is 4"):
            call(["a", "b"], buffers)
        assert buffers == [marked(4), marked(size)]
    with pytest.raises(kvkeep.BufferSizeError):
        cache.read_into(cache.locate("a"), marked(3))


def test_an_object_that_is_empty_or_too_large(cache):
    for body in b"", [], mmap.mmap(-1, kvkeep.MAX_OBJECT_BYTES + 1):
        with pytest.raises(kvkeep.ObjectSizeError):
            cache.put_many(["good", "bad"], [b"body", body])
    assert cache.exists(["good", "bad"]) == [False, False]


@pytest.mark.parametrize(
    "options", [{"copies": 0}, {"copies": 257}, {"ttl": 0}, {"ttl": -1}, {"timeout": -1}, {"timeout": float("nan")}]
)
def test_a_bad_option(cache, options):
    with pytest.raises(kvkeep.ArgumentError, match=next(iter(options))):
        cache.put("key", b"body", **options)
    assert cache.get("key", timeout=float("inf")) is None


@pytest.mark.parametrize(("name", "given"), [("ttl", "1h"), ("timeout", "5s"), ("copies", 2.0), ("pin", "yes")])
def test_an_option_of_the_wrong_type(cache, name, given):
    for submit in cache.put_many, cache.queue().submit_put:
        with pytest.raises(TypeError, match=f"{name} must be .*, not {given!r}"):
            submit(["key"], [b"body"], **{name: given})
    assert cache.get("key") is None


def test_a_tilde_is_the_home_folder(tmp_path, monkeypatch):
    monkeypatch.setenv("HOME", str(tmp_path))
    monkeypatch.chdir(tmp_path)
    with dead_address() as address:
        Client([address], disk="~/disk", disk_size="1MB", local_cache="~/near", local_cache_size="1MiB").close()
    assert sorted(path.name for path in tmp_path.iterdir()) == ["disk", "near"]


def test_keys_and_buffers_must_pair_up(cache):
    for call, keys in (cache.put_many, "ab"), (cache.save_prefix, ""), (cache.get_many_into, "ab"):
        with pytest.raises(kvkeep.ArgumentError, match="1 buffers"):
            call(list(keys), [marked(1)])


@pytest.mark.parametrize("masters", ["@a:1", "a b@a:1", "x@a:1,y@b:1", ["x@a:1", "y@b:1"]])
def test_a_bad_name_of_a_cluster(masters):
    with pytest.raises(kvkeep.ConfigError, match="cluster"):
        Client(masters)


def test_only_the_cluster_of_the_given_id_is_believed(cluster):
    own, listed = cluster.status()["cluster"], ",".join(cluster.addresses)
    with Client(f"{own}@{listed}", timeout=20) as ours, Client(f"{0:032}@{listed}", timeout=1) as stranger:
        assert ours.put("named", b"ours") is kvkeep.Status.SAVED
        assert ours.get("named") == b"ours"
        assert stranger.get_into("named", bytearray(4)).status is kvkeep.Status.UNAVAILABLE


@pytest.mark.parametrize(
    "options",
    [{"masters": []}, {"masters": ["no-port"]}, {"tenant": ""}, {"tenant": "t" * 65}, {"disk_size": 1}, {"streams": 0}],
)
def test_bad_settings(options):
    with dead_address() as address, pytest.raises(kvkeep.ConfigError):
        Client(**{"masters": [address], **options})


def test_a_closed_client(cache):
    cache.close()
    cache.close()
    with pytest.raises(kvkeep.ClosedError):
        cache.get("key")


def test_credentials(stack, folder):
    for name in "ours", "theirs":
        create = ["credentials", "create", "--dir", f"{folder}/{name}", "--tenant", "acme"]
        subprocess.run([KVKEEP, *create], check=True, capture_output=True)
    master, node = (stack.enter_context(dead_address()) for _ in range(2))
    common = ["--masters", master, "--credentials", f"{folder}/ours"]
    for command in (
        ["master", "--dir", f"{folder}/master", "--listen", master],
        ["node", "--disk", f"{folder}/disk", "--disk-size", "64MiB", "--listen", node],
    ):
        stack.callback(stack.enter_context(subprocess.Popen([KVKEEP, *command, *common])).kill)
    subprocess.run([KVKEEP, "init", "--timeout=1m", "--cluster-file", f"{folder}/cluster", *common], check=True)

    def disks():
        status = subprocess.run([KVKEEP, "status", "--json", *common], check=False, capture_output=True)
        return json.loads(status.stdout or "{}").get("namespaces")

    # A cluster that has only a lender takes no put.
    wait_for(disks, "the node's disk")
    lender = {"disk": f"{folder}/lent", "disk_size": 64 << 20}
    with Client(f"{folder}/cluster", "acme", PATIENCE, credentials=f"{folder}/ours", **lender) as cache:
        assert cache.put("key", bytes(3 << 20)) is Status.SAVED
        assert cache.get("key") == bytes(3 << 20)
    for tenant, credentials in ("acme", None), ("acme", "theirs"), ("acme", "missing"), ("other", "ours"):
        path = credentials and f"{folder}/{credentials}"
        with (
            pytest.raises(kvkeep.CredentialError),
            Client(f"{folder}/cluster", tenant, PATIENCE, credentials=path) as cache,
        ):
            cache.get("key")
    with pytest.raises(kvkeep.ConfigError, match="--cluster-file"):
        Client([master], "acme", credentials=f"{folder}/ours")


def test_the_package_imports_no_dependency():
    code = "import sys, kvkeep; assert not {'numpy', 'torch', 'typing_extensions'} & set(sys.modules)"
    subprocess.run([sys.executable, "-c", code], check=True)


def test_no_error_or_help_quotes_a_private_key(folder):
    subprocess.run([KVKEEP, "credentials", "create", "--dir", folder, "--tenant", "acme"], check=True)
    file = Path(folder, "tenant-acme.pem")
    text = file.read_text()
    secret = text.partition("BEGIN PRIVATE KEY-----")[2].split()[1]

    def complaint(credentials):
        with dead_address() as address, pytest.raises(kvkeep.CredentialError) as raised:
            Client([address], "acme", credentials=credentials)
        return str(raised.value)

    def output(*words, **variables):
        ran = subprocess.run([KVKEEP, *words], capture_output=True, text=True, env=os.environ | variables)
        return ran.stdout + ran.stderr

    outputs = [complaint(text), output("node", "--help", KVKEEP_CREDENTIALS=text)]
    encoded = base64.b64encode(text.encode()).decode()
    assert encoded[100:140] not in complaint(encoded)
    for line_break in " ", "\\n", "\r":
        file.write_text(text.replace("\n", line_break))
        assert "line breaks" in complaint(file)
        outputs += [complaint(file), output("credentials", "fingerprint", file), output("node", "--config", file)]
    assert all(outputs) and not any(secret in output for output in outputs)

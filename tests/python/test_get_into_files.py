"""`kvkeep get` replaces a file by whatever name it is given, and appends only to a descriptor."""

import os
import subprocess
from pathlib import Path

import pytest

from kvkeep._local_cluster import KVKEEP


@pytest.mark.parametrize("exists", [False, True])
@pytest.mark.parametrize("name", ["/proc/self/root{folder}/file", "/proc/self/cwd/file", "link", "/dev/fd/2"])
def test_the_names_of_a_file(cluster, folder, name, exists):
    cluster.client("default").put("into a file", b"new")
    file, is_descriptor = Path(folder, "file"), name == "/dev/fd/2"
    Path(folder, "link").symlink_to("file")
    if exists:
        file.write_bytes(b"old")
    command = [KVKEEP, "get", "into a file", name.format(folder=folder), "--masters", ",".join(cluster.addresses)]
    with open(file if is_descriptor else os.devnull, "ab") as output:
        subprocess.run([*command, "--timeout", "60", "--log", "error"], cwd=folder, stderr=output, check=True)
    assert file.read_bytes() == (b"oldnew" if exists and is_descriptor else b"new")

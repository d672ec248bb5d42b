"""How a worker is told which cluster is its own."""

import shutil
from pathlib import Path

import pytest

from kvkeep import Client, ConfigError, Status
from kvkeep._local_cluster import LocalCluster
from kvkeep.adapter.settings import Settings


def test_the_file_and_its_line_lead_to_the_cluster_and_another_id_does_not(tmp_path):
    with LocalCluster(tmp_path / "up", masters=3, nodes=1, disk_size="8MiB") as cluster:
        file = Path(shutil.copy(cluster.cluster_file, tmp_path / "a,b;c@d"))
        line = file.read_text()
        with Client(file, timeout=60) as client:
            assert client.put("key", b"value") is Status.SAVED
        for masters in str(file), line, line.strip() + ";", line.strip().split(","):
            with Client(masters, timeout=60) as client:
                assert client.get("key") == b"value"
            with Settings.parse({"masters": masters, "timeout": 60, "encrypt": False}).connect() as client:
                assert client.get("key") == b"value"
        with Client(line[:16] + "0" * 16 + line[32:], timeout=1) as client:
            assert client.get_into("key", bytearray(5)).status is Status.UNAVAILABLE


@pytest.mark.parametrize(
    ("masters", "named"),
    [
        ("prod@127.0.0.1:1", "kvkeep init"),
        ("master.invalid:7100", "kvkeep init"),
        ("/nonexistent/cluster", "missing or empty"),
        ("/", "not a file"),
        ("etc/cluster", "absolute path"),
        (f"{'a' * 32}@127.0.0.1:1;{'a' * 32}@127.0.0.1:2", "same"),
    ],
)
def test_masters_that_name_no_one_cluster_are_refused_at_once(masters, named):
    with pytest.raises(ConfigError, match=named):
        Client(masters)

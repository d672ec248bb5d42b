import logging
import shutil
import subprocess

import pytest
from harness import PATIENT, Cluster, free_port

from kvkeep._local_cluster import KVKEEP
from kvkeep.adapter.errors import INTERNAL_ERROR, log


@pytest.fixture(autouse=True)
def internal_errors():
    """An adapter survives its own bugs, and they must not pass for misses. A test that causes one clears this list."""
    errors = []
    handler = logging.Handler()
    handler.emit = lambda record: INTERNAL_ERROR in record.getMessage() and errors.append(handler.format(record))
    log.addHandler(handler)
    yield errors
    log.removeHandler(handler)
    assert not errors, errors[0]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    cluster = Cluster(tmp_path_factory.mktemp("kvkeep"))
    yield cluster
    cluster.stop()
    shutil.rmtree(cluster.folder / "cluster")


@pytest.fixture
def slow_cluster(tmp_path):
    """Its node moves 1 MB a second. Its `options` leave the deadline of a load to the adapter."""
    with Cluster(tmp_path, nodes=0) as cluster:
        node = [KVKEEP, "node", "--masters", cluster.masters, "--listen", f"127.0.0.1:{free_port()}"]
        node += ["--disk", tmp_path / "disk", "--disk-size", "256MiB", "--bandwidth", "1MB"]
        cluster.options = {"masters": cluster.masters, "lookup_timeout": PATIENT["lookup_timeout"]}
        with subprocess.Popen(node) as process:
            yield cluster
            process.kill()


@pytest.fixture
def options(cluster, request):
    """A tenant for each test, so that none sees another's blocks."""
    tenant = "".join(c for c in request.node.name if c.isalnum())[-60:]
    return {"masters": cluster.masters, "tenant": tenant, **PATIENT}


@pytest.fixture
def dead_options():
    return {"masters": f"127.0.0.1:{free_port()}", "timeout": 0.3, "lookup_timeout": 0.1}

import logging
import shutil

import pytest
from harness import PATIENT, Cluster, SlowCluster, free_port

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
    with SlowCluster(tmp_path) as cluster:
        yield cluster


@pytest.fixture
def options(cluster, request):
    """A tenant for each test, so that none sees another's blocks."""
    tenant = "".join(c for c in request.node.name if c.isalnum())[-60:]
    return {"masters": cluster.masters, "tenant": tenant, **PATIENT}


@pytest.fixture
def named(options):
    """For an engine that runs some of the test's own code."""
    return options | {"model_id": "chat@1"}


@pytest.fixture
def dead_options():
    return {"masters": f"127.0.0.1:{free_port()}", "timeout": 0.3, "lookup_timeout": 0.1}

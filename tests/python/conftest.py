import contextlib
import tempfile
import uuid

import pytest
from rig import PATIENCE, Cluster

from kvkeep import Client


@pytest.fixture(scope="session")
def cluster():
    """For the tests that break nothing."""
    with tempfile.TemporaryDirectory() as folder, Cluster(folder, masters=3, nodes=3, disk_size="384MiB") as cluster:
        yield cluster


@pytest.fixture
def cache(cluster):
    """A client with a tenant of its own."""
    with Client(cluster.addresses, tenant=uuid.uuid4().hex, timeout=PATIENCE) as client:
        yield client


@pytest.fixture
def stack():
    with contextlib.ExitStack() as stack:
        yield stack


@pytest.fixture
def folder(stack):
    """Unlike `tmp_path`, it is deleted at once, since disk files are large."""
    return stack.enter_context(tempfile.TemporaryDirectory())


@pytest.fixture
def start(stack):
    """Starts a cluster that the test may break."""
    return lambda **shape: stack.enter_context(Cluster(stack.enter_context(tempfile.TemporaryDirectory()), **shape))

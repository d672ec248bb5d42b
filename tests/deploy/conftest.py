import contextlib
import os
import tempfile
from pathlib import Path

import pytest
from lab import GATEWAY, ROOT, publish_names, run


@pytest.fixture(scope="session", autouse=True)
def network():
    assert os.getpid() == 1, "run these through scripts/test-deploy, which keeps them away from this machine's settings"
    run("mount", "--types", "tmpfs", "none", "/run")
    for name in "hosts", "resolv.conf":
        Path("/run", name).touch()
        if Path("/etc", name).exists():
            run("mount", "--bind", f"/run/{name}", f"/etc/{name}")
    publish_names({})
    run(
        "ip",
        "-batch",
        "-",
        input=f"link set lo up\nlink add bridge up type bridge\naddress add {GATEWAY}/16 dev bridge\n",
    )
    # A bridge otherwise changes its address as links come and go.
    run("ip", "link", "set", "bridge", "address", "02:00:00:00:00:01")
    for name in [
        name for name in os.environ if name.lower().endswith("_proxy") or name.startswith(("KVKEEP_", "KUBE"))
    ]:
        del os.environ[name]


@pytest.fixture
def stack():
    with contextlib.ExitStack() as stack:
        yield stack


@pytest.fixture
def checkout(stack, monkeypatch):
    """A working folder with the checkout's dist/ and deploy/. A failed test shows the end of each log in it."""
    folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    folder.chmod(0o755)
    for name in "dist", "deploy":
        (folder / name).symlink_to(ROOT / name)
    monkeypatch.chdir(folder)
    monkeypatch.setenv("HOME", str(folder))
    yield folder
    for log in sorted(folder.glob("*.log")):
        print(f"--- {log.name}", *log.read_text().splitlines()[-8:], sep="\n")

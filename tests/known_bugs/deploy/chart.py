"""Run the chart's scripts as root in the project's root, after scripts/package, with scripts/tools-env, pytest and PyYAML. They run in new namespaces."""

import contextlib
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

if os.getpid() != 1:
    sys.exit(
        subprocess.run(
            [
                "unshare",
                "--net",
                "--mount",
                "--pid",
                "--fork",
                "--kill-child",
                "--mount-proc",
                sys.executable,
                *sys.argv,
            ]
        ).returncode
    )
os.environ.setdefault("KVKEEP_LOG", "off")
from rig import main

sys.path.insert(0, os.path.abspath("tests/deploy"))
import conftest
import lab
import test_changes
from lab import bash, wait_for
from test_kubernetes import get

lab.PATIENCE = 60
TIDY = "kubectl delete validatingadmissionpolicy,validatingadmissionpolicybinding -l app.kubernetes.io/instance=kvkeep"


@contextlib.contextmanager
def installed():
    conftest.network.__wrapped__()
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        folder.chmod(0o755)
        for name in "dist", "deploy":
            (folder / name).symlink_to(lab.ROOT / name)
        os.chdir(folder)
        os.environ["HOME"] = str(folder)
        yield test_changes.install(stack, folder, 3)


def ready(count):
    wait_for(lambda: get("sts/kvkeep-master")["status"].get("readyReplicas") == count, "readiness")


def freeze(kubelet):
    (pod,) = (it for it in kubelet.running("master") if it.name.endswith("-0"))
    pod.process.send_signal(signal.SIGSTOP)
    wait_for(lambda: [it for it in kubelet.running("master") if not it.ready] == [pod], "the others")
    ready(2)
    return pod


def restart(kubelet):
    """The masters that a rollout stops within 15 s."""
    first = kubelet.running("master")
    bash("kubectl rollout restart sts/kvkeep-master")
    time.sleep(15)
    return [it.name for it in first if it.stopping]

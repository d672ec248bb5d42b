"""`helm rollback` from three masters to one deletes two voters, and the cluster stops.

--control: the two are removed first. Needs root, and what scripts/package last built.
"""

import contextlib
import os
import sys
import time
import traceback
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]
ISOLATE = 'source scripts/tools-env; exec unshare --net --mount --pid --fork --kill-child --mount-proc "$@"'


def scene(stack):
    sys.path.insert(0, str(ROOT / "tests/deploy"))
    import conftest
    import pytest
    from lab import bash
    from test_changes import change_masters, grow, install, wait_for_pods

    conftest.network.__wrapped__()
    checkout = next(conftest.checkout.__wrapped__(stack, pytest.MonkeyPatch()))
    kubelet, client = install(stack, checkout, 1)
    grow(kubelet, 1, 3)
    if "--control" in sys.argv:
        change_masters("remove", [1, 2])
    bash("helm rollback kvkeep")
    wait_for_pods(kubelet, 1)
    time.sleep(3)
    return client.put("later", b"x", timeout=15).name


if os.getpid() != 1:
    script = Path(__file__).resolve()
    os.chdir(ROOT)
    os.execvp("bash", ["bash", "-ec", ISOLATE, "bash", sys.executable, script, *sys.argv[1:]])
try:
    with contextlib.ExitStack() as stack:
        status = scene(stack)
except Exception:
    traceback.print_exc()
    print("could not set the scene")
    sys.exit(2)
print("ok:" if status == "SAVED" else "BUG:", f"after the rollback, a put is {status}")
sys.exit(status != "SAVED")

"""Runs a script for each open bug in the README's known issues. Each is expected to fail until its bug is fixed.

A script exits 1 if its bug shows, 0 if not, and 2 if it could not set its scene.
With `--control` it leaves the trigger out. `open.txt` lists them. Each gets a network of its own, which needs root.
"""

import os
import re
import runpy
import signal
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

HERE = Path(__file__).parent
ROOT = HERE.parents[1]
LONGEST_S = 300
AT_ONCE = max(1, os.cpu_count() // 4)
OWN_NETWORK = ["unshare", "--net", "--pid", "--kill-child", "--mount-proc"]
# The engines name files in /dev/shm after process ids, which repeat from one script to the next.
OWN_NETWORK += ["sh", "-c", 'mount -t tmpfs none /dev/shm && ip link set lo up && "$@"; exit $?', "-"]
CASES = [line for line in (HERE / "open.txt").read_text().splitlines() if line and not line.startswith("#")]


class BugShows(Exception):
    pass


def run(case, log):
    """Gives the script's exit code, or None if it took too long."""
    _, kind, script, *flags = case.split()
    python = [ROOT / "scripts/test-engines", "--run"] if "engines" in kind else [sys.executable]
    env = os.environ | {"PYTHONDONTWRITEBYTECODE": "1"}
    with log.open("w") as out:
        command = [*OWN_NETWORK, *python, HERE / script, *flags]
        child = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=out, stderr=out, env=env, process_group=0)
        try:
            return child.wait(LONGEST_S)
        except subprocess.TimeoutExpired:
            os.killpg(child.pid, signal.SIGKILL)
            child.wait()
            return None


@pytest.fixture(scope="module")
def runs(request, tmp_path_factory):
    """Starts all the selected scripts, several at a time."""
    selected = [item.callspec.params["case"] for item in request.session.items if item.originalname == "test_bug"]
    logs = {case: tmp_path_factory.mktemp("bug") / "log" for case in selected}
    with ThreadPoolExecutor(AT_ONCE) as pool:
        yield {case: (pool.submit(run, case, log), log) for case, log in logs.items()}


def expected_to_fail(case):
    bug, kind, *_ = case.split()
    return pytest.param(case, marks=pytest.mark.xfail(reason=bug, raises=BugShows, strict="sometimes" not in kind))


def shows(case, runs):
    ended, log = runs[case]
    code, said = ended.result(), log.read_text(errors="replace").strip().splitlines()[-4:]
    # A traceback exits 1 too.
    had_scene = code in (0, 1) and not any(line.startswith('  File "') for line in said)
    assert had_scene or "sometimes" in case.split()[1], f"no scene: {said}"
    if had_scene and code == 1:
        raise BugShows(said[-1])


# With no cases pytest would skip the test, and a skipped test fails.
if CASES:

    @pytest.mark.parametrize("case", [expected_to_fail(case) for case in CASES])
    def test_bug(case, runs):
        shows(case, runs)


@pytest.mark.parametrize("rig", ["any_shape.py", "three_masters.py"])
def test_a_rig_claims_its_ports_as_local_clusters_do(rig):
    free_address = runpy.run_path(str(HERE / "rigs" / rig))["free_address"]
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as rival, pytest.raises(OSError, match="in use"):
        rival.bind(f"\0kvkeep-port-{free_address().split(':')[1]}")


def test_the_readme_lists_exactly_these_bugs():
    known_issues = (ROOT / "README.md").read_text().split("## Known issues")[1].split("\n## ")[0]
    listed = ", ".join(re.findall(r"^\| ([BK]\d.*?) \|", known_issues, re.MULTILINE)).split(", ")
    assert sorted(listed) == sorted({case.split()[0] for case in CASES})

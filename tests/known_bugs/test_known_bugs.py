"""Runs a script for each bug in open/. Each is expected to fail until its bug is fixed.

A script exits 1 if its bug shows, 0 if not, and 2 if it could not set its scene.
With `--control` it leaves the trigger out, and must exit 0.
Each gets a network of its own, which needs root.

The scripts run on real clocks, and one sighting proves that a bug is still there. So each has several tries.
"""

import os
import runpy
import signal
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import open_bugs
import pytest

HERE = Path(__file__).parent
ROOT = HERE.parents[1]
SHOWS, ABSENT = 1, 0
TRIES = 5
LONGEST_S = 600
AT_ONCE = max(1, os.cpu_count() // 4)
OWN_NETWORK = ["unshare", "--net", "--pid", "--kill-child", "--mount-proc"]
# The engines name files in /dev/shm after process ids, which repeat from one script to the next.
OWN_NETWORK += ["sh", "-c", 'mount -t tmpfs none /dev/shm && ip link set lo up && "$@"; exit $?', "-"]
CASES = [f"{bug} {script}" for bug, it in open_bugs.read().items() for script in it["scripts"]]


class BugShows(Exception):
    pass


def run(case, log):
    """Gives the script's exit code, or None if it took too long."""
    _, script, *flags = case.split()
    python = [ROOT / "scripts/test-engines", "--run"] if script.startswith("engines/") else [sys.executable]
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


def verdict(case, log):
    """Runs a script once. Gives SHOWS, ABSENT or None for no scene, and its last lines."""
    code = run(case, log)
    said = log.read_text(errors="replace").rstrip().splitlines()[-4:]
    # A traceback exits 1 too.
    has_crashed = any(line.startswith('  File "') for line in said)
    return code if code in (SHOWS, ABSENT) and not has_crashed else None, said


def tries(case, log):
    """Runs a script until it shows its bug, or a control until it does not."""
    wanted, deadline, verdicts = ABSENT if "--control" in case else SHOWS, time.monotonic() + LONGEST_S, []
    while len(verdicts) < TRIES and time.monotonic() < deadline and wanted not in (code for code, _ in verdicts):
        verdicts.append(verdict(case, log))
    return verdicts


@pytest.fixture(scope="module")
def runs(request, tmp_path_factory):
    """Starts all the selected scripts, several at a time."""
    selected = [item.callspec.params["case"] for item in request.session.items if "runs" in item.fixturenames]
    with ThreadPoolExecutor(AT_ONCE) as pool:
        yield {case: pool.submit(tries, case, tmp_path_factory.mktemp("bug") / "log") for case in selected}


def expected_to_fail(case):
    return pytest.param(case, marks=pytest.mark.xfail(reason=case.split()[0], raises=BugShows, strict=True))


def judge_bug(verdicts):
    if verdicts[-1][0] == SHOWS:
        raise BugShows(verdicts[-1][1])
    assert any(code == ABSENT for code, _ in verdicts), f"no scene: {verdicts}"


# With no cases pytest would skip the tests, and a skipped test fails.
if CASES:

    @pytest.mark.parametrize("case", [expected_to_fail(case) for case in CASES])
    def test_bug(case, runs):
        judge_bug(runs[case].result())

    @pytest.mark.parametrize("case", [f"{case} --control" for case in CASES])
    def test_control(case, runs):
        verdicts = runs[case].result()
        assert verdicts[-1][0] == ABSENT, verdicts


@pytest.mark.parametrize("source", [None, "raise SystemExit(2)", "import missing", "syntax error"])
def test_a_missing_or_broken_script_shows_no_bug(source, tmp_path):
    script = tmp_path / "script.py"
    if source:
        script.write_text(source)
    with pytest.raises(AssertionError, match="no scene"):
        judge_bug(tries(f"B0 {script}", tmp_path / "log"))


@pytest.mark.parametrize("rig", ["any_shape.py", "three_masters.py"])
def test_a_rig_claims_its_ports_as_local_clusters_do(rig):
    free_address = runpy.run_path(str(HERE / "rigs" / rig))["free_address"]
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as rival, pytest.raises(OSError, match="in use"):
        rival.bind(f"\0kvkeep-port-{free_address().split(':')[1]}")


def test_the_manual_lists_exactly_these_bugs():
    assert open_bugs.PAGE.read_text() == open_bugs.page(), "run tests/known_bugs/open_bugs.py"


def test_the_readme_names_every_open_loss_and_wrong_answer():
    readme = (ROOT / "README.md").read_text()
    serious = [bug for bug, it in open_bugs.read().items() if it["severity"] != "cost"]
    assert [bug for bug in serious if bug not in readme] == []
    assert ("No known bug gives a wrong answer or loses an object" in readme) == (not serious)

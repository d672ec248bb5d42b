"""The rule in tests/conftest.py, which all the Python suites are under."""

import shutil
import subprocess
import sys
from pathlib import Path

import pytest


def run_tests(folder, source, *flags):
    shutil.copy(Path(__file__).parents[1] / "conftest.py", folder)
    (folder / "test_it.py").write_text(f"import pytest\ndef test_passes(): pass\n{source}")
    return subprocess.run([sys.executable, "-m", "pytest", *flags], cwd=folder, capture_output=True, text=True)


@pytest.mark.parametrize(
    "source",
    [
        "def test_it(): pytest.skip()",
        "@pytest.mark.skipif(True, reason='')\ndef test_it(): pass",
        "@pytest.mark.xfail\ndef test_it(): assert False",
        "pytest.importorskip('absent')",
    ],
)
def test_a_skip_fails_the_run(tmp_path, source):
    ran = run_tests(tmp_path, source)
    assert ran.returncode != 0 and "may not be skipped" in ran.stdout


def test_a_failure_may_be_expected_for_a_known_bug(tmp_path):
    ran = run_tests(tmp_path, "@pytest.mark.xfail(reason='B27')\ndef test_it(): assert False")
    assert ran.returncode == 0 and "1 passed, 1 xfailed" in ran.stdout


def test_one_that_needs_a_gpu_is_named_as_not_run(tmp_path):
    source = "@pytest.mark.gpu\ndef test_cuda(): assert False"
    ran = run_tests(tmp_path, source)
    assert ran.returncode == 0 and "NOT RUN, as it needs a GPU: test_it.py::test_cuda" in ran.stdout
    assert "1 passed, 1 deselected" in ran.stdout
    assert "1 failed, 1 passed" in run_tests(tmp_path, source, "--gpu").stdout

"""No test passes by not running. One that skips itself fails, and those that need a GPU are left out by name.

A test may be expected to fail only for an open bug, whose number is the reason: `xfail(reason="B27")`.
"""

import re

import pytest

_not_run = pytest.StashKey[list[str]]()


def pytest_addoption(parser):
    parser.addoption("--gpu", action="store_true", help="also run the tests that need a GPU, which fail without one")


def pytest_collection_modifyitems(config, items):
    if not config.getoption("--gpu"):
        left_out = [item for item in items if item.get_closest_marker("gpu")]
        items[:] = [item for item in items if item not in left_out]
        config.hook.pytest_deselected(items=left_out)
        config.stash[_not_run] = [item.nodeid for item in left_out]


def pytest_terminal_summary(terminalreporter, config):
    for name in config.stash.get(_not_run, []):
        terminalreporter.write_line(f"NOT RUN, as it needs a GPU: {name}")


def _fail_if_skipped(report):
    if report.skipped and not re.fullmatch(r"[BK]\d+", getattr(report, "wasxfail", "")):
        report.outcome = "failed"
        report.longrepr = f"A test may not be skipped, or expected to fail for no known bug: {report.longrepr}"
        vars(report).pop("wasxfail", None)
    return report


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport():
    return _fail_if_skipped((yield))


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_make_collect_report():
    return _fail_if_skipped((yield))

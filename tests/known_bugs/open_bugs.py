#!/usr/bin/env python3
"""Writes docs/known-issues.md from the files in open/, one for each open bug.

A file gives the bug's `severity`, its `area`, its `effect`, any `remedy`, and the `scripts` that show it.
"""

import tomllib
from pathlib import Path

HERE = Path(__file__).resolve().parent
PAGE = HERE.parents[1] / "docs/known-issues.md"
SEVERITIES = {"wrong": "Wrong answers", "loss": "Lost objects", "cost": "Lost time or hits"}


def read():
    bugs = {path.stem: tomllib.loads(path.read_text()) for path in sorted(HERE.glob("open/*.toml"))}
    for bug, it in bugs.items():
        assert it["severity"] in SEVERITIES and it["scripts"], f"{bug} needs a known severity and a script"
    return bugs


def page():
    bugs = sorted(read().items(), key=lambda pair: pair[1]["area"])
    text = "# Known issues\n\nEach has a script that shows it. "
    text += "This page is made from [their files](../tests/known_bugs/open).\n"
    for severity, title in SEVERITIES.items():
        rows = [
            f"| {it['area']} | {'. '.join(filter(None, [it['effect'], it.get('remedy')]))} | {bug} |\n"
            for bug, it in bugs
            if it["severity"] == severity
        ]
        if rows:
            text += f"\n## {title}\n\n| Where | What happens | Bug |\n|---|---|---|\n" + "".join(rows)
    return text


if __name__ == "__main__":
    PAGE.write_text(page())

"""Checks that each of an engine's settings is either in its keys, or in a reviewed list of those that are not.

The adapters' lists hold patterns. `left_out/` spells out what those match in the releases that are tested, so a new
release's setting can't slip under a pattern unseen.
"""

import os
from pathlib import Path
from unittest import mock


def assert_reviewed(engine, left_out):
    reviewed = set((Path(__file__).with_name("left_out") / f"{engine}.txt").read_text().split())
    new = " ".join(sorted(set(left_out) - reviewed))
    assert not new, f"These are in no key. If they change no state, add them to left_out/{engine}.txt: {new}"


def variables_left_out(names, key):
    """Those of the environment's `names` that `key()` does not depend on."""
    before = key()
    for name in names:
        with mock.patch.dict(os.environ, {name: "changed"}):
            if key() == before:
                yield name

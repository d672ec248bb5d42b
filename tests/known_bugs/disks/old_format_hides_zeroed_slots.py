"""`check --disk` passes a disk of format 2 whose first index slot has been zeroed.

--control: the slot is filled with other bytes.
"""

from pathlib import Path

from rig import *

FIXTURE = Path(__file__).parents[3] / "crates/cli/tests/fixtures/version-3.tar.gz"


def scene():
    with tempfile.TemporaryDirectory(prefix="kvkeep-") as folder:
        run("tar", "-xzf", FIXTURE, "-C", folder, "node-0.disk")
        check = ["kvkeep", "check", "--json", "--disk", f"{folder}/node-0.disk"]
        before = json.loads(run(*check))["objects"]
        with open(check[-1], "r+b") as disk:
            disk.seek(8192)
            disk.write((b"\x55" if CONTROL else b"\0") * 128)
        checked = subprocess.run(check, capture_output=True, text=True)
        after = json.loads(checked.stdout)["objects"]
        need(after < before, "the slot held no entry")
        return checked.returncode == 0, f"{before} objects became {after}, and the check exits {checked.returncode}"


main(scene)

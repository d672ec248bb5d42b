"""What `pip install .` builds with: maturin, run twice, since one of its wheels holds an extension or a program.

Both builds get the same flags, from `MATURIN_PEP517_ARGS` or pip's `--config-settings build-args=...`. Without pip,
`python scripts/build_backend.py FOLDER` builds a wheel there.
"""

import base64
import hashlib
import io
import subprocess
import sys
import tarfile
import tempfile
from collections.abc import Mapping
from pathlib import Path
from typing import Any
from zipfile import ZIP_DEFLATED, ZipFile

import maturin
from maturin import (  # noqa: F401
    get_requires_for_build_editable,
    get_requires_for_build_sdist,
    get_requires_for_build_wheel,
    prepare_metadata_for_build_editable,
    prepare_metadata_for_build_wheel,
)

Settings = Mapping[str, Any] | None


def build_wheel(wheel_directory: str, config_settings: Settings = None, metadata_directory: str | None = None) -> str:
    name = maturin.build_wheel(wheel_directory, config_settings, metadata_directory)
    return _add_program(Path(wheel_directory, name), config_settings)


def build_editable(
    wheel_directory: str, config_settings: Settings = None, metadata_directory: str | None = None
) -> str:
    name = maturin.build_editable(wheel_directory, config_settings, metadata_directory)
    return _add_program(Path(wheel_directory, name), config_settings)


def build_sdist(sdist_directory: str, config_settings: Settings = None) -> str:
    """Fills in the commit, as `git archive` would."""
    path = Path(sdist_directory, maturin.build_sdist(sdist_directory, config_settings))
    commit = subprocess.check_output(["git", "rev-parse", "HEAD"])
    with tarfile.open(fileobj=io.BytesIO(path.read_bytes())) as built, tarfile.open(path, "w:gz") as archive:
        for entry in built:
            content = built.extractfile(entry)
            if entry.name.endswith("/crates/io/version/commit.txt"):
                content, entry.size = io.BytesIO(commit), len(commit)
            archive.addfile(entry, content)
    return path.name


def _add_program(wheel: Path, settings: Settings) -> str:
    flags = [*maturin.get_maturin_pep517_args(settings), "--manifest-path", "crates/cli/Cargo.toml"]
    with (
        tempfile.TemporaryDirectory() as work,
        ZipFile(Path(work, maturin.build_wheel(work, {"build-args": flags}))) as built,
    ):
        (entry,) = (entry for entry in built.infolist() if entry.filename.endswith(".data/scripts/kvkeep"))
        program = built.read(entry)
    with ZipFile(wheel) as package:
        files = [(file, package.read(file)) for file in package.infolist()]

    stem = "-".join(wheel.name.split("-")[:2])
    entry.filename = f"{stem}.data/scripts/kvkeep"
    digest = base64.urlsafe_b64encode(hashlib.sha256(program).digest()).rstrip(b"=").decode()
    listing = f"{entry.filename},sha256={digest},{len(program)}\n".encode()
    with ZipFile(wheel, "w", ZIP_DEFLATED) as package:
        for file, data in [(entry, program), *files]:
            package.writestr(file, listing + data if file.filename == f"{stem}.dist-info/RECORD" else data)
    return wheel.name


if __name__ == "__main__":
    build_wheel(sys.argv[1])

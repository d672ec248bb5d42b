"""`kvkeep up` as a child process on free ports, for this project's tests and benchmarks. It is no public interface."""

from __future__ import annotations

import json
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path
from typing import Any, Self

#: The command that came with this interpreter's package, even if its environment is not active.
KVKEEP = shutil.which("kvkeep", path=Path(sys.executable).parent) or "kvkeep"
_PATIENCE_S = 120


class LocalCluster:
    """Runs from its construction until `stop`. `start` brings it back on the same files and ports."""

    def __init__(
        self,
        folder: str | os.PathLike[str],
        *,
        masters: int = 3,
        nodes: int = 2,
        disk_size: int | str = "64MiB",
        racks: int = 0,
        groups: int = 1,
    ) -> None:
        self._description = Path(folder, "cluster.json")
        self._command = [KVKEEP, "up", "--dir", str(folder), "--base-port", "0"]
        self._command += ["--masters", str(masters), "--nodes", str(nodes), "--disk-size", str(disk_size)]
        self._command += ["--racks", str(racks)] if racks else []
        self._command += ["--groups", str(groups)] if groups > 1 else []
        self.start()

    def start(self) -> None:
        self._description.unlink(missing_ok=True)
        self.up = subprocess.Popen(self._command, stdout=subprocess.DEVNULL)
        deadline = time.monotonic() + _PATIENCE_S
        try:
            while not self._description.exists():
                if self.up.poll() is not None or time.monotonic() > deadline:
                    raise RuntimeError("the cluster did not start")
                time.sleep(0.01)
        except BaseException:
            self.stop()
            raise
        described = json.loads(self._description.read_text())
        self.addresses: list[str] = described["masters"]
        self.cluster_file: str = described["cluster_file"]
        #: Each one's role, group, address, pid, argv and data, by its address.
        self.processes: dict[str, dict[str, Any]] = {entry["address"]: entry for entry in described["processes"]}

    def stop(self) -> None:
        self.up.terminate()
        self.up.wait()

    def ask(self, *command: str) -> subprocess.CompletedProcess[str]:
        """Runs a `kvkeep` command against this cluster."""
        words = [KVKEEP, *command, "--masters", self.cluster_file]
        return subprocess.run(words, capture_output=True, text=True, check=False)

    def status(self) -> dict[str, Any]:
        """Empty if no master answers."""
        return dict(json.loads(self.ask("status", "--json").stdout or "{}"))

    def count_runs(self) -> int:
        """How many objects hold the cluster's blocks."""
        return len({json.loads(line)["object"] for line in self.ask("dump").stdout.splitlines()})

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.stop()

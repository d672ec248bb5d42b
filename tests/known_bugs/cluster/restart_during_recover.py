"""Replays a simulated run in which the masters restart during `recover`, and a saved key then misses.

A change to the core or the simulator can give this seed another run, so a pass alone does not show that it is fixed.
"""

import subprocess
import sys
from pathlib import Path

command = ["cargo", "run", "-p", "kvkeep-sim", "--", "--turn-back", "--from", "13087194", "--seeds", "1"]
ran = subprocess.run(command, cwd=Path(__file__).parents[3], capture_output=True, text=True, check=False)
print(ran.stderr[-2000:], ran.stdout[-2000:])
if ran.returncode == 0:
    sys.exit(0)
sys.exit(1 if "missed while it held" in ran.stdout + ran.stderr else 2)

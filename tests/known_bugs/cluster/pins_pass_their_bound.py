"""In one simulated run, pins take more room than they may. --control runs the next seed.

Any change to crates/core can move this to other seeds, so a pass alone does not show that it is fixed.
"""

import subprocess
import sys

seed = str(703034 + ("--control" in sys.argv))
argv = ["cargo", "run", "--quiet", "--package", "kvkeep-sim", "--", "--pins", "--from", seed, "--seeds", "1"]
run = subprocess.run(argv, capture_output=True, text=True)
shown = [line for line in run.stdout.splitlines() if "pins hold" in line]
print((shown or (run.stdout + run.stderr).splitlines())[-1])
sys.exit(1 if shown else 2 if run.returncode else 0)

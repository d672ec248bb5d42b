"""One simulated run ends with a standby that never gets past the snapshot it installed. --control runs the next seed.

Any change to crates/core can move this to another seed, so a pass alone does not show that it is fixed.
"""

import subprocess
import sys

seed = 99055 + ("--control" in sys.argv)
argv = ["cargo", "run", "--quiet", "--package", "kvkeep-sim", "--", "--from", str(seed), "--seeds", "1"]
run = subprocess.run(argv, capture_output=True, text=True)
said = (run.stdout + run.stderr).strip().splitlines()
stalled = [line[:120] for line in said if "gave up waiting until every master has caught up" in line]
print((stalled or said)[-1])
sys.exit(1 if stalled else 0 if run.returncode == 0 else 2)

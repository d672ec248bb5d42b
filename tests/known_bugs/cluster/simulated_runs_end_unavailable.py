"""Three simulated runs fail their last audit. --control runs the seeds after them.

Any change to crates/core can move this to other seeds, so a pass alone does not show that it is fixed.
"""

import subprocess
import sys

shown = False
for seed, *flags in [(421659, "--turn-back"), (446187,), (473463,)]:
    first = str(seed + ("--control" in sys.argv))
    argv = ["cargo", "run", "--quiet", "--package", "kvkeep-sim", "--", *flags, "--from", first, "--seeds", "1"]
    run = subprocess.run(argv, capture_output=True, text=True)
    said = (run.stdout + run.stderr).strip().splitlines()
    failed = [line[:120] for line in said if "after the faults" in line]
    print((failed or said)[-1])
    if run.returncode and not failed:
        sys.exit(2)
    shown |= bool(failed)
sys.exit(shown)

"""Runs an ignored story of the masters' consensus, for a bug whose timing is too fine for real processes.

Its arguments are the story's name, and the words that it fails with while the bug is open.
"""

import subprocess
import sys
from pathlib import Path

story, *words = sys.argv[1:]
command = ["cargo", "test", "-p", "kvkeep-consensus", "--test", "group", "--", "--ignored", story]
ran = subprocess.run(command, cwd=Path(__file__).parents[3], capture_output=True, text=True, check=False)
print(ran.stderr[-2000:], ran.stdout)
if ran.returncode == 0 and " 1 passed" in ran.stdout:
    sys.exit(0)
sys.exit(1 if " ".join(words) in ran.stdout else 2)

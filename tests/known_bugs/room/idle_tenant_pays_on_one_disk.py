"""B2500: with extra copies, an idle tenant within its quota loses objects where it has more than its part of one disk.

The scene needs an idle minute and exact fills, so it is a story on the virtual clock. The control has no extra copies.
"""

import subprocess
import sys
from pathlib import Path

story = ["they_cost_an_idle_tenant_nothing_on_any_one_disk", "--", "--ignored"]
if "--control" in sys.argv:
    story = ["without_them_an_idle_tenant_loses_nothing"]
command = ["cargo", "test", "--offline", "-p", "kvkeep-master", "--test", "stories", *story]
done = subprocess.run(command, cwd=Path(__file__).resolve().parents[3], capture_output=True, text=True, check=False)
print(done.stdout[-2000:] or done.stderr[-2000:])
sys.exit(0 if "ok. 1 passed" in done.stdout else 1 if "right: [0, 0, 0" in done.stdout else 2)

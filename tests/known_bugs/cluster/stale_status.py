"""A primary that was frozen through a failover wakes while the others are out of reach. `status` shows its old view.

--control: the others stay in reach, and it has heard from them.
"""

import json
import signal
import subprocess
import time

from rig import *


def run(control):
    with Cluster(nodes=1) as c:
        for turn in range(1, 4 if control else 40):
            c.settle()
            old, *others = c.roles()
            old.sig(signal.SIGSTOP)
            assert c.cli("quota", "acme", f"{turn}GB", "--timeout=30").returncode == 0
            for it in [old] if control else others:
                it.sig(signal.SIGCONT if control else signal.SIGSTOP)
            if control:
                c.settle()
            ask = c.argv("status", "--json", "--timeout=3")
            asking = [subprocess.Popen(ask, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) for _ in range(16)]
            time.sleep(0.7)
            old.sig(signal.SIGCONT)
            views = [json.loads(it.communicate()[0] or "{}") for it in asking]
            for it in others:
                it.sig(signal.SIGCONT)
            quotas = [[it["quota"] for it in view["tenants"]] for view in views if view.get("primary")]
            if any(turn * 10**9 not in it for it in quotas):
                return True, f"in try {turn}, status named the old primary and lacked the new quota"
        return False, "status was never stale"


main(run)

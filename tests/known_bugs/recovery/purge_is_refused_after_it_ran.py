"""B1593. During a roll, `purge` says "refused" and exits 1 after it has emptied the tenant.

The primary dies while the purge waits for a disk, and a master of cce27b73 takes over. KVKEEP_RELEASED names that program.
--control has no failover.
"""

from rig import *

import kvkeep

KEYS = [f"k{i}" for i in range(30)]


def run(control):
    with Cluster(3, 4, "16MiB") as c:
        fill(client := kvkeep.Client(c.addrs), KEYS, 1000)
        primary, *others = c.roles()
        c.program = os.environ["KVKEEP_RELEASED"]
        for it in others:
            it.stop(), it.start(), time.sleep(1), c.settle()
        c.program = "kvkeep"
        assert c.roles()[0] is primary
        c.nodes[0].sig(signal.SIGSTOP)
        purge = c.spawn("purge", "default")
        time.sleep(0.4)
        assert purge.poll() is None
        if not control:
            primary.kill()
        c.nodes[0].sig(signal.SIGCONT)
        said, saw = purge.communicate()[0], audit(client, KEYS, 1000)
        return "refused" in said and "MISS" in saw, f"exit {purge.returncode}, {said!r}, {saw}"


main(run)

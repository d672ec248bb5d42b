"""B1715: a backup's trial at an address that a real worker lists is recovered into a new cluster twice.

Its id is then two steps from the real one, so the worker takes it for a namesake and refuses both.
The control recovers it once.
"""

import time

from rig import Cluster, audit, fill, free_address, main, names

import kvkeep

KEYS = names("key", 30)


def run(control):
    with Cluster(size="16MiB") as c:
        retired, source = free_address(), c.addrs
        fill(c.client(), KEYS, 2000)
        spares = [retired] if control else [free_address(), retired]
        for address in spares:
            words = ["--masters", ",".join(source), *c.security]
            assert c.local("backup", backup := f"{c.dir}/backup", *words).returncode == 0
            folder, source = f"{c.dir}/master-{len(c.masters)}", [address]
            assert c.local("restore", backup, "--dir", folder).returncode == 0
            c.add_master(address, "--masters", address)
            recover = c.local("recover", "--accept-loss", "--nodes-lost", "--masters", address, *c.security)
            assert "new, empty cluster" in recover.stdout, recover.stdout + recover.stderr
        with kvkeep.Client([*c.addrs, retired], "acme", credentials=c.deployed) as client:
            time.sleep(3)
            got = audit(client, KEYS, 2000)
        return got != {"HIT": len(KEYS)}, f"the real cluster's keys give {got}"


main(run)

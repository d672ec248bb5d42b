"""B1715. A backup is tried with no disks, and one spare has a retired master's address. Workers that still list it miss.

--control uses a new address in its place.
"""

from rig import *

import kvkeep

KEYS = [f"k{i}" for i in range(30)]


def relist(c, procs, addrs):
    for it in procs:
        it.stop()
        it.args[it.args.index("--masters") + 1] = ",".join(addrs)
        it.start(), time.sleep(0.7), c.settle()


def run(control):
    with Cluster(3, 3, "16MiB") as c, Cluster(3, start=False) as s:
        with kvkeep.Client(c.addrs) as client:
            fill(client, KEYS, 1000)
        worker = kvkeep.Client(c.addrs)
        a, d = c.roles()[2], free_address()
        current = [it for it in c.addrs + [d] if it != a.address]
        c.add_master(d, "--masters", ",".join(c.addrs + [d]), "--join")
        assert c.cli("masters", "add", d).returncode == 0
        assert c.cli("masters", "remove", a.address).returncode == 0
        a.stop()
        c.addrs = current
        relist(c, c.roles(), current)
        if not control:
            s.addrs[0] = a.address
        time.sleep(1)
        assert c.cli("backup", backup := f"{s.dir}/backup").returncode == 0

        for i, address in enumerate(s.addrs):
            sh("kvkeep", "restore", backup, "--dir", f"{s.dir}/master-{i}")
            s.add_master(address, "--masters", ",".join(s.addrs))
        time.sleep(3)
        assert (done := s.cli("recover", "--accept-loss", "--nodes-lost")).returncode == 0, done.stderr
        time.sleep(6)
        got = [it.status.name for it in worker.get_many_into(KEYS, [bytearray(1000) for _ in KEYS], timeout=3)]
        return got.count("HIT") < 30, f"during the trial, a real worker hits {got.count('HIT')} of 30"


main(run)

"""B2008: a master on a drive snapshot from before a lender joined is cut off with the only witness, and recovered.

It does not know that the lender is a deputy, by which the other two masters go on serving what it has removed.
`--control` takes the snapshot after the lender joined, so `recover` refuses.
"""

import time

from drives import drive
from rig import Cluster, copy, cut, expect, free_address, main, names, own_network, patiently, put_back

KEYS = names("key")


def run(control):
    with Cluster(start=False) as c:
        image, snapshot, folder = f"{c.dir}/image", f"{c.dir}/snapshot", f"{c.dir}/master-2"
        with drive(image, folder):
            *absent, lone = [c.add_master(address, "--masters", ",".join(c.addrs)) for address in c.addrs]
            witness = c.add_node("1MiB", "--witness")
            c.wait(lambda status: any(disk["seated"] for disk in status["witnesses"]))
            time.sleep(2)
            lone.stop()
        copy(image, snapshot)
        with drive(image, folder):
            lone.start().await_ready()
            far = c.worker(absent[0], disk=f"{c.dir}/lent.disk", disk_size=16 << 20, listen=free_address())
            expect(patiently(lambda: far.put(KEYS, "removed")), "SAVED")
            time.sleep(3)
            lone.stop()
        if not control:
            put_back(snapshot, image)
        cut(([*absent, far], [lone, witness]))
        with drive(image, folder):
            lone.start()
            time.sleep(5)
            recover = c.cli("recover", "--accept-loss", "--timeout=20s", beside=lone)
            if recover.returncode:
                assert "outside it" in recover.stderr, recover.stderr
                return False, "recover refused"
            near = c.worker(lone)
            expect(patiently(lambda: near.remove(KEYS)), "REMOVED", "MISS")
            got = far.get(KEYS)
            return "HIT removed" in got, f"the removed keys give {got}"


own_network()
main(run)

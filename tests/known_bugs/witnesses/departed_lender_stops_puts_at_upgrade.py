"""Under 0.3.0 a lender saves nothing and leaves for good, and another takes over. After the upgrade every put fails, although
the whole running fleet is back. In the control the first lender never came."""

from releases import NEW, OLD, Lender, start
from rig import *


def main():
    need(os.path.isdir(OLD), "KVKEEP_0_3_0 must name the folder of 0.3.0's kvkeep and python")
    with Cluster(masters=1, nodes=0, start=False, master_args=["--lease", "2s"]) as c:
        (master,) = c.masters
        start(master, OLD), time.sleep(1)
        if not CONTROL:
            gone = Lender(c, OLD, "gone")
            time.sleep(1), gone.stop(), time.sleep(4)
        lender = Lender(c, OLD, "stays")
        time.sleep(1), need(lender("put('k', b'v')") == "SAVED", "the put")
        master.kill(signal.SIGTERM), lender.stop(), start(master, NEW)
        lender = Lender(c, NEW, "stays")
        time.sleep(8)
        get, put, problems = lender("get_into('k', bytearray(1))"), lender("put('new', b'v')"), c.problems()
        [c.cli("forget", it["id"]) for it in c.status()["namespaces"] if it["silent"]]
        after = lender("put('newer', b'v')"), lender("get_into('k', bytearray(1))")
        lender.stop()
        return put != "SAVED", f"get {get}, put {put}, problems {problems}; after a forget {after}"


run(main)

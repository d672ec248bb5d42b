"""0.3.0's master is backed up while one lender of three is in service. That one stops, and the other two return and witness
a remove. This release starts on the backup, where the first alone ends the roll call, and serves the removed value.
In the control all three mount."""

from releases import NEW, OLD, Lender, start
from rig import *


def main():
    need(os.path.isdir(OLD), "KVKEEP_0_3_0 must name the folder of 0.3.0's kvkeep and python")
    with Cluster(masters=1, nodes=0, start=False, master_args=["--lease", "2s"]) as c:
        (master,) = c.masters
        start(master, OLD), time.sleep(1)
        a, *others = [Lender(c, OLD, name) for name in "abc"]
        time.sleep(1), need(a("put('k', b'v')") == "SAVED", "the put")
        [it.stop() for it in others], time.sleep(4), a.stop()
        master.freeze(), shutil.copytree(master.data, master.data + ".backup"), master.thaw()
        others = [Lender(c, OLD, name) for name in "bc"]
        time.sleep(4), need((removed := others[0]("remove('k')")) in ("REMOVED", "MISS"), f"the remove: {removed}")
        master.kill(), [it.stop() for it in others]

        shutil.rmtree(master.data), os.rename(master.data + ".backup", master.data), start(master, NEW)
        lenders = [Lender(c, NEW, name) for name in ("abc" if CONTROL else "a")]
        time.sleep(5)
        got, problems = lenders[0]("get_into('k', bytearray(1))"), c.problems()
        [it.stop() for it in lenders]
        return got == "HIT", f"the remove gave {removed}, and on the backup a get gives {got}; problems {problems}"


run(main)

"""0.3.0's master is backed up with one lender, and goes on with another. With --node it also gets its first node. This release then removes
the first lender's value, and the backup serves it. Otherwise this release saves a key, the backup replaces it, and the newer folder serves
the first value. In the control both lenders mount at the end."""

from releases import NEW, OLD, Lender, start
from rig import *


def main():
    need(os.path.isdir(OLD), "KVKEEP_0_3_0 must name the folder of 0.3.0's kvkeep and python")
    with Cluster(masters=1, nodes=0, start=False, master_args=["--lease", "2s"]) as c:
        (master,), has_node = c.masters, "--node" in sys.argv

        def restore(tag, names):
            shutil.rmtree(master.data), shutil.copytree(master.data + tag, master.data), master.start()
            lenders = [Lender(c, NEW, name) for name in names]
            time.sleep(4)
            return lenders

        start(master, OLD), time.sleep(1)
        a = Lender(c, OLD, "a")
        time.sleep(1), need(a("put('old', b'1')") == "SAVED", "the put")
        master.freeze(), shutil.copytree(master.data, master.data + ".old"), master.thaw()
        a.stop()
        b, nodes = Lender(c, OLD, "b"), [c.node("8MiB")] if has_node else []
        [start(it, OLD) for it in nodes], time.sleep(4)
        master.kill(signal.SIGTERM), b.stop(), [it.kill() for it in nodes]

        [start(it, NEW) for it in [master, *nodes]]
        b = Lender(c, NEW, "b")
        time.sleep(5)
        need(b("remove('old')") == "REMOVED" if has_node else b("put('new', b'1')") == "SAVED", "the change")
        master.kill(), b.stop(), [it.kill() for it in nodes], shutil.copytree(master.data, master.data + ".new")

        if has_node:
            key, lenders = "old", restore(".old", "ab" if CONTROL else "a")
        else:
            (a,) = restore(".old", "a")
            need(a("put('new', b'22')") == "SAVED", "the second put"), master.kill(), a.stop()
            key, lenders = "new", restore(".new", "ba" if CONTROL else "b")
        got = lenders[0](f"get_into('{key}', bytearray(1))")
        [it.stop() for it in lenders]
        return got == "HIT", f"the value that is gone gives {got}; problems {c.problems()}"


run(main)

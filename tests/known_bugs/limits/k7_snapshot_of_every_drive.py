"""K7: the drive of a master and its only witness is put back to a snapshot, and a new client gets the removed values.

`--control` puts the same bytes back as copied files, which know that they are copies.
"""

from drives import drive, plan_node, running_on
from rig import Cluster, Proc, copy, expect, main, names, own_network, patiently, sh

KEYS = names("key")


def run(control):
    with Cluster(masters=1, start=False) as c:
        node, (address,) = plan_node(c, "node"), c.addrs
        folder, image, snapshot = node.data, f"{c.dir}/image", f"{c.dir}/snapshot"
        words = ["master", f"--dir={folder}/master", f"--listen={address}", f"--masters={address}"]
        c.masters.append(Proc(c, "master", address, f"{folder}/master", words))
        with running_on(image, folder, c.masters + c.nodes):
            c.cli("init")
            c.settle()
            expect(patiently(lambda: c.worker().put(KEYS, "removed")), "SAVED", "EXISTS")
        if control:
            with drive(image, folder), drive(snapshot, f"{folder}.copy"):
                sh("cp", "-a", f"{folder}/.", f"{folder}.copy")
        else:
            copy(image, snapshot)
        with running_on(image, folder, c.masters + c.nodes):
            c.settle()
            expect(patiently(lambda: c.worker().remove(KEYS)), "REMOVED", "MISS")
        with running_on(snapshot, folder, c.masters + c.nodes):
            c.settle()
            client = c.worker()
            got = patiently(lambda: client.get(KEYS), 15)
            return "HIT removed" in got, f"the removed keys give {got}, problems {c.problems()}"


own_network()
main(run)

"""An older copy of a witness's disk is refused as such, yet counts as that witness in the roll call. So a removed value returns after the
master goes back in time, while the true witness is intact and only down. The control does not start the copy."""

from rig import *

from kvkeep import Client


def main():
    with Cluster(masters=1, nodes=1) as c, Client(c.addrs) as client:
        (master,), holder = c.masters, c.nodes[0]
        (key,) = save(client, "k", 1)
        witness, copy = c.node("64MiB").start(), c.node("64MiB")
        c.settle(), time.sleep(0.5), shutil.copyfile(witness.data, copy.data)
        save(client, "later", 10, copies=2), holder.kill(), time.sleep(1.5)
        shutil.copytree(master.data, master.data + ".old")
        need(client.remove(key).name == "REMOVED", "remove")
        master.kill(), witness.kill(), shutil.rmtree(master.data), os.rename(master.data + ".old", master.data)
        master.start(), holder.start(), c.settle()
        if not CONTROL:
            copy.start()
            wait(lambda: "refused an older copy" in open(master.log).read(), 10, "the refusal")
        got = read(client, [key])
        return "HIT" in got, f"the removed key gives {got}; problems {c.problems()}"


run(main)

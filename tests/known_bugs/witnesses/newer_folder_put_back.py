"""A sole master runs on a folder from before its first node, which is down, and a new node takes a put. The newer folder is put back
with that node down, and serves the key's earlier value. In the control the new node stays up."""

from rig import *

from kvkeep import Client


def main():
    with Cluster(masters=1, nodes=1, start=False, master_args=["--lease", "2s"]) as c, Client(c.addrs) as client:
        (master,), (first,) = c.masters, c.nodes

        def swap_folders():
            master.kill()
            for old, new in [("", ".tmp"), (".other", ""), (".tmp", ".other")]:
                os.rename(master.data + old, master.data + new)
            master.start()

        master.start(), c.settle()
        master.freeze(), shutil.copytree(master.data, master.data + ".other"), master.thaw()
        first.start(), c.settle()
        (key,) = save(client, "k", 1)
        first.kill(), swap_folders()
        second = c.node("16MiB").start()
        c.settle(), time.sleep(3)
        need(tally(client.put_many([key], [b"later"])) == {"SAVED": 1}, "the second put")
        CONTROL or second.kill()
        swap_folders(), first.start(), time.sleep(6)
        got = read(client, [key])
        return "HIT" in got, f"the replaced value gives {got}; problems {c.problems()}"


run(main)

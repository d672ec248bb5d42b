"""While a roll call is stalled, repair copies hidden objects to a new node, the log refuses each copy, and repair starts over.
The control leaves out the master's restart."""

from rig import *

from kvkeep import Client


def main():
    with Cluster(masters=1, nodes=2, master_args=["--lease", "2s"]) as c, Client(c.addrs) as client:
        (master,), dead = c.masters, c.nodes[1]
        save(client, "old", 16, 65536, copies=2)
        dead.kill()
        CONTROL or (master.kill(), master.start(), c.settle(), time.sleep(3))
        new = c.node("64MiB").start()
        c.settle(), time.sleep(5)
        written = lambda: int(dict(it.split(": ") for it in open(f"/proc/{new.child.pid}/io"))["write_bytes"])
        before, _ = written(), time.sleep(10)
        more, problems = (
            (written() - before) / MIB,
            [it["message"] for it in c.status()["problems"] if it["kind"] == "copies_stuck"],
        )
        return more > 2, f"for 1 MiB of objects, the idle new node wrote {more:.1f} MiB more in 10 s; {problems}"


run(main)

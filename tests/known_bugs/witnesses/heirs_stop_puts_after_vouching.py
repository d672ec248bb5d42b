"""No node. Three lenders left one after another, each with an object. The last, the only witness, dies, the master restarts, and that one
is forgotten with --masters-are-current. A new lender's puts of new keys then fail. Control: the new lender starts before the forget."""

from releases import NEW, Lender
from rig import *


def main():
    with Cluster(masters=1, nodes=0, master_args=["--lease", "2s"]) as c:
        (master,), last = c.masters, None
        for n in range(4):
            lender = Lender(c, NEW, f"old-{n}")
            time.sleep(1), need(lender(f"put('k{n}', b'1')") == "SAVED", "a put")
            last and (last.stop(), time.sleep(4))
            last = lender
        (witness,) = [it["id"] for it in c.status()["namespaces"] if not it["silent"] and it["state"] == "open"]
        last.child.kill(), master.kill(), master.start(), time.sleep(4)
        new = CONTROL and Lender(c, NEW, "new")
        time.sleep(1), need(c.cli("forget", witness, "--masters-are-current").returncode == 0, "forget"), time.sleep(1)
        new = new or Lender(c, NEW, "new")
        time.sleep(5)
        got, problems = new("put('fresh', b'1')"), c.status()["problems"]
        for it in problems:
            it["kind"] == "witnesses_missing" and c.cli("forget", it["subject"])
        time.sleep(2)
        then = new("put('fresher', b'1')")
        new.stop()
        return got != "SAVED", f"a put of a new key gives {got}; {problems}; after following that, {then}"


run(main)

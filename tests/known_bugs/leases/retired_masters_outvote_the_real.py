"""B1789: after two full changes of masters, a new client that lists three retired, running ones and a real one shuns that. `--control`: one change."""

import sys
import time

from rig import *


def run(control):
    n, steps = 3, 3 if control else 6
    with Cluster(masters=n, nodes=0) as c:
        new = [free_address() for _ in range(steps)]
        first = list(c.addrs)
        c.addrs += new[-1:]
        joiners = [c.add_master(a, "--masters", ",".join(first + new), "--join") for a in new]
        for _ in range(3):
            c.add_node("16MiB")
        w, K = c.worker(), names("k")
        time.sleep(2)
        expect(patiently(lambda: w.put(K, "v")), "SAVED")
        w.child.send_signal(signal.SIGSTOP)
        c.nodes[0].sig(signal.SIGSTOP)
        for i, a in enumerate(new):
            at = ",".join((first + new)[i : i + n])
            sh("kvkeep", "masters", "add", a, "--masters", at)
            time.sleep(0.5)
            sh("kvkeep", "masters", "remove", c.masters[i].address, "--masters", f"{at},{a}")
            time.sleep(0.5)
        w.child.send_signal(signal.SIGCONT)
        c.nodes[0].sig(signal.SIGCONT)
        time.sleep(5)
        got = [w.get(K), c.worker().get(K)]
        [m.stop() for m in c.masters[:steps]]
        time.sleep(5)
        got.append(w.get(K))
        return any(g != {"HIT v": 10} for g in got), f"thawed, fresh, and thawed once the retired have stopped: {got}"


main(run)

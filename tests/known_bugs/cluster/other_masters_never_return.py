"""Masters remove a key beside a recovery and are then lost for good. Their disks join the recovered master with no alarm.

Two masters and two of three nodes are frozen during `recover --nodes-lost`. --control has those masters return too.
"""

from rig import *

import kvkeep


def run(control):
    with Cluster(nodes=3, size="16MiB") as c:
        primary, standby, lone = c.roles()
        near, far = [lone, c.nodes[0]], [*c.nodes[1:], standby, primary]
        with kvkeep.Client([primary.address], timeout=20) as client:
            fill(client, ["k"], 1)
            for p in near:
                p.kill()
            c.wait(lambda s: sum(m["voter"] for m in s["masters"]) == 2)
            for p in far:
                p.sig(signal.SIGSTOP)
            for p in near:
                p.start()
            time.sleep(2)
            recovery = c.cli("recover", "--accept-loss", "--nodes-lost", "--timeout=15")
            assert recovery.returncode == 0, recovery.stderr
            with kvkeep.Client([lone.address], timeout=20) as recovered:
                fill(recovered, ["k"], 1)
            for p in near:
                p.kill()
            for p in far:
                p.sig(signal.SIGCONT)
            assert client.remove("k") is kvkeep.Status.REMOVED
            for p in reversed(far):
                p.kill()
        for p in near:
            p.start()
        lone.await_ready()
        for p in far if control else c.nodes[1:]:
            p.start()
        time.sleep(8)
        if "history_lost" in [problem["kind"] for problem in c.wait(lambda s: True)["problems"]]:
            return False, "history_lost was raised"
        with kvkeep.Client([lone.address], timeout=20) as client:
            counts = audit(client, ["k"], 1)
        return "HIT" in counts, f"with no alarm, a get of the removed key gives {counts}"


main(run)

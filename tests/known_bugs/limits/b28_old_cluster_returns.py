"""After `recover --nodes-lost` has made a new cluster, clients that reach both are served by the old one. There is no partition.

One master is down when the rack with the other two and most nodes loses power. The first is recovered into a new cluster,
where the keys are removed and saved anew. The rack then gets its power back. docs/recover.md says that a client or command that
reaches both clusters refuses both. By default 30 new clients with the name and all three addresses each make one
get, while the new cluster's master answers 20 ms later than the others. `--no-delay` leaves that to chance.

With `--running` one client, which saved the new values, runs throughout, and the new cluster's master is restarted once.
`--control` leaves the rack off.
"""

import os
import signal
import sys
import threading
import time

from rig import Cluster, expect, main, names, patiently, tally

import kvkeep

KEYS = names("key", 30)


def first_get(masters, key, delay, slow):
    slow.sig(signal.SIGSTOP if delay else signal.SIGCONT)
    (timer := threading.Timer(delay, slow.sig, [signal.SIGCONT])).start()
    with kvkeep.Client(masters, timeout=0.2) as client:
        buffer = bytearray(64)
        result = client.get_into(key, buffer)
    timer.join()
    word = buffer[: result.size or 0].decode().removesuffix(key)
    return f"HIT {word}" if result.status.name == "HIT" else result.status.name


def run(control):
    with Cluster(size="16MiB") as c:
        masters = f"{c.status()['cluster']}@{','.join(c.addrs)}"
        c.addrs, (*absent, lone) = [masters], c.roles()
        time.sleep(1)
        expect(c.worker().put(KEYS, "removed"), "SAVED")
        lone.stop()
        c.wait(lambda status: sum(master["voter"] for master in status["masters"]) == 2)
        time.sleep(1)
        rack = absent + c.nodes[1:]
        c.stop_masters()
        for process in rack:
            process.kill()
        lone.start()
        time.sleep(2)
        recover = c.cli("recover", "--accept-loss", "--nodes-lost")
        assert recover.returncode == 0 and "new, empty cluster" in recover.stdout, recover.stdout + recover.stderr
        client = c.worker()
        expect(patiently(lambda: client.remove(KEYS)), "MISS")
        expect(patiently(lambda: client.put(KEYS, "new")), "SAVED")
        for process in [] if control else rack:
            process.start()
            time.sleep(1)
        time.sleep(12)
        if "--running" not in sys.argv:
            got = tally([first_get(masters, key, 0 if "--no-delay" in sys.argv else 0.02, lone) for key in KEYS])
            return "HIT removed" in got, f"with both clusters in reach, new clients' first gets give {got}"
        before = client.get(KEYS)
        lone.stop()
        time.sleep(4)
        meanwhile = client.get(KEYS)
        lone.start()
        time.sleep(5)
        return "HIT removed" in meanwhile, (
            f"the client that saved 'new' gets {before} beside both clusters, {meanwhile} while its master restarts, "
            f"and {client.get(KEYS)} afterwards"
        )


os.environ["KVKEEP_LOG"] = "off"
main(run)

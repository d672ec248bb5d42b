"""At a small --max-records, one worker that freezes in a save of many objects stops all other puts.

--control: the worker is killed.
"""

from rig import *

from kvkeep import Client

WORKER = """
import kvkeep, os, sys
kvkeep.Client(sys.argv[1:]).put_many([f"slow-{n}" for n in range(100)], [os.urandom(500_000)] * 100, timeout=600)
"""


def scene():
    with Cluster("--max-records", "200") as cluster:
        cluster.node("--bandwidth", "2MB", size="128MiB")
        cluster.settle()
        with Client(cluster.addresses, timeout=30) as client:
            need(tally(client.put(f"old-{n}", b"x") for n in range(250)) == {"SAVED": 250}, "a put failed")
            worker = subprocess.Popen([sys.executable, "-c", WORKER, *cluster.addresses])
            cluster.undo.append(worker.kill)
            need(cluster.wait(lambda s: any(it["writing"] for it in s["namespaces"])), "the save was not caught")
            worker.send_signal(signal.SIGKILL if CONTROL else signal.SIGSTOP)
            # A stalled put should keep no other waiting after 10 s.
            time.sleep(13)
            statuses = tally(client.put(f"new-{n}", b"x", timeout=2) for n in range(4))
        return "SAVED" not in statuses, f"13 s after the worker stopped, four puts gave {statuses}"


main(scene)

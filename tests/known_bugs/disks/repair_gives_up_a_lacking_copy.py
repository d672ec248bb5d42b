"""Large objects have copies on two hosts. One is restored from an earlier backup just as the other freezes for good, and no other disk
has room. The second is forgotten and the first's original is put back, and some of the objects miss.

--control: the frozen disk is dormant before the restored one starts.
"""

import os
import signal

from rig import *

from kvkeep import Client

SIZE = 5 * MB


def scene():
    with Cluster("--lease", "6s") as cluster, Client(cluster.addresses, timeout=30) as client:
        restored, frozen = (cluster.node(size="32MiB") for _ in range(2))
        cluster.settle()
        file, keys = restored.disks[0], [f"large-{n}" for n in range(4)]
        shutil.copy(file, file + ".backup")
        need(tally(client.put(key, body(key, SIZE), copies=2) for key in keys) == {"SAVED": 4}, "a put failed")
        [cluster.node(size="4MiB") for _ in range(2)]
        cluster.settle()
        gone = cluster.disks_of(frozen)[0]["id"]

        def await_dormant():
            need(cluster.wait(lambda _: cluster.disks_of(frozen)[0]["state"] == "dormant"), "no disk turned dormant")

        restored.kill(), os.rename(file, file + ".original"), os.rename(file + ".backup", file)
        frozen.child.send_signal(signal.SIGSTOP)
        if CONTROL:
            await_dormant()
        restored.start(), await_dormant(), time.sleep(1)
        frozen.kill()
        need(cluster.cli("forget", gone).returncode == 0, "the forget failed")
        restored.kill(), os.rename(file + ".original", file), restored.start(), time.sleep(2), cluster.settle(3)
        saw = count(client, keys, SIZE, 10)
        return saw != {"HIT": 4}, f"with the original back: {saw}"


main(scene)

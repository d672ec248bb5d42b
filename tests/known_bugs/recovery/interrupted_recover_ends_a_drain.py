"""B1592. B1541 remains if `recover` is interrupted while it waits for a node that is down. --control lets it end."""

from rig import *

import kvkeep


def run(control):
    with Cluster(3, 4, "16MiB") as c:
        fill(client := kvkeep.Client(c.addrs), [f"k{i}" for i in range(30)], 1000)
        assert c.cli("drain", c.nodes[0].address).returncode == 0
        time.sleep(2)
        assert c.cli("backup", backup := f"{c.dir}/backup").returncode == 0
        client.remove("k0")
        [it.kill() for it in c.masters + [c.nodes[1]]]
        for it in c.masters:
            shutil.rmtree(it.data), sh("kvkeep", "restore", backup, "--dir", it.data), it.start()
        time.sleep(2)
        command = c.spawn("recover", "--accept-loss")
        c.wait(lambda status: status["epoch"] > 1000), time.sleep(1)
        if not control:
            assert command.poll() is None
            command.terminate()
        command.wait()
        again = c.cli("recover", "--accept-loss")
        (disk,) = c.disks(c.nodes[0], c.settle())
        return not disk["draining"], f"run again, it said {again.stdout + again.stderr!r}; draining={disk['draining']}"


main(run)

"""B1912: a `recover` that empties the cache forgets an absent disk, and a later purge says nothing of the bytes on it.

The control leaves out the restore and the `recover`.
"""

import shutil

from rig import Cluster, fill, main, names


def run(control):
    with Cluster(size="16MiB") as c:
        client, away = c.client(), c.nodes[0]
        fill(client, names("key", 60), 2000)
        assert c.say("backup", backup := f"{c.dir}/backup").returncode == 0
        assert client.remove("key-0").name == "REMOVED"
        (disk,) = c.disks(away)
        assert disk["objects"]
        away.kill()
        if not control:
            for master in c.masters:
                master.kill()
            for master in c.masters:
                shutil.rmtree(master.data)
                assert c.local("restore", backup, "--dir", master.data).returncode == 0
                master.start()
            assert "emptied the cache" in c.say("recover", "--accept-loss").stdout
        purge = c.say("purge", "acme", "--timeout=30s")
        assert purge.returncode == 0
        return disk["id"] not in purge.stderr and away.address not in purge.stderr, f"purge said {purge.stderr!r}"


main(run)

"""A backup at the original's path, address and label is a restore. It is refused if the dead drive
is no longer mounted there. Needs root.

--control: a new drive is mounted at the same place.
"""

from rig import *

from kvkeep import Client


def scene():
    private_mounts()
    with Cluster() as cluster:
        drive, backup = f"{cluster.dir}/nvme0", f"{cluster.dir}/backup"
        os.mkdir(drive), run("mount", "-t", "tmpfs", "none", drive)
        cluster.finally_.append(lambda: subprocess.run(["umount", "--quiet", drive]))
        node = cluster.node(disks=[f"{drive}/kv.disk"], size="32MiB")
        cluster.settle()
        with Client(cluster.addresses) as client:
            early = save(client, "early", 10, 1000)
            shutil.copy(node.disks[0], backup)
            save(client, "late", 10, 1000)
            node.kill(), run("umount", drive)
            if CONTROL:
                run("mount", "-t", "tmpfs", "none", drive)
            shutil.copy(backup, node.disks[0])
            node.start(), time.sleep(3)
            saw = count(client, early, 1000, timeout=0.5)
            return saw != {"HIT": 10}, f"{saw} {node.said('error:')}"


main(scene)

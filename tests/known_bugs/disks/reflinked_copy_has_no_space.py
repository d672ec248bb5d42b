"""A disk file shares its blocks with a backup, as `cp` leaves it on XFS. Once the file system fills, the disk takes no puts.

--control: the backup has blocks of its own. Needs root and mkfs.xfs.
"""

from rig import *

from kvkeep import Client


def scene():
    private_mounts()
    with Cluster() as cluster:
        image, folder = f"{cluster.dir}/xfs.image", f"{cluster.dir}/xfs"
        (
            os.mkdir(folder),
            run("truncate", "--size=320M", image),
            run("mkfs.xfs", "-m", "reflink=1", image),
            run("mount", "-o", "loop", image, folder),
        )
        cluster.finally_.append(lambda: run("umount", folder))
        node = cluster.node(disks=[f"{folder}/disk"], size="64MiB")
        cluster.settle()
        with Client(cluster.addresses, timeout=30) as client:
            keys = [f"key-{n}" for n in range(50)]
            need(tally(client.put(key, body(key, MB)) for key in keys) == {"SAVED": 50}, "a put failed")
            client.remove_many(keys)
            node.kill(signal.SIGTERM)
            run(
                "cp",
                "--sparse=never" if CONTROL else "--sparse=auto",
                f"--reflink={'never' if CONTROL else 'always'}",
                f"{folder}/disk",
                f"{folder}/backup",
            )
            node.start(), time.sleep(2), cluster.settle()
            subprocess.run(["dd", "if=/dev/zero", f"of={folder}/filler", "bs=64K", "conv=fsync"], capture_output=True)
            statuses = [client.put(f"new-{key}", body(key, 5 * MB), timeout=3) for key in keys[:8]]
        return tally(statuses) != {"SAVED": 8}, f"on an empty disk in a full file system, 8 puts gave {tally(statuses)}"


main(scene)

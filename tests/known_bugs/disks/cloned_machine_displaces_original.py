"""A cloned machine (same label and path, its own address and older file) starts while the original pauses across
a handover. It passes for a restore, and what was saved since is lost for good. Needs root, for the clone's own mounts.

--control: no handover. --lease: no handover, and a pause of 15 s.
"""

from rig import *

from kvkeep import Client


def scene():
    with Cluster() as cluster:
        own, cloned = (f"{cluster.dir}/{name}" for name in ("own", "cloned"))
        os.mkdir(own), os.mkdir(f"{cluster.dir}/drive")
        disk, address = f"{cluster.dir}/drive/kv.disk", [free_address(), free_address()]

        def machine(folder, address):
            node = [
                "kvkeep",
                "node",
                "--listen",
                address,
                "--masters",
                ",".join(cluster.addresses),
                "--host",
                "cache-1",
                "--disk",
                disk,
                "--disk-size",
                "32MiB",
            ]
            cluster.nodes.append(
                Process(
                    [
                        "unshare",
                        "-m",
                        "sh",
                        "-c",
                        f'mount --bind {folder} {cluster.dir}/drive && exec "$@"',
                        "sh",
                        *node,
                    ],
                    address,
                    f"{folder}.log",
                )
            )
            return cluster.nodes[-1]

        original = machine(own, address[0])
        cluster.settle(1)
        with Client(cluster.addresses) as client:
            save(client, "early", 10, 10_000)
            shutil.copytree(own, cloned)
            late = save(client, "late", 20, 10_000)
            original.child.send_signal(signal.SIGSTOP)
            if "--lease" in sys.argv:
                time.sleep(15)
            elif not CONTROL:
                need(cluster.cli("handover").returncode == 0, "no handover")
            clone = machine(cloned, address[1])
            time.sleep(5)
            original.child.send_signal(signal.SIGCONT)
            time.sleep(2)
            refused = bool(clone.said("older copy"))
            clone.kill(), original.kill(), time.sleep(1), original.start(), time.sleep(3)
            cluster.settle(1)
            saw = count(client, late, 10_000)
            return saw != {"HIT": 20}, f"clone refused: {refused}; with the intact original back: {saw}"


main(scene)

"""A cloned machine (same label and path, its own address and older file) starts while the original pauses for over a lease.
It passes for a restore, so the original stops, and what was saved since misses while the clone runs. Needs root.

--control: the original pauses for 5 s, across a handover.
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
            if CONTROL:
                need(cluster.cli("handover").returncode == 0, "no handover")
            else:
                time.sleep(15)
            machine(cloned, address[1])
            time.sleep(5)
            original.child.send_signal(signal.SIGCONT)
            time.sleep(2)
            cluster.settle(1)
            saw = count(client, late, 10_000)
            return saw != {"HIT": 20}, f"once the original has woken: {saw}"


main(scene)

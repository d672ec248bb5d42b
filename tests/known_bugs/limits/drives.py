"""Drives that can be cloned beneath their file systems. They need root, and `own_network` for their mounts."""

import contextlib
import os
import subprocess

from rig import Proc, free_address, sh


@contextlib.contextmanager
def drive(image, folder):
    """Mounts the image, which is made if it is missing."""
    if not os.path.exists(image):
        sh("mkfs.ext4", "-q", "-I", "256", image, "512M")
    os.makedirs(folder, exist_ok=True)
    sh("mount", "-o", "loop", image, folder)
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", folder])


@contextlib.contextmanager
def running_on(image, folder, processes):
    with drive(image, folder):
        try:
            for process in processes:
                process.start()
            yield
        finally:
            for process in processes:
                process.stop()


def plan_node(cluster, name):
    """A node that has yet to start. Its `data` is the folder for its drive."""
    address, data = free_address(), f"{cluster.dir}/{name}"
    words = ["node", f"--disk={data}/0.disk", "--disk-size=16MiB", f"--listen={address}", f"--host={name}"]
    cluster.nodes.append(Proc(cluster, name, address, data, [*words, "--masters", ",".join(cluster.addrs)]))
    return cluster.nodes[-1]

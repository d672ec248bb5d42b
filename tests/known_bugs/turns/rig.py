"""A cluster of `kvkeep master` and `kvkeep node` processes on free loopback ports, in a temporary folder."""

import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time


def no_scene(why):
    print(f"could not set the scene: {why}")
    sys.exit(2)


class Proc:
    def __init__(self, argv, log, address=None):
        self.argv, self.log, self.address, self.child = argv, log, address, None
        self.start()

    def start(self):
        with open(self.log, "a") as log:
            self.child = subprocess.Popen(self.argv, stdout=log, stderr=log)

    def sig(self, number):
        self.child.send_signal(number)

    def kill(self):
        self.child.kill()
        self.child.wait()


def free_addresses(count):
    sockets = [socket.create_server(("127.0.0.1", 0)) for _ in range(count)]
    addresses = [f"127.0.0.1:{one.getsockname()[1]}" for one in sockets]
    [one.close() for one in sockets]
    return addresses


class Cluster:
    def __init__(self, masters=1, nodes=1, size="256MiB", node_flags=(), master_flags=()):
        self.dir = tempfile.mkdtemp(prefix="kvkeep-repro-")
        addresses = free_addresses(masters + nodes)
        self.addrs, self.all, self.children = addresses[:masters], [], []
        for n, address in enumerate(addresses):
            own = (
                ["master", "--dir", f"{self.dir}/{n}", *master_flags]
                if n < masters
                else ["node", "--disk", f"{self.dir}/{n}", "--disk-size", size, "--host", f"host-{n}", *node_flags]
            )
            self.all.append(
                Proc(
                    ["kvkeep", *own, "--listen", address, "--masters", ",".join(self.addrs)],
                    f"{self.dir}/{n}.log",
                    address,
                )
            )
        self.masters, self.nodes = self.all[:masters], self.all[masters:]
        self.cli("init", "--timeout=60s")
        for _ in range(20):
            if self.cli("put", "ready", "-", "--copies", str(min(nodes, 8)), input=b"x").returncode in (0, 5):
                self.cli("remove", "ready")
                return
            time.sleep(0.5)
        self.__exit__()
        no_scene("no cluster")

    def cli(self, *words, **more):
        return subprocess.run(["kvkeep", *words, "--masters", ",".join(self.addrs)], capture_output=True, **more)

    def spawn(self, argv, **more):
        """A process that ends with the cluster."""
        self.children.append(subprocess.Popen(argv, **more))
        return self.children[-1]

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for child in self.children + [one.child for one in self.all]:
            child.kill()
        for child in self.children + [one.child for one in self.all]:
            child.wait()
        shutil.rmtree(self.dir, ignore_errors=True)


class SlowDrive:
    """A file system on a loop device, whose reads the kernel can throttle for the adopted processes. It needs root."""

    def __init__(self, needed=True, size=512 << 20):
        self.dir, self.device, self.group, self.adopted = tempfile.mkdtemp(prefix="kvkeep-drive-"), None, None, []
        self.folder = f"{self.dir}/mount"
        os.mkdir(self.folder)
        if not needed:
            return
        try:
            with open(f"{self.dir}/image", "wb") as image:
                image.truncate(size)
            subprocess.run(["mkfs.ext4", "-q", f"{self.dir}/image"], check=True)
            self.device = subprocess.check_output(
                ["losetup", "--find", "--show", f"{self.dir}/image"], text=True
            ).strip()
            subprocess.run(["mount", self.device, self.folder], check=True)
            self.is_v1 = os.path.isdir("/sys/fs/cgroup/blkio")
            self.group = tempfile.mkdtemp(
                prefix="kvkeep-repro-", dir="/sys/fs/cgroup/blkio" if self.is_v1 else "/sys/fs/cgroup"
            )
            self.throttle(0)
        except (OSError, subprocess.CalledProcessError) as error:
            self.__exit__()
            no_scene(f"no loop device or cgroup: {error}")

    def adopt(self, child):
        self.adopted.append(child)
        if self.group:
            with open(f"{self.group}/cgroup.procs", "w") as procs:
                procs.write(str(child.pid))
        return child

    def throttle(self, reads_per_second):
        """0 lifts the limit. The files' pages leave memory, so that reads reach the drive."""
        number = os.stat(self.device).st_rdev
        name, value = (
            ("blkio.throttle.read_iops_device", reads_per_second)
            if self.is_v1
            else ("io.max", f"riops={reads_per_second or 'max'}")
        )
        with open(f"{self.group}/{name}", "w") as limit:
            limit.write(f"{os.major(number)}:{os.minor(number)} {value}")
        for folder, _, names in os.walk(self.folder if reads_per_second else os.devnull):
            for name in set(names) & {"data-v1"}:
                with open(f"{folder}/{name}", "rb") as file:
                    os.fsync(file.fileno())
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        if self.group:
            try:
                self.throttle(0)
            except OSError:
                pass
        for child in self.adopted:
            child.kill()
            child.wait()
        if self.device:
            subprocess.run(["umount", "--lazy", self.folder])
            subprocess.run(["losetup", "--detach", self.device])
        if self.group:
            os.rmdir(self.group)
        shutil.rmtree(self.dir, ignore_errors=True)

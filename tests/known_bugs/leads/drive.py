"""A drive with faults: a loop device over one file of a small FUSE file system. Needs root, /dev/fuse and losetup.

A bad sector behaves as on a real drive: reads that touch it fail with EIO, and a write over it mends it.
"""

import ctypes
import errno
import mmap
import os
import signal
import struct
import subprocess
import threading
import time

from rig import need

FLAGS = ["hang_reads", "hang_writes", "fail_reads", "fail_writes", "bad_from", "bad_to"]


def private_mounts():
    """Call first. Mounts then end with this process."""
    libc = ctypes.CDLL(None, use_errno=True)
    need(libc.unshare(0x20000) == 0 and libc.mount(None, b"/", None, 0x44000, None) == 0, "it needs root")


class Drive:
    def __init__(self, cluster, size):
        self.size, self.folder = size, f"{cluster.dir}/drive-{len(cluster.finally_)}"
        self.flags, self.bytes = mmap.mmap(-1, 4096), mmap.mmap(-1, size)
        os.mkdir(self.folder)
        fuse, libc = os.open("/dev/fuse", os.O_RDWR), ctypes.CDLL(None, use_errno=True)
        options = f"fd={fuse},rootmode=40000,user_id=0,group_id=0,allow_other".encode()
        need(libc.mount(b"drive", self.folder.encode(), b"fuse", 0, options) == 0, "FUSE can't be mounted")
        self.pid = os.fork()
        if self.pid == 0:
            libc.prctl(1, signal.SIGKILL)
            for _ in range(7):
                threading.Thread(target=self.serve, args=(fuse,), daemon=True).start()
            self.serve(fuse)
        os.close(fuse)
        self.path = subprocess.check_output(["losetup", "--find", "--show", f"{self.folder}/image"], text=True).strip()
        cluster.undo.append(self.mend)
        cluster.finally_.append(self.remove)

    def set(self, **flags):
        for name, value in flags.items():
            struct.pack_into("q", self.flags, 8 * FLAGS.index(name), value)

    def get(self, name):
        return struct.unpack_from("q", self.flags, 8 * FLAGS.index(name))[0]

    def spoil(self, offset, length=512):
        self.set(bad_from=offset, bad_to=offset + length)

    def mend(self):
        self.set(**dict.fromkeys(FLAGS, 0))

    def remove(self):
        subprocess.run(["losetup", "--detach", self.path])
        subprocess.run(["umount", "--lazy", self.folder])
        os.kill(self.pid, signal.SIGKILL)
        os.waitpid(self.pid, 0)

    def attributes(self, inode):
        mode, size = (0o40700, 0) if inode == 1 else (0o100600, self.size)
        return struct.pack("QQQQQQIIIIIIIIII", inode, size, size // 512, 0, 0, 0, 0, 0, 0, mode, 1, 0, 0, 0, 4096, 0)

    def wait_while(self, name):
        while self.get(name):
            time.sleep(0.01)

    def answer(self, code, inode, data):
        if code == 26:  # INIT
            return struct.pack("IIIIHHIIHH8I", 7, 31, 0, 1 << 5 | 1 << 22, 16, 12, 1 << 20, 1, 256, 0, *[0] * 8)
        if code == 1:  # LOOKUP
            return (
                struct.pack("QQQQII", 2, 0, 3600, 3600, 0, 0) + self.attributes(2)
                if data == b"image\0"
                else errno.ENOENT
            )
        if code in (3, 4):  # GETATTR, SETATTR
            return struct.pack("QII", 3600, 0, 0) + self.attributes(inode)
        if code == 14:  # OPEN, with no page cache
            return struct.pack("QII", 0, 1, 0)
        if code == 17:  # STATFS
            return struct.pack("QQQQQIIII6I", 0, 0, 0, 0, 0, 4096, 255, 4096, 0, *[0] * 6)
        if code in (15, 16):  # READ, WRITE
            _, offset, length = struct.unpack_from("QQI", data)
            is_bad = offset < self.get("bad_to") and self.get("bad_from") < offset + length
            if code == 15:
                self.wait_while("hang_reads")
                return errno.EIO if is_bad or self.get("fail_reads") else self.bytes[offset : offset + length]
            self.wait_while("hang_writes")
            if self.get("fail_writes"):
                return errno.EIO
            self.bytes[offset : offset + length] = data[40 : 40 + length]
            if is_bad:
                self.spoil(0, 0)
            return struct.pack("II", length, 0)
        if code == 20:  # FSYNC
            self.wait_while("hang_writes")
            return errno.EIO if self.get("fail_writes") else b""
        return b"" if code in (18, 25) else errno.EOPNOTSUPP if code == 43 else errno.ENOSYS

    def serve(self, fuse):
        try:
            while True:
                request = os.read(fuse, (1 << 20) + 8192)
                _, code, unique, inode = struct.unpack_from("IIQQ", request)
                if code not in (2, 36, 42):  # FORGET, INTERRUPT and BATCH_FORGET get no answer
                    answer = self.answer(code, inode, memoryview(request)[40:])
                    error, answer = (-answer, b"") if isinstance(answer, int) else (0, answer)
                    os.writev(fuse, [struct.pack("IiQ", 16 + len(answer), error, unique), answer])
        finally:
            os._exit(0)

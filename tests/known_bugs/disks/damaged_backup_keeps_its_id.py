"""A backup is taken while a slow put is under way and a later one has ended. One of its index slots is then damaged.
It is started in the original's place, and when the original returns, the slow put's object is gone.

--control: the backup is not damaged.
"""

import os
import threading
from contextlib import suppress

from rig import *

from kvkeep import Client

SIZE, INDEX = 4000, 8192


class Relay:
    """Stands before a node. While `flowing` is clear, it holds back what the first client sends."""

    def __init__(self):
        self.server = socket.create_server(("127.0.0.1", 0))
        self.address = "127.0.0.1:%d" % self.server.getsockname()[1]
        self.flowing, self.held, self.is_first = threading.Event(), threading.Event(), True
        self.flowing.set()

    def serve(self, node):
        host, port = node.address.split(":")
        while True:
            near, _ = self.server.accept()
            with suppress(OSError):
                far = socket.create_connection((host, int(port)))
                in_background(self.pump, near, far, self.is_first)
                in_background(self.pump, far, near, False)

    def pump(self, source, sink, may_hold):
        with suppress(OSError):
            while data := source.recv(65536):
                if may_hold and len(data) >= SIZE and not self.flowing.is_set():
                    self.held.set()
                    self.flowing.wait()
                sink.sendall(data)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


def in_background(work, *arguments):
    thread = threading.Thread(target=work, args=arguments, daemon=True)
    thread.start()
    return thread


def swap(cluster, node, other):
    serves = lambda status: any(it["state"] == "open" and not it["silent"] for it in status["namespaces"])
    node.kill()
    need(cluster.wait(lambda status: not serves(status)), "the node was not missed")
    for source, target in (node.disks[0], other + ".tmp"), (other, node.disks[0]), (other + ".tmp", other):
        os.rename(source, target)
    node.start()
    need(cluster.wait(serves), "the file did not open")


def scene():
    relay = Relay()
    with Cluster() as cluster:
        node, backup = cluster.node("--advertise", relay.address, size="4MiB"), f"{cluster.dir}/backup"
        in_background(relay.serve, node)
        cluster.settle()
        with Client(cluster.addresses, timeout=30) as slow, Client(cluster.addresses, timeout=30) as quick:
            save(slow, "first", 1, SIZE)
            relay.is_first = False
            relay.flowing.clear()
            put = in_background(slow.put, "slow", body("slow", SIZE))
            need(relay.held.wait(20), "the slow put did not begin")
            later = save(quick, "later", 1, SIZE)
            shutil.copyfile(node.disks[0], backup)
            relay.flowing.set()
            put.join()
            need(count(quick, ["slow"], SIZE) == {"HIT": 1}, "the slow put was not saved")
        if not CONTROL:
            with open(backup, "r+b") as file:
                file.seek(INDEX + 60)
                file.write(b"rot")
        swap(cluster, node, backup)
        swap(cluster, node, backup)
        with Client(cluster.addresses, timeout=30) as client:
            need(count(client, later, SIZE) == {"HIT": 1}, "the original does not serve")
            saw = count(client, ["slow"], SIZE)
        return saw != {"HIT": 1}, f"with the original back, the slow put's key gives {saw}"


main(scene)

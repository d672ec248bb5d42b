"""The only witness is 1.1 s away from the master, each way, and the master stalls for 0.35 s each second. No remove is confirmed.
In the control the master does not stall."""

import queue
import threading

from rig import *

from kvkeep import Client

delay = 0


def spawn(work, *args):
    threading.Thread(target=work, args=args, daemon=True).start()


def carry(source, target):
    chunks = queue.Queue()

    def deliver():
        while (chunk := chunks.get())[1]:
            time.sleep(max(0, chunk[0] - now())), target.sendall(chunk[1])

    spawn(deliver)
    while data := source.recv(1 << 16):
        chunks.put((now() + delay, data))


def relay(listener, port):
    while True:
        near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
        spawn(carry, near, far), spawn(carry, far, near)


def main():
    global delay
    threading.excepthook = lambda _: None  # The links break when the cluster is stopped.
    with Cluster(masters=1, nodes=1, start=False) as c, Client(c.addrs, timeout=15) as client:
        (master,), (node,), listener = c.masters, c.nodes, socket.create_server(("127.0.0.1", 0))
        master.start(), c.settle(), spawn(relay, listener, master.port)
        node.argv[node.argv.index("--masters") + 1] = f"127.0.0.1:{listener.getsockname()[1]}"
        node.start(), c.settle(), time.sleep(1)
        (key,) = save(client, "k", 1)
        # By steps, so that the node never counts as silent.
        while delay < 1.1:
            delay += 0.1
            time.sleep(0.3)
        done = threading.Event()

        def stall():
            while not done.wait(1):
                master.freeze(), time.sleep(0.35), master.thaw()

        CONTROL or spawn(stall), time.sleep(3)
        began, got = now(), client.remove(key).name
        took = now() - began
        done.set(), time.sleep(0.5)
        need(got == "REMOVED" or took > 10, f"the remove gave {got} at once")
        return got != "REMOVED", f"the remove gives {got} after {took:.1f} s"


run(main)

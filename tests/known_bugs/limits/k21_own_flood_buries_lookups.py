"""K21: 300 connections that never back off keep a master full, and a client of their tenant gets no answer.

Each repeats a real client's lookup as soon as the last is answered. `--control` has them pause in between.
"""

import contextlib
import multiprocessing
import os
import selectors
import socket
import threading
import time

from rig import Cluster, fill, main, names, now, tally

import kvkeep

KEYS = names("key", 1000)


def record(master):
    """What a client sends to open its link, and then for one lookup of all the keys."""
    listener, sent = socket.create_server(("127.0.0.1", 0)), []

    def pipe(source, sink, kept):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                kept.append(data)
                sink.sendall(data)

    def relay():
        near, far = listener.accept()[0], socket.create_connection(master)
        threading.Thread(target=pipe, args=(far, near, []), daemon=True).start()
        pipe(near, far, sent)

    threading.Thread(target=relay, daemon=True).start()
    with kvkeep.Client([f"127.0.0.1:{listener.getsockname()[1]}"]) as client:
        assert client.match_prefix(KEYS) == len(KEYS)
    lookup = max(sent, key=len)
    return b"".join(sent[: sent.index(lookup)]), lookup


def flood(master, opening, lookup, pause):
    links = selectors.DefaultSelector()
    for _ in range(75):
        link = socket.create_connection(master)
        link.sendall(opening)
        link.recv(1 << 16)
        links.register(link, selectors.EVENT_READ)
    time.sleep(0.5)
    for key, _ in links.select(0):
        key.fileobj.recv(1 << 16)
    for key in links.get_map().values():
        key.fileobj.sendall(lookup)
    while True:
        for key, _ in links.select():
            assert key.fileobj.recv(1 << 20)
            key.fileobj.sendall(lookup)
        time.sleep(pause)


def run(control):
    with Cluster(masters=1, start=False) as c:
        master = c.add_master(c.addrs[0], "--advertise", "127.0.0.1:1")
        c.add_node("64MiB")
        c.wait(lambda status: any(disk["state"] == "open" for disk in status["namespaces"]))
        with kvkeep.Client(c.addrs) as client:
            fill(client, KEYS, 100)
        address = ("127.0.0.1", int(master.port))
        arguments = (address, *record(address), int(control))
        for thread in os.listdir(f"/proc/{master.child.pid}/task"):
            os.sched_setaffinity(int(thread), [max(os.sched_getaffinity(0))])
        c.others += [multiprocessing.get_context("fork").Process(target=flood, args=arguments) for _ in range(4)]
        for process in c.others:
            process.start()
        with kvkeep.Client(c.addrs) as client:
            answers, slowest, end = [], 0, now() + 15
            while (began := now()) < end:
                answers.append(client.get_into(KEYS[0], bytearray(100)).status.name)
                slowest = max(slowest, now() - began)
                time.sleep(0.01)
        assert all(process.is_alive() for process in c.others)
        return "UNAVAILABLE" in answers, f"gets give {tally(answers)}, and the slowest took {slowest:.1f} s"


main(run)

"""One real node, and one real master behind a proxy that counts requests and can show another wire version."""

import collections
import contextlib
import re
import socket
import subprocess
import threading

from harness import PATIENT, free_port, wait_for

from kvkeep import Client, Status
from kvkeep._local_cluster import KVKEEP

#: "KVKEEP", the wire version and the mode.
GREETING_BYTES = 9
#: A request's frame is the MessagePack array [0, id, [name, ...]].
REQUEST = re.compile(rb"\x93\x00.{1,9}?[\x92-\x9f][\xa6\xa7](Lookup|Reserve|Commit)", re.DOTALL)


class WatchedCluster(contextlib.ExitStack):
    def __init__(self, folder):
        super().__init__()
        self.requests = collections.Counter()
        #: New connections are told of this version in place of the master's own.
        self.wire_version = None
        self._listener = self.enter_context(socket.create_server(("127.0.0.1", 0)))
        self.callback(self._listener.shutdown, socket.SHUT_RDWR)
        self.masters = f"127.0.0.1:{self._listener.getsockname()[1]}"
        self._port = free_port()
        threading.Thread(target=self._accept, daemon=True).start()
        master = ["master", "--dir", folder / "master", "--listen", f"127.0.0.1:{self._port}"]
        node = ["node", "--disk", folder / "disk", "--disk-size", "64MiB", "--listen", f"127.0.0.1:{free_port()}"]
        for role in [*master, "--advertise", self.masters], node:
            self.callback(self.enter_context(subprocess.Popen([KVKEEP, *role, "--masters", self.masters])).kill)
        subprocess.run([KVKEEP, "init", "--masters", self.masters, "--timeout=1m"], check=True)
        with Client(self.masters, timeout=PATIENT["timeout"]) as client:
            wait_for(lambda: client.put("ready", b"1") in (Status.SAVED, Status.EXISTS), "the node")

    def _accept(self):
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self._serve, args=(self._listener.accept()[0],), daemon=True).start()

    def _serve(self, caller):
        with caller, contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", self._port)) as master:
            threading.Thread(target=self._pass_replies, args=(master, caller), daemon=True).start()
            stream = caller.makefile("rb")
            master.sendall(stream.read(GREETING_BYTES))
            while length := stream.read(4):
                frame = stream.read(int.from_bytes(length, "little"))
                if request := REQUEST.match(frame):
                    self.requests[request[1].decode().lower()] += 1
                master.sendall(length + frame)
            master.shutdown(socket.SHUT_RDWR)

    def _pass_replies(self, master, caller):
        with contextlib.suppress(OSError):
            greeting = bytearray(master.recv(GREETING_BYTES, socket.MSG_WAITALL))
            if self.wire_version is not None:
                greeting[6:8] = self.wire_version.to_bytes(2, "little")
            caller.sendall(greeting)
            while data := master.recv(1 << 16):
                caller.sendall(data)
            caller.shutdown(socket.SHUT_RDWR)

"""Masters that reach each other through proxies, which close idle connections."""

import contextlib
import json
import select
import socket
import subprocess
import time

from rig import Proxy, dead_address, wait_for

from kvkeep._local_cluster import KVKEEP

IDLE_S = 10


class ImpatientProxy(Proxy):
    idled = carried = 0

    def serve(self, client):
        with client, contextlib.suppress(OSError), socket.create_connection(self.target) as server:
            while readable := select.select([client, server], [], [], IDLE_S)[0]:
                if not (data := readable[0].recv(65536)):
                    return
                (server if readable[0] is client else client).sendall(data)
                self.carried += 1
            self.idled += 1


def test_no_connection_between_masters_is_ever_idle(stack, folder):
    def standbys():
        ran = subprocess.run([KVKEEP, "status", "--json", "--masters", masters], capture_output=True)
        return not ran.returncode and sum(it["role"] == "standby" for it in json.loads(ran.stdout)["masters"])

    listens = [stack.enter_context(dead_address()) for _ in range(3)]
    proxies = [stack.enter_context(contextlib.closing(ImpatientProxy(address))) for address in listens]
    masters = ",".join(proxy.address for proxy in proxies)
    for listen, proxy in zip(listens, proxies, strict=True):
        flags = [f"--dir={folder}/{listen}", f"--listen={listen}", f"--advertise={proxy.address}"]
        stack.callback(stack.enter_context(subprocess.Popen([KVKEEP, "master", *flags, "--masters", masters])).kill)
    witness = ["--witness", f"--disk={folder}/disk", f"--listen={stack.enter_context(dead_address())}"]
    with subprocess.Popen([KVKEEP, "node", *witness, "--masters", masters]) as node:
        try:
            subprocess.run([KVKEEP, "init", "--masters", masters, "--timeout=1m"], check=True)
        finally:
            node.kill()
    wait_for(lambda: standbys() == 2, "a primary")
    time.sleep(1.5 * IDLE_S)
    assert [(proxy.carried > 0, proxy.idled) for proxy in proxies] == [(True, 0)] * 3

"""While the `forget` of a dead node waits for slow logs, standbys cut short a prefix whose blocks all have live copies.

It stops its own masters' log threads for a second or two, as a debugger would. --control forgets nothing.
"""

import ctypes
from contextlib import ExitStack
from pathlib import Path

from rig import *

import kvkeep

SEIZE, INTERRUPT, DETACH, ANY_THREAD = 0x4206, 0x4207, 17, 0x40000000
libc = ctypes.CDLL(None)


def hold_log(master):
    tasks = Path(f"/proc/{master.child.pid}/task").iterdir()
    thread = next(int(task.name) for task in tasks if (task / "comm").read_text().strip() == "log")
    assert libc.ptrace(SEIZE, thread, None, None) == 0 and libc.ptrace(INTERRUPT, thread, None, None) == 0
    libc.waitpid(thread, None, ANY_THREAD)
    return thread


def run(control):
    keys, lengths = [f"k{i}" for i in range(50)], set()
    with (
        Cluster(nodes=3, master_args=["--direct-connections", "1", "--lease", "2s"]) as c,
        ExitStack() as stack,
    ):
        # Each chooses a master for its lookups, and the primary answers in full.
        clients = [stack.enter_context(kvkeep.Client(c.addrs, timeout=10)) for _ in range(6)]
        fill(clients[0], keys, 1000, copies=3)
        disk = c.disks(c.nodes[0])[0]["id"]
        c.nodes[0].kill()
        c.wait(lambda s: c.disks(c.nodes[0], s)[0]["state"] == "dormant")
        time.sleep(2)
        held = [hold_log(master) for master in c.masters]
        try:
            command = c.spawn("status") if control else c.spawn("forget", disk)
            for client in clients * 5:
                time.sleep(0.03)
                lengths.add(client.match_prefix(keys))
        finally:
            for thread in held:
                libc.ptrace(DETACH, thread, None, None)
        command.wait()
    return lengths != {50}, f"a prefix of 50 saved blocks matched {sorted(lengths)}"


main(run)

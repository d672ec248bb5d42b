"""B1641. With `--election-timeout=2s`, B1544 remains: `recover` says "nothing to recover" and exits 0, and the cluster stays down.

It waits a quarter of its timeout for a ticket, gets none, and believes the primary's status all the same.
--control leaves the election timeout at its default.
"""

from rig import *

import kvkeep


def run(control):
    with Cluster(3, 3, "16MiB", master_args=[] if control else ["--election-timeout=2s"]) as c:
        fill(client := kvkeep.Client(c.addrs), ["key"], 100)
        _, *standbys = c.roles()
        [it.sig(signal.SIGKILL) for it in standbys], [it.kill() for it in standbys]
        done = c.cli("recover", "--accept-loss")
        put = client.put("new", b"x", timeout=4)
        saw = f"exit {done.returncode}, {done.stdout.strip()!r}; a put is {put.name}, the primary {c.status().get('primary')}"
        return done.returncode == 0 and put.name != "SAVED", saw


main(run)

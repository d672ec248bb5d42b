"""A new client gets no answer for 6 s from a serving cluster, if one of its two addresses is a name of a frozen member.

The masters advertise 127.0.0.1, and the client says localhost. --control gives the advertised addresses.
"""

from rig import *


def run(control):
    with Cluster(nodes=1) as c:
        primary, frozen, _ = c.roles()
        frozen.sig(signal.SIGSTOP)
        c.addrs = [m.address if control else f"localhost:{m.port}" for m in (primary, frozen)]
        codes = [c.cli("get", "key", "-").returncode for _ in range(3)]
        return 4 in codes, f"three gets of an absent key exited {codes}, where 3 is a miss and 4 is unavailable"


main(run)

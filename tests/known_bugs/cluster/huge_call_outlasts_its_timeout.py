"""A call of two million keys returns well after its timeout, since its arguments and results take longer than that to convert.

--control asks for ten keys.
"""

from rig import *

import kvkeep

TIMEOUT = 0.05


def run(control):
    keys = [b"%d" % i for i in range(10 if control else 2_000_000)]
    with Cluster(masters=1, nodes=1) as c, kvkeep.Client(c.addrs) as client:
        c.masters[0].sig(signal.SIGSTOP)
        began = now()
        client.exists(keys, timeout=TIMEOUT)
        took = now() - began
    return took > TIMEOUT + 0.2, f"{len(keys)} keys with a timeout of {TIMEOUT} s took {took:.2f} s"


main(run)

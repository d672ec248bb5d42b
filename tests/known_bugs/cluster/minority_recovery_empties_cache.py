"""`recover` on one master of three empties the cache, though that master holds every commit and every node is up.

--control brings a second master back first.
"""

from rig import *

import kvkeep


def run(control):
    keys = [f"key {i}" for i in range(50)]
    with Cluster(nodes=3) as c, kvkeep.Client(c.addrs) as client:
        fill(client, keys, 100)
        time.sleep(1)
        primary, standby, _ = c.roles()
        primary.sig(signal.SIGSTOP)
        standby.kill()
        primary.kill()
        if control:
            standby.start()
        time.sleep(3)
        assert c.cli("recover", "--accept-loss").returncode == 0
        gets = audit(client, keys, 100)
        return "MISS" in gets, f"after the recovery, 50 saved objects give {gets}"


main(run)

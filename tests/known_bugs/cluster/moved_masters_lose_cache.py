"""`recover` empties the cache when all three masters, with their files intact, have moved to new addresses.

--control moves only one.
"""

from rig import *

import kvkeep


def run(control):
    keys = [f"key {i}" for i in range(50)]
    with Cluster(nodes=2) as c:
        with kvkeep.Client(c.addrs) as client:
            fill(client, keys, 100)
        for p in c.masters + c.nodes:
            p.stop()
        new = {old: free_address() for old in c.addrs[: 1 if control else 3]}
        move = lambda words: [",".join(new.get(part, part) for part in word.split(",")) for word in words]
        c.addrs = move(c.addrs)
        for p in c.masters + c.nodes:
            p.args = move(p.args)
            p.start()
        time.sleep(2)
        assert c.cli("recover", "--accept-loss").returncode == 0
        with kvkeep.Client(c.addrs) as client:
            gets = audit(client, keys, 100)
        return "MISS" in gets, f"after the recovery, 50 saved objects give {gets}"


main(run)

"""All three masters are replaced. A new client that lists the old ones and the new ones is `UNAVAILABLE`.

--control: it lists only two of the old ones.
"""

from rig import *

import kvkeep


def run(control):
    with Cluster(nodes=1) as c:
        with kvkeep.Client(c.addrs, timeout=20) as client:
            assert client.put("key", b"kept") is kvkeep.Status.SAVED
        for old in c.masters[:]:
            c.addrs.append(new := free_address())
            c.add_master(new, "--join", "--masters", ",".join(c.addrs))
            assert c.cli("masters", "add", new, "--timeout=30").returncode == 0
            assert c.cli("masters", "remove", old.address, "--timeout=30").returncode == 0
            old.kill()
        with kvkeep.Client(c.addrs[3:], timeout=20) as client:
            assert client.get("key") == b"kept"
        with kvkeep.Client(c.addrs[control:], timeout=5) as client:
            got = client.get("key")
        return got is None, f"with old and new masters listed, the key gives {got}"


main(run)

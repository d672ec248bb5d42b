"""Two masters of three are removed. A new client that still lists all three is `UNAVAILABLE`.

--control: only one is removed.
"""

from rig import *

import kvkeep


def run(control):
    with Cluster(nodes=1) as c:
        with kvkeep.Client(c.addrs, timeout=20) as client:
            assert client.put("key", b"kept") is kvkeep.Status.SAVED
        primary, *standbys = c.roles()
        for it in standbys[control:]:
            assert c.cli("masters", "remove", it.address, "--timeout=30").returncode == 0
            it.kill()
        with kvkeep.Client([primary.address], timeout=20) as client:
            assert client.get("key") == b"kept"
        with kvkeep.Client(c.addrs, timeout=5) as client:
            got = client.get("key")
        return got is None, f"with the first list, the key gives {got}"


main(run)

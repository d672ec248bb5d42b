"""`recover --nodes-lost` across a partition makes two clusters, and one serves a value that the other has replaced.

One master and two of three nodes are cut off. --control leaves the flag out, and is refused. Needs root and nft.
"""

from rig import *

own_network()


def run(control):
    with Cluster(nodes=3, size="16MiB") as c:
        primary, standby, lone = c.roles()
        near, far, file = [lone, *c.nodes[:2]], [primary, standby, c.nodes[2]], f"{c.dir}/file"

        def put(side, value):
            open(file, "w").write(value)
            assert c.cli("put", "k", file, "--timeout=20", beside=side).returncode == 0

        cut((near, far))
        time.sleep(6)
        recovery = c.cli("recover", "--accept-loss", *([] if control else ["--nodes-lost"]), beside=lone)
        if "only 2 of the 3 disks" in recovery.stderr:
            return False, "the recovery was refused"
        assert recovery.returncode == 0, recovery.stderr
        put(lone, "near")
        put(standby, "far")
        got = c.cli("get", "k", "-", beside=lone).stdout
        return got == "near", f"after 'far' was saved, the other side gets {got!r}"


main(run)

"""`recover` makes two clusters across a partition. One stops before they meet, and its saved value gives way with no alarm.

One master and two of three nodes are cut off, and `recover --accept-loss` is run there. Each side saves one key. The majority's
masters are restarted as the partition heals. --control: they run on, and the alarm is raised. Needs root and nft.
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
        assert c.cli("recover", "--accept-loss", beside=lone).returncode == 0
        put(lone, "near")
        put(standby, "far")
        restarted = [] if control else [primary, standby]
        for it in restarted:
            it.stop()
        cut()
        for it in restarted:
            it.start()
        time.sleep(12)
        problems = [it["kind"] for it in c.wait(lambda s: True)["problems"]]
        got = c.cli("get", "k", "-", beside=standby).stdout
        return got == "near", f"the side that saved 'far' gets {got!r}, with the problems {problems}"


main(run)

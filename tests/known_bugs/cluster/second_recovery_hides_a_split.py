"""Three masters of five are recovered, save v1 and stop. The other two are recovered with `--nodes-lost`, replace it by v2
and stop. The first part returns one master short, and is recovered again. When all masters meet, v1 is served with no alarm.

--control: the first part returns whole, and needs no second recovery.
"""

from rig import *

import kvkeep


def run(control):
    with Cluster(masters=5, size="16MiB") as c:
        first, second = c.masters[:3], c.masters[3:]

        def run_only(some):
            for it in c.masters + c.nodes:
                it.kill()
            for it in some:
                it.start()
            time.sleep(1.5)

        def recover(*flags):
            done = c.cli("recover", "--accept-loss", "--timeout=20", *flags)
            assert done.returncode == 0, done.stderr

        def put(key, value):
            with kvkeep.Client(c.addrs, timeout=30) as client:
                assert client.put(key, value) is kvkeep.Status.SAVED

        put("used", b"x")
        run_only(first + c.nodes[:2])
        recover()
        put("key", b"v1")
        run_only(second + c.nodes[2:])
        recover("--nodes-lost")
        put("key", b"v2")
        time.sleep(1)
        run_only((first if control else first[:-1]) + c.nodes[:2])
        if not control:
            recover()
        c.wait(lambda status: True)
        for it in c.masters:
            if not it.child:
                it.start()
        time.sleep(10)
        with kvkeep.Client(c.addrs, timeout=3) as client:
            got = client.get("key")
        return got == b"v1", f"10 s after all masters have met, the key gives {got}"


main(run)

"""A process exits normally while a daemon thread is in put_many with a generator of buffers. With --control it passes a list of the same."""

from rig import *

S = """
import kvkeep,sys,threading,time,os
c=kvkeep.Client(sys.argv[2:],"acme"); wrap=list if sys.argv[1]=="True" else iter
def f():
    while 1: c.put_many([os.urandom(8) for _ in range(3)], wrap(os.urandom(500_000) for _ in range(3)))
threading.Thread(target=f,daemon=True).start(); time.sleep(.2)
"""


def run(control):
    with Cluster(masters=1, tenants=None) as c:
        r = collections.Counter(
            (x.returncode, x.stderr[-100:])
            for x in (
                subprocess.run(
                    [sys.executable, "-c", S, str(control), *c.addrs], capture_output=True, text=True, timeout=30
                )
                for _ in range(40)
            )
        )
        return any(code for code, _ in r), str(r)


main(run)

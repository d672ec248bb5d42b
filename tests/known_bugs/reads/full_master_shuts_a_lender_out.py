"""B1307 for lenders. Masters are full. A node restarts, and takes the place of a healthy lender, which is then shut out.
--restart: the lender itself restarts.
--control: the masters are not full.
"""

from rig import *

LENDER = """
import kvkeep, sys
client = kvkeep.Client(sys.argv[1], disk=sys.argv[2], disk_size="32MiB")
for line in sys.stdin:
    print(set(s.name for s in client.put_many([f"k{n}" for n in range(50)], [b"x" * 3000] * 50, timeout=20)), flush=True)
"""


def scene():
    with Cluster("--max-connections", "100" if CONTROL else "8") as c:
        nodes = [c.node(size="16MiB") for _ in range(3)]
        c.settle()
        early = kvkeep.Client(c.addresses)
        early.get("a")
        look = lambda: tally(
            r.status
            for r in early.get_many_into([f"k{n}" for n in range(50)], [bytearray(3000) for _ in range(50)], timeout=2)
        )

        def lend():
            p = subprocess.Popen(
                [sys.executable, "-c", LENDER, ",".join(c.addresses), f"{c.dir}/lent"],
                stdin=-1,
                stdout=-1,
                stderr=subprocess.DEVNULL,
                text=True,
            )
            c.undo.append(p.kill)
            return p

        crowd = []

        def come(n):
            for _ in range(n):
                crowd.append(kvkeep.Client(c.addresses))
                crowd[-1].exists(["a"], timeout=0.2)

        restart = "--restart" in sys.argv
        if not restart:
            come(3)
            nodes[0].kill()
            time.sleep(0.5)
        lender = lend()
        time.sleep(1.5)
        c.settle(4 if restart else 3)
        print(file=lender.stdin, flush=True)
        saved = lender.stdout.readline().strip()
        need(look() == {"HIT": 50}, f"not saved: {saved}")
        come(24)
        if restart:
            lender.kill()
            lender.wait()
            time.sleep(3)
            lend()
        else:
            nodes[0].start()
        time.sleep(25)
        saw = look()
        return (
            saw != {"HIT": 50},
            f"25 s later the lender's keys give {saw}; {[(d['state'], d['silent'], d['objects']) for d in c.status()['namespaces']]} {c.problems()}",
        )


import os

os.sched_setaffinity(0, random.sample(sorted(os.sched_getaffinity(0)), 2))
main(scene)

"""A worker that lends a disk, in a process of its own."""

import subprocess
import sys

from rig import need

WORKER = """
import sys, kvkeep
c = kvkeep.Client(sys.argv[1:2], timeout=3, disk=sys.argv[2], disk_size="4MiB")
print(flush=True)
for line in sys.stdin:
    got = eval(line)
    print(getattr(got, "status", got).name, flush=True)
c.close()
"""


class Lender:
    def __init__(self, c, name, python=sys.executable):
        argv = [python, "-c", WORKER, c.addrs[0], f"{c.dir}/{name}.lent"]
        self.child = subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        need(self.child.stdout.readline(), "a lender")

    def __call__(self, call):
        print("c." + call, file=self.child.stdin, flush=True)
        return self.child.stdout.readline().strip()

    def stop(self):
        self.child.stdin.close(), self.child.wait()

"""B1787: a node that starts while the real masters pause for 1.6 s follows a backup's trial, and shuns the real masters.

The trial runs with copied disks at one of the three listed addresses. The node stores the trial's recovery, stays away after
the trial until it is restarted. Clients sometimes stay away too.
`--control` stops the trial first.
"""

import os
import signal
import subprocess
import sys
import time

from rig import *

import kvkeep

sys.argv += ["--disks", "--pause", "--node"]


def run(control):
    name = "prod@" if "--named" in sys.argv else ""
    with Cluster(start=False) as c:
        plain = list(c.addrs)
        c.addrs[0] = name + plain[0]
        listed = ",".join(c.addrs)
        for a in plain:
            c.add_master(a, "--masters", listed)
        if name:
            c.cli("init")
        for _ in range(3):
            c.add_node("16MiB")
        c.settle()
        x, d = c.masters[0], free_address()
        c.add_master(d, "--masters", f"{listed},{d}", "--join")
        sh(*c.argv("masters", "add", d))
        sh(*c.argv("masters", "remove", x.address))
        x.stop()
        c.settle()
        for m in c.masters[1:]:
            m.stop()
            m.args[m.args.index("--masters") + 1] = name + ",".join(it.address for it in c.masters[1:])
            m.start()
            time.sleep(0.7)
            c.settle()
        with kvkeep.Client(listed) as w:
            fill(w, names("k"), 100)
        sh(*c.argv("backup", f"{c.dir}/backup"))
        sh("kvkeep", "restore", f"{c.dir}/backup", "--dir", f"{c.dir}/master-{len(c.masters)}")
        trial = c.add_master(x.address, "--masters", name + x.address)
        spares = []
        if "--disks" in sys.argv:
            for n in c.nodes:
                copy(n.data, data := n.data + ".copy")
                at = free_address()
                words = [
                    w.replace(n.address, at).replace(n.data, data).replace(listed, name + x.address) for w in n.args
                ]
                c.others.append(Proc(c, n.name + "-copy", at, data, words).start())
        time.sleep(3)
        r = subprocess.run(
            ["kvkeep", "recover", "--accept-loss", "--nodes-lost", "--masters", name + x.address],
            capture_output=True,
            text=True,
        )
        assert not r.returncode, r.stdout + r.stderr
        print(
            r.stdout,
            "real",
            c.status().get("cluster"),
            "trial",
            json.loads(sh("kvkeep", "status", "--json", "--masters", name + x.address)).get("cluster"),
        )
        if control:
            trial.stop()
        real = c.masters[1:4] if "--pause" in sys.argv else []
        for m in real:
            m.sig(signal.SIGSTOP)
        if "--node" in sys.argv:
            for n in c.nodes[:1] if real else c.nodes * 2:
                n.stop()
                n.start()
                time.sleep(0 if real else 1)
        clients = []
        for _ in range(4):
            clients.append(kvkeep.Client(listed))
            time.sleep(0.4)
        for m in real:
            m.sig(signal.SIGCONT)
        ask = lambda: tally([k.get_many_into(["k-1"], [bytearray(100)], timeout=0.5)[0].status.name for k in clients])
        time.sleep(4)
        during = ask()
        trial.stop()
        time.sleep(15)
        after = ask()
        stored = "storing a recovery" in open(c.nodes[0].log).read()
        c.nodes[0].stop()
        c.nodes[0].start()
        time.sleep(10)
        print(kvkeep.last_cause(), *open(c.nodes[0].log).readlines()[-8:] * ("--node" in sys.argv))
        st = c.status()
        for k in clients:
            k.close()
        return (
            stored or set(after) != {"HIT"},
            f"a real node stored the trial's recovery: {stored}; clients during the trial {during}, 15 s after it {after}; after that node's next restart, primary {st.get('primary')}, {[p['message'] for p in st.get('problems', [])]}",
        )


main(run)
